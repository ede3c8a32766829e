// Package waitnote keeps the notes in which agents say how long they have waited for the shard's other replicas.
//
// An agent stores nothing, and its cell's store may restart with it. The other members are in other cells, and have
// clocks that go on meanwhile. A note decides only when a repair is tried, so one that is lost or wrong harms no data.
package waitnote

import (
	"slices"
	"time"

	"cellmend/api"
	"cellmend/internal/guard/env"
)

// most bounds the notes that are kept. The oldest goes first.
const most = 64

// Board holds the latest note about each replica. None of its methods yields.
type Board struct {
	*env.Env
	notes []posted
}

type posted struct {
	*api.WaitNote
	at time.Time
}

// Post takes a note, which may be nil. One with no wait only removes the last.
func (b *Board) Post(note *api.WaitNote) {
	if note == nil {
		return
	}
	b.notes = slices.DeleteFunc(b.notes, func(p posted) bool { return p.GetReplica() == note.GetReplica() })
	if note.GetAwayMs()|note.GetSilentMs()|note.GetFailingMs() != 0 {
		b.notes = append(b.notes[max(len(b.notes)-most+1, 0):], posted{note, b.Sched.Now()})
	}
}

// Read returns the notes, with their times brought up to now. It leaves out those that no agent has lately renewed,
// since the replica may have been well in between. One that has spoken to this member since its note is no longer away or silent.
func (b *Board) Read(spokeSince func(replica string, since time.Time) bool) (notes []*api.WaitNote) {
	for _, p := range b.notes {
		age := b.Sched.Now().Sub(p.at)
		if age > b.Timing.WaitNoteLasts() {
			continue
		}
		aged := func(ms uint32) uint32 {
			if ms == 0 {
				return 0
			}
			return env.Millis(time.Duration(ms)*time.Millisecond + age)
		}
		note := &api.WaitNote{Replica: p.GetReplica(), FailingMs: aged(p.GetFailingMs())}
		if !spokeSince(p.GetReplica(), p.at) {
			note.AwayMs, note.SilentMs = aged(p.GetAwayMs()), aged(p.GetSilentMs())
		}
		notes = append(notes, note)
	}
	return notes
}
