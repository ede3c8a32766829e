package sched

import (
	"context"
	"sync"
)

// Loop names a background loop.
type Loop string

// Stepper lets a test hold the background loops that run in real time, and run their rounds one by one.
//
// A loop takes part by passing the pause between its rounds through Rest, or by asking Skips if it may not wait.
// Production gives it a nil Stepper, with which those two do nothing more.
type Stepper struct {
	mu      sync.Mutex
	changed sync.Cond
	loops   map[Loop]*steppedLoop
}

type steppedLoop struct {
	// due says that a test has asked for a round which has yet to begin.
	held, due bool
	// asked counts the rounds that have begun because they were due, and done those of them that have ended.
	asked, done int
	// cut ends the latest pause.
	cut context.CancelFunc
}

// NewStepper returns a Stepper that holds no loop.
func NewStepper() *Stepper {
	s := &Stepper{loops: map[Loop]*steppedLoop{}}
	s.changed.L = &s.mu
	return s
}

// Hold keeps a loop from beginning a round by itself, until release is called. A round that is under way goes on, so follow
// it with Step to be sure that none is.
func (s *Stepper) Hold(name Loop) (release func()) {
	s.change(name, func(l *steppedLoop) { l.held = true })
	return func() { s.change(name, func(l *steppedLoop) { l.held = false }) }
}

// Step has a loop begin a round as soon as it can, whether it is held or not, and waits until that has ended.
func (s *Stepper) Step(ctx context.Context, name Loop) error {
	var before int
	loop := s.change(name, func(l *steppedLoop) {
		l.due, before = true, l.asked
		l.cut()
	})
	return Await(ctx, &s.changed, func() bool { return loop.done > before })
}

// Rest runs a loop's pause, and then waits for as long as the loop is held. It reports whether Step has asked for the next round.
// The pause must end with its context. Only one goroutine at a time may run a loop.
func (s *Stepper) Rest(ctx context.Context, name Loop, pause func(context.Context)) (stepped bool) {
	if s == nil {
		pause(ctx)
		return false
	}
	pausing, cut := context.WithCancel(ctx)
	defer cut()
	loop := s.change(name, func(l *steppedLoop) {
		if l.done, l.cut = l.asked, cut; l.due {
			cut()
		}
	})
	pause(pausing)
	_ = Await(ctx, &s.changed, func() bool { // the loop itself sees that ctx has ended
		stepped = ctx.Err() == nil && loop.takeStep()
		return stepped || !loop.held
	})
	return stepped
}

// Skips reports whether a loop that may not wait is to leave out the round that its timer calls for. Step returns once it has
// been told to go ahead, so the loop must begin that round before it takes any other event.
func (s *Stepper) Skips(name Loop) (skips bool) {
	if s != nil {
		s.change(name, func(l *steppedLoop) {
			skips = !l.takeStep() && l.held
			l.done = l.asked
		})
	}
	return skips
}

func (l *steppedLoop) takeStep() (taken bool) {
	if taken, l.due = l.due, false; taken {
		l.asked++
	}
	return taken
}

// change edits a loop's state under mu, and wakes whoever waits for that.
func (s *Stepper) change(name Loop, edit func(*steppedLoop)) *steppedLoop {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.loops[name] == nil {
		s.loops[name] = &steppedLoop{cut: func() {}}
	}
	edit(s.loops[name])
	s.changed.Broadcast()
	return s.loops[name]
}
