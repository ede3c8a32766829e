// Package loopback shares out a machine's loopback addresses among the labs and tests that run on it at once.
package loopback

import (
	"fmt"
	"math/rand/v2"
	"net"
)

// The ranges are 127.N.0.0/16, for count values of N from first. Whoever listens on port of 127.N.0.1 has that range.
const first, count, port = 10, 240, 7000

// Range is 127.N.0.0/16. It is its claimer's own until it is closed, or that process ends.
type Range struct {
	N     int
	claim net.Listener
}

// Claim takes a range that nobody else has.
func Claim() (_ *Range, err error) {
	for _, n := range rand.Perm(count) {
		r := &Range{N: first + n}
		if r.claim, err = net.Listen("tcp4", fmt.Sprintf("127.%d.0.1:%d", r.N, port)); err == nil {
			return r, nil
		}
	}
	return nil, fmt.Errorf("no range of loopback addresses is free: %w", err)
}

// Machine is the address of a machine in the range. They are numbered from 1 to 254.
func (r *Range) Machine(n int) string { return fmt.Sprintf("127.%d.1.%d", r.N, n) }

// Close frees the range.
func (r *Range) Close() error { return r.claim.Close() }
