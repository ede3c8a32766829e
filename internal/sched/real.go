package sched

import (
	cryptorand "crypto/rand"
	"errors"
	"math/rand/v2"
	"sync"
	"time"
)

// ErrStopped is returned by Enter once the Scheduler has stopped.
var ErrStopped = errors.New("the process is stopping")

// Real is a Scheduler on goroutines and the machine's clock. The turn is a
// mutex, so a request runs on the goroutine that read it, with no hand-off.
type Real struct {
	turn    sync.Mutex
	rand    *rand.Rand
	stopped bool
	done    chan struct{}
	running sync.WaitGroup
	idle    []*parked // reused, since a wait is on every write's path
}

// maxIdle bounds the waiters kept for reuse.
const maxIdle = 256

type parked struct {
	woken chan struct{}
	timer *time.Timer
}

func (p *parked) wake() { p.woken <- struct{}{} }

// NewReal returns a Scheduler with no coroutines. Drivers start them with Enter.
func NewReal() *Real {
	var seed [32]byte
	_, _ = cryptorand.Read(seed[:]) // documented never to fail
	return &Real{rand: rand.New(rand.NewChaCha8(seed)), done: make(chan struct{})}
}

// Enter runs f as a coroutine on the calling goroutine, which must not have the turn.
func (r *Real) Enter(f func()) error {
	r.turn.Lock()
	defer r.turn.Unlock()
	if r.stopped {
		return ErrStopped
	}
	r.running.Add(1)
	defer r.running.Done()
	if unwound(f) {
		return ErrStopped
	}
	return nil
}

// Stop unwinds every coroutine, and returns once all have ended, which takes as
// long as the slowest Outside call. The caller must not have the turn.
func (r *Real) Stop() {
	r.turn.Lock()
	if !r.stopped {
		r.stopped = true
		close(r.done)
	}
	r.turn.Unlock()
	r.running.Wait()
}

// Done is closed by Stop, so that a blocking call can end early.
func (r *Real) Done() <-chan struct{} { return r.done }

// Now implements Scheduler.
func (r *Real) Now() time.Time { return time.Now() }

// Wall implements Scheduler.
func (r *Real) Wall() time.Time { return time.Now().Round(0) }

// Rand implements Scheduler.
func (r *Real) Rand() *rand.Rand { return r.rand }

// Go implements Scheduler.
func (r *Real) Go(run func()) {
	r.running.Go(func() { _ = r.Enter(run) }) // a stop is the only error
}

// After implements Scheduler.
func (r *Real) After(d time.Duration, run func()) (cancel func()) {
	cancelled := false
	timer := time.AfterFunc(d, func() {
		_ = r.Enter(func() { // a stop is the only error
			if !cancelled {
				run()
			}
		})
	})
	return func() {
		cancelled = true
		timer.Stop()
	}
}

// Sleep implements Scheduler.
func (r *Real) Sleep(d time.Duration) { r.Wait(new(Signal), d) }

// Wait implements Scheduler.
func (r *Real) Wait(signal *Signal, timeout time.Duration) bool {
	expect(timeout)
	p := r.park()
	signal.waiters = append(signal.waiters, p)
	woken := false
	r.Outside(func() {
		if timeout != Forever {
			p.timer.Reset(timeout)
			defer SweepTimers()
			defer p.timer.Stop()
		}
		select {
		case <-p.woken:
			woken = true
		case <-p.timer.C:
		case <-r.done:
		}
	})
	if !woken && !signal.forget(p) {
		<-p.woken // woken between the timeout and getting the turn back
		woken = true
	}
	if len(r.idle) < maxIdle {
		r.idle = append(r.idle, p)
	}
	return woken
}

func (r *Real) park() *parked {
	if last := len(r.idle) - 1; last >= 0 {
		p := r.idle[last]
		r.idle = r.idle[:last]
		return p
	}
	p := &parked{woken: make(chan struct{}, 1), timer: time.NewTimer(Forever)}
	p.timer.Stop()
	return p
}

// Outside implements Scheduler.
func (r *Real) Outside(block func()) {
	func() {
		r.turn.Unlock()
		defer r.turn.Lock()
		block()
	}()
	if r.stopped {
		panic(stopped{})
	}
}
