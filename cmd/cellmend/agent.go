package main

import (
	"context"
	"errors"
	"log/slog"
	"net/http"
	"slices"
	"strings"
	"sync"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"cellmend/api"
	"cellmend/cmd/internal/program"
	"cellmend/internal/agent"
	"cellmend/internal/config"
	"cellmend/internal/console"
	"cellmend/internal/console/gateways"
	"cellmend/internal/console/metrics"
	"cellmend/internal/console/web"
	"cellmend/internal/console/webhook"
	"cellmend/internal/cpu"
	"cellmend/internal/joining"
	"cellmend/internal/lab/inject"
	"cellmend/internal/pki"
	"cellmend/internal/roster"
	"cellmend/internal/sched"
	"cellmend/internal/store"
	"cellmend/internal/store/etcd"
	"cellmend/internal/transport"
	"cellmend/internal/transport/mtls"
	"cellmend/internal/version"
)

func agentCommands() []*cobra.Command {
	command := &cobra.Command{
		Use:   "agent",
		Short: "Run a repair agent",
		Long: `Run one of a cell's repair agents. It keeps only the roster on disk, and starts whether
or not the stores are up. It serves the operator API at its addr, and the
dashboard, metrics and health checks at its http address. Its log is JSON lines
on standard error.`,
		Example: "  cellmend agent --config cellmend.yaml --name a-agent1",
		Args:    cobra.NoArgs,
	}
	file := program.ConfigPathFlag(command)
	name := command.Flags().String("name", "", "the agent's `name` in the configuration (required)")
	cobra.CheckErr(command.MarkFlagRequired("name"))
	command.RunE = func(*cobra.Command, []string) error {
		path, err := file()
		if err != nil {
			return err
		}
		log := slog.With("agent", strings.ToLower(*name))
		keeper, err := openAgentsKeeper(path, *name, log)
		if err != nil {
			return err
		}
		cpu.GoForemost()
		faults := sync.OnceValues(func() (*inject.Injector, error) { return inject.Open(keeper.Name) })
		return keeper.Run(command.Context(), agentPart(keeper.Name, func(ctx context.Context, cfg *config.Config) error {
			own, cell, err := cfg.Agent(keeper.Name)
			if err != nil {
				return err
			}
			p := &agentProcess{
				self:   &api.Agent{Name: own.Name, Cell: cell.Name, Addr: own.Addr, Build: version.Release, Level: version.Level},
				config: cfg, keeper: keeper, httpAddr: own.HTTP, log: log, openFaults: faults,
			}
			for _, other := range cfg.Agents() {
				p.self.Awaits = append(p.self.Awaits, other.GetName())
			}
			return p.run(ctx)
		}))
	}
	return []*cobra.Command{command}
}

// agentProcess is an agent, its console and their drivers.
type agentProcess struct {
	config     *config.Config
	keeper     *roster.Keeper
	openFaults func() (*inject.Injector, error)
	self       *api.Agent
	httpAddr   string
	log        *slog.Logger

	real     *sched.Real
	faults   *inject.Injector
	metrics  *metrics.Metrics
	webhooks *webhook.Sender
	session  *store.Session
	console  *console.Console
	prober   *etcd.Prober
	gateways *gateways.Roster
	desk     *joining.Desk
	repairer *agent.Agent
}

