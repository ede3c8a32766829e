package console

import (
	"cmp"
	"fmt"
	"slices"

	"cellmend/api"
	"cellmend/internal/fault"
	"cellmend/internal/repair"
	"cellmend/internal/shard"
)

// Placement says what runs where.
func (c *Console) Placement(*api.PlacementRequest) (*api.Placement, error) {
	if err := c.checkReady(); err != nil {
		return nil, err
	}
	v, err := c.look("")
	if err != nil {
		return nil, err
	}
	placement, every, inForce := new(api.Placement), repair.IndexHolds(c.Directory.Holds()...), repair.IndexHolds(c.Holds()...)
	c.Sched.Outside(func() {
		scale := v.scale()
		for _, s := range slices.Concat(v.shards, v.removed) {
			placed := v.placed(s, inForce)
			s.weigh(placed, scale)
			placement.Shards = append(placement.Shards, placed)
		}
		for _, cell := range v.cellNames() {
			spokesman := v.spokesman(cell)
			if !spokesman.current() || !spokesman.ready() {
				placement.StaleCells = append(placement.StaleCells, cell)
				continue
			}
			add := func(name string, alive bool) {
				placement.Hosts = append(placement.Hosts, &api.PlacedHost{
					Name: name, Cell: cell, Alive: alive, Drained: repair.Drained(inForce, &api.Member{Host: name, Cell: cell}),
					LastDrain: every(api.HoldKind_HOLD_KIND_PRIMARIES, name),
				})
			}
			for _, host := range spokesman.said.GetHosts() {
				add(host.GetName(), true)
			}
			for _, name := range spokesman.said.GetHostsDown() {
				add(name, false)
			}
		}
		markSlackless(placement.GetHosts(), v.machines())
		slices.SortFunc(placement.Shards, func(a, b *api.PlacedShard) int { return cmp.Compare(a.GetName(), b.GetName()) })
		slices.SortFunc(placement.Hosts, func(a, b *api.PlacedHost) int {
			return cmp.Or(cmp.Compare(a.GetCell(), b.GetCell()), cmp.Compare(a.GetName(), b.GetName()))
		})
	})
	return placement, nil
}

func (v *view) placed(s *shardView, holds repair.Holds) *api.PlacedShard {
	line, leaders := v.line(s), bestLeaders(s.record, s.spec, holds)
	placed := &api.PlacedShard{Group: s.spec.GetGroup(), Name: s.name, Health: line.GetHealth(), Primary: line.GetPrimary(), Removed: shard.Removed(s.record)}
	if mode := s.spec.GetMode(); mode == api.Mode_MODE_OBSERVE_ONLY {
		placed.Restraint = fmt.Sprintf("group %s is in mode %s", s.spec.GetGroup(), api.Word(mode))
	}
	byMode := placed.GetRestraint() != ""
	holdOn := func(r replicaView) *api.Hold {
		return repair.Holding(holds, s.name, &api.Member{Id: r.id, Host: r.host, Cell: r.cell})
	}
	for _, r := range s.replicas {
		if hold := holdOn(r); hold != nil {
			placed.Restraint = "there is a hold on " + hold.GetScope()
		}
	}
	for _, r := range s.replicas {
		member := shard.Member(s.record, r.id)
		placed.Replicas = append(placed.Replicas, &api.PlacedReplica{
			Id: r.id, Host: r.host, Member: member != nil, Answers: r.heard(), ShouldLead: slices.Contains(leaders, member), SlowDisk: r.slowDisk, Declared: r.declared, Build: r.build,
			Pinned: r.pinned, Outgrown: r.outgrown, Replaced: s.replaced(&r), Unrestrained: placed.GetRestraint() != "" && !byMode && holdOn(r) == nil,
			AwaitsReplacement: slices.ContainsFunc(s.faults, func(open *api.OpenFault) bool {
				f := open.GetFault()
				return f.GetReplica() == r.id && slices.ContainsFunc(v.table, func(e fault.Entry) bool { return e.Name == f.GetName() && e.Remedy == fault.Replace })
			}),
		})
	}
	return placed
}

// bestLeaders lists the members that may lead, and that no other beats: by being in a preferred cell, or else by having a follower to spare.
func bestLeaders(record *api.Record, spec *api.Spec, holds repair.Holds) []*api.Member {
	spares := func(m *api.Member) int {
		return len(shard.Eligible(&api.Record{Primary: m.GetId(), Cohort: record.GetCohort(), Policy: record.GetPolicy()})) - shard.K(record)
	}
	preferred := func(m *api.Member) bool { return slices.Contains(spec.GetPreferredCells(), m.GetCell()) }
	compare := func(a, b *api.Member) int {
		return cmp.Or(shard.Prefer(preferred(a), preferred(b)), shard.Prefer(spares(a) > 0, spares(b) > 0))
	}
	members := slices.DeleteFunc(slices.Clone(record.GetCohort()), func(m *api.Member) bool {
		return spares(m) < 0 || repair.NeverPromoted(spec, record.GetHeirs(), record.GetSite(), m) || repair.Drained(holds, m)
	})
	if len(members) == 0 {
		return nil
	}
	best := slices.MinFunc(members, compare)
	return slices.DeleteFunc(members, func(m *api.Member) bool { return compare(m, best) > 0 })
}
