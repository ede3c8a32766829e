// Package timing holds every duration that decides a repair.
//
// A Policy has four base values, and the rest follow from them. None bears on
// safety: a wrong one costs time, or a repair that was not needed.
package timing

import (
	"errors"
	"fmt"
	"time"
)

// Policy is how long the fleet waits. Start from Default.
type Policy struct {
	// Pause is the longest that a process may stand still without being acted
	// against. A silence can't be told from a pause, so no death is found sooner.
	Pause time.Duration
	// RoundTrip is the longest between two cells.
	RoundTrip time.Duration
	// Turn is how long an agent has to act before the next in line does.
	Turn time.Duration
	// Repair is the time within which a replica is to be repaired.
	Repair time.Duration
}

// Default returns the policy that the promises are stated for.
func Default() Policy {
	return Policy{Pause: time.Second, RoundTrip: 500 * time.Millisecond, Turn: 100 * time.Millisecond, Repair: 30 * time.Second}
}

// Validate refuses a policy whose values contradict each other.
func (p Policy) Validate() error {
	switch {
	case min(p.Pause, p.RoundTrip, p.Turn, p.Repair) <= 0:
		return errors.New("every base value of a timing policy must be positive")
	case p.Answer() < p.Pause:
		return fmt.Errorf("an answer is given up after %v, so a pause of %v would pass for silence", p.Answer(), p.Pause)
	case p.Turn >= p.Pause:
		return fmt.Errorf("a turn of %v is no shorter than a pause", p.Turn)
	case p.HostGone()+p.ReplaceAfter(CheapCopy+1)+p.Change() >= p.Repair:
		return fmt.Errorf("a lost host's replicas can't be replaced within %v", p.Repair)
	}
	return nil
}

// Answer is how long a request that is not held may take on an open connection.
func (p Policy) Answer() time.Duration { return 2 * p.RoundTrip }

// FirstAnswer is the same for a request that must connect first.
func (p Policy) FirstAnswer() time.Duration { return 4 * p.RoundTrip }

// Change bounds one request that changes a replica. It outlasts a confirmation in which members are silent.
func (p Policy) Change() time.Duration { return 4 * p.Answer() }

// Backoff returns a wait doubled n times, up to a limit.
func Backoff(first time.Duration, n int, limit time.Duration) time.Duration {
	return min(first<<min(max(n, 0), 20), limit)
}
