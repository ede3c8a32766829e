package store

import (
	"fmt"
	"strconv"
	"strings"

	"cellmend/internal/shard"
)

// A store that has gone on with the vote of a member whose disk may be old can't know whether it has forgotten anything.
// Its members then mark it as doubted, and agents reopen it as a precaution (docs/protocol.md, rule 6).
//
// A mark's id is a random name, then "~" and an epoch if every reopening since that one was a precaution, then "?" while
// the store is doubted, and then what bornIn reads. Earlier releases take a doubted store for one that went backward.
const precautionSign, doubtSign = "~", "?"

var errDoubted = fmt.Errorf("%w: a member that it needs has rebooted, so it waits for an agent to reopen it. Start one, or run `cellmend store reopen`", ErrUnavailable)

func (m *storeIdentity) doubted() bool { return strings.Contains(m.id, doubtSign) }

// withoutDoubt makes a reopening a full one, as an operator's must be: the operator may know that the disks were put back.
// The stored value is kept, since the reopening compares it. The mark may be nil.
func (m *storeIdentity) withoutDoubt() *storeIdentity {
	if m == nil {
		return nil
	}
	plain := *m
	plain.id = strings.Replace(m.id, doubtSign, "", 1)
	return &plain
}

// awaitsReopening reports whether a store was restored or doubted, and has not been opened since.
func (m *storeIdentity) awaitsReopening() bool { return m.id == restoredID || m.doubted() }

// Doubt returns the writes that drop every lock of a store with that mark, and have it reopened. There are none
// if it has no mark, or is closed already. Unlike Seal, it does not claim that an operator has chosen this store.
func Doubt(mark []byte) ([]Op, error) {
	m, err := decodeMark(mark)
	if m == nil || m.awaitsReopening() || m.id == leftID {
		return nil, err
	}
	id := m.id + doubtSign
	if name, born, found := strings.Cut(m.id, "."); found {
		id = name + doubtSign + "." + born
	}
	return newMark(m.owner, id, m.epoch).install(), nil
}

// precautionsSince returns the epoch after which a store has been reopened only as a precaution.
func precautionsSince(id string, epoch uint64) uint64 {
	name, _, _ := strings.Cut(id, ".")
	_, text, _ := strings.Cut(strings.TrimSuffix(name, doubtSign), precautionSign)
	if since, err := strconv.ParseUint(text, 10, 64); err == nil {
		return since
	}
	return epoch
}

// precautionAfter is what the id of a mark says of the one that it replaces, which may be nil.
func precautionAfter(old *storeIdentity) string {
	if old == nil || !old.doubted() {
		return ""
	}
	return fmt.Sprint(precautionSign, precautionsSince(old.id, old.epoch))
}

// Doubts implements Global.
func (g *global) Doubts(term uint64) Doubts {
	seen := g.link.seen
	reopened := shard.ReopenedSince(term, seen.epoch)
	return Doubts{Precaution: reopened && !shard.ReopenedSince(term, precautionsSince(seen.id, seen.epoch)), Unwitnessed: g.external}
}
