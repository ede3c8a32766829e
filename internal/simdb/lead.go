package simdb

import (
	"fmt"
	"time"

	"cellmend/api"
	"cellmend/internal/command"
	"cellmend/internal/engine"
	"cellmend/internal/sched"
)

// A primary refuses more than this much work that has no quorum yet.
const (
	maxWaiting      = 1 << 16
	maxWaitingBytes = 64 << 20
)

// leadership is one term as primary.
type leadership struct {
	// quorumRoom is the memory limit of the followers that a write quorum needs, or 0 if that is not known.
	quorumRoom int64
	// cohortHolds is the least capacity of any member that follows, or 0.
	cohortHolds int64

	term uint64
	// origin is that of the term's record, once a request has needed it.
	origin *api.Origin
	// opening is the index of the term's first entry.
	opening uint64
	// waiting is in the order of the log.
	waiting      []waiter
	waitingBytes int
	writer       writer
}

// waiter is a write that awaits its own entry, or a read that awaits the entry
// that was last when it arrived.
type waiter struct {
	index uint64
	bytes int
	batch *batch
	slot  int
}

// batch is one call of DoAll. Once that returns, its slices are nil.
type batch struct {
	requests []command.Request
	replies  []command.Reply
	left     int
	// valueBytes is the length of the values that its reads have copied.
	valueBytes int
	done       sched.Signal
}

func (b *batch) settle(slot int, reply command.Reply) {
	b.replies[slot] = reply
	if b.left--; b.left == 0 {
		b.done.Broadcast()
	}
}

// A batch's reads copy about maxValueBytes at most. The port knows NoRoom, and repeats the rest in smaller batches.
const (
	maxValueBytes = 64 << 20
	NoRoom        = "too much memory is held for replies"
)

func (b *batch) read(slot int, m *machine) {
	reply := command.Reply{Outcome: command.Retry, Reason: NoRoom}
	if b.valueBytes < maxValueBytes {
		reply = m.get(b.requests[slot].Key)
		b.valueBytes += len(reply.Value)
	}
	b.settle(slot, reply)
}

// answer settles those that waited for the entry just applied.
func (l *leadership) answer(m *machine, written command.Reply) {
	for len(l.waiting) > 0 && l.waiting[0].index == m.applied {
		w := l.waiting[0]
		l.waiting[0] = waiter{}
		l.waiting, l.waitingBytes = l.waiting[1:], l.waitingBytes-w.bytes
		switch b := w.batch; {
		case b.replies == nil:
		case b.requests[w.slot].Op == command.Get:
			b.read(w.slot, m)
		default:
			b.settle(w.slot, written)
		}
	}
}

// Lead implements engine.Engine.
func (db *DB) Lead(term uint64) error {
	st, err := db.idle()
	if err != nil {
		return err
	}
	if term < max(st.end.Term, 1) {
		return fmt.Errorf("term %d can't follow a log that ends at %v", term, st.end)
	}
	st.write(term, &command.Request{})
	lead := &leadership{term: term, opening: st.end.Index}
	lead.writer.open(db, lead)
	db.lead, db.writing = lead, true
	db.offer()
	return nil
}

// Yield implements engine.Engine.
func (db *DB) Yield() error {
	db.resign("the primary stepped down")
	sched.Until(db.s, &db.progress, sched.Forever, func() bool { return !db.writing })
	return nil
}

func (db *DB) resign(reason string) {
	lead := db.lead
	if lead == nil {
		return
	}
	db.lead = nil
	for _, w := range lead.waiting {
		if b := w.batch; b.replies != nil {
			b.settle(w.slot, unanswered(&b.requests[w.slot], reason))
		}
	}
	lead.writer.kick()
	db.progress.Broadcast()
}

// unanswered is the reply to a request that was taken and then given up on.
func unanswered(r *command.Request, reason string) command.Reply {
	if r.Op == command.Get {
		return command.Reply{Outcome: command.Retry, Reason: reason}
	}
	return command.Reply{Outcome: command.Unknown, Reason: reason}
}

func (db *DB) serving() bool { return db.lead != nil && db.store.machine.applied >= db.lead.opening }

const notPrimary = "this replica is not a serving primary"

// AwaitServing waits for this replica to serve, and replies with a committed index
// for a client's command.ID.Since.
func (db *DB) AwaitServing(timeout time.Duration) command.Reply {
	if !sched.Until(db.s, &db.progress, timeout, db.serving) {
		return command.Reply{Outcome: command.Retry, Reason: notPrimary}
	}
	return command.Reply{Outcome: command.Done, Int: int64(db.store.machine.applied)}
}

// Do runs one request. It yields for about Options.Timeout at most.
func (db *DB) Do(request command.Request) command.Reply {
	var replies [1]command.Reply
	db.DoAll([]command.Request{request}, replies[:])
	return replies[0]
}

