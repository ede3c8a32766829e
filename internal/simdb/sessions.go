package simdb

import "cellmend/internal/command"

// sessions remembers each client's latest writes, so that a repeat is answered
// and not applied. Past the limit the longest unused session is dropped, and a
// write that it might have held is turned away.
type sessions struct {
	limit int
	all   []session
	slots map[uint64]int
	// horizon is at or above every entry of every dropped session.
	horizon uint64
}

type session struct {
	id uint64
	// horizon is the table's when the session was added. Entries up to there may
	// belong to an earlier, dropped life of the same session.
	horizon uint64
	// used is the index of its latest applied write, and last that write's Seq.
	used, last uint64
	// results are those of consecutive writes, ending with last.
	results []result
}

// admit returns the session of a write that is to be applied now, whose result
// the caller must append. For any other write it returns the reply.
func (t *sessions) admit(id command.ID, index uint64) (*session, command.Reply) {
	s := session{id: id.Session, horizon: t.horizon}
	slot, known := t.slots[id.Session]
	if known {
		s = t.all[slot]
	}
	kept := uint64(len(s.results))
	switch {
	case id.Seq <= s.last && s.last-id.Seq < kept:
		return nil, s.results[kept-1-(s.last-id.Seq)].reply()
	case id.Seq <= s.last || id.Since < s.horizon:
		return nil, command.Reply{Outcome: command.Forgotten, Reason: "the shard no longer remembers this session's writes from that time"}
	case id.Pending > 0 && id.Seq != s.last+1:
		return nil, command.Reply{Outcome: command.Retry, Reason: "an earlier write of this session has not been applied"}
	}
	if !known {
		slot = t.add(id.Session)
	}
	s.used, s.last = index, id.Seq
	if id.Pending == 0 {
		s.results = s.results[:0]
	} else {
		s.results = s.results[kept-min(kept, id.Pending):]
	}
	t.all[slot] = s
	return &t.all[slot], command.Reply{}
}

// passed reports whether a session has applied a write, or gone beyond it.
func (t *sessions) passed(id command.ID) bool {
	slot, known := t.slots[id.Session]
	return known && id.Seq <= t.all[slot].last
}

// add returns the slot for a new session, dropping another if need be.
func (t *sessions) add(id uint64) int {
	slot := len(t.all)
	if slot < t.limit {
		t.all = append(t.all, session{})
	} else {
		slot = 0
		for i := range t.all {
			if t.all[i].used < t.all[slot].used {
				slot = i
			}
		}
		t.horizon = max(t.horizon, t.all[slot].used)
		delete(t.slots, t.all[slot].id)
	}
	t.slots[id] = slot
	return slot
}
