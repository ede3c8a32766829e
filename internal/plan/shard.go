package plan

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"cellmend/api"
	"cellmend/internal/config"
	"cellmend/internal/placement"
	"cellmend/internal/shard"
)

// draft is one shard while it is planned.
type draft struct {
	*planner
	Shard
	group  Group
	stored *api.Spec
	// current is the cohort and policy in force, or being worked toward.
	current *api.Record
	// free are its replicas that have no part yet: the cohort first, observers last.
	free []*api.Registration
	// known are all that it has or gets, whose names and hosts a new one avoids.
	known []*api.Registration
}

func (p *planner) shard(g Group, number int) (Shard, error) {
	name := ShardName(number)
	d := &draft{planner: p, group: g, stored: p.specs[name], current: p.records[name]}
	if len(p.outdated) > 0 && len(p.cfg.Regions()) > 0 {
		return Shard{}, fmt.Errorf("%s runs a release that knows no regions: finish the upgrade before the cells name theirs", p.outdated[0])
	}
	if d.stored.GetEngine() != g.engine() {
		return Shard{}, fmt.Errorf("its engine is %s, which can't be changed", d.stored.GetEngine())
	}
	// A record is ahead of a spec that was lost, or restored from a backup.
	generation := max(d.stored.GetGeneration(), d.current.GetGeneration())
	if d.current == nil || d.current.GetGeneration() < d.stored.GetGeneration() {
		d.current = &api.Record{Primary: d.current.GetPrimary(), Cohort: d.stored.GetCohort(), Policy: d.stored.GetPolicy()}
	} else if site := d.current.GetSite(); site != nil {
		d.current = atHome(site, p.replicas[name])
	}
	d.was, d.block = d.stored, cmp.Or(p.cfg.Kind(g.engine()).Name, g.engine())
	mode, _ := g.mode()
	d.Spec = &api.Spec{
		Shard: name, Group: string(g.Name), Revision: d.stored.GetRevision(), Generation: generation,
		Slot: d.stored.GetSlot(), Slots: d.stored.GetSlots(), OriginId: d.stored.GetOriginId(),
		Policy: g.policy(p.cfg), PreferredCells: texts(g.PreferCells), NeverPromote: g.neverPromote(p.cfg),
		Mode: mode, ReplaceAfterMs: uint32(g.ReplaceAfter.D().Milliseconds()), Engine: g.engine(), TrustReboots: g.TrustReboots,
	}
	d.record = p.records[name]
	d.Spec.HostsChecked = placement.Checked(d.record, d.stored) || d.isNew() && p.checksHosts
	d.Spec.RetiredObservers = shard.LatestRetired(d.record, d.stored)
	if g.FailoverAfter != nil {
		d.Spec.FailoverAfterMs = uint32(g.FailoverAfter.D().Milliseconds())
	}
	// These are the fields of a later release.
	d.Spec.ProtoReflect().SetUnknown(d.stored.ProtoReflect().GetUnknown())
	d.gather()
	if err := d.fill(number); err != nil {
		return Shard{}, err
	}
	if err := d.choosePrimary(); err != nil {
		return Shard{}, err
	}
	d.trackAdoptions()
	d.compare()
	d.register()
	return d.Shard, nil
}

// gather finds the replicas that the plan may use. It leaves to the agents
// those that are replacing another, or have been replaced.
func (d *draft) gather() {
	d.known = slices.Clone(d.replicas[d.Spec.GetShard()])
	cohort := slices.Clone(d.current.GetCohort())
	slices.SortStableFunc(cohort, func(a, b *api.Member) int {
		return shard.Prefer(a.GetId() == d.current.GetPrimary(), b.GetId() == d.current.GetPrimary())
	})
	for _, m := range cohort {
		d.free = append(d.free, &api.Registration{Shard: d.Spec.GetShard(), Member: m})
		if d.registered(m.GetId()) == nil {
			d.known = append(d.known, d.free[len(d.free)-1])
		}
	}
	var observers []*api.Registration
	for _, r := range d.replicas[d.Spec.GetShard()] {
		switch {
		case shard.Member(d.current, r.GetMember().GetId()) != nil || d.registered(r.GetReplaces()) != nil || r.GetEngine() != d.group.engine():
		case d.isNew() && d.load.gone[r.GetMember().GetHost()]:
		case r.GetObserver():
			observers = append(observers, r)
		case r.GetGeneration() > d.Spec.GetGeneration(): // placed by an apply that was cut short
			d.free = append(d.free, r)
		case d.record.GetSite() == nil && shard.Member(d.record, r.GetMember().GetId()) != nil && shard.Member(d.current, r.GetReplaces()) == nil:
			d.free = append(d.free, r) // the spec that drops this member has not been carried out
		}
	}
	d.free = slices.DeleteFunc(append(d.free, observers...), func(r *api.Registration) bool { return d.lost[r.GetMember().GetId()] })
}

