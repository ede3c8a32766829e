// Package packed runs a host whose replicas share its process, so that one
// machine can hold a hundred thousand. Each has the real guard, its own log and
// database port, and the real replica API, behind the host's listener.
package packed

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"

	"golang.org/x/sync/semaphore"

	"cellmend/internal/cpu"
	"cellmend/internal/disk"
	"cellmend/internal/host"
	"cellmend/internal/host/daemon"
	"cellmend/internal/lab/inject"
	"cellmend/internal/replica"
	"cellmend/internal/sched"
)

// maxOpening bounds the replicas that open their files at once. Each call that
// waits for the disk takes a thread, and a machine allows only so many.
const maxOpening = 32

// pack stands in for the kernel: it starts, kills and freezes replicas on the lab's orders.
type pack struct {
	layout  host.Layout
	engine  replica.Engine
	server  *inject.Server
	opening *semaphore.Weighted

	// started is closed once runner and turns are set.
	started chan struct{}
	runner  host.Runner
	turns   *sched.Real

	mu   sync.Mutex
	runs map[string]*run
}

// run is one run of a replica.
type run struct {
	ctx context.Context
	// turns is nil until it has opened, and thaw unless it is frozen.
	turns *sched.Real
	thaw  context.CancelFunc
}

// Run is daemon.Run with every replica packed. It works only in a lab.
func Run(ctx context.Context, options daemon.Options, engine replica.Engine) (err error) {
	p := &pack{layout: options.Layout, engine: engine, opening: semaphore.NewWeighted(maxOpening), started: make(chan struct{}), runs: map[string]*run{}}
	if p.server, err = inject.Listen(options.Name, p); p.server == nil {
		return errors.Join(errors.New("only a lab runs a packed host"), err)
	}
	cpu.GoFirst() // behind the agents, it would lose its lease and its replicas would be replaced
	options.Packed = p.runReplica
	options.Started = func(runner host.Runner, turns *sched.Real) {
		p.runner, p.turns = runner, turns
		close(p.started)
	}
	return daemon.Run(ctx, options)
}

func (p *pack) runReplica(ctx context.Context, launch replica.Launch, shared *replica.Shared) error {
	name := launch.Identity.GetReplica()
	injector, err := p.server.Injector(name)
	if err != nil {
		return err
	}
	if err := p.opening.Acquire(ctx, 1); err != nil {
		return err
	}
	opened := sync.OnceFunc(func() { p.opening.Release(1) })
	defer opened()
	this := &run{ctx: ctx}
	p.locked(func() { p.runs[name] = this })
	defer p.locked(func() { delete(p.runs, name) })
	hooks := injector.Hooks()
	hooks.Shared = shared
	hooks.Opened = func(env *replica.Env) {
		opened()
		p.locked(func() { this.turns = env.Real })
	}
	return replica.Run(ctx, launch, p.engine, hooks)
}

func (p *pack) locked(f func()) {
	p.mu.Lock()
	defer p.mu.Unlock()
	f()
}

// Running implements inject.Pack.
func (p *pack) Running() (names []string) {
	p.locked(func() { names = slices.Sorted(maps.Keys(p.runs)) })
	return names
}

// Obey implements inject.Pack.
func (p *pack) Obey(verb inject.Verb, name string) (err error) {
	<-p.started
	var this *run
	p.locked(func() { this = p.runs[name] })
	var stopped error
	switch {
	case verb == inject.Start:
		stopped = p.turns.Enter(func() { err = p.start(name) })
	case this == nil:
	case verb == inject.Kill:
		stopped = p.turns.Enter(func() { err = p.runner.Kill(name) })
	case verb == inject.Freeze:
		err = p.freeze(name, this)
	case verb == inject.Thaw:
		p.locked(func() {
			if this.thaw != nil {
				this.thaw()
				this.thaw = nil
			}
		})
	}
	return errors.Join(stopped, err)
}

func (p *pack) start(name string) error {
	placed, err := host.Placement(disk.NewOS(p.turns), p.layout, name)
	if placed == nil {
		return errors.Join(fmt.Errorf("this host has no replica %s", name), err)
	}
	return p.runner.Start(placed)
}

// freeze takes a replica's turn, and keeps it until a thaw or the replica's end.
func (p *pack) freeze(name string, this *run) error {
	frozen, thaw := context.WithCancel(this.ctx)
	var turns *sched.Real
	var already bool
	p.locked(func() {
		if turns, already = this.turns, this.thaw != nil; turns != nil && !already {
			this.thaw = thaw
		}
	})
	if turns == nil || already {
		thaw()
		if already {
			return nil
		}
		return fmt.Errorf("%s is still starting", name)
	}
	taken := make(chan error, 2)
	go func() {
		defer thaw()
		taken <- turns.Enter(func() {
			taken <- nil
			<-frozen.Done()
		})
	}()
	return <-taken
}
