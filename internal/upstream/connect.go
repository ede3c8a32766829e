package upstream

import (
	"context"
	"errors"
	"net"
	"sync"
	"time"

	"cellmend/api"
	"cellmend/client"
	"cellmend/internal/sched"
)

const (
	// DoubtAfter is how long a new session goes unanswered before a newer record is searched for.
	DoubtAfter = 250 * time.Millisecond
	// AttemptTimeout outlasts four of the longest round trips, and a port's own wait for a write quorum.
	AttemptTimeout = 5 * time.Second
)

var errNoAnswer = errors.New("no answer")

// Request asks for one session. L is what a gateway keeps of a connection on which it has begun one.
type Request[L any] struct {
	Route
	// Affinity orders the followers that are equally near. Requests with the same one try them in the same order.
	Affinity string
	// First may name a member that is tried before the others, if it suits.
	First string
	// Login says who asks, as far as the gateway knows. Each has its own queue, so that one whose logins are slow or refused holds up no other.
	Login string
	// Open begins the session on a new connection that has had any handshake, and is closed if that fails or takes too long. After a failure it is called
	// again. It may run for several members at once.
	Open func(member *api.Member, conn net.Conn) (L, error)
}

// FullError is what Open returns for a replica that has no connection left. It has the replica's own words.
type FullError string

func (e FullError) Error() string { return string(e) }

func isFull(err error) bool {
	_, is := errors.AsType[FullError](err)
	return is
}

// Connect waits until a replica takes the session. It fails at once with client.ErrNoShard, or with a FullError if all the replicas
// that suit are full. Any other error is the latest failure, once the time to wait has run out.
func Connect[L any](ctx context.Context, f *Finder, request Request[L]) (link L, _ Place, _ error) {
	ctx, cancel := context.WithTimeout(ctx, f.options.Wait)
	defer cancel()
	trouble := errNoAnswer
	for ctx.Err() == nil {
		at, err := f.options.Router.Locate(ctx, request.Shard)
		if errors.Is(err, client.ErrNoShard) {
			return link, Place{}, err
		}
		if err != nil {
			trouble = err
			sched.Rest(ctx, longestPause)
			continue
		}
		switch last := (&trial[L]{Request: request, finder: f, at: at, outcomes: make(chan outcome[L])}).run(ctx); {
		case last.final:
			return last.link, last.place, last.err
		case last.err != nil:
			trouble = last.err
		}
	}
	return link, Place{}, trouble
}

// trial is one session's attempts on the replicas of one location.
type trial[L any] struct {
	Request[L]
	finder   *Finder
	at       *client.Location
	outcomes chan outcome[L]
}

// outcome is how an attempt or a trial has ended. It is final if there is a link, or if the client is to hear the error now.
type outcome[L any] struct {
	link  L
	place Place
	err   error
	final bool
}

// run keeps trying until there is a final outcome, or ctx ends, or the location is superseded. It then returns the latest failure, if any.
func (t *trial[L]) run(ctx context.Context) (last outcome[L]) {
	var trying sync.WaitGroup
	defer trying.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	untried := t.finder.rank(t.at.Record, t.Route, t.First, t.Affinity)
	candidates, full := len(untried), map[*api.Member]bool{}
	var latest *queue
	var nextDue <-chan time.Time
	tryNext := func() {
		if nextDue = nil; len(untried) == 0 {
			return
		}
		member := untried[0]
		q, leave := t.finder.joinQueue(queueKey{t.at, member.GetId(), t.Login})
		trying.Go(func() {
			defer leave()
			t.insist(ctx, member, q)
		})
		if latest, untried = q, untried[1:]; len(untried) > 0 {
			nextDue = time.After(t.finder.options.NextAfter)
		}
	}
	began, doubt := time.Now(), time.After(DoubtAfter)
	for tryNext(); ; {
		var silentSince time.Time
		select {
		case <-t.at.Superseded:
			return last
		case <-ctx.Done():
			return last
		case <-nextDue:
			tryNext()
			continue
		case <-doubt:
			// A search tells the followers if their primary is silent. One that answers other sessions of the queue is only busy.
			if !t.Follower && latest != nil && !latest.heardSince(began) {
				silentSince = began
			}
		case last = <-t.outcomes:
			if isFull(last.err) {
				full[last.place.Member] = true
			}
			if last.final = last.err == nil || len(full) == candidates; last.final {
				return last
			}
			last.err = errors.New(last.place.Member.GetId() + ": " + last.err.Error()) // only a final error may be a FullError
			tryNext()
		}
		if doubt != nil {
			doubt = nil
			defer t.finder.options.Router.Search(t.at, silentSince)()
		}
	}
}

// insist tries one replica, each time that its turn comes, until it has handed over a link or ctx ends.
func (t *trial[L]) insist(ctx context.Context, member *api.Member, q *queue) {
	for ctx.Err() == nil {
		endTurn, ok := q.awaitTurn(ctx)
		if !ok {
			return
		}
		result := t.attempt(ctx, member, q)
		if result.err == nil {
			endTurn()
			if !t.report(ctx, result) {
				_ = result.place.Conn.Close() // another replica was quicker
			}
			return
		}
		// The turn lasts through the pause, or the next in the queue would try at once.
		if t.report(ctx, result) {
			sched.Rest(ctx, q.pause())
		}
		endTurn()
	}
}

func (t *trial[L]) report(ctx context.Context, result outcome[L]) (heard bool) {
	if ctx.Err() != nil {
		return false // a failure is then no fault of the replica's
	}
	select {
	case t.outcomes <- result:
		return true
	case <-ctx.Done():
		return false
	}
}

func (t *trial[L]) attempt(ctx context.Context, member *api.Member, q *queue) (result outcome[L]) {
	ctx, cancel := context.WithTimeout(ctx, AttemptTimeout)
	defer cancel()
	kept, isKept := t.finder.takeSpare(member)
	conn, err := kept.raw, error(nil)
	if isKept {
		defer t.finder.abortIfLost(member, kept, cancel)()
	} else {
		conn, err = t.finder.options.Dialer.DialContext(ctx, "tcp", member.GetDbAddr())
	}
	if err == nil {
		q.widenFor(conn)
		keep := context.AfterFunc(ctx, func() { _ = conn.Close() })
		if result.link, err = t.open(member, conn, kept.secured); err != nil {
			_ = conn.Close() // the failure is what counts
		} else if !keep() {
			err = errNoAnswer
		}
	}
	if err != nil && ctx.Err() != nil {
		if err = errNoAnswer; isKept && errors.Is(ctx.Err(), context.DeadlineExceeded) {
			t.finder.dropSpares(member)
		}
	} else {
		q.noteAnswer(err == nil)
	}
	result.place, result.err = Place{Member: member, Conn: conn, route: t.Route, at: t.at}, err
	return result
}

// open makes the handshake, unless the connection is a spare or needs none, and then begins the session.
func (t *trial[L]) open(member *api.Member, conn, secured net.Conn) (link L, err error) {
	switch handshaker := t.finder.options.Handshaker; {
	case handshaker == nil:
		secured = conn
	case secured == nil:
		if secured, err = handshaker.Secure(member, conn); err != nil {
			return link, err
		}
	}
	return t.Open(member, secured)
}
