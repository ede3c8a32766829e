package console

import (
	"cmp"
	"iter"
	"slices"
	"strings"

	"cellmend/api"
	"cellmend/internal/fault"
	"cellmend/internal/sched"
	"cellmend/internal/shard"
	"cellmend/internal/store"
)

// view is the fleet, or one shard of it, merged from the agents' reports.
// Building and reading one touches no shared state.
type view struct {
	// shards are sorted by name.
	shards []*shardView
	// removed are those that have been, and that still have replicas. They are not among shards.
	removed []*shardView
	byName  map[string]*shardView
	agents  []*agentReport
	faults  []*api.OpenFault
	// watched holds the cells in which some agent has answered, and knows which replicas to watch.
	watched map[string]bool
	// epoch is the global store's, as the highest that anyone has seen.
	epoch uint64
	// inTouch means that this agent hears from the global store, and so of every new term.
	inTouch bool
	// loaded means that it has listed its cell's store.
	loaded bool
	// lateMembers has the answers of store members that came after the digests, by address.
	lateMembers findings
	table       fault.Faults
}

type shardView struct {
	name string
	// record and spec are this agent's, and either may be nil or behind.
	record   *api.Record
	spec     *api.Spec
	replicas []replicaView
	faults   []*api.OpenFault
}

type replicaView struct {
	id, cell, host string
	condition      api.Condition
	term           uint64
	build          string
	// status is nil unless it has something to report.
	status *api.Status
	// fresh means that an agent vouched for it in this very report.
	fresh    bool
	slowDisk bool
	declared *api.Declared
	backups  *api.Backups
	// noWitness means that it has no recent word that new clients can write, though it may play its part.
	noWitness bool
	farLag    *api.FarLag
	// wanted means that it does not answer, and still has a place in its shard.
	wanted   bool
	pinned   bool
	outgrown bool
	// These are what it takes. The first two are nil unless they are measured.
	writeRate  *api.WriteRate
	millicores *uint32
	dataBytes  uint64
}

// look merges every agent's view of one shard, or of the fleet for "".
func (c *Console) look(only string) (*view, error) {
	if only == "" {
		if !c.reports.Acquire(peerTimeout()) {
			return nil, api.Refuse(api.Code_CODE_BUSY, "%s is busy with other reports: try again", c.Self.GetName())
		}
		defer c.reports.Release()
	}
	return c.viewOf(c.gather(only, only == ""), only), nil
}

func (c *Console) viewOf(heard []*agentReport, only string) *view {
	known := slices.Values([]store.Shard{c.Directory.Shard(only)})
	if only == "" {
		known = c.Directory.Fleet()
	}
	sched.Each(c.Sched, heard, func(t *agentReport) { c.Sched.Outside(t.decode) })
	var merged *view
	c.Sched.Outside(func() { merged = merge(known, heard, only) })
	merged.epoch, merged.inTouch = max(merged.epoch, c.Global.Epoch()), c.Global.Prompt()
	merged.loaded = c.Directory.Loaded()
	return merged
}

func merge(known iter.Seq[store.Shard], heard []*agentReport, only string) *view {
	v := &view{agents: heard, table: fault.Table(), byName: map[string]*shardView{}, watched: map[string]bool{}}
	for s := range known {
		v.add(&shardView{name: s.Name, record: s.Record(), spec: s.Spec()})
	}
	outdated := v.outdated()
	for _, agent := range v.agents {
		v.epoch, v.watched[agent.cell] = max(v.epoch, agent.said.GetEpoch()), v.watched[agent.cell] || agent.ready()
		for _, g := range agent.said.GetReplicas() {
			if (only == "" || g.GetShard() == only) && !outdated(agent, g.GetShard()) {
				v.shard(g.GetShard()).see(replicaOf(g, agent.cell, agent.fresh()))
			}
		}
	}
	for _, agent := range v.agents {
		for _, f := range agent.said.GetFaults() {
			if (only == "" || f.GetShard() == only) && !outdated(agent, f.GetShard()) {
				v.shard(f.GetShard()).report(&api.OpenFault{Fault: f, Stale: !agent.fresh()})
			}
		}
	}
	slices.SortFunc(v.shards, func(a, b *shardView) int { return strings.Compare(a.name, b.name) })
	for _, s := range v.shards {
		s.noteSilence()
		term, _ := s.newest()
		v.faults, v.epoch = append(v.faults, s.faults...), max(v.epoch, shard.Epoch(term))
		if shard.Removed(s.record) && len(s.replicas) > 0 {
			v.removed = append(v.removed, s)
		}
	}
	v.shards = slices.DeleteFunc(v.shards, func(s *shardView) bool { return shard.Removed(s.record) })
	slices.SortStableFunc(v.faults, compareFaults)
	return v
}

