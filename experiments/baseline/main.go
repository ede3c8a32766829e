// Command baseline is the controller that operators have today, to measure
// cellmend against. It takes an agent's place in the lab:
//
//	go build -C experiments -o ../bin/ ./baseline
//	bin/cellmend drill drills/global-outage.yaml --agent baseline
//	bin/cellmend drill drills/discovery.yaml --agent 'baseline --list-per-shard'
//
// It is cellmend's own agent with four things changed. It polls each replica
// once a sweep. It lists its cell's replicas once a sweep, or with
// --list-per-shard every cell's for each shard. It takes the shard's global
// lock for every repair. And each lock and each commit is a request of its own,
// which is tried again after a jittered pause.
//
// In all else it keeps cellmend's advantages, so a comparison errs in its favour:
// it watches records, redials a replica that is down within milliseconds, and
// lets one agent go first for a fault that has just been found.
package main

import (
	"context"
	"errors"
	"flag"
	"log/slog"
	"math"
	"os"
	"os/signal"
	"syscall"
	"time"

	"cellmend/api"
	"cellmend/internal/agent"
	"cellmend/internal/config"
	"cellmend/internal/console"
	"cellmend/internal/console/metrics"
	"cellmend/internal/console/web"
	"cellmend/internal/lab/inject"
	"cellmend/internal/pki"
	"cellmend/internal/sched"
	"cellmend/internal/store"
	"cellmend/internal/store/etcd"
	"cellmend/internal/transport"
	"cellmend/internal/transport/mtls"
)

// maxSweep is how long the agent expects a replica to hold a request at most.
const maxSweep = 2 * time.Second

type options struct {
	config, name string
	sweep, retry time.Duration
	perShard     bool
}

func main() {
	var o options
	flag.StringVar(&o.config, "config", "", "the fleet's configuration")
	flag.StringVar(&o.name, "name", "", "the agent whose place it takes")
	flag.DurationVar(&o.sweep, "sweep", time.Second, "the time between polls and listings, 2s at most")
	flag.DurationVar(&o.retry, "retry", 500*time.Millisecond, "the mean pause of a failover that found the global store down")
	flag.BoolVar(&o.perShard, "list-per-shard", false, "list every cell for each shard")
	flag.Parse()
	log := slog.New(slog.NewJSONHandler(os.Stderr, nil)).With("agent", o.name)
	if err := run(o, log); err != nil {
		log.Error("stopped", "error", err)
		os.Exit(1)
	}
}

func run(o options, log *slog.Logger) error {
	if o.sweep <= 0 || o.sweep > maxSweep || o.retry <= 0 {
		return errors.New("--sweep and --retry must be above zero, and --sweep 2s at most")
	}
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	cfg, err := config.Load(o.config)
	if err != nil {
		return err
	}
	own, cell, ownErr := cfg.Agent(o.name)
	creds, credsErr := pki.Load(cfg.Certs, cfg.Fleet, o.name)
	token, tokenErr := cfg.ViewerToken()
	if err := errors.Join(ownErr, credsErr, tokenErr); err != nil {
		return err
	}
	turns := sched.NewReal()
	defer turns.Stop()
	server, serverErr := mtls.Listen(own.Addr, creds)
	listener, listenerErr := mtls.ListenTCP(ctx, own.HTTP)
	stores, storesErr := etcd.OpenAll(turns, cfg, creds, own.Addr)
	faults, faultsErr := inject.Open(o.name)
	if err := errors.Join(serverErr, listenerErr, storesErr, faultsErr); err != nil {
		return err
	}
	defer server.Close()

	self, mux, meters := &api.Agent{Name: own.Name, Cell: cell.Name, Addr: own.Addr}, new(transport.Mux), metrics.New()
	s := faults.Scheduler(turns)
	network := faults.Network(s, mtls.NewDialer(creds, mtls.Options{Source: own.Addr}).Network(turns))
	var session *store.Session
	var operator *console.Console
	_ = turns.Enter(func() {
		lister := newLister(s, stores.Cells, cell.Name, o.sweep, o.perShard)
		session = store.Join(store.Options{
			Sched: s, Fleet: cfg.Fleet, Agent: self, Notary: creds, Log: log, Global: stores.Global, Cells: lister.cells(),
			InFlight: math.MaxInt, Pack: 1,
		})
		directory := session.Directory()
		lister.shards = directory.Shards
		repairer := agent.New(agent.Options{
			Sched: s, Net: poller{network, s, o.sweep}, Notary: creds, Fleet: cfg.Fleet, Self: self, Log: log,
			Directory: directory, Cell: newShardLocks(s, session, stores.Global, own.Name), Global: retrying{session.Global(), s, o.retry},
			Observe: func(entry *api.Repair) { operator.Observe(entry) },
		})
		operator = console.New(console.Options{
			Sched: s, Net: network, Config: cfg, Self: self, Log: log, Notify: meters.Repaired,
			Agent: repairer, Directory: directory, Cell: session.Cell(), Global: session.Global(), Stores: session.Admin(),
		})
		repairer.Register(mux)
		operator.Register(mux)
	})
	server.Add(own.Name, turns, mux)
	site := web.NewServer(web.Options{Console: operator, Enter: turns.Enter, Metrics: meters, Token: token})
	context.AfterFunc(ctx, func() { _ = site.Close() })
	if err := site.Serve(listener); ctx.Err() == nil {
		return err
	}
	return turns.Enter(session.Leave)
}
