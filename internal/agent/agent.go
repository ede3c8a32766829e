package agent

import (
	"cmp"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"time"

	"cellmend/api"
	"cellmend/internal/agent/era"
	"cellmend/internal/agent/orders"
	"cellmend/internal/agent/pace"
	"cellmend/internal/agent/ticket"
	"cellmend/internal/agent/verdict"
	"cellmend/internal/engine/kind"
	"cellmend/internal/fault"
	"cellmend/internal/repair"
	"cellmend/internal/sched"
	"cellmend/internal/shard"
	"cellmend/internal/store"
	"cellmend/internal/timing"
	"cellmend/internal/transport"
)

// How many of each kind of work one agent runs at once.
const (
	maxInspections = 64
	maxCheckUps    = 16
	maxRollCalls   = 4
	maxDials       = 32
	// Each elective change would be stranded if the global store failed midway.
	maxElectiveChanges = 4
)

// Options are an agent's surroundings.
type Options struct {
	Sched     sched.Scheduler
	Net       transport.Network
	Notary    transport.Notary
	Fleet     string
	Self      *api.Agent
	Directory store.Directory
	Cell      store.Cell
	Global    store.Global
	// Hosts are those of every cell, as far as the configuration lists them.
	Hosts []*api.Host
	// KindOf, if set, returns the kind of an engine in the configuration.
	KindOf func(engine string) kind.Kind
	// Timing is the default if it is zero.
	Timing timing.Policy
	// Observe, if set, sees each entry of the history. It must not yield.
	Observe func(*api.Repair)
	// Timed, if set, sees the entry of a term change again once its pause has been timed. It must not yield.
	Timed func(*api.Repair)
	// Acted, if set, sees the entry of an automatic repair as soon as the agent's own part has
	// ended, which for a reseed is before the copy. It must not yield.
	Acted func(*api.Repair)
	Log   *slog.Logger
}

// Agent is one repair agent. Its methods are called with its scheduler's turn.
type Agent struct {
	repair.Tools
	self   *api.Agent
	kindOf func(engine string) kind.Kind
	log    *slog.Logger
	faults fault.Faults
	orders *orders.Keeper
	eras   *era.Messenger

	// shards holds those for which this agent is first or second in its cell.
	shards map[string]*shardWatch
	// stale holds the shards whose entries in the directory have changed, and
	// "" if something has that concerns them all.
	stale     map[string]bool
	refreshed sched.Signal

	// dials admits the questions to replicas that the agent may have no connection to, and those
	// about shards that have yet to have a primary.
	dials *pace.Window
	delay *pace.Delay
	// verdicts says which machines are full or sick.
	verdicts  *verdict.Machines
	inspector *inspector
	peers     *peers
	ledger    *ledger
	machines  map[string]*machine
	oldPeers  oldPeers

	electiveChanges *sched.Limiter
	// Each kind of repair is let in apart. Starts, copies and bootstraps wait in
	// their hosts' queues, so that a mass of them holds up no mend and no failover.
	mends, placements, firstStarts, failovers, deferrals *pace.Admission
	copies, bootstraps                                   *ticket.Book
	budgets                                              map[fault.Remedy]*repairBudget
	// reseeding holds the replicas that receive a whole copy, or are about to.
	reseeding map[*replicaWatch]bool
	// queuedCopies holds those that have lately had to wait for the others.
	queuedCopies map[*repairer]queuedCopy
	placer       *placer

	// globalUp is the global store's health as last seen. It last fell at globalLost,
	// and last returned from an outage at globalBack.
	globalUp               bool
	globalLost, globalBack time.Time
	// backlogTurn is each agent's time for a shard that waited until then.
	backlogTurn time.Duration
	started     time.Time
}