// isNew reports whether the plan creates the shard.
func (d *draft) isNew() bool {
	return d.stored.GetRevision() == 0 && d.records[d.Spec.GetShard()] == nil
}

func (d *draft) registered(id string) *api.Registration {
	for _, r := range d.replicas[d.Spec.GetShard()] {
		if r.GetMember().GetId() == id {
			return r
		}
	}
	return nil
}

// spread says how many of the cohort go in each cell.
func (d *draft) spread(number int) map[string]int {
	if len(d.group.Placement) > 0 {
		return d.group.Placement
	}
	counts := d.spreadOver(d.group.cells(d.cfg), d.group.Size(), number, false)
	d.fillAddedCells(counts)
	return counts
}

// spreadOver divides members, or observers, among some cells. What does not
// divide evenly goes where it already is, or else to the emptiest cells.
func (d *draft) spreadOver(cells []string, size, number int, observers bool) map[string]int {
	each, members := size/len(cells), map[string]int{}
	for _, r := range d.free {
		promoted := d.record.GetSite() != nil && shard.Member(d.record, r.GetMember().GetId()) != nil
		if r.GetObserver() == observers || promoted {
			members[r.GetMember().GetCell()]++
		}
	}
	home := shard.Primary(d.current).GetCell()
	preferred := d.Spec.GetPreferredCells()
	turn := number % len(cells)
	cells = slices.Concat(cells[turn:], cells[:turn])
	slices.SortStableFunc(cells, func(a, b string) int {
		x, y := d.load.cells[a], d.load.cells[b]
		return cmp.Or(
			shard.Prefer(members[a] > each, members[b] > each),
			shard.Prefer(a == home, b == home),
			shard.Prefer(slices.Contains(preferred, a), slices.Contains(preferred, b)),
			cmp.Compare(x.perHost(x.replicas), y.perHost(y.replicas)))
	})
	return d.group.deal(d.cfg, cells, size)
}

func (d *draft) fill(number int) error {
	for i, counts := range []map[string]int{d.spread(number), d.observers(number)} {
		for _, cell := range d.cfg.Cells {
			for range counts[cell.Name] {
				member, err := d.take(cell.Name, i == 1)
				if err != nil {
					return err
				}
				d.Replicas = append(d.Replicas, &api.Registration{Shard: d.Spec.GetShard(), Member: member, Engine: d.group.engine(), Observer: i == 1})
				if i == 0 {
					d.Spec.Cohort = append(d.Spec.Cohort, member)
				}
			}
		}
	}
	return nil
}

// take finds a replica in a cell, in the wanted role if it can, or makes one.
func (d *draft) take(cell string, observer bool) (*api.Member, error) {
	inCell := func(r *api.Registration) bool { return r.GetMember().GetCell() == cell }
	i := slices.IndexFunc(d.free, func(r *api.Registration) bool { return inCell(r) && r.GetObserver() == observer })
	if i < 0 {
		i = slices.IndexFunc(d.free, inCell)
	}
	if i >= 0 {
		member := d.free[i].GetMember()
		d.free = slices.Delete(d.free, i, i+1)
		return member, nil
	}
	host, err := d.load.addReplica(cell, d.known)
	if err == nil && observer {
		err = d.load.checkObserverPorts(cell, host, d.Spec.GetShard(), d.known)
	}
	if err != nil {
		return nil, err
	}
	// A replacement stands for a number that has been used, perhaps by a replica whose token is lost.
	prefix, number, count := config.ReplicaPrefix(d.Spec.GetShard(), cell), 0, 0
	for _, r := range d.known {
		if !inCell(r) {
			continue
		}
		count++
		for _, id := range []string{r.GetMember().GetId(), r.GetReplaces()} {
			var n int
			_, _ = fmt.Sscanf(id, prefix+"%d", &n) // another form of name can't collide
			number = max(number, n, count)
		}
	}
	number += MaxCohort * d.load.cells[cell].doubtful
	// The eleventh of cell a and the first of cell a1 would have one name.
	for slices.ContainsFunc(d.known, func(r *api.Registration) bool { return r.GetMember().GetId() == fmt.Sprint(prefix, number+1) }) {
		number++
	}
	member := &api.Member{Id: fmt.Sprint(prefix, number+1), Cell: cell, Host: host}
	d.known = append(d.known, &api.Registration{Member: member})
	return member, nil
}