func (p *agentProcess) run(ctx context.Context) error {
	credentials, err := pki.Load(p.config.Certs, p.config.Fleet, p.self.GetName())
	if err != nil {
		return err
	}
	token, err := p.config.ViewerToken()
	if err != nil {
		return err
	}
	p.real, p.metrics = sched.NewReal(), metrics.New()
	defer p.real.Stop()
	if p.webhooks, err = webhook.New(p.config, p.metrics.Notified, p.log); err != nil {
		return err
	}
	// Both ports are taken before anything else, so a second copy of an agent changes nothing.
	server, err := mtls.Listen(p.self.GetAddr(), credentials)
	if err != nil {
		return err
	}
	defer server.Close()
	listener, err := mtls.ListenTCP(ctx, p.httpAddr)
	if err != nil {
		return err
	}
	defer listener.Close()
	if p.faults, err = p.openFaults(); err != nil {
		return err
	}
	stores, err := etcd.OpenAll(p.real, p.config, credentials, p.self.GetAddr())
	if err != nil {
		return err
	}
	defer stores.Close()
	p.prober = etcd.NewProber(stores)
	defer p.prober.Close()
	dialer := mtls.NewDialer(credentials, mtls.Options{Source: p.self.GetAddr()})
	defer dialer.Close()

	mux := new(transport.Mux)
	try := gateways.Handshake(credentials, mtls.TCPDialer(p.self.GetAddr()))
	p.gateways = gateways.NewRoster(gateways.Options{Fleet: p.config.Fleet, List: p.listGateways, Try: try}, p.config.Gateways)
	p.gateways.Register(mux)
	p.desk = &joining.Desk{Keeper: p.keeper, Server: roster.Serve(ctx, mux, p.real, p.keeper, credentials), Creds: credentials, Enter: p.real.Enter, Log: p.log}
	others, err := p.keeper.Link(p.self.GetAddr())
	if err != nil {
		return err
	}
	defer others.Close()
	if err := p.real.Enter(func() { p.assemble(stores, dialer.Network(p.real), credentials, mux) }); err != nil {
		return err
	}
	server.Add(p.self.GetName(), p.real, mux)
	p.metrics.Watch(func() (reading *console.Reading) {
		_ = p.real.Enter(func() { reading = p.console.Read() }) // a stopping agent has no reading
		return reading
	})
	p.metrics.WatchGateways(func() (lines []*api.GatewayLine) {
		_ = p.real.Enter(func() { lines = p.console.GatewayLines() }) // likewise
		return lines
	})
	expiries := pki.NewExpiries(p.config, credentials, mtls.TCPDialer(p.self.GetAddr()))
	expiries.Latest = p.keeper.Config
	p.metrics.WatchCertificates(expiries.ByRole)
	site := web.NewServer(web.Options{Console: p.console, Enter: p.real.Enter, Metrics: p.metrics, ShardMetrics: p.metrics.Shards, Token: token})
	site.Handler = p.desk.Handler(site.Handler)
	site.ErrorLog = slog.NewLogLogger(p.log.Handler(), slog.LevelWarn)
	p.log.Info("started", "version", version.String(), "cell", p.self.GetCell(), "addr", p.self.GetAddr(), "http", p.httpAddr)

	running, ctx := errgroup.WithContext(ctx)
	running.Go(func() error { return web.Serve(site, listener, credentials.PublicTLS()) })
	running.Go(func() error { p.webhooks.Run(ctx); return nil })
	running.Go(func() error { expiries.Run(ctx, p.log); return nil })
	running.Go(func() error { p.gateways.Run(ctx); return nil })
	running.Go(func() error { others.FollowAll(ctx, p.config); return nil })
	running.Go(func() error { p.desk.KeepCopy(ctx); return nil })
	p.followHosts(ctx)
	_ = site.Close()
	_ = p.real.Enter(func() { p.console.Leave(); p.session.Leave() }) // only Stop makes it fail
	if err := running.Wait(); !errors.Is(err, http.ErrServerClosed) {
		return err
	}
	p.log.Info("stopped")
	return nil
}

// followHosts tells the repairer of each change to the hosts, until ctx ends.
func (p *agentProcess) followHosts(ctx context.Context) {
	for ctx.Err() == nil {
		now := p.keeper.State()
		_ = p.real.Enter(func() { p.repairer.SetHosts(now.Config.Hosts()) }) // only Stop makes it fail
		select {
		case <-ctx.Done():
		case <-now.Changed:
		}
	}
}

// listGateways reads the file again, so that a gateway that is added there needs no restart.
func (p *agentProcess) listGateways() ([]config.Gateway, error) {
	reread, err := roster.Open(roster.Options{Path: p.keeper.Path, Name: p.keeper.Name})
	if err != nil {
		return nil, err
	}
	return reread.Config().Gateways, nil
}

// assemble builds the parts that take turns. It does not yield, so the console
// exists before the first repair ends.
func (p *agentProcess) assemble(stores *etcd.Stores, network transport.Network, notary transport.Notary, mux *transport.Mux) {
	s := p.faults.Scheduler(p.real)
	network = p.faults.Network(s, network)
	cells := map[string]store.KV{}
	for name, kv := range stores.Cells {
		cells[name] = p.metrics.Store(name, kv)
	}
	p.session = store.Join(store.Options{
		Sched: s, Fleet: p.config.Fleet, Agent: p.self, Notary: notary, Log: p.log,
		Global: p.metrics.Store(console.GlobalStore, stores.Global), Cells: cells, GlobalAt: p.config.Global.Addrs(),
		Place: store.PlaceOf(p.config.Regions(), p.self.GetCell()), ExternalGlobal: p.config.Global.External != nil,
		LoneCellStore: slices.ContainsFunc(p.config.Cells, func(c config.Cell) bool { return c.Name == p.self.GetCell() && len(c.Store.Members) == 1 }),
	})
	directory, cell, global := p.session.Directory(), p.session.Cell(), p.session.Global()
	network = agent.Screen{Network: network, Foreign: p.session.Foreign, Sure: func() bool { return global.Health().GetUp() }}
	repairer := agent.New(agent.Options{
		Sched: s, Net: network, Notary: notary, Fleet: p.config.Fleet, Self: p.self, Hosts: p.config.Hosts(), Log: p.log,
		Directory: directory, Cell: cell, Global: global, KindOf: p.config.Kind,
		Observe: func(entry *api.Repair) { p.console.Observe(entry) },
		Timed:   func(entry *api.Repair) { p.console.Timed(entry) },
	})
	p.console = console.New(console.Options{
		Sched: s, Net: network, Config: p.config, Self: p.self, Log: p.log,
		Agent: repairer, Directory: directory, Cell: cell, Global: global, Stores: p.session.Admin(), ProbeMember: p.prober.Probe,
		Sites: repairer.Sites(), Gateways: p.gateways, Desk: p.desk,
		Count: p.metrics.Repaired, Notify: p.webhooks.Notify,
	})
	p.repairer = repairer
	p.desk.Stores, p.desk.CheckJoin, p.desk.Record = p.session.Admin(), p.console.CheckJoin, p.console.RecordJoin
	repairer.Register(mux)
	p.console.Register(mux)
}