// New starts an agent.
func New(o Options) *Agent {
	policy := cmp.Or(o.Timing, timing.Default())
	delay := pace.NewDelay(o.Sched, policy)
	tickets := ticket.Options{Sched: o.Sched, Net: o.Net, Fleet: o.Fleet, Timing: policy}
	a := &Agent{
		Tools: repair.Tools{
			Sched: o.Sched, Net: o.Net, Notary: o.Notary, Fleet: o.Fleet,
			Directory: o.Directory, Cell: o.Cell, Global: o.Global, Timing: policy,
		},
		self:            o.Self,
		kindOf:          o.KindOf,
		log:             o.Log,
		faults:          fault.Timed(policy),
		shards:          map[string]*shardWatch{},
		stale:           map[string]bool{"": true},
		dials:           pace.NewWindow(o.Sched, delay, maxDials),
		delay:           delay,
		electiveChanges: sched.NewLimiter(o.Sched, maxElectiveChanges),
		mends:           pace.NewAdmission(o.Sched, delay, policy, pace.Size{First: 16, Most: 64, Running: 512}),
		copies:          ticket.NewBook(tickets, api.Work_WORK_COPY),
		bootstraps:      ticket.NewBook(tickets, api.Work_WORK_BOOTSTRAP),
		firstStarts:     pace.NewAdmission(o.Sched, delay, policy, pace.Size{First: 64, Most: 256, Running: 256}),
		placements:      pace.NewAdmission(o.Sched, delay, policy, pace.Size{First: 64, Most: 128, Running: 128}),
		// A failover that queues must gather its evidence again, so a whole cell's start at once, until that proves too many.
		failovers: pace.NewAdmission(o.Sched, delay, policy, pace.Size{First: 256, Most: 256, Running: 256}),
		// Those that waited for the global store queue before they gather any.
		deferrals: pace.NewAdmission(o.Sched, delay, policy, pace.Size{First: 32, Most: 32, Running: 32}),
		reseeding: map[*replicaWatch]bool{}, queuedCopies: map[*repairer]queuedCopy{},
		machines: map[string]*machine{},
		oldPeers: oldPeers{},
		budgets:  map[fault.Remedy]*repairBudget{fault.Restart: {}, fault.Reseed: {}, fault.Replace: {}},
		started:  o.Sched.Now(),
	}
	a.inspector, a.peers = newInspector(a), &peers{a, map[string]*peer{}}
	a.ledger = &ledger{agent: a, observe: o.Observe, acted: o.Acted, timed: o.Timed}
	a.ledger.idPrefix = fmt.Sprintf("%s-%06x", o.Self.GetName(), o.Sched.Rand().Uint32N(1<<24))
	a.FindHost, a.placer = a.findHost, newPlacer(a)
	a.Adopts = func(engine string) bool { return a.kind(engine).Adopts }
	a.Heard, a.Slack = a.inspector.noteDistance, func() time.Duration { return max(delay.ChangeSlack(), a.verdicts.CellSlack()) }
	a.verdicts = verdict.New(verdict.Options{Sched: o.Sched, Net: o.Net, Timing: policy, Cell: o.Self.GetCell(), Parent: machinesParent{a}})
	if a.log == nil {
		a.log = slog.New(slog.DiscardHandler)
	}
	a.orders = orders.NewKeeper(orders.Options{
		Sched: o.Sched, Net: o.Net, Notary: o.Notary, Directory: o.Directory, Fleet: o.Fleet, Timing: policy, Log: a.log,
		Answered: func(host string) time.Time { return a.machine(host).HostAnswered() },
	})
	a.SetHosts(o.Hosts)
	a.eras = era.New(&a.Tools, o.Self.GetCell(), func() []string { return slices.Sorted(maps.Keys(a.shards)) })
	a.Directory.Subscribe(func(name string) {
		a.stale[name] = true
		a.refreshed.Broadcast()
	})
	a.Directory.SubscribeHolds(a.noteHold)
	a.Sched.Go(a.followDirectory)
	a.Sched.Go(a.evacuate)
	return a
}