// outdated returns a test of whether an agent's old account of a shard has been overtaken: by another agent of its cell that
// watches the shard, or that has taken over all the work of one that is gone. It may list replicas that were retired long ago.
func (v *view) outdated() func(agent *agentReport, shard string) bool {
	type place struct{ cell, shard string }
	working, watched := map[string]bool{}, map[place]bool{}
	for _, agent := range v.agents {
		late := func(other *agentReport) bool { return !other.fresh() }
		if agent.current() && agent.ready() && v.anyAgent(agent.cell, late) {
			working[agent.cell] = true
			for _, g := range agent.said.GetReplicas() {
				watched[place{agent.cell, g.GetShard()}] = true
			}
		}
	}
	return func(agent *agentReport, shard string) bool {
		return !agent.fresh() && (agent.silent && working[agent.cell] || watched[place{agent.cell, shard}])
	}
}

func replicaOf(g *api.Glance, cell string, fresh bool) replicaView {
	fresh = fresh && g.GetCondition() != api.Condition_CONDITION_UNKNOWN
	return replicaView{
		id: g.GetReplica(), cell: cell, host: g.GetHost(), condition: g.GetCondition(), term: g.GetTerm(), build: g.GetBuild(),
		status: g.GetStatus(), fresh: fresh, slowDisk: g.GetSlowDisk(), declared: g.GetDeclared(),
		backups: g.GetBackups(), farLag: g.GetFarLag(), wanted: g.GetWanted(), noWitness: g.GetPrimaryShutOut() || g.GetContactOld(),
		pinned: g.GetPinned(), outgrown: g.GetOutgrown(), writeRate: g.GetWriteRate(), millicores: g.Millicores, dataBytes: g.GetDataBytes(),
	}
}

func (v *view) add(s *shardView) *shardView {
	cohort := s.spec.GetCohort()
	if s.record != nil {
		cohort = s.record.GetCohort()
	}
	s.replicas = make([]replicaView, len(cohort))
	for i, m := range cohort {
		s.replicas[i] = replicaView{id: m.GetId(), cell: m.GetCell(), host: m.GetHost()}
	}
	v.shards = append(v.shards, s)
	v.byName[s.name] = s
	return s
}

func (v *view) shard(name string) *shardView {
	if s := v.byName[name]; s != nil {
		return s
	}
	return v.add(&shardView{name: name})
}

// replica returns the shard's replica with that id, or nil.
func (s *shardView) replica(id string) *replicaView {
	for i := range s.replicas {
		if s.replicas[i].id == id {
			return &s.replicas[i]
		}
	}
	return nil
}

// see keeps the more telling of two accounts of a replica, or else the later.
func (s *shardView) see(r replicaView) {
	known := s.replica(r.id)
	switch {
	case known == nil:
		s.replicas = append(s.replicas, r)
	case cmp.Or(cmp.Compare(r.weight(), known.weight()), cmp.Compare(r.term, known.term)) >= 0:
		r.pinned, r.outgrown = r.pinned || known.pinned, r.outgrown || known.outgrown // A replica's own answer does not say.
		*known = r
	}
}

