package upstream

import (
	"context"
	"errors"
	"io"
	"sync"
	"sync/atomic"
	"time"

	"cellmend/internal/transport/mtls"
)

const (
	// missedProbes in a row make a follower silent. They are counted and not timed, so a gateway that was itself paused blames nobody.
	missedProbes = 5
	// LongestSilence caps MaxSilence. A reader who prefers old rows to none still gets none from a follower that is gone.
	LongestSilence = time.Minute
)

// probe finds out whether one follower is alive, for all the sessions that it has.
//
// A session's own connection can't show that, since a long report is silent too. Nor can TCP's keepalive, since the kernel of
// a paused process answers it. So the probe connects to the same port as the sessions, hangs up, and waits for the guard to
// hang up in turn. That needs no protocol, login or backend, and a follower that is slow to run statements still does it at once.
type probe struct {
	// silent is closed once the follower is.
	silent chan struct{}
	missed atomic.Int32
	stop   context.CancelFunc
	ended  chan struct{}
	// sessions counts those that have joined, under the Finder's lock.
	sessions int
}

// joinProbe is for a session that the follower has just taken, which is itself a sign of life.
func (f *Finder) joinProbe(addr string) (_ *probe, leave func()) {
	f.mu.Lock()
	defer f.mu.Unlock()
	p := f.probes[addr]
	if p == nil {
		ctx, stop := context.WithCancel(context.Background())
		p = &probe{silent: make(chan struct{}), stop: stop, ended: make(chan struct{})}
		f.probes[addr] = p
		go f.runProbe(ctx, addr, p)
	}
	p.sessions++
	p.missed.Store(0)
	return p, func() {
		if f.leaveProbe(addr, p) {
			p.stop()
			<-p.ended
		}
	}
}

func (f *Finder) leaveProbe(addr string, p *probe) (last bool) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if p.sessions--; p.sessions == 0 && f.probes[addr] == p {
		delete(f.probes, addr)
	}
	return p.sessions == 0
}

func (f *Finder) runProbe(ctx context.Context, addr string, p *probe) {
	defer close(p.ended)
	var asking sync.WaitGroup
	defer asking.Wait()
	limit := min(f.options.MaxSilence, LongestSilence)
	// A twentieth of the time is left for the sessions to end.
	ticker := time.NewTicker((limit - limit/20) / missedProbes)
	defer ticker.Stop()
	for {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		}
		if f.countMiss(addr, p) {
			return
		}
		// The questions overlap, so a late answer counts too, and a lost packet holds up no later question.
		asking.Go(func() {
			// A question that this machine could not even send says nothing against the follower.
			if err := f.ask(ctx, addr, limit); err == nil || mtls.IsOwnFailure(err) {
				p.missed.Store(0)
			}
		})
	}
}

// countMiss reports whether the follower is now silent. Any later session gets a new probe.
func (f *Finder) countMiss(addr string, p *probe) (silent bool) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if silent = p.missed.Add(1) >= missedProbes; silent {
		if close(p.silent); f.probes[addr] == p {
			delete(f.probes, addr)
		}
	}
	return silent
}

// ask returns nil once the process behind a port has hung up or said anything.
func (f *Finder) ask(ctx context.Context, addr string, limit time.Duration) error {
	ctx, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	conn, err := f.options.Dialer.DialContext(ctx, "tcp", addr)
	if err != nil {
		return err
	}
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { _ = conn.Close() })()
	if tcp, ok := conn.(interface{ CloseWrite() error }); ok {
		_ = tcp.CloseWrite() // the read tells of any failure
	}
	if _, err = conn.Read(make([]byte, 1)); errors.Is(err, io.EOF) {
		return nil
	}
	return err
}
