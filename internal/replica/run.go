package replica

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"cellmend/api"
	"cellmend/internal/arrival"
	"cellmend/internal/config"
	"cellmend/internal/cpu"
	"cellmend/internal/disk"
	"cellmend/internal/engine"
	"cellmend/internal/guard"
	"cellmend/internal/logqueue"
	"cellmend/internal/password"
	"cellmend/internal/pki"
	"cellmend/internal/placement"
	"cellmend/internal/sched"
	"cellmend/internal/timing"
	"cellmend/internal/trail"
	"cellmend/internal/transport"
	"cellmend/internal/transport/mtls"
)

// Engine opens a database for its guard. It is called with the turn.
type Engine func(env *Env, gate engine.Gate) (engine.Engine, error)

// ErrKilled is the cause of the end of a replica's context in a node, when it is to end as if its process had been killed.
var ErrKilled = errors.New("the replica was killed")

// Killed reports whether a service's context has ended with ErrKilled.
func Killed(ctx context.Context) bool { return errors.Is(context.Cause(ctx), ErrKilled) }

// Env is what a replica gives its engine.
type Env struct {
	Launch Launch
	Sched  sched.Scheduler
	// Real is Sched as a driver sees it, to Enter.
	Real  *sched.Real
	Data  disk.FS
	Net   transport.Network
	Mux   *transport.Mux
	Creds *pki.Credentials
	// Password checks that of the database ports, which the machine need not have.
	Password *password.Checker
	// MachineDir is in memory, and common to the machine's replicas.
	MachineDir string
	Log        *slog.Logger
	// Shared says that other replicas run in this process. The engine must then leave the runtime's settings alone.
	Shared bool

	// opening is held by Steadily, and closing to add to the closers.
	opening, closing sync.Mutex
	closers          []func()
	tcp              *mtls.TCP
	services         []func(context.Context) error
	arrivals         arrival.Meter
}

// Serve runs a function on a goroutine with no turn, once the guard is open.
// Its context ends when the replica stops, and its error stops the replica.
func (e *Env) Serve(service func(context.Context) error) { e.services = append(e.services, service) }

// Govern has the runtime fitted to the replica's load, unless its node does that for all.
func (e *Env) Govern() {
	if !e.Shared {
		e.Serve(func(ctx context.Context) error { sched.Govern(ctx); return nil })
	}
}

// Defer runs a function with no turn once the replica has stopped, even if that was before its services began.
// In a node, no end of a process frees what an engine has left open.
func (e *Env) Defer(closer func()) {
	e.closing.Lock()
	defer e.closing.Unlock()
	e.closers = append(e.closers, closer)
}

// Steadily runs a part of an engine's opening that a stop must wait for, since unwinding it would leave a server that nobody owns.
func (e *Env) Steadily(open func()) {
	defer e.opening.Unlock()
	e.Real.Outside(e.opening.Lock)
	open()
}

func (e *Env) stop() {
	e.opening.Lock()
	defer e.opening.Unlock()
	e.Real.Halt()
}

// Listen opens a database port.
func Listen(ctx context.Context, addr string) (net.Listener, error) { return mtls.ListenTCP(ctx, addr) }

// Hooks come between a replica and its machine. Each may be nil.
type Hooks struct {
	Sched func(*sched.Real) sched.Scheduler
	// Data wraps the disk of the data directory, and Host that of the promises.
	Data, Host func(sched.Scheduler, disk.FS) disk.FS
	Net        func(sched.Scheduler, transport.Network) transport.Network
	Dial       func(mtls.DialFunc) mtls.DialFunc
	// Opened is called with the turn, before the first request.
	Opened func(*Env)
	// Ended is for a node, which calls it once or twice when the run has ended.
	Ended  func()
	Shared *Shared
	// MachineDir takes the place of the witness's directory, where several hosts have one machine's processors.
	MachineDir string
}

// Shared is what the replicas of a node have in common.
type Shared struct {
	// Queue counts their waits for a processor, most of which the kernel does not see.
	Queue  func() cpu.Queue
	Pulses *Pulses
	// Links is nil if the replica has its own.
	Links *Links
}

// Links carry a replica's calls, and those made to it.
type Links struct {
	Creds  *pki.Credentials
	Dialer *mtls.Dialer
	Server *mtls.Server
}

// Run runs a replica until ctx ends. To the protocol a stop is a crash: nothing
// is flushed, since nothing unsynced has been acknowledged.
func Run(ctx context.Context, launch Launch, open Engine, hooks Hooks) error {
	if err := os.MkdirAll(launch.Dir, 0o700); err != nil {
		return err
	}
	lock, err := Lock(launch.Dir)
	if err != nil {
		return err
	}
	defer lock.Close()
	return RunLocked(ctx, launch, open, hooks)
}

// RunLocked is Run, for a caller that holds the Lock of the replica's directory.
func RunLocked(ctx context.Context, launch Launch, open Engine, hooks Hooks) error {
	ctx, end := context.WithCancelCause(ctx)
	defer end(nil)
	var panicked atomic.Pointer[error]
	err := run(ctx, launch, open, hooks, func(cause error) {
		panicked.CompareAndSwap(nil, &cause)
		end(ErrKilled)
	})
	if cause := panicked.Load(); cause != nil {
		return *cause
	}
	return err
}

