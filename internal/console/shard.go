package console

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"cellmend/api"
	"cellmend/internal/config"
	"cellmend/internal/repair"
	"cellmend/internal/sched"
	"cellmend/internal/shard"
)

// wholeShard reports on one shard, asking its replicas and the agents at the same time.
func (c *Console) wholeShard(request *api.ShardRequest) (*api.ShardReport, error) {
	name, err := c.shardOf(request.GetName())
	if err != nil {
		return nil, err
	}
	var (
		inspection      *api.Inspection
		v               *view
		inspected, seen error
	)
	sched.Each(c.Sched, []func(){
		func() { inspection, inspected = c.Agent.Inspect(name) },
		func() { v, seen = c.look(name) },
	}, func(ask func()) { ask() })
	if seen != nil {
		return nil, seen
	}
	s := v.shard(name)
	if api.Refused(inspected, api.Code_CODE_NOT_FOUND) {
		if inspection = v.hearsay(); inspection.GetRecord() == nil {
			return nil, c.unknown("shard", name)
		}
	} else if inspected != nil {
		return nil, inspected
	}
	s.record = shard.Newer(s.record, inspection.GetRecord())
	s.overlay(inspection)
	inspection, line, holds := v.withOutsiders(inspection), v.line(s), c.Holds()
	report := &api.ShardReport{
		Shard:          name,
		Agent:          c.Self.GetName(),
		NowUnixMs:      c.Sched.Wall().UnixMilli(),
		Health:         line.GetHealth(),
		Exposed:        line.GetExposed(),
		Inspection:     inspection,
		Faults:         slices.SortedStableFunc(slices.Values(s.faults), compareFaults),
		Holds:          slices.DeleteFunc(slices.Clone(holds), func(h *api.Hold) bool { return !s.touches(h.GetScope()) }),
		GlobalStore:    c.Global.Health(),
		UnreachedCells: slices.DeleteFunc(v.unreachedCells(), func(cell string) bool { return !s.touches(cell) }),
		Warnings:       append(s.warnings(), v.failoverWarnings(c.latest(), s, holds)...),
	}
	if line.GetHealth() == api.Health_HEALTH_DOWN {
		report.Outage = cmp.Or(s.outage(), "no follower vouches for its primary")
		if !s.replica(line.GetPrimary()).heard() {
			report.Outage += ", and the primary does not answer"
		}
	}
	if request.GetName() != name {
		report.Replica = request.GetName()
	}
	indexed := repair.IndexHolds(holds...)
	for _, open := range report.GetFaults() {
		open.Explanation = explain(open.GetFault(), inspection, indexed, c.Global.Doubts(inspection.GetRecord().GetTerm()).Precaution)
	}
	onlyShutOut := s.outage() != s.writesStopped()
	for _, r := range s.replicas {
		if r.condition == api.Condition_CONDITION_SERVING && line.GetHealth() == api.Health_HEALTH_DOWN && !onlyShutOut {
			r.condition = api.Condition_CONDITION_IDLE // its followers know better
		}
		if r.fresh {
			report.Conditions = append(report.Conditions, &api.Glance{Shard: name, Replica: r.id, Host: r.host, Condition: r.condition, Term: r.term, Build: r.build})
		}
	}
	if request.GetWithRegistered() {
		c.addRegistered(report)
	}
	report.Replicas = s.replicaLines(inspection)
	return report, nil
}

// hearsay stands in for the inspection of a shard that this agent does not know. It has the newest record that any replica has shown an agent.
func (v *view) hearsay() *api.Inspection {
	inspection := new(api.Inspection)
	for _, agent := range v.agents {
		for _, s := range agent.said.GetSightings() {
			inspection.Record = shard.Newer(inspection.GetRecord(), s.GetStatus().GetRecord())
		}
	}
	return inspection
}

// overlay puts the replicas' own answers over the agents' accounts of them. Where
// this agent got no answer, it may be the one that is cut off, so the word of
// those that are nearer stands, or nothing is known.
func (s *shardView) overlay(inspection *api.Inspection) {
	for _, sighting := range inspection.GetReplicas() {
		s.see(replicaOf(glance(sighting), sighting.GetMember().GetCell(), sighting.GetUnreachable() == ""))
	}
	listed := func(open *api.OpenFault) bool { return open.GetFault().GetReplica() == "" }
	if f := inspection.GetFault(); f != nil && !slices.ContainsFunc(s.faults, listed) {
		s.faults = append(s.faults, &api.OpenFault{Fault: f})
	}
}

