package verdict

import (
	"cmp"
	"errors"
	"iter"
	"maps"
	"slices"
	"time"

	"cellmend/api"
	"cellmend/internal/repair"
	"cellmend/internal/sched"
	"cellmend/internal/timing"
	"cellmend/internal/transport"
)

// Parent is what Machines needs of its agent. Only TimeSyncs may yield.
type Parent interface {
	// Hosts lists those of the agent's cell by name, and Agents those of every cell.
	Hosts() []*api.Host
	Agents() []*api.Agent
	// Answers gives the host and the latest status of each replica that answers the agent, in any order.
	Answers() iter.Seq2[string, *api.Status]
	// Changed is told of a machine of the cell whose state has changed, or whose primaries are now to leave or to stay.
	Changed(m *api.Machine)
	// Drained is told of the end of a drain that has moved some primary.
	Drained(d Drain)
	// TimeSyncs has a few of a machine's replicas, other than one shard's, time a sync now.
	TimeSyncs(host, exceptShard string) []time.Duration
}

// Options are all that Machines needs.
type Options struct {
	Sched  sched.Scheduler
	Net    transport.Network
	Timing timing.Policy
	Cell   string
	Parent Parent
}

// Machines holds one agent's verdicts. Its methods need the scheduler's turn, and do not yield.
type Machines struct {
	Options
	byHost map[string]*machine
	// own lists the verdicts on the cell's machines, and far those of each other cell that is being asked.
	own []*api.Machine
	far map[string][]*api.Machine
	// changed ends the waits of other cells' agents.
	changed sched.Signal
	slack   reportedSlack
	// weighed is when the costs of the replicas were last summed up.
	weighed time.Time
}

// machine is all that is known of one machine. Of another cell's, that is only the verdict and the moves.
type machine struct {
	// verdict is never changed once it has been given out. It is nil if there is none.
	verdict *api.Machine
	// moves holds when this agent has lately moved a primary there, oldest first.
	moves []time.Time

	// host is where it is asked, and is nil once the cell no longer lists it. measuring is set while a coroutine asks.
	host      *api.Host
	measuring bool
	// use is the host's latest measurement. silent is set if the latest question had no answer.
	use    *api.MachineUse
	load   *api.MachineLoad
	silent bool
	costs  *api.ReplicaCosts
	heft   heft

	slack machineSlack
	disk  diskPoll
	past  past
	// draining is set while its primaries are to leave, and drain while they are leaving.
	draining bool
	drain    *Drain
	// leaving is by replica.
	leaving map[string]leaver
}

// New starts to judge the machines.
func New(o Options) *Machines {
	ms := &Machines{Options: o, byHost: map[string]*machine{}, far: map[string][]*api.Machine{}}
	o.Sched.Go(func() {
		for {
			o.Sched.Sleep(o.Timing.Machine().Look())
			ms.askOtherCells()
			ms.judge(ms.gather())
		}
	})
	return ms
}

// Of returns the verdict on a machine of any cell, or nil.
func (ms *Machines) Of(host string) *api.Machine {
	if m := ms.byHost[host]; m != nil {
		return m.verdict
	}
	return nil
}

// Own lists the verdicts on the machines of the agent's cell.
func (ms *Machines) Own() []*api.Machine { return ms.own }

// Register serves those to other cells' agents.
func (ms *Machines) Register(mux *transport.Mux) {
	transport.Handle(mux, func(_ transport.Peer, request *api.MachinesRequest) (*api.Machines, error) {
		ms.Sched.Wait(&ms.changed, min(time.Duration(request.GetWaitMs())*time.Millisecond, ms.Timing.LongestPoll()))
		return &api.Machines{Machines: ms.own}, nil
	}, transport.RoleAgent)
}

func (ms *Machines) machine(host string) *machine {
	m := ms.byHost[host]
	if m == nil {
		m = new(machine)
		ms.byHost[host] = m
	}
	return m
}

// gather returns the evidence on each of the cell's machines, and has those measured that are new.
func (ms *Machines) gather() (own []*api.Machine) {
	replicas := tallies(ms.Parent.Answers(), ms.Timing)
	for _, v := range ms.own {
		ms.machine(v.GetHost()).host = nil
	}
	for _, host := range ms.Parent.Hosts() {
		m := ms.machine(host.GetName())
		if m.host = host; !m.measuring {
			m.measuring = true
			ms.Sched.Go(func() { ms.measure(m) })
		}
		v := &api.Machine{Host: host.GetName(), Cell: ms.Cell, Load: m.load, Replicas: replicas[host.GetName()]}
		ms.checkDisk(v)
		own = append(own, v)
	}
	return own
}

