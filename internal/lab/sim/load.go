package sim

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"cellmend/internal/command"
	"cellmend/internal/shard"
)

const (
	requestTimeout = 3 * time.Second
	// retryAfter is when a client sends an unanswered write again, with the same id.
	retryAfter = 600 * time.Millisecond
)

// load is the shard's clients. They raise and read one counter, which makes
// linearizability a local test: no two increments return the same value, and
// nothing returns less than what had been returned before it began. They cling
// to every replica that thinks that it leads.
type load struct {
	shard *simShard
	// every is the mean gap between requests. Zero stops them.
	every time.Duration
	*counter
	sent int64
	// latency is the mean of about the last ten writes that were answered.
	latency time.Duration
	// closed, if set, picks the cells that an operator has closed to clients.
	closed func(*cell) bool
}

// counter is what clients have been told of one key.
type counter struct {
	key     string
	highest int64
	// owners maps each value that an increment returned to that increment.
	owners map[int64]*increment
}

type increment struct {
	counter *counter
	id      uint64
	// since is an index that was applied before it was first sent, which lets the database tell it from one that it has forgotten.
	since uint64
	// floor is the highest value returned before it was first sent.
	floor, result int64
}

func newLoad(sh *simShard) *load {
	l := &load{shard: sh}
	l.newCounter()
	return l
}

// newCounter starts afresh, since a waiver may take the old one back.
func (l *load) newCounter() {
	l.counter = &counter{key: fmt.Sprint("counter", len(l.shard.judge.waivers)), owners: map[int64]*increment{}}
}

func (l *load) start(every time.Duration) {
	l.every = every
	l.tick()
}

func (l *load) tick() {
	if l.every == 0 {
		return
	}
	l.request()
	l.shard.world.After(time.Duration(l.shard.world.Rand().Int64N(2*int64(l.every))), l.tick)
}

// burst puts requests in flight around a step of a term change.
func (l *load) burst() {
	if l.every > 0 {
		l.shard.world.After(time.Duration(l.shard.world.Rand().IntN(1000))*time.Microsecond, l.request)
	}
}

// bulk writes one large value soon, and does not try again.
func (l *load) bulk(size int) {
	if r := l.target(); r != nil {
		db := r.engine.DB
		r.process.Go(func() { db.Do(command.Request{Op: command.Set, Key: []byte("bulk"), Value: make([]byte, size)}) })
	}
}

func (l *load) request() {
	r := l.target()
	switch {
	case r == nil:
	case l.shard.world.Rand().IntN(4) == 0:
		l.read(r)
	default:
		l.write(r, l.newIncrement(), 2)
	}
}

func (l *load) target() *replica {
	leading := slices.DeleteFunc(slices.Clone(l.shard.replicas), func(r *replica) bool {
		shut := r.machine.portsBlocked || l.closed != nil && l.closed(r.machine.cell)
		return !r.running() || r.guard == nil || !r.engine.leading || shut
	})
	if len(leading) == 0 {
		return nil
	}
	return oneOf(l.shard.world.Rand(), leading...)
}

func (l *load) newIncrement() *increment {
	l.sent++
	return &increment{counter: l.counter, id: uint64(l.sent), floor: l.highest}
}

func (l *load) write(r *replica, w *increment, retries int) {
	db, judge, sent := r.engine.DB, l.shard.judge, l.shard.world.Elapsed()
	w.since = cmp.Or(w.since, db.State().Applied, 1)
	r.process.Go(func() {
		reply := db.Do(command.Request{Op: command.IncrBy, Key: []byte(w.counter.key), Delta: 1, ID: command.ID{Session: w.id, Seq: 1, Since: w.since}})
		l.latency += (l.shard.world.Elapsed() - sent - l.latency) / 10
		if reply.Outcome != command.Done || w.counter != l.counter {
			return
		}
		switch value, owner := reply.Int, l.owners[reply.Int]; {
		case value <= w.floor:
			judge.fail(P5, "%s raised the counter to %d, though a client had been told %d before", r.id(), value, w.floor)
		case owner != nil && owner != w:
			judge.fail(P5, "%s acknowledged a second increment to %d", r.id(), value)
		case w.result != 0 && w.result != value || value > l.sent:
			judge.fail(P5, "%s applied an increment twice, and reached %d", r.id(), value)
		case owner == nil:
			judge.result.Writes++
			w.result, l.owners[value], l.highest = value, w, max(l.highest, value)
		}
	})
	if retries == 0 {
		return
	}
	l.shard.world.After(retryAfter, func() {
		if w.result != 0 || l.every == 0 {
			return
		}
		if r := l.target(); r != nil {
			l.write(r, w, retries-1)
		}
	})
}

func (l *load) read(r *replica) {
	db, asked, floor := r.engine.DB, l.counter, l.highest
	answer := func(stored string) {
		if asked != l.counter {
			return
		}
		value, _ := command.ParseInt(stored)
		if value < floor {
			l.shard.judge.fail(P5, "%s read the counter as %d, though a client had been told %d before", r.id(), value, floor)
		}
		l.highest = max(l.highest, value)
	}
	r.process.Go(func() {
		came := db.State()
		if reply := db.Do(command.Request{Op: command.Get, Key: []byte(asked.key)}); reply.Outcome == command.Done {
			answer(reply.Value)
		}
		// A port that uses package readgate would answer now, even with no round.
		if now := db.State(); r.engine.leading && now.End.Term == came.End.Term && shard.CommitConfirms(came.End.Index, now.Applied) {
			stored, _ := db.LocalGet(asked.key)
			answer(stored)
		}
	})
}
