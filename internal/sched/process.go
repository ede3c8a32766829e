package sched

import (
	"math/rand/v2"
	"time"
)

// Process is one simulated process of a World, and its Scheduler. Go, Stop,
// Pause and Resume may also be called from outside it.
type Process struct {
	world           *World
	stopped, paused bool
	live            []*coroutine
	due             []*coroutine // became ready during a pause, or a wait for its processor
	share           share
	skew            time.Duration
	sleepers        Signal // never broadcast
	onStop          []func()
}

// NewProcess returns a running process with no coroutines.
func (w *World) NewProcess() *Process {
	p := &Process{world: w}
	w.processes = append(w.processes, p)
	return p
}

// Stop kills the process. Its coroutines unwind before time moves on; if the
// caller is one of them, it does at its next yield.
func (p *Process) Stop() {
	if p.stopped {
		return
	}
	p.stopped = true
	p.Resume()
	for _, c := range p.live {
		if c.signal != nil {
			c.interrupt()
		}
	}
	for _, f := range p.onStop {
		f()
	}
}

// OnStop calls f, which must not yield, when the process is stopped.
func (p *Process) OnStop(f func()) { p.onStop = append(p.onStop, f) }

// Stopped reports whether Stop was called.
func (p *Process) Stopped() bool { return p.stopped }

// Pause freezes the process. Its clock and its timers run on.
func (p *Process) Pause() { p.paused = !p.stopped }

// Paused reports whether the process is frozen.
func (p *Process) Paused() bool { return p.paused }

// Resume ends a pause.
func (p *Process) Resume() {
	p.world.ready = append(p.world.ready, p.due...)
	p.paused, p.due = false, nil
}

// StepClock moves the process's wall clock.
func (p *Process) StepClock(by time.Duration) { p.skew += by }

// Now implements Scheduler.
func (p *Process) Now() time.Time { return p.world.Now() }

// Wall implements Scheduler.
func (p *Process) Wall() time.Time { return p.world.Now().Add(p.skew) }

// Rand implements Scheduler.
func (p *Process) Rand() *rand.Rand { return p.world.rand }

// Go implements Scheduler.
func (p *Process) Go(run func()) {
	if p.stopped {
		return
	}
	c := p.world.newCoroutine()
	c.process, c.run = p, run
	p.live = append(p.live, c)
	p.world.ready = append(p.world.ready, c)
}

// After implements Scheduler.
func (p *Process) After(d time.Duration, run func()) (cancel func()) {
	cancelled := false
	p.world.After(d, func() {
		if !cancelled {
			p.Go(func() {
				if !cancelled {
					run()
				}
			})
		}
	})
	return func() { cancelled = true }
}

// NewTimer implements Scheduler.
func (p *Process) NewTimer(fire func()) Timer {
	return &processTimer{p: p, fire: fire, cancel: func() {}}
}

type processTimer struct {
	p            *Process
	fire, cancel func()
}

func (t *processTimer) Set(after time.Duration) {
	t.cancel()
	t.cancel = t.p.After(after, t.fire)
}

func (t *processTimer) Stop() { t.cancel() }

// Sleep implements Scheduler.
func (p *Process) Sleep(d time.Duration) { p.Wait(&p.sleepers, d) }

// Wait implements Scheduler.
func (p *Process) Wait(signal *Signal, timeout time.Duration) bool {
	c := p.world.current
	if c == nil || c.process != p {
		panic("sched: a process was made to wait by code that does not have its turn")
	}
	if !p.stopped {
		c.signal = signal
		signal.waiters = append(signal.waiters, c)
		if timeout != Forever {
			c.armed = true
			p.world.arm(&c.timer, timeout)
		}
		c.yield(struct{}{})
	}
	if p.stopped {
		panic(stopped{})
	}
	return c.woken
}

// Outside implements Scheduler. The call takes no virtual time.
func (p *Process) Outside(block func()) {
	p.Sleep(0)
	block()
}
