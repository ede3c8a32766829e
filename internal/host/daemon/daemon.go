// Package daemon runs a host on a real machine: its listener, its lease in the
// cell's store, and its replicas each as a process or in a node.
package daemon

import (
	"context"
	"errors"
	"log/slog"
	"maps"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"time"

	"cellmend/api"
	"cellmend/internal/config"
	"cellmend/internal/disk"
	"cellmend/internal/host"
	"cellmend/internal/host/bandwidth"
	"cellmend/internal/host/gauge"
	"cellmend/internal/pki"
	"cellmend/internal/replica"
	"cellmend/internal/sched"
	"cellmend/internal/shard"
	"cellmend/internal/store"
	"cellmend/internal/store/etcd"
	"cellmend/internal/transport"
	"cellmend/internal/transport/mtls"
	"cellmend/internal/version"
)

// LendPortsEnv is the variable by which a lab sets host.Options.LendPorts.
const LendPortsEnv = "CELLMEND_LAB_LEND_PORTS"

// ProcessorsEnv is the variable by which a lab tells a host its share of a machine that has several.
const ProcessorsEnv = "CELLMEND_LAB_PROCESSORS"

// GuardsEnv is the variable that gives Sharing.Guards its default.
const GuardsEnv = "CELLMEND_GUARDS_PER_NODE"

// SharedAddrEnv is the variable by which a lab sets Sharing.Addr.
const SharedAddrEnv = "CELLMEND_LAB_SHARED_ADDR"

// processors follows Go's runtime, which knows of a container's limit.
func processors() float64 {
	if share, err := strconv.ParseFloat(os.Getenv(ProcessorsEnv), 64); err == nil {
		return share
	}
	return float64(runtime.GOMAXPROCS(0))
}

// Options say which host to run.
type Options struct {
	Config *config.Config
	// Latest, if set, returns the configuration with the hosts and limits that there are now.
	Latest  func() *config.Config
	Name    string
	Layout  host.Layout
	Log     *slog.Logger
	Sharing Sharing
	// Sched, if set, wraps the scheduler.
	Sched func(sched.Scheduler) sched.Scheduler
	// Started, if set, is called with no turn once the host serves.
	Started func(host.Runner, *sched.Real)
}

// Run serves until ctx ends. The replicas go on running.
func Run(ctx context.Context, opts Options) error {
	self, cell, err := opts.Config.Host(opts.Name)
	if err != nil {
		return err
	}
	creds, err := pki.Load(opts.Config.Certs, opts.Config.Fleet, self.Name)
	if err != nil {
		return err
	}
	if _, err := config.LoadChecker(opts.Config.PasswordFile, self.Name); err != nil {
		return err
	}
	if err := errors.Join(makeAbsolute(&opts.Layout.Data), makeAbsolute(&opts.Layout.Witness)); err != nil {
		return err
	}
	lock, err := replica.Lock(opts.Layout.Data)
	if err != nil {
		return err
	}
	defer lock.Close()
	dialer := mtls.NewDialer(creds, mtls.Options{Source: self.Addr})
	err = checkLevels(ctx, opts.Config.Fleet, opts.Layout, dialer)
	if dialer.Close(); err != nil {
		return err
	}
	if err := dropOldWitnesses(opts.Layout); err != nil {
		return err
	}
	server, err := mtls.Listen(self.Addr, creds)
	if err != nil {
		return err
	}
	defer server.Close()
	turns := sched.NewReal()
	kv, err := etcd.Open(turns, opts.Config, cell.Name, creds, self.Addr)
	if err != nil {
		return err
	}
	defer kv.Close()
	defer turns.Stop()

	m := &machine{sched: turns, layout: opts.Layout}
	shared := &nodes{Sharing: opts.Sharing, layout: opts.Layout, log: opts.Log, failed: map[string]time.Time{}}
	settings := host.Options{
		Sched: turns, Fleet: opts.Config.Fleet, Self: &api.Host{Name: self.Name, Cell: cell.Name, Addr: self.Addr, Build: version.Release, Level: version.Level},
		Ports: self.Ports, Engines: slices.Sorted(maps.Keys(opts.Config.Engines)), FS: disk.NewOS(turns), Layout: opts.Layout,
		LendPorts: os.Getenv(LendPortsEnv) != "", Processors: processors(),
		SharedAddr: opts.Sharing.Addr, Runner: processes{m, opts.Config, putBehind, shared}, Machine: m, Trace: replica.Tracer(opts.Layout.Data, opts.Log), Log: opts.Log,
	}
	if opts.Sched != nil {
		settings.Sched = opts.Sched(turns)
	}
	mux := new(transport.Mux)
	_ = turns.Enter(func() { err = open(settings, kv, mux) }) // nothing stops it yet
	if err != nil {
		return err
	}
	gauge.Register(mux, turns, gauged{m, settings.FS, opts.Sharing})
	toHosts := mtls.NewDialer(creds, mtls.Options{Source: self.Addr})
	defer toHosts.Close()
	if opts.Latest == nil {
		opts.Latest = func() *config.Config { return opts.Config }
	}
	bandwidth.Register(mux, turns, toHosts.Network(turns), opts.Latest, settings.Self)
	server.Add(self.Name, turns, mux)
	opts.Log.Info("serving", "addr", self.Addr, "data", opts.Layout.Data)
	if opts.Started != nil {
		opts.Started(settings.Runner, turns)
	}
	<-ctx.Done()
	return nil
}

