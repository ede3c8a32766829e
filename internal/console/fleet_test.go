package console_test

import (
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"testing"
	"time"

	"cellmend/api"
	"cellmend/internal/config"
	"cellmend/internal/console"
	"cellmend/internal/repair"
	"cellmend/internal/sched"
	"cellmend/internal/shard"
	"cellmend/internal/store"
	"cellmend/internal/transport"
)

// fleet is four cells of two real consoles each, on a simulated network and
// simulated stores. What their agents see is whatever the test says.
type fleet struct {
	gateways []*api.GatewayLine
	t        testing.TB
	world    *sched.World
	net      *transport.Memory
	config   *config.Config
	stores   map[string]*store.Memory
	agents   map[string]*scripted
	operator *sched.Process
	// cut holds the cells that no other can reach.
	cut map[string]bool

	shards    []string
	records   map[string]*api.Record
	sightings map[string]*api.Sighting
	// outsiders are replicas outside the cohort, by shard.
	outsiders map[string][]*api.Member
	// faults are reported by the agents of their Cell.
	faults []*api.Fault
	// machines are the verdicts of each cell's agents.
	machines    map[string][]*api.Machine
	switchovers int
	// opening is how long a primary says that it took to open, or 0 if it has yet to.
	opening time.Duration
	// epoch is the global store's, and roundTrip the network's between cells.
	epoch     uint64
	roundTrip time.Duration
	// members holds the error of each store member that is down, by address.
	members map[string]error
	// memberCuts names those that have no link to each.
	memberCuts map[string][]string
}

// scriptedGlobal hides the reopening that follows from records that the store never had.
type scriptedGlobal struct {
	store.Global
	*fleet
}

func (g scriptedGlobal) Epoch() uint64 { return g.epoch }

// scripted is an agent that sees all of its cell.
type scripted struct {
	console.Agent // for the commands that only the tests on real processes give
	*fleet
	self    *api.Agent
	process *sched.Process
	session *store.Session
	console *console.Console
	started time.Time
	// busyFor is how long a repair that a hold must wait for takes.
	busyFor time.Duration
	// news has the first word that it got of each gateway.
	news []*api.GatewayNews
}

// newFleet makes shards of three replicas, of which every third has a fourth.
// Shard n has its primary in the nth cell, and its followers in the next ones.
func newFleet(t testing.TB, shards int) *fleet {
	world := sched.NewWorld(1)
	t.Cleanup(world.Close)
	f := &fleet{
		t: t, world: world, net: transport.NewMemory(world), config: &config.Config{Fleet: "prod"}, operator: world.NewProcess(),
		stores: map[string]*store.Memory{console.GlobalStore: store.NewMemory(world)}, agents: map[string]*scripted{},
		cut: map[string]bool{}, members: map[string]error{}, records: map[string]*api.Record{}, sightings: map[string]*api.Sighting{},
	}
	cells := []string{"a", "b", "c", "d"}
	for i, name := range cells {
		f.stores[name] = store.NewMemory(world)
		machine := "db." + name
		f.config.Cells = append(f.config.Cells, config.Cell{
			Name:   name,
			Store:  config.Store{Members: []config.StoreMember{{Name: name + "-store1", Addr: machine + ":1"}, {Name: name + "-store2", Addr: "s2." + name + ":1"}, {Name: name + "-store3", Addr: "s3." + name + ":1"}}},
			Agents: []config.Agent{{Name: name + "-agent1", HTTP: "agent1." + name + ":80"}, {Name: name + "-agent2", HTTP: "agent2." + name + ":80"}},
			Hosts:  []config.Host{{Name: name + "-host1", Addr: machine + ":2"}},
		})
		// Two of the global store's three members are in cell a.
		if i < 3 {
			f.config.Global.Members = append(f.config.Global.Members, config.StoreMember{Name: fmt.Sprint("global", i), Cell: cells[i/2], Addr: fmt.Sprintf("global%d:1", i)})
		}
	}
	var specs []*api.Spec
	for n := range shards {
		specs = append(specs, f.addShard(n, cells))
	}
	f.net.Route = func(p transport.Packet) []time.Duration {
		to := f.sightings[p.Server.Name].GetMember().GetCell()
		if agent := f.agents[p.Server.Name]; agent != nil {
			to = agent.self.GetCell()
		}
		switch from := p.Caller.Cell; {
		case from == "" || from == to:
			return []time.Duration{time.Millisecond}
		case f.cut[from] != f.cut[to]:
			return nil
		default:
			return []time.Duration{max(f.roundTrip/2, time.Millisecond)}
		}
	}
	world.Do(f.operator, func() {
		global, others := f.clients(f.operator, "apply")
		admin := store.NewAdmin(f.operator, f.config.Fleet, global, others)
		f.check(admin.Initialise())
		f.check(admin.PutSpecs(specs))
	})
	for _, self := range f.config.Agents() {
		f.start(self)
	}
	world.Run(3 * time.Second)
	return f
}