// SetHosts replaces Options.Hosts, as hosts join and leave. It does not yield.
func (a *Agent) SetHosts(hosts []*api.Host) {
	a.Hosts = hosts
	for _, host := range hosts {
		a.machine(host.GetName()).configured = host
	}
	a.orders.AddHosts(hosts)
}

// Ready reports whether the agent has listed its cell.
func (a *Agent) Ready() bool { return a.Directory.Loaded() }

// knowsRecords reports whether the agent has listed the records, in its cell's store or else in the global one.
func (a *Agent) knowsRecords() bool { return a.Directory.Loaded() || a.Directory.Briefed() }

// followDirectory keeps the set of watched replicas equal to this agent's share.
func (a *Agent) followDirectory() {
	// divided is the agents among which every shard was last shared out.
	var divided []*api.Agent
	for {
		sched.Until(a.Sched, &a.refreshed, sched.Forever, func() bool { return len(a.stale) > 0 })
		stale, peers := a.stale, a.cellAgents()
		a.stale = map[string]bool{}
		if a.knowsRecords() && !slices.EqualFunc(peers, divided, (*api.Agent).EqualVT) {
			divided = peers
			for _, name := range a.Directory.Shards() {
				stale[name] = true
			}
		}
		concernsAll := stale[""]
		if delete(stale, ""); concernsAll {
			a.noteGlobalHealth()
			a.checkListedLevels()
		}
		for _, name := range slices.Sorted(maps.Keys(stale)) {
			a.refresh(name, peers)
		}
		if concernsAll {
			a.refreshRest(stale, peers)
		}
	}
}

// refreshRest refreshes the watched shards other than some. That takes a tenth of a second in a large cell, so it lets repairs run meanwhile.
func (a *Agent) refreshRest(done map[string]bool, peers []*api.Agent) {
	const atOnce = 64
	for i, name := range slices.Sorted(maps.Keys(a.shards)) {
		if !done[name] {
			a.refresh(name, peers)
		}
		if (i+1)%atOnce == 0 {
			a.Sched.Sleep(0)
		}
	}
}

// refresh brings one shard's watch into line with the directory, and judges it again.
func (a *Agent) refresh(name string, peers []*api.Agent) {
	watchers := firstOf(name, peers)
	rank := slices.Index(watchers, a.self)
	var registered []*api.Registration
	if rank >= 0 {
		registered = a.replicasOf(name)
	}
	s := a.shards[name]
	if s != nil && rank >= 0 {
		registered = s.withLostObservers(registered)
	}
	if s == nil {
		if len(registered) == 0 {
			return
		}
		s = &shardWatch{agent: a, name: name}
		a.shards[name] = s
		a.Directory.Keep(name, true)
	}
	s.before, s.lines = watchers[:max(rank, 0)], nil
	s.watchOnly(registered)
	if len(registered) == 0 {
		delete(a.shards, name)
		a.Directory.Keep(name, false)
	} else {
		a.orders.Consult(s.members())
		a.eras.Note(s.record())
	}
	s.judge()
}

// replicasOf lists a shard's replicas in this cell. A member whose host is gone, or
// has lost its disk, is not registered, so the record or a newer spec speaks for it.
func (a *Agent) replicasOf(name string) []*api.Registration {
	registered := a.Directory.Replicas(name)
	record, spec := a.Directory.Record(name), a.Directory.Spec(name)
	for _, m := range slices.Concat(record.GetCohort(), joining(record, spec)) {
		listed := func(r *api.Registration) bool { return r.GetMember().GetId() == m.GetId() }
		if m.GetCell() == a.self.GetCell() && a.knowsRecords() && !slices.ContainsFunc(registered, listed) {
			registered = append(slices.Clip(registered), &api.Registration{Shard: name, Member: m, Engine: spec.GetEngine()})
		}
	}
	return registered
}

// joining lists the cohort of a spec that no record has carried out yet.
func joining(record *api.Record, spec *api.Spec) []*api.Member {
	if shard.Pending(record, spec) {
		return spec.GetCohort()
	}
	return nil
}