func open(settings host.Options, kv store.KV, mux *transport.Mux) error {
	placed, err := host.Placed(settings.FS, settings.Layout)
	if err != nil {
		return err
	}
	if settings.Former, err = former(settings.FS, settings.Layout); err != nil {
		return err
	}
	forgot, err := settings.Layout.Forgot(settings.FS)
	if err != nil {
		return err
	}
	// The registrar goes to work only once the disk is known to be this host's.
	registry := &struct{ host.Registry }{}
	settings.Registry = registry
	h, err := host.New(settings)
	if err != nil {
		return err
	}
	registry.Registry = store.NewRegistrar(store.RegistrarOptions{
		Sched: settings.Sched, Fleet: settings.Fleet, Host: settings.Self, KV: kv, Replicas: placed, Forgot: forgot, Log: settings.Log,
	})
	h.Register(mux)
	return nil
}

// former lists the replicas that have been started here, from their launch files.
func former(fs disk.FS, layout host.Layout) ([]*api.Registration, error) {
	ids, err := layout.Names(fs)
	var all []*api.Registration
	for _, id := range ids {
		if launch, err := replica.ReadLaunch(layout.LaunchFile(id)); err == nil {
			all = append(all, &api.Registration{Shard: launch.Identity.GetShard(), Member: launch.Member})
		}
	}
	return all, err
}

func makeAbsolute(dir *string) (err error) {
	if *dir, err = filepath.Abs(*dir); err != nil {
		return err
	}
	return os.MkdirAll(*dir, 0o700)
}

// Placed lists a host's replicas from its disk. It needs no turn.
func Placed(layout host.Layout) ([]*api.Registration, error) {
	return onDisk(func(fs disk.FS) ([]*api.Registration, error) { return host.Placed(fs, layout) })
}

func onDisk[T any](read func(disk.FS) (T, error)) (value T, err error) {
	turns := sched.NewReal()
	_ = turns.Enter(func() { value, err = read(disk.NewOS(turns)) }) // nothing stops it
	return value, err
}

// LaunchOf is what a host tells one of its replicas.
func LaunchOf(cfg *config.Config, layout host.Layout, r *api.Registration) replica.Launch {
	id := r.GetMember().GetId()
	self, _, _ := cfg.Host(r.GetMember().GetHost())                 // Run has found it
	abandoned, _ := filepath.Glob(layout.AbandonedPrefix(id) + "*") // without one, a copy only takes longer
	return replica.Launch{
		AbandonedDir: slices.Max(append(abandoned, "")),

		Identity: shard.Identity(cfg.Fleet, r.GetShard(), r.GetMember()), Member: r.GetMember(), Engine: r.GetEngine(),
		Dir: layout.Dir(id), DataDir: layout.DataDir(id), PromiseDir: layout.PromiseDir(id), WitnessPath: layout.WitnessPath(id),
		PromiseMade: true, Certs: cfg.Certs, PasswordFile: cfg.PasswordFile, HostAddr: self.Addr,
	}
}