// DoAll runs requests in order, with one sync and one confirmation of the term
// for them all, and fills in a reply for each.
func (db *DB) DoAll(requests []command.Request, replies []command.Reply) {
	deadline := db.s.Now().Add(db.Timeout)
	left := func() time.Duration { return deadline.Sub(db.s.Now()) }
	sched.Until(db.s, &db.progress, db.Timeout, func() bool { return db.lead == nil || db.serving() })

	b := &batch{requests: requests, replies: replies, left: len(requests)}
	end, reads := db.store.end, false
	fit := db.fitting(requests)
	for slot := range requests {
		if slot < fit {
			reads = db.submit(b, slot) || reads
		} else {
			b.settle(slot, command.Reply{Outcome: command.Retry, Reason: NoRoom})
		}
	}
	if db.store.end != end && !db.gathering {
		db.offer()
	}
	// A read's value is taken at its place in the log, perhaps before this
	// confirmation. That is safe: no later term can have committed by then.
	var unconfirmed error
	if watcher, watches := db.gate.(engine.RequestWatcher); reads && watches {
		watcher.NoteRequests()
	}
	if reads && !db.leased() {
		unconfirmed = db.gate.ConfirmRead(left())
	}
	sched.Until(db.s, &b.done, left(), func() bool { return b.left == 0 })
	b.requests, b.replies = nil, nil
	for slot := range requests {
		if unconfirmed != nil && requests[slot].Op == command.Get && replies[slot].Outcome == command.Done {
			replies[slot] = unanswered(&requests[slot], unconfirmed.Error())
		}
	}
}

// leased reports whether a read needs no confirmation now. It does not yield.
func (db *DB) leased() bool {
	return db.gate.ReadsOnLease() && sched.Passed(db.gate.AwaitLease(time.Time{}, 0), db.s.Now()) < 0
}

// fitting returns how many of a batch's requests to take. It stops at a read that is likely to
// find no room, since a read can't be repeated once a later write has run.
func (db *DB) fitting(requests []command.Request) int {
	// Reads after the last write can be repeated, and a few always fit.
	mixed := len(requests)
	for mixed > 0 && requests[mixed-1].Op == command.Get {
		mixed--
	}
	if mixed <= maxValueBytes/command.MaxValue {
		return len(requests)
	}
	total, longestSet := 0, 0
	for i, r := range requests[:mixed] {
		switch {
		case r.Op != command.Get:
			longestSet = max(longestSet, len(r.Value))
		case total >= maxValueBytes:
			return i
		default:
			value, _ := db.store.machine.data.Get(r.Key)
			total += max(len(value), longestSet)
		}
	}
	return len(requests)
}

// offer gives the new entries to the disk and to the followers.
func (db *DB) offer() {
	w := &db.lead.writer
	if w.kick(); !w.resting {
		db.gate.Changed()
	}
}

// Gather makes one batch of the writes that arrive during a call, which may yield.
func (db *DB) Gather(during func()) {
	db.gathering = true
	during()
	if db.gathering = false; db.lead != nil {
		db.offer()
	}
}

// submit refuses a request or takes it, and reports whether it took a read.
func (db *DB) submit(b *batch, slot int) bool {
	r, st, lead := &b.requests[slot], db.store, db.lead
	if err := r.Check(); err != nil {
		b.settle(slot, command.Reply{Outcome: command.Refused, Reason: err.Error()})
		return false
	}
	read := r.Op == command.Get
	if reason := db.obstacle(read); reason != "" {
		b.settle(slot, command.Reply{Outcome: command.Retry, Reason: reason})
		return false
	}
	if err := db.checkOwner(r); err != nil {
		b.settle(slot, command.Reply{Outcome: command.Refused, Reason: err.Error()})
		return false
	}
	if reason := db.lacksMemory(r); reason != "" {
		b.settle(slot, command.Reply{Outcome: command.Declined, Reason: reason})
		return false
	}
	if read && st.machine.applied == st.end.Index {
		b.read(slot, st.machine)
		return true
	}
	w := waiter{batch: b, slot: slot}
	if !read {
		w.bytes = st.write(lead.term, r)
		lead.writer.unsynced += w.bytes
	}
	w.index = st.end.Index
	lead.waiting, lead.waitingBytes = append(lead.waiting, w), lead.waitingBytes+w.bytes
	b.replies[slot] = unanswered(r, "no write quorum answered in time")
	return read
}

// obstacle says why a request can't be taken now, or returns "".
func (db *DB) obstacle(read bool) string {
	switch {
	case !db.serving():
		return notPrimary
	case !read && db.settings.GetReadOnly():
		return "this replica is read-only"
	case !read && db.full:
		return "the primary's disk is full"
	case len(db.lead.waiting) >= maxWaiting || db.lead.waitingBytes >= maxWaitingBytes:
		return "too many requests are waiting for a write quorum"
	}
	return ""
}

// Suspend implements engine.Engine. Clients retry exactly once, so nothing is gained by keeping them waiting.
func (db *DB) Suspend() error { return db.Yield() }