// touches reports whether a scope takes in the shard or any of its replicas.
func (s *shardView) touches(scope string) bool {
	return scope == repair.FleetScope || scope == s.name || slices.ContainsFunc(s.replicas, func(r replicaView) bool {
		return scope == r.id || scope == r.host || scope == r.cell
	})
}

// withOutsiders adds the replicas that only their own cell's agents know of: those
// that are in no record, and follow no primary that could have named them.
func (v *view) withOutsiders(inspection *api.Inspection) *api.Inspection {
	whole := inspection.CloneVT()
	for _, agent := range v.agents {
		for _, s := range agent.said.GetSightings() {
			if !slices.ContainsFunc(whole.GetReplicas(), func(known *api.Sighting) bool { return known.GetMember().GetId() == s.GetMember().GetId() }) {
				if s.GetStatus() != nil && !answers(s) {
					s.Unreachable = cmp.Or(s.GetUnreachable(), "no recent answer") // the sighting was decoded for this view alone
				}
				whole.Replicas = append(whole.Replicas, s)
			}
		}
	}
	return whole
}

func (s *shardView) warnings() []string {
	var all []string
	record := s.record
	if record != nil && len(record.GetCohort()) <= shard.K(record)+1 {
		all = append(all, fmt.Sprintf("The cohort has only %d members: writes stop if either side of the write quorum is lost, and a primary lost for good needs `cellmend failover --accept-data-loss`.", len(record.GetCohort())))
	}
	for _, r := range s.replicas {
		if why := r.status.GetClientsWait(); why != "" && r.fresh {
			all = append(all, r.id+" keeps clients waiting: "+why+". No repair is made for that, since they would follow a move.")
		}
	}
	waived := slices.DeleteFunc(slices.Clone(record.GetWaived()), func(id string) bool { return s.replica(id) == nil })
	if len(waived) > 0 {
		all = append(all, "An operator waived the answers of "+strings.Join(waived, ", ")+". They return only by reseed.")
	}
	return all
}

// shardOf resolves the name of a shard or of a replica.
func (c *Console) shardOf(name string) (string, error) {
	if c.knowsShard(name) {
		return name, nil
	}
	fleet, home := c.Directory.Fleet(), ""
	c.Sched.Outside(func() {
		for s := range fleet {
			if shard.Member(s.Record(), name) != nil {
				home = s.Name
				break
			}
		}
	})
	if home != "" {
		return home, nil
	}
	v, err := c.look("") // an observer is known only in its own cell
	if err != nil {
		return "", err
	}
	var found *shardView
	c.Sched.Outside(func() {
		if i := slices.IndexFunc(v.shards, func(s *shardView) bool { return s.name == name || s.replica(name) != nil }); i >= 0 {
			found = v.shards[i]
		}
	})
	if unseen := slices.DeleteFunc(v.cellNames(), func(cell string) bool { return v.watched[cell] }); found == nil && len(unseen) > 0 && v.loaded {
		return "", api.Refuse(api.Code_CODE_NOT_FOUND, "no shard or replica is named %.100q, unless it is an observer in %s, where no agent can list them now", name, strings.Join(unseen, " or "))
	}
	if found == nil {
		return "", c.unknown("shard or replica", name)
	}
	return found.name, nil
}

func (c *Console) knowsShard(name string) bool {
	record := c.Directory.Record(name)
	return !shard.Removed(record) && (record != nil || c.Directory.Spec(name) != nil)
}

// isPlace reports whether name is a cell or a host.
func (c *Console) isPlace(name string) bool {
	return slices.ContainsFunc(c.latest().Cells, func(cell config.Cell) bool {
		return cell.Name == name || slices.ContainsFunc(cell.Hosts, func(h config.Host) bool { return h.Name == name })
	})
}

func (c *Console) unknown(kind, name string) error {
	if !c.Directory.Loaded() {
		return api.Refuse(api.Code_CODE_UNAVAILABLE, "%s knows no %s named %.100q, but it has not yet read its cell's store", c.Self.GetName(), kind, name)
	}
	return api.Refuse(api.Code_CODE_NOT_FOUND, "no %s is named %.100q: `cellmend status --shards` lists the shards, `cellmend status SHARD` a shard's replicas and hosts", kind, name)
}
