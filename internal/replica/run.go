package replica

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"net"
	"os"
	"path/filepath"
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

	tcp      *mtls.TCP
	services []func(context.Context) error
	arrivals arrival.Meter
}

// Serve runs a function on a goroutine with no turn, once the guard is open.
// Its context ends when the replica stops, and its error stops the replica.
func (e *Env) Serve(service func(context.Context) error) { e.services = append(e.services, service) }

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
	Shared *Shared
	// MachineDir takes the place of the witness's directory, where several hosts have one machine's processors.
	MachineDir string
}

// Shared is what the replicas packed into a process have in common.
type Shared struct {
	Creds  *pki.Credentials
	Dialer *mtls.Dialer
	Server *mtls.Server
	// Queue counts their waits for a processor, most of which the kernel does not see.
	Queue func() cpu.Queue
}

// Run runs a replica until ctx ends. To the protocol a stop is a crash: nothing
// is flushed, since nothing unsynced has been acknowledged.
func Run(ctx context.Context, launch Launch, open Engine, hooks Hooks) error {
	if err := errors.Join(os.MkdirAll(launch.PromiseDir, 0o700), os.MkdirAll(filepath.Dir(launch.WitnessPath), 0o700)); err != nil {
		return err
	}
	lock, err := Lock(launch.Dir)
	if err != nil {
		return err
	}
	defer lock.Close()
	locked, err := os.Stat(filepath.Join(launch.Dir, lockFile))
	if err != nil {
		return err
	}
	checker, err := config.LoadChecker(launch.PasswordFile, launch.Identity.GetHost())
	if err != nil {
		return err
	}
	shared := hooks.Shared
	if shared == nil {
		creds, err := pki.Load(launch.Certs, launch.Identity.GetFleet(), launch.Identity.GetHost())
		if err != nil {
			return err
		}
		shared = &Shared{Creds: creds, Dialer: mtls.NewDialer(creds, mtls.Options{Source: launch.Member.GetAddr(), Wrap: hooks.Dial})}
		defer shared.Dialer.Close()
	}

	turns, err := newScheduler(hooks)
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
		Log: slog.New(slog.NewJSONHandler(lines, nil)).With("replica", launch.Member.GetId()),
	}
	files := newOpenFiles(turns)
	defer files.closeAll()
	defer turns.Stop()
	defer context.AfterFunc(ctx, turns.Stop)()
	if stopped := turns.Enter(func() { err = env.open(ctx, open, files, hooks) }); stopped != nil {
		err = nil
	}
	if err != nil {
		return err
	}
	env.Serve(func(ctx context.Context) error { return watchLock(ctx, launch.Dir, locked) })
	return env.serve(ctx, shared.Server)
}

func newScheduler(hooks Hooks) (*sched.Real, error) {
	if hooks.Shared != nil {
		return sched.NewReal(), nil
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
