// Package shard holds the protocol's pure rules: how tokens and positions are
// ordered, what a write quorum is, and when answers cover a record.
package shard

import (
	"cmp"
	"fmt"
	"strconv"

	"cellmend/api"
)

// Position is the last entry of a log. The zero value is an empty log.
type Position struct {
	Term, Index uint64
}

// PositionOf converts from the wire.
func PositionOf(p *api.Position) Position { return Position{p.GetTerm(), p.GetIndex()} }

// Proto converts to the wire.
func (p Position) Proto() *api.Position { return &api.Position{Term: p.Term, Index: p.Index} }

// Compare orders by term, then index.
func (p Position) Compare(q Position) int {
	return cmp.Or(cmp.Compare(p.Term, q.Term), cmp.Compare(p.Index, q.Index))
}

// Before reports whether p is lower than q.
func (p Position) Before(q Position) bool { return p.Compare(q) < 0 }

func (p Position) String() string { return fmt.Sprintf("%s/%d", FormatTerm(p.Term), p.Index) }

// FormatTerm writes a term as "7"; as "2:7" once the store has been reopened; and as "1.2:7" in a later era.
func FormatTerm(term uint64) string {
	switch epoch := Epoch(term); {
	case Era(epoch) > 0:
		return fmt.Sprintf("%d.%d:%d", Era(epoch), InEra(0, epoch), term-EpochStart(epoch))
	case epoch > 0:
		return fmt.Sprintf("%d:%d", epoch, term-EpochStart(epoch))
	}
	return strconv.FormatUint(term, 10)
}

// Newer returns the record with the higher term, a if they tie. Either may be nil.
func Newer(a, b *api.Record) *api.Record {
	if b.GetTerm() > a.GetTerm() {
		return b
	}
	return a
}
