package queue

import (
	"cmp"
	"math"
	"slices"
	"time"

	"cellmend/internal/sched"
	"cellmend/internal/timing"
)

// Kind is a kind of work. A ticket is called before any of a later kind that needs the same places.
type Kind uint8

// The repairs of shards that serve come first, and then the work for new shards.
const (
	Start Kind = iota
	Copy
	FirstStart
	Bootstrap
	kinds
)

// Queue is one machine's. Its methods need the scheduler's turn.
//
// Its length is bounded by those who ask: a replica has one start at a time, and an agent has few tickets.
type Queue struct {
	sched   sched.Scheduler
	timing  timing.Policy
	tickets map[string]*ticket
	// lines holds the tickets that wait, by rank and then oldest first. One that has left stays until it reaches the front.
	lines  [kinds][]*ticket
	places [kinds]*places
}

type ticket struct {
	name string
	kind Kind
	// rank orders its line, lowest first.
	rank uint32
	// wanted is until when somebody is known to want it. called is when it got its place, or zero.
	wanted, called time.Time
	left           bool
	changed        sched.Signal
}

// places bounds the work under way.
type places struct {
	count int
	// longest is how long work keeps its place. Work that takes longer goes on, but may be stuck, and must not stop the rest.
	longest time.Duration
	taken   []*ticket
}

// New returns the queue of a machine with so many processors.
func New(s sched.Scheduler, t timing.Policy, processors float64) *Queue {
	scaled := func(least int, each float64) int { return max(least, int(math.Round(each*processors))) }
	// A start mostly waits, for the disk and for its process to show itself.
	// A bootstrap takes a place on each
	// member's machine, and keeps about one processor busy among them. journal/host-queue.md has the measurements.
	starts := &places{count: scaled(8, 4), longest: t.Answer()}
	return &Queue{sched: s, timing: t, tickets: map[string]*ticket{}, places: [kinds]*places{
		Start:      starts,
		FirstStart: starts,
		Copy:       {count: scaled(4, 1), longest: sched.Forever},
		Bootstrap:  {count: scaled(2, 4), longest: t.Repair},
	}}
}

// Await takes a ticket under a name, unless there is one, and reports whether it is called within a time.
// The ticket lapses unless Await is soon called again, also once it has been called.
func (q *Queue) Await(name string, kind Kind, wait time.Duration) bool {
	t := q.tickets[name]
	if t == nil {
		t = &ticket{name: name, kind: kind, rank: math.MaxUint32}
		q.tickets[name], q.lines[kind] = t, append(q.lines[kind], t)
	}
	wait = min(wait, q.timing.QueueWait())
	t.wanted = q.sched.Now().Add(wait + q.timing.TicketLasts())
	q.call()
	sched.Until(q.sched, &t.changed, wait, func() bool { return t.left || !t.called.IsZero() })
	return !t.called.IsZero()
}

// Rank moves a ticket that waits ahead of those with a higher rank, or with none. It does not yield.
func (q *Queue) Rank(name string, rank uint32) {
	if t := q.tickets[name]; t != nil && t.rank != rank {
		t.rank = rank
		slices.SortStableFunc(q.lines[t.kind], func(a, b *ticket) int { return cmp.Compare(a.rank, b.rank) })
	}
}

// Has reports whether somebody has a ticket under a name.
func (q *Queue) Has(name string) bool { return q.tickets[name] != nil && !q.lapsed(q.tickets[name]) }

// Leave gives up a ticket, and its place if it has one. It does not yield.
func (q *Queue) Leave(name string) {
	if t := q.tickets[name]; t != nil {
		q.drop(t)
		q.call()
	}
}

func (q *Queue) lapsed(t *ticket) bool { return t.left || q.sched.Now().After(t.wanted) }

func (q *Queue) drop(t *ticket) {
	if !t.left {
		t.left = true
		delete(q.tickets, t.name)
		t.changed.Broadcast()
	}
}

// call gives each free place to the first in line. It needs no timer, since those who wait keep asking.
func (q *Queue) call() {
	for kind := range kinds {
		p := q.places[kind]
		q.free(p)
		for t := q.first(kind); t != nil && len(p.taken) < p.count && !q.givesWay(kind); t = q.first(kind) {
			t.called, p.taken, q.lines[kind] = q.sched.Now(), append(p.taken, t), q.lines[kind][1:]
			t.changed.Broadcast()
		}
	}
}

// givesWay keeps new shards from taking the processors while repairs wait for them.
func (q *Queue) givesWay(kind Kind) bool {
	return kind == Bootstrap && (q.first(Start) != nil || q.first(Copy) != nil)
}

// free takes back the places of work that is over, or has had its time.
func (q *Queue) free(p *places) {
	p.taken = slices.DeleteFunc(p.taken, func(t *ticket) bool {
		if q.lapsed(t) || q.sched.Now().Sub(t.called) >= p.longest {
			q.drop(t)
		}
		return t.left
	})
}

// first returns the foremost ticket of a kind that still waits, or nil.
func (q *Queue) first(kind Kind) *ticket {
	for ; len(q.lines[kind]) > 0; q.lines[kind] = q.lines[kind][1:] {
		t := q.lines[kind][0]
		if !q.lapsed(t) {
			return t
		}
		q.drop(t)
	}
	return nil
}