func (f *fleet) addShard(n int, cells []string) *api.Spec {
	name := fmt.Sprintf("s%04d", n+1)
	record := &api.Record{Shard: name, Term: 1, Policy: &api.Policy{K: 1}, Cause: "no-primary", CommittedUnixMs: f.world.Now().UnixMilli()}
	for i := range 3 + n%3/2 {
		cell := cells[(n+i)%len(cells)]
		m := &api.Member{Id: name + "-" + cell + "1", Cell: cell, Host: cell + "-host1"}
		record.Cohort = append(record.Cohort, m)
		f.sightings[m.GetId()] = &api.Sighting{Shard: name, Member: m, Status: &api.Status{
			Record: record, Token: &api.Token{Term: 1}, Position: &api.Position{Term: 1, Index: 40}, AppliedIndex: 40,
			Proven: true, Leading: i == 0, Serving: i == 0, Streaming: i > 0, Contact: api.Contact_CONTACT_OK,
			Settings: &api.Settings{Fetch: true, Apply: true, Ack: true, ReadOnly: i > 0},
		}}
	}
	record.Primary = record.GetCohort()[0].GetId()
	f.shards, f.records[name] = append(f.shards, name), record
	return &api.Spec{Shard: name, Group: "main", Revision: 1, Cohort: record.GetCohort(), Policy: record.GetPolicy()}
}

func (f *fleet) clients(p *sched.Process, name string) (store.KV, map[string]store.KV) {
	cells := map[string]store.KV{}
	for _, cell := range f.config.Cells {
		cells[cell.Name] = f.stores[cell.Name].Client(p, name)
	}
	return f.stores[console.GlobalStore].Client(p, name), cells
}

// listen has a shard's replicas answer for themselves, as they are seen.
func (f *fleet) listen(name string) {
	for _, m := range f.records[name].GetCohort() {
		mux := new(transport.Mux)
		transport.Handle(mux, func(transport.Peer, *api.StatusRequest) (*api.Status, error) {
			if s := f.sightings[m.GetId()]; s.GetUnreachable() == "" {
				return s.GetStatus(), nil
			}
			return nil, api.Refuse(api.Code_CODE_UNAVAILABLE, "gone")
		}, transport.RoleAgent)
		f.net.Listen(repair.Endpoint(m), f.world.NewProcess(), mux)
	}
}

// start starts an agent with empty memory.
func (f *fleet) start(self *api.Agent) {
	a := &scripted{fleet: f, self: self, process: f.world.NewProcess(), started: f.world.Now()}
	f.agents[self.GetName()] = a
	log := slog.New(slog.DiscardHandler)
	f.world.Do(a.process, func() {
		global, cells := f.clients(a.process, self.GetName())
		a.session = store.Join(store.Options{Sched: a.process, Fleet: f.config.Fleet, Agent: self, Global: global, Cells: cells, Log: log})
		for _, name := range f.shards {
			a.session.Directory().Learn(f.records[name])
		}
		a.console = console.New(console.Options{
			Sched: a.process, Net: f.net.Dial(a.process, transport.Peer{Name: self.GetName(), Role: transport.RoleAgent, Cell: self.GetCell()}),
			Config: f.config, Self: self, Agent: a, Log: log, Notify: func(*api.Repair) {},
			Directory: a.session.Directory(), Cell: a.session.Cell(), Global: scriptedGlobal{a.session.Global(), f}, Stores: a.session.Admin(),
			Gateways: a,
			ProbeMember: func(_, addr string) ([]string, error) {
				if errors.Is(f.members[addr], transport.ErrSilent) {
					a.process.Sleep(2 * time.Second)
				}
				return f.memberCuts[addr], f.members[addr]
			},
		})
		mux := new(transport.Mux)
		a.console.Register(mux)
		f.net.Listen(transport.Endpoint{Name: self.GetName()}, a.process, mux)
	})
}

