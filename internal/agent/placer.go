package agent

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"cellmend/api"
	"cellmend/internal/fault"
	"cellmend/internal/repair"
	"cellmend/internal/shard"
	"cellmend/internal/store"
)

var errNoSpareHost = errors.New("a live host in the cell that has no replica of this shard, and is not drained, held or at twice its share")

// placer chooses the hosts of the cell's replacements.
type placer struct {
	agent *Agent
	// placing counts, by host, replacements that the store may not list yet.
	placing map[string]int
	// refusedAt holds, by host, when a placement there last failed.
	refusedAt map[string]time.Time
}

func newPlacer(a *Agent) *placer { return &placer{a, map[string]int{}, map[string]time.Time{}} }

// crowded is the number of replicas at which a host takes no more by itself, so that a cut-off rack can't fill the rest of its cell.
func crowded(hosts []store.HostState) int {
	const slack = 16
	replicas := 0
	for _, h := range hosts {
		replicas += h.Replicas
	}
	return 2*replicas/max(len(hosts), 1) + slack
}

// spareHosts lists the hosts that may take a replica's replacement. Its own is one if it has lost the replica for good.
func (p *placer) spareHosts(old *api.Registration, requested bool) []store.HostState {
	hosts, _ := p.sortHosts(old, requested)
	return hosts
}

// sortHosts returns the spare hosts, and by name what is wrong with each that not even an operator may choose.
func (p *placer) sortHosts(old *api.Registration, requested bool) (spare []store.HostState, objections map[string]string) {
	a := p.agent
	name, holds := old.GetShard(), a.holds()
	taken := slices.DeleteFunc(repair.Members(a.Directory.Replicas(name)), func(m *api.Member) bool {
		r := a.shards[name].replica(m.GetId())
		return r != nil && r.lostToken()
	})
	silent := a.shards[name].watch(old.GetMember().GetId()).hostSilent()
	hosts := a.Directory.Hosts()
	most, objections := crowded(hosts), map[string]string{}
	for _, h := range hosts {
		place := &api.Member{Id: h.Host.GetName(), Host: h.Host.GetName(), Cell: h.Host.GetCell()}
		// Machines that fell silent together come back a little apart, and the first must not be given the others' replicas.
		justBack := a.Sched.Now().Sub(a.machine(place.GetHost()).HostMissed()) < a.Timing.HostGone()
		onlyIfAsked := repair.Holding(holds, name, place) != nil || h.Replicas >= most || silent && justBack
		switch {
		case !h.Alive || silent && place.GetHost() == old.GetMember().GetHost():
			objections[place.GetHost()] = "does not answer: start its unit"
		case repair.Drained(holds, place):
			objections[place.GetHost()] = "is drained: run `cellmend undrain` first"
		case slices.ContainsFunc(taken, func(m *api.Member) bool { return m.GetHost() == place.GetHost() }):
			objections[place.GetHost()] = "has a replica of this shard already: name another host"
		case requested || !onlyIfAsked:
			spare = append(spare, h)
		}
	}
	return spare, objections
}

// place places a replica's replacement on the host whose replicas weigh least, of those that may take it.
// One that is full or sick, has a slow disk, has no slack or was emptied as sick comes after the others, and one that has lately refused comes last.
func (p *placer) place(entry *api.Repair, target repair.Target, requested bool) error {
	return p.placeAmong(p.spareHosts(target.Registration, requested), entry, target, requested)
}

func (p *placer) placeAmong(hosts []store.HostState, entry *api.Repair, target repair.Target, requested bool) error {
	a, name := p.agent, target.Registration.GetShard()
	if len(hosts) == 0 {
		return errNoSpareHost
	}
	load := func(h store.HostState) int {
		return h.Replicas + a.verdicts.Excess(h.Host.GetName()) + p.placing[h.Host.GetName()]
	}
	refused := func(h store.HostState) time.Time {
		if at := p.refusedAt[h.Host.GetName()]; a.Sched.Now().Sub(at) < a.Timing.Relapse() {
			return at
		}
		return time.Time{}
	}
	// Under a heavy load every machine may be unfit. One that is sick or robbed has often been emptied, and is the worst though it weighs least.
	ailing := func(h store.HostState) bool {
		m := a.verdicts.Of(h.Host.GetName())
		_, emptiedLately := a.verdicts.Emptied(h.Host.GetName())
		return emptiedLately || m.GetState() == api.MachineState_MACHINE_SICK || m.GetStarved() && fault.Stolen(m)
	}
	fit := func(h store.HostState) bool {
		m := a.verdicts.Of(h.Host.GetName())
		return !fault.Strained(m) && 2*m.GetReplicas().GetSlowDisks() <= m.GetReplicas().GetAnswering()
	}
	tried := func(h store.HostState) bool {
		emptied, _ := a.verdicts.Emptied(h.Host.GetName())
		return !emptied
	}
	slack := func(h store.HostState) bool {
		m := a.verdicts.Of(h.Host.GetName())
		return m.GetLoad() == nil || fault.HasSlack(m)
	}
	host := slices.MinFunc(hosts, func(x, y store.HostState) int {
		return cmp.Or(
			refused(x).Compare(refused(y)),
			shard.Prefer(!ailing(x), !ailing(y)),
			shard.Prefer(fit(x), fit(y)),
			shard.Prefer(slack(x), slack(y)),
			shard.Prefer(tried(x), tried(y)),
			cmp.Compare(load(x), load(y)),
			shard.CompareRank(name, x.Host.GetName(), y.Host.GetName()),
		)
	}).Host
	p.placing[host.GetName()]++
	defer func() { p.placing[host.GetName()]-- }()
	err := a.Place(entry, target, host, requested)
	if err != nil && entry.GetLock() != "" {
		p.refusedAt[host.GetName()] = a.Sched.Now()
	}
	return err
}
