package sched

import (
	cryptorand "crypto/rand"
	"errors"
	"fmt"
	"math/rand/v2"
	"runtime/debug"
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
	clock   deadlines
	// ready counts the coroutines that have been woken, and do not have the turn yet.
	ready int
	// panicked is nil unless panics are contained.
	panicked func(error)
	idle     []*parked // reused, since a wait is on every write's path
}

// maxIdle bounds the waiters kept for reuse.
const maxIdle = 256

// parked is a coroutine in Wait.
type parked struct {
	r       *Real
	timeout timer
	signal  *Signal
	// woken says whether that was by the signal.
	woken chan bool
}

func (p *parked) wake() {
	p.r.clock.remove(&p.timeout)
	p.resume(true)
}

func (p *parked) resume(signalled bool) {
	p.r.ready++
	p.woken <- signalled
}

// NewReal returns a Scheduler with no coroutines. Drivers start them with Enter.
func NewReal() *Real {
	r := newReal()
	r.clock.alarm = newRuntimeAlarm(r.ring)
	return r
}

// NewContained is NewReal for one of a process's many schedulers. A panic of a coroutine halts it before any other gets the turn,
// and is given to panicked, which must not wait. The process goes on.
func NewContained(panicked func(error)) *Real {
	r := NewReal()
	r.panicked = panicked
	return r
}

// contain is deferred with the turn.
func (r *Real) contain(result *error) {
	if r.panicked == nil {
		return
	}
	if cause := recover(); cause != nil {
		r.panicked(fmt.Errorf("panic: %v\n\n%s", cause, debug.Stack()))
		if r.halt() {
			r.clock.alarm.close() // the runtime's alarm needs no wait
		}
		*result = ErrStopped
	}
}

func newReal() *Real {
	var seed [32]byte
	_, _ = cryptorand.Read(seed[:]) // documented never to fail
	return &Real{rand: rand.New(rand.NewChaCha8(seed)), done: make(chan struct{}), clock: deadlines{start: time.Now(), armed: Forever}}
}

// release gives up the turn. The last coroutine that has work to do leaves the alarm exactly right.
func (r *Real) release() {
	if !r.stopped {
		r.clock.arm(r.ready == 0)
	}
	r.turn.Unlock()
}

// ring is called by the alarm.
func (r *Real) ring() {
	r.turn.Lock()
	defer r.release()
	defer r.contain(new(error))
	r.clock.armed = Forever
	r.clock.fire(time.Since(r.clock.start))
}

// Enter runs f as a coroutine on the calling goroutine, which must not have the turn.
func (r *Real) Enter(f func()) (err error) {
	r.turn.Lock()
	defer r.release()
	if r.stopped {
		return ErrStopped
	}
	r.running.Add(1)
	defer r.running.Done()
	defer r.contain(&err)
	if unwound(f) {
		return ErrStopped
	}
	return nil
}

// Stop unwinds every coroutine, and returns once all have ended, which takes as
// long as the slowest Outside call. The caller must not have the turn.
func (r *Real) Stop() {
	r.Halt()
	r.running.Wait()
}

// Halt is Stop, but does not wait for the coroutines to end.
func (r *Real) Halt() {
	r.turn.Lock()
	first := r.halt()
	if r.turn.Unlock(); first {
		r.clock.alarm.close()
	}
}

func (r *Real) halt() (first bool) {
	if first = !r.stopped; first {
		r.stopped = true
		close(r.done)
		r.clock.fire(Forever)
	}
	return first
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
	t := r.NewTimer(func() {
		r.Go(func() {
			if !cancelled {
				run()
			}
		})
	})
	t.Set(d)
	return func() {
		cancelled = true
		t.Stop()
	}
}

// NewTimer implements Scheduler.
func (r *Real) NewTimer(fire func()) Timer {
	return &realTimer{&r.clock, timer{index: unset, fire: func() {
		if !r.stopped {
			fire()
		}
	}}}
}

type realTimer struct {
	clock *deadlines
	timer timer
}

func (t *realTimer) Set(after time.Duration) {
	t.Stop()
	t.clock.add(&t.timer, after)
}

func (t *realTimer) Stop() { t.clock.remove(&t.timer) }

// Sleep implements Scheduler.
func (r *Real) Sleep(d time.Duration) { r.Wait(new(Signal), d) }

// Wait implements Scheduler.
func (r *Real) Wait(signal *Signal, timeout time.Duration) (woken bool) {
	r.unwindIfStopped()
	p := r.park()
	p.signal, signal.waiters = signal, append(signal.waiters, p)
	r.clock.add(&p.timeout, timeout)
	r.Outside(func() { woken = <-p.woken })
	if p.signal, r.ready = nil, r.ready-1; len(r.idle) < maxIdle {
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
	p := &parked{r: r, woken: make(chan bool, 1)}
	p.timeout.fire = func() {
		p.signal.forget(p)
		p.resume(false)
	}
	return p
}

// Outside implements Scheduler.
func (r *Real) Outside(block func()) {
	func() {
		r.release()
		defer r.turn.Lock()
		block()
	}()
	r.unwindIfStopped()
}

func (r *Real) unwindIfStopped() {
	if r.stopped {
		panic(stopped{})
	}
}

// Deadline ends the blocking calls of one coroutine at a time. It can be used again.
type Deadline struct{ timer timer }

// NewDeadline returns a Deadline that ends a call by interrupt, which has the turn and must not yield.
func NewDeadline(interrupt func()) *Deadline { return &Deadline{timer{fire: interrupt}} }

// Within is Outside for a call that the deadline ends after timeout, or at a stop.
func (r *Real) Within(timeout time.Duration, d *Deadline, block func()) {
	r.unwindIfStopped()
	r.clock.add(&d.timer, timeout)
	r.Outside(block)
	r.clock.remove(&d.timer)
}