// isolate cuts a cell, with its store, off from the rest, or joins it again.
func (f *fleet) isolate(cell string, cut bool) {
	f.cut[cell] = cut
	for _, agent := range f.config.Agents() {
		for name, s := range f.stores {
			if (agent.GetCell() == cell) != (name == cell) {
				s.Partition(agent.GetName(), cut)
			}
		}
	}
}

// breakReplica changes what is seen of a replica, and opens a fault in its cell.
func (f *fleet) breakReplica(id string, fault *api.Fault, change func(*api.Sighting)) {
	s := f.sightings[id].CloneVT()
	change(s)
	f.sightings[id] = s
	if fault != nil {
		fault.Shard, fault.Cell, fault.SinceUnixMs = s.GetShard(), s.GetMember().GetCell(), f.world.Now().UnixMilli()
		if fault.GetScope() != api.Scope_SCOPE_SHARD {
			fault.Replica = id
		}
		f.faults = append(f.faults, fault)
	}
}

func dead(s *api.Sighting)       { s.Unreachable = "connection refused" }
func orphaned(s *api.Sighting)   { s.Status.Contact = api.Contact_CONTACT_DOWN }
func acksOff(s *api.Sighting)    { s.Status.Settings.Ack = false }
func firewalled(s *api.Sighting) { s.Status.PrimaryPort = "connection timed out" }
func asker(id uint64) *api.Asker { return &api.Asker{User: "oncall", CommandId: id} }

// lockedOut finds the first shard's primary's port closed, and its followers' open.
func lockedOut(s *api.Sighting) {
	firewalled(s)
	s.Status.Vitals = &api.Vitals{Links: []*api.Link{{Peer: "s0001-b1", PortOpen: true}, {Peer: "s0001-c1", PortOpen: true}}}
}

// killPrimary leaves a shard waiting for the global store, as each of its cells sees it.
func (f *fleet) killPrimary(name string) {
	for i, m := range f.records[name].GetCohort() {
		fault := &api.Fault{Name: "primary-dead", Scope: api.Scope_SCOPE_SHARD, Evidence: "its followers find it down", Wait: api.Wait_WAIT_TURN}
		switch i {
		case 0:
			f.breakReplica(m.GetId(), fault, dead)
		case 1:
			fault.Wait, fault.WaitsFor = api.Wait_WAIT_GLOBAL_STORE, "the global store"
			fallthrough
		default:
			f.breakReplica(m.GetId(), fault, orphaned)
		}
	}
}

func (f *fleet) check(err error) {
	f.t.Helper()
	if err != nil {
		f.t.Errorf("unexpected error: %v", err)
	}
}

// call asks an agent in a role, and returns how long the answer took.
func (f *fleet) call(role transport.Role, agent string, request, answer transport.Message) (took time.Duration, err error) {
	start := f.world.Now()
	f.world.Do(f.operator, func() {
		err = f.net.Dial(f.operator, transport.Peer{Name: string(role), Role: role}).Call(transport.Endpoint{Name: agent}, request, answer, time.Minute)
		took = f.world.Now().Sub(start)
	})
	return took, err
}

// report asks a viewer's question, which must be answered within half a simulated second.
func report[A transport.Message](f *fleet, agent string, request transport.Message, answer A) A {
	f.t.Helper()
	took, err := f.call(transport.RoleViewer, agent, request, answer)
	f.check(err)
	if took > 500*time.Millisecond {
		f.t.Errorf("%s took %s", transport.Method(request), took)
	}
	return answer
}

