package sched

import (
	"cmp"
	"slices"
	"time"
)

// Processor is a simulated processor, which its processes must take turns on. A process
// that is on none never waits for one.
//
// A process that gets it runs until none of its coroutines is ready, and the processor is
// then busy for Step times the number that ran. The next is the one that has had least for its weight.
type Processor struct {
	// Step is the cost of running one coroutine up to its next yield.
	Step time.Duration

	world *World
	// current got the processor at began, and it is busy until free.
	current     *Process
	began, free time.Duration
	// given is all the time that it has been given work for, up to free.
	given time.Duration
	queue []*Process
	// floor is the share of the process that got it last. One that has slept can't save up more than that.
	floor       time.Duration
	dispatching bool
}

// share is one process's claim on the processor that it shares with others.
type share struct {
	processor *Processor
	weight    int
	// had is its time on the processor, divided by its weight.
	had, ran, waited time.Duration
	// turns counts the times that it got the processor.
	turns    int64
	queued   bool
	queuedAt time.Duration
}

// NewProcessor returns an idle processor.
func (w *World) NewProcessor(step time.Duration) *Processor { return &Processor{world: w, Step: step} }

// Occupy keeps the processor from all of its processes for a time, as other programs would.
func (c *Processor) Occupy(d time.Duration) {
	c.free, c.given = max(c.free, c.world.elapsed)+d, c.given+d
}

// Busy is for how long it has been at work so far.
func (c *Processor) Busy() time.Duration { return c.given - max(c.free-c.world.elapsed, 0) }

// RunOn puts the process on a processor, with a weight of 1 or more. It is called once.
func (p *Process) RunOn(c *Processor, weight int) { p.share = share{processor: c, weight: weight} }

// ProcessorUse is what a kernel would say of the process. A wait counts once it has ended.
func (p *Process) ProcessorUse() (ran, waited time.Duration, runnable bool) {
	s := &p.share
	busy := s.processor != nil && s.processor.current == p && s.processor.free > p.world.elapsed
	return s.ran, s.waited, !p.paused && (s.queued || busy)
}

// Turns counts the times that the process has got its processor.
func (p *Process) Turns() int64 { return p.share.turns }

// mayRun charges for one step of the process, or else queues it for its processor.
func (p *Process) mayRun() bool {
	s, c := &p.share, p.share.processor
	if c == nil || p.stopped {
		return true
	}
	if now := p.world.elapsed; c.current != p || c.began != now {
		s.had = max(s.had, c.floor)
		if c.free > now || len(c.queue) > 0 {
			c.enqueue(p)
			return false
		}
		c.give(p)
	}
	c.free, c.given = c.free+c.Step, c.given+c.Step
	s.ran, s.had = s.ran+c.Step, s.had+c.Step/time.Duration(s.weight)
	return true
}

func (c *Processor) give(p *Process) {
	p.share.turns++
	c.current, c.began, c.free, c.floor = p, c.world.elapsed, c.world.elapsed, p.share.had
}

func (c *Processor) enqueue(p *Process) {
	if !p.share.queued {
		p.share.queued, p.share.queuedAt = true, c.world.elapsed
		c.queue = append(c.queue, p)
	}
	if !c.dispatching {
		c.dispatching = true
		c.world.After(c.free-c.world.elapsed, c.dispatch)
	}
}

// dispatch gives the processor to the next process once it is free, for as long as any waits.
func (c *Processor) dispatch() {
	w := c.world
	if w.elapsed >= c.free {
		next := slices.MinFunc(c.queue, func(a, b *Process) int { return cmp.Compare(a.share.had, b.share.had) })
		c.queue = slices.DeleteFunc(c.queue, func(p *Process) bool { return p == next })
		next.share.queued = false
		next.share.waited += w.elapsed - next.share.queuedAt
		c.give(next)
		w.ready, next.due = append(w.ready, next.due...), nil
	}
	if c.dispatching = len(c.queue) > 0; c.dispatching {
		w.After(c.free-w.elapsed, c.dispatch)
	}
}