// weight ranks accounts: fresh over old, then an answer over the lack of one, then
// one from an agent that is new enough to name the build.
func (r *replicaView) weight() int {
	weight := 0
	if r.fresh {
		weight += 4
	}
	if r.condition != api.Condition_CONDITION_UNKNOWN && r.condition != api.Condition_CONDITION_UNREACHABLE {
		weight += 2
	}
	if r.build != "" {
		weight++
	}
	return weight
}

// report adds a fault, unless fresher evidence overrules it. Where several agents
// report one, the account of the agent that is acting on it is kept. A shard has one shard-wide
// fault at a time, so where agents name different ones, that of the latest to have looked is kept.
func (s *shardView) report(open *api.OpenFault) {
	f := open.GetFault()
	overruled := slices.ContainsFunc(s.replicas, func(r replicaView) bool {
		return r.fresh && (f.GetReplica() == "" || f.GetReplica() == r.id)
	})
	if open.GetStale() && overruled {
		return
	}
	i := slices.IndexFunc(s.faults, func(known *api.OpenFault) bool {
		return known.GetFault().GetReplica() == f.GetReplica() && (f.GetReplica() == "" || known.GetFault().GetName() == f.GetName())
	})
	if i < 0 {
		s.faults = append(s.faults, open)
		return
	}
	known := s.faults[i]
	since := min(f.GetSinceUnixMs(), known.GetFault().GetSinceUnixMs())
	if compareAccounts(open, known) < 0 {
		known.Fault, known.Stale = f, open.GetStale()
	}
	known.Fault.SinceUnixMs = since // the fault was decoded for this view alone
}

// compareAccounts puts the more telling of two accounts of a fault first.
func compareAccounts(x, y *api.OpenFault) int {
	a, b, byAge := x.GetFault(), y.GetFault(), 0
	if a.GetName() != b.GetName() && min(a.GetEvidenceAgeMs(), b.GetEvidenceAgeMs()) > 0 {
		byAge = cmp.Compare(a.GetEvidenceAgeMs(), b.GetEvidenceAgeMs())
	}
	return cmp.Or(
		shard.Prefer(!x.GetStale(), !y.GetStale()),
		shard.Prefer(a.GetScope() != api.Scope_SCOPE_REPORT, b.GetScope() != api.Scope_SCOPE_REPORT),
		byAge,
		shard.Prefer(a.GetWait() != api.Wait_WAIT_TURN, b.GetWait() != api.Wait_WAIT_TURN),
		cmp.Compare(b.GetAttempts(), a.GetAttempts()))
}

func compareFaults(a, b *api.OpenFault) int {
	urgency := []api.Scope{api.Scope_SCOPE_SHARD, api.Scope_SCOPE_REPLICA, api.Scope_SCOPE_REPORT}
	return cmp.Or(
		cmp.Compare(slices.Index(urgency, a.GetFault().GetScope()), slices.Index(urgency, b.GetFault().GetScope())),
		cmp.Compare(a.GetFault().GetSinceUnixMs(), b.GetFault().GetSinceUnixMs()))
}

// newest returns the shard's highest known term, and that term's primary if it
// is known. An agent with no global store may hear of a term only from a digest.
func (s *shardView) newest() (term uint64, primary string) {
	term, primary = s.record.GetTerm(), s.record.GetPrimary()
	for _, r := range s.replicas {
		if r.term > term {
			term, primary = r.term, ""
		}
		if r.term == term && r.condition == api.Condition_CONDITION_SERVING {
			primary = r.id
		} else if r.term == term {
			primary = cmp.Or(primary, r.status.GetRecord().GetPrimary())
		}
	}
	return term, primary
}

// current is the record with the newest known primary, for judging quorums.
func (s *shardView) current() *api.Record {
	term, primary := s.newest()
	if s.record == nil || term == s.record.GetTerm() || shard.Member(s.record, primary) == nil {
		return s.record
	}
	return &api.Record{Shard: s.name, Term: term, Primary: primary, Cohort: s.record.GetCohort(), Policy: s.record.GetPolicy()}
}
