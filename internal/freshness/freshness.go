// Package freshness keeps a standby's readers within their bound on staleness.
//
// A round asks the guard whether everything that was committed a bound ago is at or below a floor, and the guard asks
// other members. The floor is how far the server had replayed before any request that the round speaks for reached it. So
// if the round passes, every transaction that began between the floor's reading and the round's start was within the bound.
//
// A round runs beside the server's work, and serves all sessions that wait. While a request is unanswered, rounds follow
// each other without a gap in what they cover, since a procedure or a pipeline can begin a transaction at any moment.
package freshness

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"
)

// period is how often a round runs for requests that take long. They can seem that much staler than they are.
const period = 200 * time.Millisecond

// Standby is the replica whose rows are judged.
type Standby interface {
	// Replayed is how far its server has replayed the log. It does not wait.
	Replayed() uint64
	// ConfirmFresh waits until other members have confirmed that everything committed bound ago is at or below floor.
	ConfirmFresh(ctx context.Context, floor uint64, bound time.Duration) error
}

// Judge runs one standby's rounds.
type Judge struct {
	standby Standby
	// changed wakes Run.
	changed chan struct{}

	mu sync.Mutex
	// next is the round that has not begun.
	next *round
	// open counts the open spans by their bounds, and failed has the last failure under each of those.
	open   map[time.Duration]int
	failed map[time.Duration]failure
}

type round struct {
	number uint64
	// floor was read at floorAt. Wanted says that a session waits for the round.
	floor   uint64
	floorAt time.Time
	wanted  bool
	// verdicts are by bound, and are complete once done is closed.
	verdicts map[time.Duration]error
	done     chan struct{}
}

type failure struct {
	round uint64
	err   error
}

// NewJudge returns a Judge whose spans wait until it runs.
func NewJudge(standby Standby) *Judge {
	j := &Judge{standby: standby, changed: make(chan struct{}, 1), open: map[time.Duration]int{}, failed: map[time.Duration]failure{}}
	j.next = newRound(1)
	return j
}

func newRound(number uint64) *round {
	return &round{number: number, verdicts: map[time.Duration]error{}, done: make(chan struct{})}
}

// Span is a time during which a session has requests that are unanswered.
type Span struct {
	judge *Judge
	bound time.Duration
	first *round
}

// Begin opens a span. It must be called before the server has the span's first request, and does not wait.
func (j *Judge) Begin(bound time.Duration) *Span {
	j.mu.Lock()
	defer j.mu.Unlock()
	if len(j.open) == 0 {
		j.next.floor, j.next.floorAt, j.next.wanted = j.standby.Replayed(), time.Now(), false
		j.wake()
	}
	j.open[bound]++
	return &Span{judge: j, bound: bound, first: j.next}
}

// End closes a span for which nobody waits any more.
func (s *Span) End() {
	j := s.judge
	j.mu.Lock()
	defer j.mu.Unlock()
	if j.open[s.bound]--; j.open[s.bound] == 0 {
		delete(j.open, s.bound)
		delete(j.failed, s.bound)
	}
}

// AtStart waits for the verdict on a transaction that began with the span.
func (s *Span) AtStart(ctx context.Context) error {
	if err := s.judge.await(ctx, s.first); err != nil {
		return err
	}
	return s.first.verdicts[s.bound]
}

// Hasten has the round that AtStart needs begin now, so that it runs beside the server's work. It does not wait.
func (s *Span) Hasten() { s.judge.want(s.first) }

// PassedAtStart reports whether AtStart would return nil without waiting.
func (s *Span) PassedAtStart() bool {
	select {
	case <-s.first.done:
		return s.first.verdicts[s.bound] == nil
	default:
		return false
	}
}

// SoFar waits for the verdict on every transaction that may have begun between the span's start and this call.
func (s *Span) SoFar(ctx context.Context) error {
	j := s.judge
	j.mu.Lock()
	last := j.next
	j.mu.Unlock()
	if err := j.await(ctx, last); err != nil {
		return err
	}
	j.mu.Lock()
	defer j.mu.Unlock()
	if failed := j.failed[s.bound]; failed.round >= s.first.number {
		return failed.err
	}
	return nil
}

func (j *Judge) want(r *round) {
	j.mu.Lock()
	was := r.wanted
	r.wanted = true
	j.mu.Unlock()
	if !was {
		j.wake()
	}
}

func (j *Judge) await(ctx context.Context, r *round) error {
	j.want(r)
	select {
	case <-r.done:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (j *Judge) wake() {
	select {
	case j.changed <- struct{}{}:
	default:
	}
}

// Run does the rounds, one at a time, until ctx ends. With no open span it sleeps.
func (j *Judge) Run(ctx context.Context) {
	for ctx.Err() == nil {
		r, bounds, later := j.take()
		if r == nil {
			select {
			case <-j.changed:
			case <-later:
			case <-ctx.Done():
			}
			continue
		}
		for _, bound := range bounds {
			r.verdicts[bound] = j.standby.ConfirmFresh(ctx, r.floor, bound)
		}
		j.finish(r)
	}
}

// take begins the next round if that is due, and returns it with the bounds to judge. Otherwise it says when to look again, if ever.
func (j *Judge) take() (r *round, bounds []time.Duration, later <-chan time.Time) {
	j.mu.Lock()
	defer j.mu.Unlock()
	if len(j.open) == 0 {
		return nil, nil, nil
	}
	if left := period - time.Since(j.next.floorAt); !j.next.wanted && left > 0 {
		return nil, nil, time.After(left)
	}
	r, j.next = j.next, newRound(j.next.number+1)
	j.next.floor, j.next.floorAt = j.standby.Replayed(), time.Now()
	return r, slices.Sorted(maps.Keys(j.open)), nil
}

func (j *Judge) finish(r *round) {
	j.mu.Lock()
	defer j.mu.Unlock()
	for bound, err := range r.verdicts {
		if err != nil && j.open[bound] > 0 {
			j.failed[bound] = failure{r.number, err}
		}
	}
	close(r.done)
}
