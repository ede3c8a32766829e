package sched

import (
	"container/heap"
	"iter"
	"math/rand/v2"
	"slices"
	"time"
)

// World runs many simulated processes on one goroutine and one virtual clock.
// Given the same seed and the same calls, it does exactly the same thing.
type World struct {
	rand      *rand.Rand
	elapsed   time.Duration
	timers    timerHeap
	timerSeq  uint64
	ready     []*coroutine
	current   *coroutine
	spare     []*coroutine // finished, with a warm stack
	processes []*Process
}

// worldStart is the Unix time at which every World's clock begins.
const worldStart = 1_800_000_000

// NewWorld returns a World with no processes. Close releases it.
func NewWorld(seed uint64) *World {
	return &World{rand: rand.New(rand.NewPCG(seed, seed))}
}

// Rand is the World's only source of randomness.
func (w *World) Rand() *rand.Rand { return w.rand }

// Now is the virtual time.
func (w *World) Now() time.Time { return time.Unix(worldStart, 0).Add(w.elapsed) }

// Elapsed is the virtual time since the World began.
func (w *World) Elapsed() time.Duration { return w.elapsed }

// After calls f after d, outside any process. It must not yield.
func (w *World) After(d time.Duration, f func()) {
	w.arm(&timer{fire: f}, d)
}

// Run advances the World by d.
func (w *World) Run(d time.Duration) { w.RunUntil(d, func() bool { return false }) }

// RunUntil advances the World until done holds, or reports false after limit.
// It tests done whenever no coroutine is ready to run.
func (w *World) RunUntil(limit time.Duration, done func() bool) bool {
	end := w.elapsed + limit
	for {
		w.drain()
		if done() {
			return true
		}
		if len(w.timers) == 0 || w.timers[0].at > end {
			w.elapsed = end
			return false
		}
		t := w.timers[0]
		heap.Remove(&w.timers, 0)
		w.elapsed = t.at
		t.fire()
	}
}

// Do runs f as a coroutine of p, and advances the World until it returns. It
// reports false if p stopped first, or an hour of virtual time passed.
func (w *World) Do(p *Process, f func()) bool {
	returned := false
	p.Go(func() {
		f()
		returned = true
	})
	w.RunUntil(time.Hour, func() bool { return returned || p.stopped })
	return returned
}

// Close stops every process, and frees the coroutines' goroutines.
func (w *World) Close() {
	for _, p := range w.processes {
		p.Stop()
	}
	w.drain()
	for _, c := range w.spare {
		c.release()
	}
	w.spare = nil
}

func (w *World) drain() {
	for i := 0; i < len(w.ready); i++ { //nolint:intrange // the list grows as coroutines run
		c := w.ready[i]
		if p := c.process; p.paused || !p.mayRun() {
			p.due = append(p.due, c)
			continue
		}
		w.current = c
		c.resume()
	}
	w.ready, w.current = w.ready[:0], nil
}

func (w *World) arm(t *timer, d time.Duration) {
	w.timerSeq++
	t.at, t.seq = w.elapsed+max(d, 0), w.timerSeq
	heap.Push(&w.timers, t)
}

// coroutine is a goroutine that runs one function after another.
type coroutine struct {
	world   *World
	process *Process
	run     func()
	resume  func() (struct{}, bool)
	release func()
	yield   func(struct{}) bool
	timer   timer
	armed   bool
	signal  *Signal // what it is waiting on, if it is
	woken   bool
}

func (w *World) newCoroutine() *coroutine {
	if last := len(w.spare) - 1; last >= 0 {
		c := w.spare[last]
		w.spare = w.spare[:last]
		return c
	}
	c := &coroutine{world: w}
	c.timer.fire = func() {
		c.armed = false
		c.interrupt()
	}
	c.resume, c.release = iter.Pull(c.work)
	return c
}

func (c *coroutine) work(yield func(struct{}) bool) {
	c.yield = yield
	for {
		p := c.process
		if !p.stopped {
			unwound(c.run)
		}
		i := slices.Index(p.live, c)
		p.live = slices.Delete(p.live, i, i+1)
		c.run, c.process = nil, nil
		c.world.spare = append(c.world.spare, c)
		if !yield(struct{}{}) {
			return
		}
	}
}

func (c *coroutine) wake() { c.makeReady(true) }

// interrupt ends a wait without the signal.
func (c *coroutine) interrupt() {
	c.signal.forget(c)
	c.makeReady(false)
}

func (c *coroutine) makeReady(woken bool) {
	if c.armed {
		heap.Remove(&c.world.timers, c.timer.index)
	}
	c.armed, c.signal, c.woken = false, nil, woken
	c.world.ready = append(c.world.ready, c)
}