func (f *fleet) overview(agent string) *api.Overview {
	f.t.Helper()
	return report(f, agent, &api.OverviewRequest{WithShards: true}, new(api.Overview))
}

func (f *fleet) hold(agent string, request *api.HoldRequest) (*api.HoldOutcome, error) {
	request.Asker = asker(f.world.Rand().Uint64())
	outcome := new(api.HoldOutcome)
	_, err := f.call(transport.RoleOperator, agent, request, outcome)
	return outcome, err
}

func (a *scripted) Ready() bool { return a.session.Directory().Loaded() }

func (a *scripted) Survey(only string) *api.Survey {
	survey := &api.Survey{Agent: a.self, GlobalStore: a.session.Global().Health(), CellStore: a.session.Cell().Health()}
	for _, name := range a.shards {
		for _, m := range slices.Concat(a.records[name].GetCohort(), a.outsiders[name]) {
			if m.GetCell() == a.self.GetCell() && (only == "" || only == name) {
				survey.Replicas = append(survey.Replicas, a.sightings[m.GetId()])
			}
		}
	}
	survey.Machines = a.machines[a.self.GetCell()]
	survey.Faults = slices.DeleteFunc(slices.Clone(a.faults), func(f *api.Fault) bool {
		return f.GetCell() != a.self.GetCell() || only != "" && only != f.GetShard()
	})
	// A real agent can date nothing from before its own start.
	for i, f := range survey.Faults {
		if f.GetSinceUnixMs() < a.started.UnixMilli() {
			survey.Faults[i] = f.CloneVT()
			survey.Faults[i].SinceUnixMs = a.started.UnixMilli()
		}
	}
	return survey
}

func (a *scripted) Inspect(name string) (*api.Inspection, error) {
	if known := a.session.Directory(); known.Record(name) == nil && known.Spec(name) == nil {
		return nil, api.Refuse(api.Code_CODE_NOT_FOUND, "there is no shard %q", name)
	}
	inspection := &api.Inspection{Record: a.records[name], Spec: a.session.Directory().Spec(name)}
	for _, m := range a.records[name].GetCohort() {
		sighting := a.sightings[m.GetId()]
		if sighting.GetUnreachable() != "" || a.cut[m.GetCell()] != a.cut[a.self.GetCell()] {
			sighting = &api.Sighting{Shard: name, Member: m, Unreachable: "no answer"}
		}
		inspection.Replicas = append(inspection.Replicas, sighting)
	}
	return inspection, nil
}

// record puts an entry into the history, as a real agent does.
func (a *scripted) record(entry *api.Repair) *api.Repair {
	entry.Id, entry.Agent, entry.Cell = fmt.Sprint(a.process.Rand().Uint64()), a.self.GetName(), a.self.GetCell()
	entry.StartedUnixNs, entry.Micros = a.process.Wall().UnixNano(), 2400
	a.session.Cell().Log(entry)
	a.console.Observe(entry)
	return entry
}

func (a *scripted) Switchover(name, to, by string, _ time.Duration) (*api.Repair, error) {
	if shard.Member(a.records[name], to) == nil {
		return nil, api.Refuse(api.Code_CODE_NOT_FOUND, "not in the cohort")
	}
	a.switchovers++
	a.process.Sleep(50 * time.Millisecond)
	return a.record(&api.Repair{Fault: "switchover", Scope: api.Scope_SCOPE_SHARD, Shard: name, Replica: to, By: by}), nil
}

func (a *scripted) Failover(string, string, *repair.Waiver) (*api.Repair, error) {
	a.t.Error("a failover was started")
	return nil, nil
}

func (a *scripted) Vouch(string, string, uint64, shard.Vouched) (*api.Repair, error) {
	a.t.Error("a term change was started")
	return nil, nil
}

func (a *scripted) Replace(string, string) (*api.Repair, error) {
	a.t.Error("a replacement was started")
	return nil, nil
}

func (a *scripted) Obey(*api.Hold) { a.process.Sleep(a.busyFor) }
