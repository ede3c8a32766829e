package child

import (
	"context"
	"slices"
	"sync"
	"time"

	"cellmend/internal/sched"
)

const (
	// SweepEvery is how often every check runs though there has been no news, for what no event tells of.
	SweepEvery = time.Minute
	// newsLasts is how long checks keep their pace after news, since an event often comes a moment before its effect.
	newsLasts = time.Second
)

// News is a set of kinds of event. Each engine names its own, one to a bit.
type News uint16

// AllNews has every kind.
const AllNews = ^News(0)

// Lull lets a guard's routine checks sleep while nothing happens that could change what they find.
//
// Each check runs in [Rounds], at its own pace. Once it has found all in order, and none of the events that concern it has come
// lately, it sleeps until one does or until the next sweep. All rests end on the beats of one clock, so checks that are due
// together cost one wake-up.
//
// The zero value is ready, and lets nothing sleep until SetHearing is called.
type Lull struct {
	// Stepper is nil, unless a test sets it before the first check begins.
	Stepper *sched.Stepper

	mu      sync.Mutex
	hearing bool
	// stirred is when each kind of news last came.
	stirred [16]time.Time
	asleep  []*Rounds
}

// SetHearing says whether events are sure to be told to Stir. While they are not, every check keeps its pace.
func (l *Lull) SetHearing(hearing bool) {
	l.mu.Lock()
	l.hearing = hearing
	l.mu.Unlock()
	l.Stir(AllNews)
}

// Hearing returns what SetHearing was last given.
func (l *Lull) Hearing() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.hearing
}

// Stir wakes the checks that some news concerns. It does not wait.
func (l *Lull) Stir(news News) {
	l.mu.Lock()
	defer l.mu.Unlock()
	now := time.Now()
	for kind := range l.stirred {
		if news&(1<<kind) != 0 {
			l.stirred[kind] = now
		}
	}
	for _, r := range l.asleep {
		if r.about&news != 0 {
			sched.Nudge(r.stirred)
		}
	}
}

// Rounds are those of one check. They are not for concurrent use, but for Hurry.
type Rounds struct {
	lull  *Lull
	name  sched.Loop
	about News
	// began is when the present round did, and news is its reason. early says that it was hurried.
	began           time.Time
	news            News
	early, sweeping bool
	// sweep is when the next is due.
	sweep            time.Time
	stirred, hurried chan struct{}
	timer            *time.Timer
}

// Rounds returns those of a check that some kinds of news concern. Its first round has begun.
func (l *Lull) Rounds(name sched.Loop, about News) *Rounds {
	now := time.Now()
	return &Rounds{
		lull: l, name: name, about: about, began: now, news: about, sweep: sched.BeatAfter(now, SweepEvery),
		stirred: make(chan struct{}, 1), hurried: make(chan struct{}, 1), timer: time.NewTimer(0),
	}
}

// Heard reports whether the present round should allow for some news. In a sweep, or if events may be missed, it should for all.
func (r *Rounds) Heard(news News) bool { return r.sweeping || r.Told(news) }

// Told is Heard, but takes no notice of a sweep.
func (r *Rounds) Told(news News) bool { return r.news&news != 0 }

// Hurry ends the present rest at once, or else the next.
func (r *Rounds) Hurry() { sched.Nudge(r.hurried) }

// Hurried reports whether the present round was hurried, or was asked for by a test.
func (r *Rounds) Hurried() bool { return r.early }

// Beat waits for the next beat of a period, for work that no event can stand in for. It reports false if ctx ends first.
func (r *Rounds) Beat(ctx context.Context, period time.Duration) bool {
	return r.Rest(ctx, period, false)
}

// Rest waits until the next round is due, and reports false if ctx ends first. settled says that only news can change what the last
// one found. The next then comes half of its pace after the news, which gives whatever made that the time to finish.
func (r *Rounds) Rest(ctx context.Context, pace time.Duration, settled bool) bool {
	return r.Doze(ctx, pace, SweepEvery, settled)
}

// Doze is Rest, for a check that must also run on each beat of a longer period.
func (r *Rounds) Doze(ctx context.Context, pace, longest time.Duration, settled bool) bool {
	due, asleep := r.lieDown(pace, longest, settled)
	var stirred <-chan struct{}
	if asleep {
		stirred = r.stirred
	}
	stepped := r.lull.Stepper.Rest(ctx, r.name, func(ctx context.Context) {
		if r.wait(ctx, time.Until(due), stirred) {
			r.wait(ctx, min(pace/2, time.Until(due)), nil)
		}
	})
	r.early = r.early || stepped
	r.getUp()
	return ctx.Err() == nil
}

// lieDown returns when a rest ends, and whether news is to end it sooner.
func (r *Rounds) lieDown(pace, longest time.Duration, settled bool) (due time.Time, asleep bool) {
	l := r.lull
	l.mu.Lock()
	defer l.mu.Unlock()
	soonest := time.Now().Add(pace / 4)
	if !settled || r.fresh() != 0 {
		return sched.BeatAfter(soonest, pace), false
	}
	select {
	case <-r.stirred:
	default:
	}
	l.asleep = append(l.asleep, r)
	if due = sched.BeatAfter(soonest, longest); r.sweep.Before(due) {
		due = r.sweep
	}
	return due, true
}

func (r *Rounds) getUp() {
	l := r.lull
	l.mu.Lock()
	defer l.mu.Unlock()
	l.asleep = slices.DeleteFunc(l.asleep, func(other *Rounds) bool { return other == r })
	r.news, r.began = r.fresh(), time.Now()
	if r.sweeping = !r.began.Before(r.sweep); r.sweeping {
		r.sweep = sched.BeatAfter(r.began, SweepEvery)
	}
}

// fresh returns the news that the present round may have begun too soon for. The caller holds mu.
func (r *Rounds) fresh() (news News) {
	for kind, at := range r.lull.stirred {
		if !r.lull.hearing || r.began.Sub(at) < newsLasts {
			news |= 1 << kind
		}
	}
	return news & r.about
}

// wait reports whether it was ended by a stir.
func (r *Rounds) wait(ctx context.Context, limit time.Duration, stirred <-chan struct{}) bool {
	r.timer.Reset(limit)
	r.early = false
	select {
	case <-stirred:
		return true
	case <-r.timer.C:
	case <-r.hurried:
		r.early = true
	case <-ctx.Done():
	}
	return false
}
