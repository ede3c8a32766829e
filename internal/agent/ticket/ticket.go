package ticket

import (
	"cmp"
	"slices"

	"cellmend/api"
	"cellmend/internal/sched"
	"cellmend/internal/timing"
	"cellmend/internal/transport"
)

// maxOpen bounds the tickets that hosts know of. The rest wait in the agent, where they cost no requests.
const maxOpen = 64

// Options are a Book's surroundings.
type Options struct {
	Sched  sched.Scheduler
	Net    transport.Network
	Fleet  string
	Timing timing.Policy
}

// Book holds one agent's tickets for one kind of work. Its methods, and its tickets', need the scheduler's turn and do not yield.
type Book struct {
	opts Options
	work api.Work
	open *sched.Limiter
}

// NewBook returns a Book with no tickets.
func NewBook(opts Options, work api.Work) *Book {
	return &Book{opts: opts, work: work, open: sched.NewLimiter(opts.Sched, maxOpen)}
}

// Ticket is one piece of work in its hosts' queues. A nil Ticket is one that has left.
type Ticket struct {
	// SoundReplicas is TicketRequest's. It may be set at any time.
	SoundReplicas uint32

	book         *Book
	news         *sched.Signal
	called, left bool
	leaving      sched.Signal
}

// Take queues work that needs some hosts' machines. news is signalled when it is called.
func (b *Book) Take(hosts []transport.Endpoint, news *sched.Signal) *Ticket {
	t := &Ticket{book: b, news: news}
	hosts = slices.SortedFunc(slices.Values(hosts), func(x, y transport.Endpoint) int { return cmp.Compare(x.Name, y.Name) })
	b.opts.Sched.Go(func() {
		b.open.Acquire(sched.Forever)
		defer b.open.Release()
		t.queueAt(slices.Compact(hosts))
		sched.Until(b.opts.Sched, &t.leaving, sched.Forever, t.Left)
	})
	return t
}

// Left reports whether the ticket has been given up.
func (t *Ticket) Left() bool { return t == nil || t.left }

// Waiting reports whether some host has yet to call the ticket.
func (t *Ticket) Waiting() bool { return !t.Left() && !t.called }

// Leave gives the ticket up, whether or not it has been called.
func (t *Ticket) Leave() {
	if t != nil {
		t.left = true
		t.leaving.Broadcast()
	}
}

// queueAt waits at each of the hosts in turn, in the background.
func (t *Ticket) queueAt(hosts []transport.Endpoint) {
	switch {
	case t.left:
	case len(hosts) == 0:
		t.called = true
		t.news.Broadcast()
	default:
		t.book.opts.Sched.Go(func() { t.keepAt(hosts[0], func() { t.queueAt(hosts[1:]) }) })
	}
}

// keepAt keeps the ticket in one host's queue until it leaves. It calls passed once that host is no longer waited for.
func (t *Ticket) keepAt(host transport.Endpoint, passed func()) {
	o := t.book.opts
	request := &api.TicketRequest{
		Fleet: o.Fleet, Id: o.Sched.Rand().Uint64(), Work: t.book.work, WaitMs: uint32(o.Timing.QueueWait().Milliseconds()),
	}
	ask := func() (waits bool) {
		answer := new(api.Ticket)
		request.SoundReplicas = t.SoundReplicas
		return o.Net.Call(host, request, answer, o.Timing.QueueWait()+o.Timing.Answer()) == nil && !answer.GetCalled()
	}
	for waits := true; waits && !t.left; {
		waits = ask()
	}
	passed()
	for !sched.Until(o.Sched, &t.leaving, o.Timing.QueueWait(), t.Left) {
		ask()
	}
	request.Done = true
	ask() // if this is lost, the ticket lapses
}
