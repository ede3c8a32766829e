package era

import (
	"maps"
	"slices"

	"cellmend/api"
	"cellmend/internal/repair"
	"cellmend/internal/sched"
	"cellmend/internal/shard"
	"cellmend/internal/transport"
)

const (
	// recordsAtOnce bounds the records in one answer.
	recordsAtOnce = 256
	// noticesAtOnce bounds the new connections to one host.
	noticesAtOnce = 32
)

// Messenger carries the news of promotions for one agent.
type Messenger struct {
	*repair.Tools
	cell string
	// watched lists, in order, the shards that the agent watches.
	watched func() []string
	running bool
	// turn picks the agent that is asked in each region.
	turn int
	// told has the term that each demoted replica was last found to have promised.
	told map[string]uint64
}

// New returns a Messenger, which does nothing until it is shown a record that has regions.
func New(tools *repair.Tools, cell string, watched func() []string) *Messenger {
	return &Messenger{Tools: tools, cell: cell, watched: watched}
}

// Note takes the record of a watched shard. It does not yield.
func (m *Messenger) Note(record *api.Record) {
	if !m.running && (len(record.GetPolicy().GetRegions()) > 1 || record.GetSite() != nil) {
		m.running = true
		m.Sched.Go(func() { m.repeat(m.askOtherRegions) })
		m.Sched.Go(func() { m.repeat(m.tellDemoted) })
	}
}

func (m *Messenger) repeat(step func()) {
	for {
		began := m.Sched.Now()
		step()
		m.Sched.Sleep(max(m.Timing.Pause-m.Sched.Now().Sub(began), m.Timing.Turn))
	}
}

// Register serves the other agents' questions.
func (m *Messenger) Register(mux *transport.Mux) { transport.Handle(mux, m.serve, transport.RoleAgent) }

func (m *Messenger) serve(_ transport.Peer, request *api.EraRequest) (*api.Era, error) {
	if request.GetFleet() != m.Fleet || len(request.GetKnown()) > recordsAtOnce {
		return nil, api.Refuse(api.Code_CODE_INVALID, "this agent gives up to %d records of fleet %q", recordsAtOnce, m.Fleet)
	}
	answer := m.Global.Era()
	for _, known := range request.GetKnown() {
		if record := m.Directory.Record(known.GetShard()); record.GetTerm() > known.GetTerm() {
			answer.Records = append(answer.Records, record)
		}
	}
	return answer, nil
}

func (m *Messenger) askOtherRegions() {
	var policy *api.Policy
	for _, name := range m.watched() {
		if policy = m.Directory.Record(name).GetPolicy(); len(policy.GetRegions()) > 0 {
			break
		}
	}
	m.turn++
	sched.Each(m.Sched, policy.GetRegions(), func(region *api.Region) {
		agents := slices.DeleteFunc(m.Directory.Agents(), func(a *api.Agent) bool { return !slices.Contains(region.GetCells(), a.GetCell()) })
		if len(agents) > 0 && !slices.Contains(region.GetCells(), m.cell) {
			m.catchUpWith(agents[m.turn%len(agents)])
		}
	})
}

// catchUpWith takes another agent's records, if its store is ahead of this one's.
func (m *Messenger) catchUpWith(agent *api.Agent) {
	ask := func(known []*api.Record) *api.Era {
		to, answer := transport.Endpoint{Name: agent.GetName(), Addr: agent.GetAddr()}, new(api.Era)
		if m.Net.Call(to, &api.EraRequest{Fleet: m.Fleet, Known: known}, answer, m.Timing.Answer()) != nil {
			return nil
		}
		return answer
	}
	if !m.Global.NoteEra(ask(nil)) {
		return
	}
	for names := range slices.Chunk(m.watched(), recordsAtOnce) {
		known := make([]*api.Record, len(names))
		for i, name := range names {
			known[i] = &api.Record{Shard: name, Term: m.Directory.Record(name).GetTerm()}
		}
		for _, record := range ask(known).GetRecords() {
			m.Directory.Learn(record)
		}
	}
}

// notice is a record that a demoted replica has yet to see.
type notice struct {
	record *api.Record
	to     *api.Member
}

// tellDemoted tries one replica on each host, and the host's others once that has answered. So a region that stays away costs little.
func (m *Messenger) tellDemoted() {
	byHost, told := map[string][]notice{}, map[string]uint64{}
	for _, name := range m.watched() {
		record := m.Directory.Record(name)
		for _, member := range record.GetSite().GetHome() {
			id := member.GetId()
			if told[id] = m.told[id]; shard.Demoted(record, id) && told[id] < promotedIn(record) {
				byHost[member.GetHost()] = append(byHost[member.GetHost()], notice{record, member})
			}
		}
	}
	m.told = told
	sched.Each(m.Sched, slices.Sorted(maps.Keys(byHost)), func(host string) {
		if notices := byHost[host]; m.tell(notices[m.Sched.Rand().IntN(len(notices))]) {
			for batch := range slices.Chunk(notices, noticesAtOnce) {
				sched.Each(m.Sched, batch, func(n notice) { m.tell(n) })
			}
		}
	})
}

func (m *Messenger) tell(n notice) bool {
	request := &api.StatusRequest{Target: shard.Identity(m.Fleet, n.record.GetShard(), n.to), Record: n.record}
	status := new(api.Status)
	if m.Net.Call(repair.Endpoint(n.to), request, status, m.Timing.Answer()) != nil {
		return false
	}
	// Only its token is known to be durable, so it is told again until its cell has mended it.
	m.told[n.to.GetId()] = status.GetToken().GetTerm()
	return true
}

// promotedIn is the term in which a promoted shard went to its site.
func promotedIn(record *api.Record) (term uint64) {
	for _, fork := range record.GetForks() {
		term = fork.GetTerm()
	}
	return term
}
