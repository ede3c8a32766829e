// Package console serves the operator API on an agent.
//
// An agent watches only part of its own cell, so a fleet-wide report asks every
// agent, waits briefly, and labels as stale whatever comes from an older answer.
// No report reads the global store. Repairs wait while the console has the
// agent's turn, so it only copies pointers then, and does the rest Outside.
package console

import (
	"log/slog"
	"time"

	"cellmend/api"
	"cellmend/internal/config"
	"cellmend/internal/repair"
	"cellmend/internal/sched"
	"cellmend/internal/shard"
	"cellmend/internal/store"
	"cellmend/internal/transport"
	"cellmend/internal/version"
)

// GlobalStore is the global store's name in reports; a cell's store has the cell's.
const GlobalStore = "global"

// Agent is the repair agent as its console uses it.
type Agent interface {
	Ready() bool
	Survey(shard string) *api.Survey
	Inspect(shard string) (*api.Inspection, error)
	Switchover(shard, to, by string, grace time.Duration) (*api.Repair, error)
	Failover(shard, by string, waiver *repair.Waiver) (*api.Repair, error)
	Vouch(name, by string, term uint64, runs shard.Vouched) (*api.Repair, error)
	Replace(replica, by string) (*api.Repair, error)
	Move(shard, replica, to string, pin bool, by string) (*api.Repair, error)
	Restart(shard, replica string, bootID uint64, by string) (*api.Repair, error)
	Remove(shard, by string, lost bool) (*api.Repair, error)
	RestoreShard(request *api.RestoreRequest, by string) (*api.Repair, error)
	UpgradeShard(request *api.UpgradeRequest, by string) (*api.Repair, error)
	Obey(hold *api.Hold)
	TimePause(open *api.Repair, limit time.Duration) *api.Repair
}

// Stores is what the console needs of the stores beyond an agent's own use.
type Stores interface {
	PutHold(hold *api.Hold) (missed []string, err error)
	PutDrain(drain *api.Hold, check func(stored []*api.Hold) (above uint64, err error)) (missed []string, err error)
	History(query store.HistoryQuery) store.HistoryPage
	RemoveHost(host *api.Host) error
	PutOpenFaults(agent *api.Agent, faults []*api.Fault) error
	OpenFaults(agent *api.Agent) ([]*api.Fault, time.Time, error)
	PutGateways(agent *api.Agent, news []*api.GatewayNews) error
	Gateways(agent *api.Agent) ([]*api.GatewayNews, time.Time, error)
}

// Options are a Console's surroundings, all under one scheduler.
type Options struct {
	Sched     sched.Scheduler
	Net       transport.Network
	Config    *config.Config
	Self      *api.Agent
	Agent     Agent
	Sites     Sites
	Directory store.Directory
	Cell      store.Cell
	Global    store.Global
	Stores    Stores
	// ProbeMember succeeds if the member of a store at an address is in touch with
	// a leader, and names those that have no link to it. It yields. If it is nil, nothing is known of any member.
	ProbeMember func(store, addr string) (cutFrom []string, err error)
	// Gateways may be nil, and there are then none.
	Gateways Gateways
	// Desk may be nil, and no host can then join or be retired.
	Desk Desk
	// Count, if set, gets each of this agent's entries in the history once. Notify gets one again if its pause is timed late. Neither may block.
	Count, Notify func(*api.Repair)
	Log           *slog.Logger
}

// Console is one agent's operator API. Its methods are called with the turn.
type Console struct {
	Options
	peers   []*peer
	members storeMembers
	history history
	// heldNotices has the ids of the entries whose notices wait for their pauses to be timed.
	heldNotices map[string]bool
	commands    commandLog
	changes     shardChanges
	// reports bounds the fleet-wide merges under way, and so their memory.
	reports *sched.Limiter
	// overviews has those without the shards' lines, and those with them.
	overviews [2]sharedWork[*api.Overview]
	summary   summary
	outages   outages
	ages      ages
	holdClock holdClock
	// draining lets one drain through at a time, since the stores would turn the others back.
	draining     *sched.Limiter
	keptGateways keptGateways
}

// maxReports is how many fleet-wide reports an agent works on at once.
const maxReports = 4

