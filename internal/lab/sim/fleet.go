package sim

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"cellmend/api"
	"cellmend/internal/agent"
	"cellmend/internal/disk"
	"cellmend/internal/engine/kind"
	"cellmend/internal/fault"
	"cellmend/internal/sched"
	"cellmend/internal/store"
	"cellmend/internal/transport"
	"cellmend/internal/version"
)

const (
	fleetName    = "sim"
	engineName   = "simdb"
	operatorName = "operator"
)

// fleet is one run's world, and everything in it.
type fleet struct {
	shape   Shape
	world   *sched.World
	net     *network
	verdict *verdict
	shards  []*simShard

	// processor, if set, is the only one that the fleet has.
	processor *sched.Processor

	global *simStore
	// away is the cell whose member of that store is cut off, if one is.
	away *awayMember
	// epoch is the global store's.
	epoch    uint64
	cells    []*cell
	machines []*machine
	agents   []*agentNode
	operator *sched.Process
	orders   []*order

	// undo ends the passing faults that are in force, and standing the others.
	undo, standing []func()
	// judging is set once the oracles run.
	judging bool
	// disturbed is when a fault last began or ended.
	disturbed    time.Duration
	faultsLanded int
	// longestLoad is the longest that any replica has been made to take over a start.
	longestLoad time.Duration
	// commands counts the operator's commands that are under way.
	commands int
	// calmed is set once they have ended for good.
	calmed bool
	// keepImages is set if some event will go back to one.
	keepImages   bool
	cellRestores int
	// everyStoreEmptied is set once all stores have been emptied at once, with no agent left to remember them.
	everyStoreEmptied bool
	clockStepped      bool
}

type cell struct {
	name   string
	store  *simStore
	agents []*agentNode
}

type agentNode struct {
	node
	fleet   *fleet
	process *sched.Process
	agent   *agent.Agent // nil until the process has started
	// leftStore is the global store in its configuration, if that is not the fleet's present one.
	leftStore *simStore
	// mode is the first shard's as this run has known it since modeSince.
	mode      api.Mode
	modeSince time.Time
	// joined is when it first heard, in any run, that each replica was a member of the first shard.
	joined map[string]time.Time
	// hostsHolds has the holds that each host has kept since before this run.
	hostsHolds map[*machine][]*api.Hold
}

func newFleet(seed uint64, shape Shape, verbose bool) *fleet {
	f := &fleet{shape: shape, world: sched.NewWorld(seed)}
	if shape.Step > 0 {
		f.processor = f.world.NewProcessor(shape.Step)
	}
	f.verdict, f.net = newVerdict(f.world, verbose), newNetwork(f)
	for i := range 1 + shape.OtherShards {
		f.shards = append(f.shards, newShard(f, fmt.Sprint("s", i+1)))
	}
	f.global, f.operator = newStore(f.world), f.world.NewProcess()
	f.watchGlobal()
	for _, name := range slices.Compact(slices.Sorted(strings.SplitSeq(shape.Cohort+shape.Observers, ""))) {
		c := &cell{name: name, store: newStore(f.world)}
		f.cells = append(f.cells, c)
		hosts := strings.Count(shape.Cohort+shape.Observers, name)
		if shape.Spares {
			hosts++
		}
		for i := range hosts {
			f.machines = append(f.machines, newMachine(f, c, fmt.Sprintf("%s-host%d", name, i+1)))
		}
		if shape.FullHosts {
			full := newMachine(f, c, name+"-host0")
			f.machines, full.disk.Full = append(f.machines, full), true
		}
		for i := range shape.Agents {
			a := &agentNode{joined: map[string]time.Time{}, node: node{name: fmt.Sprintf("%s-agent%d", name, i+1), cell: c, isAgent: true}, fleet: f}
			c.agents, f.agents = append(c.agents, a), append(f.agents, a)
			f.net.nodes[a.name] = &a.node
		}
	}
	for _, m := range f.machines {
		m.startHost()
	}
	f.world.Do(f.operator, func() {
		if err := f.apply(); err != nil {
			f.verdict.fail(Setup, "%v", err)
		}
	})
	for _, a := range f.agents {
		a.start()
	}
	return f
}

func (f *fleet) newDisk() *disk.Memory {
	d := disk.NewMemory()
	d.SyncTime += f.shape.SyncTime
	return d
}

func (f *fleet) cellStores(p *sched.Process, client string) map[string]store.KV {
	stores := map[string]store.KV{}
	for _, c := range f.cells {
		stores[c.name] = c.store.client(p, client)
	}
	return stores
}

func (f *fleet) admin() *store.Admin {
	return store.NewAdmin(f.operator, fleetName, f.global.client(f.operator, operatorName), f.cellStores(f.operator, operatorName))
}

// apply does what `cellmend apply` does for new shards.
func (f *fleet) apply() error {
	if err := f.admin().Initialise(); err != nil {
		return err
	}
	var specs []*api.Spec
	for _, sh := range f.shards {
		if err := sh.create(); err != nil {
			return err
		}
		specs = append(specs, sh.spec)
	}
	return f.admin().PutSpecs(specs)
}