// candidates lists the members that may lead a shard and can have a write quorum.
func candidates(spec *api.Spec) []*api.Member {
	return slices.DeleteFunc(slices.Clone(spec.GetCohort()), func(m *api.Member) bool {
		return spares(spec, m) < 0 || slices.ContainsFunc(spec.GetNeverPromote(), func(name string) bool {
			return name == m.GetId() || name == m.GetHost() || name == m.GetCell()
		})
	})
}

func ledBy(spec *api.Spec, primary *api.Member) *api.Record {
	return &api.Record{Shard: spec.GetShard(), Primary: primary.GetId(), Cohort: spec.GetCohort(), Policy: spec.GetPolicy()}
}

// spares is how many eligible followers a primary would have beyond k.
func spares(spec *api.Spec, primary *api.Member) int {
	return len(shard.Eligible(ledBy(spec, primary))) - int(spec.GetPolicy().GetK())
}

func (d *draft) choosePrimary() error {
	members := candidates(d.Spec)
	if len(members) == 0 {
		return errors.New("never-promote and the policy leave no replica that could be its primary")
	}
	preferred, kept := d.Spec.GetPreferredCells(), d.stored.GetFirstPrimary()
	best := slices.MinFunc(members, func(a, b *api.Member) int {
		x, y := d.load.cells[a.GetCell()], d.load.cells[b.GetCell()]
		return cmp.Or(
			shard.Prefer(slices.Contains(preferred, a.GetCell()), slices.Contains(preferred, b.GetCell())),
			shard.Prefer(a.GetId() == kept, b.GetId() == kept),
			shard.Prefer(spares(d.Spec, a) > 0, spares(d.Spec, b) > 0),
			cmp.Compare(d.load.primaries[a.GetHost()], d.load.primaries[b.GetHost()]),
			cmp.Compare(x.perHost(x.primaries), y.perHost(y.primaries)))
	})
	stays := shard.Member(ledBy(d.Spec, best), d.current.GetPrimary())
	d.astray = slices.Contains(members, stays) && slices.Contains(preferred, best.GetCell()) && !slices.Contains(preferred, stays.GetCell())
	if d.Spec.FirstPrimary = best.GetId(); best.GetId() != kept {
		d.load.addPrimary(best)
	}
	return nil
}

