package daemon

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"cellmend/api"
	"cellmend/internal/cpu"
	"cellmend/internal/replica"
	"cellmend/internal/sched"
)

// pack runs replicas inside the host's process.
type pack struct {
	ctx     context.Context
	cancel  context.CancelFunc
	turns   *sched.Real
	machine *machine
	opts    Options
	shared  *replica.Shared
	running sync.WaitGroup
	// waitedAt is when a goroutine last waited long to run.
	waitedAt atomic.Pointer[time.Time]
	backlog  cpu.Backlog

	mu   sync.Mutex
	runs map[string]*run
}

type run struct {
	began time.Time
	stop  context.CancelFunc
	ended chan struct{}
}

func newPack(ctx context.Context, turns *sched.Real, m *machine, opts Options, shared *replica.Shared) *pack {
	p := &pack{turns: turns, machine: m, opts: opts, shared: shared, runs: map[string]*run{}}
	p.ctx, p.cancel = context.WithCancel(ctx)
	m.pack, shared.Queue = p, p.backlog.Queue
	p.running.Go(p.watchQueue)
	return p
}

// The kernel has no counts for a packed replica. All of them count as waiting for a
// processor for crowdedFor after some goroutine has had to wait for longer than longWait.
const longWait, crowdedFor = 50 * time.Millisecond, 2 * time.Second

func (p *pack) watchQueue() {
	p.backlog.Watch(p.ctx, func(wait time.Duration) {
		if wait > longWait {
			p.waitedAt.Store(new(time.Now()))
		}
	})
}

func (p *pack) crowded() bool {
	at := p.waitedAt.Load()
	return at != nil && time.Since(*at) < crowdedFor
}

func (p *pack) close() {
	p.mu.Lock()
	p.cancel()
	p.mu.Unlock()
	p.running.Wait()
}

func (p *pack) Start(r *api.Registration) (err error) {
	id, launch := r.GetMember().GetId(), LaunchOf(p.opts.Config, p.opts.Layout, r)
	if p.turns.Outside(func() { err = launch.Write(p.opts.Layout.LaunchFile(id)) }); err != nil {
		return err
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.runs[id] != nil || p.ctx.Err() != nil {
		return p.ctx.Err()
	}
	ctx, stop := context.WithCancel(p.ctx)
	this := &run{began: time.Now(), stop: stop, ended: make(chan struct{})}
	p.runs[id] = this
	p.running.Go(func() {
		defer close(this.ended)
		defer stop()
		exit := "stopped"
		if err := p.opts.Packed(ctx, launch, p.shared); err != nil {
			p.opts.Log.Error("a packed replica ended", "replica", id, "error", err)
			exit = err.Error()
		}
		p.machine.exits.Store(id, exit)
		p.mu.Lock()
		defer p.mu.Unlock()
		delete(p.runs, id)
	})
	return nil
}

func (p *pack) find(id string) *run {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.runs[id]
}

func (p *pack) Kill(id string) (err error) {
	if r := p.find(id); r != nil {
		r.stop()
		p.turns.Outside(func() {
			select {
			case <-r.ended:
			case <-time.After(killTimeout):
				err = fmt.Errorf("%s was stopped, and has not ended after %v", id, killTimeout)
			}
		})
	}
	return err
}

func (p *pack) Running(id string) (time.Duration, bool) {
	if r := p.find(id); r != nil {
		return time.Since(r.began), true
	}
	return 0, false
}