// judge adds the verdicts to the evidence, and gives them out. The cell's agents agree on whose drain comes first, since they go by name.
func (ms *Machines) judge(own []*api.Machine) {
	all := slices.Concat(append(slices.Collect(maps.Values(ms.far)), own)...)
	now, fleet, fleetIsRoomy, hasTurn := ms.Sched.Now(), normOf(all), roomy(all), true
	ms.own = own
	ms.weigh(now)
	for _, v := range own {
		m := ms.machine(v.GetHost())
		switch m.past.judge(v, fleet, ms.Timing, now); {
		case m.silent:
			v.State, v.Starved, v.Evidence = api.MachineState_MACHINE_SILENT, false, "its host does not answer"
		case v.GetState() != api.MachineState_MACHINE_WELL:
			v.Evidence = evidence(v)
		}
		before := m.verdict
		if m.verdict, v.SinceUnixMs = v, before.GetSinceUnixMs(); v.GetState() != before.GetState() {
			v.SinceUnixMs = ms.Sched.Wall().UnixMilli()
		}
		hasTurn = !ms.tendDrain(m, hasTurn) && hasTurn
		v.CrowdedBy = ms.crowdedBy(m, fleetIsRoomy, now)
		v.RoomNeeded = ms.roomNeeded(m, now)
		if v.GetState() != before.GetState() || v.GetDraining() != before.GetDraining() || v.GetCrowdedBy() != before.GetCrowdedBy() || v.GetStarved() != before.GetStarved() {
			ms.Parent.Changed(v)
			ms.changed.Broadcast()
		}
	}
}

// measure keeps one question open at a machine's host, for as long as the cell lists that.
func (ms *Machines) measure(m *machine) {
	wait := ms.Timing.Machine().Look()
	for m.host != nil {
		request, use := &api.MachineUseRequest{WaitMs: uint32(wait.Milliseconds()), CostsNumber: m.costs.GetNumber()}, new(api.MachineUse)
		err := ms.Net.Call(repair.HostEndpoint(m.host), request, use, wait+ms.Timing.FirstAnswer()+ms.CellSlack())
		if m.silent = errors.Is(err, transport.ErrSilent) || errors.Is(err, transport.ErrDown); err == nil {
			m.use, m.load, m.costs = use, loadBetween(m.use, use, m.load), cmp.Or(use.GetCosts(), m.costs)
			continue
		}
		m.use, m.load, m.costs = nil, nil, nil
		ms.Sched.Sleep(ms.Timing.Pause)
	}
	m.measuring, m.verdict = false, nil
}

// askOtherCells begins to follow the verdicts of each cell that is new.
func (ms *Machines) askOtherCells() {
	for _, agent := range ms.Parent.Agents() {
		if _, asked := ms.far[agent.GetCell()]; !asked && agent.GetCell() != ms.Cell {
			ms.far[agent.GetCell()] = nil
			ms.Sched.Go(func() { ms.follow(agent.GetCell()) })
		}
	}
}

// follow keeps one question open at some agent of another cell. While none answers, that cell's machines have no verdict.
func (ms *Machines) follow(cell string) {
	for next, wait := 0, ms.Timing.Pause; ; {
		agents := slices.DeleteFunc(ms.Parent.Agents(), func(a *api.Agent) bool { return a.GetCell() != cell })
		var verdicts []*api.Machine
		if len(agents) > 0 {
			agent, answer := agents[next%len(agents)], new(api.Machines)
			at := transport.Endpoint{Name: agent.GetName(), Addr: agent.GetAddr()}
			if ms.Net.Call(at, &api.MachinesRequest{WaitMs: uint32(wait.Milliseconds())}, answer, wait+ms.Timing.FirstAnswer()) == nil {
				verdicts = answer.GetMachines()
			}
		}
		ms.learn(cell, verdicts)
		if len(verdicts) == 0 {
			next++
			ms.Sched.Sleep(wait)
		}
	}
}

func (ms *Machines) learn(cell string, verdicts []*api.Machine) {
	for _, v := range ms.far[cell] {
		ms.machine(v.GetHost()).verdict = nil
	}
	for _, v := range verdicts {
		ms.machine(v.GetHost()).verdict = v
	}
	ms.far[cell] = verdicts
}
