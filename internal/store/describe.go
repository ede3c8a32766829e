package store

import (
	"strings"

	"cellmend/api"
)

// WriteKind is a kind of Write.
type WriteKind uint8

// The kinds of write.
const (
	WroteOther WriteKind = iota
	WroteLock
	DroppedLock
	WroteRecord
	WroteMark
)

// Write is a change to the global store, for an observer outside the controller.
//
// A record written at one revision was committed under its lock if, at the
// revision before, the shard's lock existed with the record's term. A record of
// an earlier epoch than the mark's is a write-back, not a commit.
type Write struct {
	Kind     WriteKind
	Revision int64
	Shard    string
	// Term is the lock's or the record's.
	Term   uint64
	Holder string
	Epoch  uint64
	Record *api.Record
}

// Describe decodes an event. One that can't be decoded is WroteOther.
func Describe(e Event) Write {
	other := Write{Revision: e.Revision}
	if name, ok := strings.CutPrefix(e.Key, LockPrefix); ok {
		if e.Deleted {
			return Write{Kind: DroppedLock, Revision: e.Revision, Shard: name}
		}
		if term, holder, _, err := decodeLock(e.Key, e.Value); err == nil {
			return Write{Kind: WroteLock, Revision: e.Revision, Shard: name, Term: term, Holder: holder}
		}
	}
	if e.Deleted {
		return other
	}
	if name, ok := strings.CutPrefix(e.Key, recordPrefix); ok {
		if r, err := decodeMessage[api.Record](e.Key, e.Value); err == nil {
			return Write{Kind: WroteRecord, Revision: e.Revision, Shard: name, Term: r.GetTerm(), Record: r}
		}
	}
	if e.Key == markKey {
		if m, err := decodeMark(e.Value); err == nil {
			return Write{Kind: WroteMark, Revision: e.Revision, Epoch: m.epoch}
		}
	}
	return other
}