func run(ctx context.Context, launch Launch, open Engine, hooks Hooks, panicked func(error)) error {
	if err := errors.Join(os.MkdirAll(launch.PromiseDir, 0o700), os.MkdirAll(filepath.Dir(launch.WitnessPath), 0o700)); err != nil {
		return err
	}
	locked, err := os.Stat(filepath.Join(launch.Dir, lockFile))
	if err != nil {
		return err
	}
	checker, err := config.LoadChecker(launch.PasswordFile, launch.Identity.GetHost())
	if err != nil {
		return err
	}
	var shared *Links
	if hooks.Shared != nil {
		shared = hooks.Shared.Links
	}
	if shared == nil {
		creds, err := pki.Load(launch.Certs, launch.Identity.GetFleet(), launch.Identity.GetHost())
		if err != nil {
			return err
		}
		shared = &Links{Creds: creds, Dialer: mtls.NewDialer(creds, mtls.Options{Source: launch.Member.GetAddr(), Wrap: hooks.Dial})}
		defer shared.Dialer.Close()
	}

	turns, err := newScheduler(hooks, panicked)
	if err != nil {
		return err
	}
	// Lines are logged with the turn, which must not wait for a stalled disk.
	lines := logqueue.New(boundedLog(launch.Dir))
	defer lines.Flush()
	env := &Env{
		tcp:    shared.Dialer.TCP,
		Launch: launch, Sched: turns, Real: turns, Net: shared.Dialer.Network(turns), Mux: new(transport.Mux),
		Creds: shared.Creds, Password: checker, MachineDir: cmp.Or(hooks.MachineDir, filepath.Dir(launch.WitnessPath)),
		Log: slog.New(slog.NewJSONHandler(lines, nil)).With("replica", launch.Member.GetId()), Shared: hooks.Shared != nil,
	}
	// The replicas of a packed lab have one disk, and are too many for a worker each.
	files := newOpenFiles(turns, env.Shared && !launch.SharesAddr)
	defer files.closeAll()
	defer func() {
		for _, closer := range slices.Backward(env.closers) {
			closer()
		}
	}()
	defer turns.Stop()
	defer context.AfterFunc(ctx, env.stop)()
	if stopped := turns.Enter(func() { err = env.open(ctx, open, files, hooks) }); stopped != nil {
		err = nil
	}
	if err != nil {
		return err
	}
	env.Serve(func(ctx context.Context) error { return watchLock(ctx, launch.Dir, locked) })
	return env.serve(ctx, shared.Server)
}

// In a node a panic of the guard ends only its own replica.
func newScheduler(hooks Hooks, panicked func(error)) (*sched.Real, error) {
	if hooks.Shared != nil {
		return sched.NewContained(panicked), nil
	}
	return sched.NewSole()
}

func (e *Env) open(ctx context.Context, open Engine, files disk.FS, hooks Hooks) error {
	if hooks.Sched != nil {
		e.Sched = hooks.Sched(e.Real)
	}
	if hooks.Net != nil {
		e.Net = hooks.Net(e.Sched, e.Net)
	}
	wrapped := func(hook func(sched.Scheduler, disk.FS) disk.FS) disk.FS {
		if hook == nil {
			return files
		}
		return hook(e.Sched, files)
	}
	meter := NewMeter(files, e.Launch.WitnessPath)
	defer meter.Stop()
	files = meter
	if hooks.Shared != nil {
		files = pulsingFS{files, hooks.Shared.Pulses, e.Real.Outside}
	}
	e.Data = wrapped(hooks.Data)
	queue := cpu.OwnQueue
	if hooks.Shared != nil {
		queue = hooks.Shared.Queue
	}
	g, err := guard.Open(guard.Options{
		Sched: e.Sched, Net: e.Net, Identity: e.Launch.Identity, Member: e.Launch.Member, HostAddr: e.Launch.HostAddr,
		Data: e.Data, Host: wrapped(hooks.Host), Witness: files,
		DataDir: e.Launch.DataDir, PromiseDir: e.Launch.PromiseDir, WitnessPath: e.Launch.WitnessPath, PromiseMade: e.Launch.PromiseMade, ByHand: e.Launch.ByHand,
		Placement: placement.Own{Notary: e.Creds, FS: files, Path: filepath.Join(e.Launch.Dir, placement.File)},
		Engine:    func(gate engine.Gate) (engine.Engine, error) { return e.openMetered(open, gate) },
		TryPort: func(addr string, timeout time.Duration) (err error) {
			e.Sched.Outside(func() { err = e.tcp.TryPort(ctx, addr, timeout) })
			return err
		},
		Trace: Tracer(e.Launch.PromiseDir, e.Log),
		Log:   e.Log, Timing: timing.Default(), Queue: queue,
	})
	if err != nil {
		return err
	}
	g.Register(e.Mux)
	if hooks.Opened != nil {
		hooks.Opened(e)
	}
	return nil
}

// serve listens only now that the guard is open, so that until then callers are refused.
func (e *Env) serve(ctx context.Context, server *mtls.Server) error {
	group, ctx := errgroup.WithContext(ctx)
	for _, service := range e.services {
		group.Go(func() error { return service(ctx) })
	}
	group.Go(func() (err error) {
		defer e.Real.Stop()
		if server == nil {
			if server, err = mtls.Listen(e.Launch.Member.GetAddr(), e.Creds); err != nil {
				return err
			}
			defer server.Close()
		}
		server.Add(e.Launch.Member.GetId(), e.Real, e.Mux)
		defer server.Remove(e.Launch.Member.GetId())
		<-ctx.Done()
		return nil
	})
	if err := group.Wait(); !errors.Is(err, context.Canceled) {
		return err
	}
	return nil
}

// Tracer returns a function that adds to the audit trail in a directory. A
// trail that can't be written is logged, and stops nothing.
func Tracer(dir string, log *slog.Logger) func(*api.Trace) {
	writer := trail.NewWriter(dir)
	return func(trace *api.Trace) {
		if err := writer.Append(trace); err != nil {
			log.Warn("the audit trail lost a line", "error", err)
		}
	}
}