// compare raises the generation if cohort or policy changes, and the revision if anything does.
func (d *draft) compare() {
	was, now := d.stored, d.Spec
	note := func(what string, same bool) {
		if !same {
			d.Changes = append(d.Changes, what)
		}
	}
	stays := func(m *api.Member) bool { return shard.Member(d.current, m.GetId()) != nil }
	note("cohort", len(now.GetCohort()) == len(d.current.GetCohort()) && !slices.ContainsFunc(now.GetCohort(), func(m *api.Member) bool { return !stays(m) }))
	policy, current := now.GetPolicy(), d.current.GetPolicy()
	note("policy", policy.GetDurability() == current.GetDurability() && policy.GetK() == current.GetK())
	note("regions", slices.EqualFunc(policy.GetRegions(), current.GetRegions(), (*api.Region).EqualVT))
	note("reads", policy.GetReads() == current.GetReads())
	// Agents keep a replica that was placed for a generation until a record has that one.
	var leftover uint64
	for _, r := range d.free {
		leftover = max(leftover, r.GetGeneration())
	}
	note("leftovers", leftover <= now.GetGeneration())
	retired := d.newlyRetired()
	note("observers", len(retired) == 0)
	behind := was.GetGeneration() < now.GetGeneration() || !was.GetPolicy().EqualVT(now.GetPolicy())
	if len(d.Changes) > 0 {
		now.Generation = max(d.after(now.GetGeneration()), leftover)
		shard.Retire(now, retired)
	} else {
		note(Recovered, !behind)
	}
	note("former members", d.record != nil || len(d.Changes) > 0 || len(was.GetOutsiders()) == len(now.GetOutsiders()) && len(was.GetGivenUp()) == len(now.GetGivenUp()))
	note("prefer-cells", slices.Equal(was.GetPreferredCells(), now.GetPreferredCells()))
	note("never-promote", slices.Equal(was.GetNeverPromote(), now.GetNeverPromote()))
	note("mode", was.GetMode() == now.GetMode())
	note("replace-after", was.GetReplaceAfterMs() == now.GetReplaceAfterMs())
	note("failover-after", was.GetFailoverAfterMs() == now.GetFailoverAfterMs())
	note("trust-reboots", was.GetTrustReboots() == now.GetTrustReboots())
	note(d.block, d.declare())
	switch {
	case d.isNew():
		d.Changes = []string{Created}
	case was.GetRevision() == 0:
		// With no spec to compare, only the record shows what changes.
		d.Changes = append(slices.DeleteFunc(d.Changes, func(what string) bool { return what != "cohort" && what != "policy" && what != "reads" }), Recovered)
	}
	if len(d.Changes) > 0 {
		now.Revision = d.after(now.GetRevision())
	}
}

// newlyRetired names the observers whose placements only a new record can void. A promoted site carries out no such spec.
func (d *draft) newlyRetired() (ids []string) {
	if !d.record.GetHostsChecked() || d.record.GetSite() != nil {
		return nil
	}
	for _, r := range d.free {
		if r.GetObserver() && !d.voided(r) {
			ids = append(ids, r.GetMember().GetId())
		}
	}
	return ids
}

// voided reports whether an earlier apply has retired an observer, though its host may not have been told.
func (d *draft) voided(r *api.Registration) bool {
	return shard.RetiredAmong(d.Spec.GetRetiredObservers(), d.Spec.GetGeneration(), r)
}

// Created is the only change of a shard that does not exist yet.
const Created = "created"

// register lists what hosts must be told, and what is left over.
func (d *draft) register() {
	for _, r := range d.Replicas {
		r.Generation, r.NoAdoption = d.Spec.GetGeneration(), d.Spec.GetNoAdoption()
		old := d.registered(r.GetMember().GetId())
		joins := !r.GetObserver() && shard.Member(d.current, r.GetMember().GetId()) == nil
		yetToJoin := d.record.GetSite() == nil && shard.Member(d.record, r.GetMember().GetId()) == nil
		changesRole := old.GetObserver() != r.GetObserver() && (joins || yetToJoin || r.GetObserver())
		outdated := old != nil && (changesRole || r.GetObserver() && d.voided(old) || joins && old.GetGeneration() < r.GetGeneration())
		// The hosts of a new shard are all asked, since one may know that it is not.
		if r.GetMember().GetAddr() == "" || d.isNew() || outdated {
			r.Generation = max(r.GetGeneration(), old.GetGeneration())
			d.Place = append(d.Place, r)
		}
	}
	for _, r := range d.free {
		if r.GetObserver() {
			surplus := r.CloneVT()
			surplus.Observer = false
			d.Place = append(d.Place, surplus)
		}
		if r.GetObserver() || shard.Member(d.current, r.GetMember().GetId()) != nil {
			d.Retire = append(d.Retire, r.GetMember().GetId())
		}
	}
	for _, r := range d.Place {
		if id := r.GetMember().GetId(); d.registered(id).GetObserver() {
			d.observing = append(d.observing, id)
		}
	}
	// A member that was lost before the first record may have had adopted data, and the shard would start empty without it.
	for _, m := range d.current.GetCohort() {
		if id := m.GetId(); d.lost[id] && !d.foreign[id] && d.cfg.Kind(d.group.engine()).Adopts {
			d.Retire = append(d.Retire, id)
		}
	}
}