func (a *agentNode) start() {
	if a.process != nil && !a.process.Stopped() {
		return
	}
	f, p := a.fleet, a.fleet.world.NewProcess()
	f.runOn(nil, p, controlWeight)
	a.process, a.agent, a.mode = p, nil, api.Mode_MODE_EVERYTHING
	a.noteHostsHolds()
	for _, o := range f.orders {
		o.inherited[p] = o.stored[a.cell]
	}
	p.Go(func() {
		self := &api.Agent{Name: a.name, Cell: a.cell.name, Addr: a.name + ":1", Level: version.Level}
		for _, other := range f.agents {
			self.Awaits = append(self.Awaits, other.name)
		}
		peer := transport.Peer{Name: a.name, Role: transport.RoleAgent, Cell: a.cell.name}
		global := cmp.Or(a.leftStore, f.global)
		session := store.Join(store.Options{
			Sched: p, Fleet: fleetName, Agent: self, Notary: transport.PlainNotary(peer),
			Global: global.client(p, a.name), GlobalAt: []string{cmp.Or(global.addr, "global:1")}, Cells: f.cellStores(p, a.name),
			ExternalGlobal: f.shape.ExternalStore,
		})
		a.agent = agent.New(agent.Options{
			Sched: p, Fleet: fleetName, Self: self, Hosts: f.hosts(), Net: f.net.Dial(p, peer), Notary: transport.PlainNotary(peer),
			Directory: session.Directory(), Cell: session.Cell(), Global: session.Global(),
			Observe: f.observe,
			KindOf:  func(string) kind.Kind { return kind.Kind{Adopts: f.shape.Adopts} },
			Acted:   func(entry *api.Repair) { f.shard(entry.GetShard()).judge.permitted(a, entry) },
		})
		mux := new(transport.Mux)
		a.agent.Register(mux)
		f.net.Listen(transport.Endpoint{Name: self.GetName(), Addr: self.GetAddr()}, p, mux)
		session.Directory().Subscribe(func(string) {
			a.noteMode(session.Directory().Spec(firstShard).GetMode())
			a.noteMembers(session.Directory().Record(firstShard))
		})
	})
}

// observe takes an entry of the history.
func (f *fleet) observe(entry *api.Repair) {
	if entry.GetFault() != fault.MachineDrained {
		f.shard(entry.GetShard()).judge.repaired(entry)
		return
	}
	f.verdict.notef("%s: %s %s: %s", entry.GetAgent(), entry.GetFault(), entry.GetReplica(), entry.GetDetail())
	f.verdict.reached(MachineDrained)
}

// command has an agent carry out an operator's command, in the background.
func (a *agentNode) command(run func(*agent.Agent) (*api.Repair, error)) {
	a.process.Go(func() {
		a.fleet.commands++
		defer func() { a.fleet.commands-- }()
		if entry, err := run(a.agent); entry == nil {
			a.fleet.verdict.notef("%s refuses: %v", a.name, err)
		}
	})
}

func (f *fleet) replica(id string) *replica {
	for _, sh := range f.shards {
		for _, r := range sh.replicas {
			if r.id() == id {
				return r
			}
		}
	}
	return nil
}

func (f *fleet) shard(name string) *simShard {
	return f.shards[slices.IndexFunc(f.shards, func(sh *simShard) bool { return sh.name == name })]
}

// watchGlobal shows the judges the global store's writes, for as long as it is the fleet's.
func (f *fleet) watchGlobal() {
	watched := f.global
	watched.OnWrite(func(_ int64, events []store.Event) {
		if f.global == watched {
			f.globalWrite(events)
		}
	})
}

// globalWrite shows each judge a transaction of the global store.
func (f *fleet) globalWrite(events []store.Event) {
	writes, locked := make([]store.Write, len(events)), 0
	for i, event := range events {
		switch writes[i] = store.Describe(event); writes[i].Kind {
		case store.WroteMark:
			f.epoch = writes[i].Epoch
			f.verdict.notef("the global store has a new mark, in epoch %d", f.epoch)
		case store.WroteLock:
			locked++
		default:
		}
	}
	if locked > 1 {
		f.verdict.reached(Packed)
	}
	for _, sh := range f.shards {
		sh.judge.globalWrite(writes)
	}
}

// takeImages gives later faults something to go back to.
func (f *fleet) takeImages() {
	if !f.keepImages {
		return
	}
	for _, r := range f.shard(firstShard).present() {
		r.images = append(r.images, image{data: r.data.Clone(), host: r.machine.disk.Clone()})
	}
	locks := map[*simShard]uint64{}
	for _, sh := range f.shards {
		locks[sh] = sh.judge.lock
	}
	f.global.backups = append(f.global.backups, backup{f.global.Snapshot(), locks})
	for _, c := range f.cells {
		c.store.backups = append(c.store.backups, backup{Snapshot: c.store.Snapshot()})
	}
}