// New returns a Console, which keeps a recent answer from every other agent.
func New(options Options) *Console {
	c := &Console{Options: options, reports: sched.NewLimiter(options.Sched, maxReports), draining: sched.NewLimiter(options.Sched, 1)}
	c.heldNotices = map[string]bool{}
	for _, cell := range c.Config.Cells {
		for _, agent := range cell.Agents {
			c.peers = append(c.peers, &peer{cell: cell.Name, at: transport.Endpoint{Name: agent.Name, Addr: agent.Addr}})
		}
	}
	c.ages = ages{Options: &c.Options, started: c.Sched.Wall(), since: map[subject]int64{}}
	c.members = storeMembers{Options: &c.Options, found: findings{}, pending: map[string]bool{}}
	c.changes.bootID = uint64(c.Sched.Wall().UnixNano())
	c.Directory.Subscribe(c.changes.note)
	c.Sched.Go(func() { c.ages.recall(c.peers) })
	c.Sched.Go(c.keepInTouch)
	c.Sched.Go(c.keepGreeting)
	c.Sched.Go(c.keepOutages)
	c.Sched.Go(c.ages.keep)
	if c.Gateways != nil {
		c.keptGateways.writing = sched.NewLimiter(c.Sched, 1)
		c.Sched.Go(c.keepGateways)
	}
	c.holdClock.console = c
	c.Sched.Go(c.holdClock.keep)
	return c
}

// Register serves the API. A viewer may ask for any report and for no change.
func (c *Console) Register(mux *transport.Mux) {
	const viewer, operator, agent = transport.RoleViewer, transport.RoleOperator, transport.RoleAgent
	transport.Handle(mux, anyone(c.hello), viewer, operator, agent)
	transport.Handle(mux, anyone(c.Overview), viewer, operator)
	transport.Handle(mux, c.shardFor, viewer, operator)
	transport.Handle(mux, anyone(c.History), viewer, operator)
	transport.Handle(mux, anyone(c.IfLost), viewer, operator)
	transport.Handle(mux, anyone(c.drain), viewer, operator)
	transport.Handle(mux, anyone(c.Placement), viewer, operator)
	transport.Handle(mux, anyone(c.routeChanges), transport.RoleClient, viewer, operator)

	transport.Handle(mux, c.switchover, operator)
	transport.Handle(mux, c.failover, operator)
	transport.Handle(mux, c.replace, operator)
	transport.Handle(mux, c.hold, operator)
	transport.Handle(mux, c.move, operator)
	transport.Handle(mux, c.restart, operator)
	transport.Handle(mux, c.note, operator)
	removalAPI{c}.register(mux)
	joiningAPI{c}.register(mux)
	siteAPI{c}.register(mux)
	backupAPI{c}.register(mux)

	transport.Handle(mux, anyone(c.digest), agent)
	transport.Handle(mux, anyone(c.cellHistory), agent)
	transport.Handle(mux, anyone(c.obey), agent)
	transport.Handle(mux, anyone(c.holdClock.answer), agent)
}

// anyone adapts a handler whose answer does not depend on who asks.
func anyone[Request, Answer any](serve func(Request) (Answer, error)) func(transport.Peer, Request) (Answer, error) {
	return func(_ transport.Peer, request Request) (Answer, error) { return serve(request) }
}

func (c *Console) hello(request *api.HelloRequest) (*api.Hello, error) {
	if err := c.checkFleet(request.GetFleet()); err != nil {
		return nil, err
	}
	c.awaitStart(greetingDelay)
	return c.Hello(), nil
}

// awaitStart lets an agent that has only just started try its stores, and list its cell's, before it says that it can't serve.
func (c *Console) awaitStart(limit time.Duration) {
	starting := func() bool {
		cell := c.Cell.Health()
		return c.Global.Health().GetUntried() || cell.GetUntried() || cell.GetUp() && !c.Agent.Ready()
	}
	for start := c.Sched.Now(); starting() && c.Sched.Now().Sub(start) < limit; {
		c.Sched.Sleep(patienceForLate / 5)
	}
}

// Hello says whether this agent is ready, and which of its stores are up. Commands
// choose an agent by it, so it doubts the global store early: by the time that a
// cut-off cell has been failed over, its own agents must no longer be chosen.
func (c *Console) Hello() *api.Hello {
	return &api.Hello{
		Ready: c.Agent.Ready(), GlobalStoreUp: c.Global.Prompt(), CellStoreUp: c.Cell.Health().GetUp(),
		Build: c.Self.GetBuild(), Level: version.Level,
	}
}

func (c *Console) checkFleet(fleet string) error {
	if fleet != c.Config.Fleet {
		return api.Refuse(api.Code_CODE_WRONG_IDENTITY, "%s belongs to the fleet %q, not %q", c.Self.GetName(), c.Config.Fleet, fleet)
	}
	return nil
}

// checkReady refuses a report that would pass an empty fleet off as the whole.
func (c *Console) checkReady() error {
	if c.awaitStart(startDelay); !c.Agent.Ready() {
		return api.Refuse(api.Code_CODE_UNAVAILABLE, "%s has not yet read its cell's store, so it does not know the fleet's shards", c.Self.GetName())
	}
	return nil
}
