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

// maxReplacements bounds those made for one replica, should they keep failing too.
const maxReplacements = 3

var errNoSpareHost = errors.New("a live host in the cell that has no replica of this shard, and is not drained, held or at twice its share")

// failingSince returns since when the replica has had a fault that its remedies in place have not cured.
func (r *replicaWatch) failingSince() (since time.Time, failing bool) {
	since = r.ailingSince()
	failing = !since.IsZero()
	for _, c := range r.courses {
		tried := c.attempts >= freeAttempts || c.entry.Remedy == fault.Replace && !c.present.IsZero()
		if c.entry.Replaceable && tried && !r.isOver(c) && (!failing || c.since.Before(since)) {
			since, failing = c.since, true
		}
	}
	return since, failing
}

// isOver reports whether a fault has left a replacement alone for long enough that it may join. The course is kept for
// longer, in case of a relapse, but the cause may have been the primary's, and the cohort is a member short meanwhile.
func (r *replicaWatch) isOver(c *course) bool {
	a := r.shard.agent
	return c.present.IsZero() && r.episode == nil && a.Sched.Now().Sub(c.seen) > a.Timing.Cured() && r.awaitsPlace() && !r.observes()
}

// failing reports whether the replica is to be given up, though it may answer.
func (r *replicaWatch) failing() bool {
	since, failing := r.failingSince()
	return failing && r.shard.agent.Sched.Now().Sub(since) >= r.giveUpAfter()
}

// giveUpAfter is how long the replica may fail where it is. Remedies are slower on a machine that is short of processors.
func (r *replicaWatch) giveUpAfter() time.Duration {
	t := r.shard.agent.Timing
	return t.Grown(t.GiveUp(), r.sharedSlack())
}

// lost reports whether nothing more can be expected of the replica.
func (r *replicaWatch) lost() bool { return r.gone() || r.failing() }

// gone reports whether the replica has lost its machine or its token.
func (r *replicaWatch) gone() bool {
	_, gone := r.hostGone()
	return gone || r.lostToken()
}

func (r *replicaWatch) lostToken() bool {
	return (&fault.Replica{Process: r.process, HostError: r.hostError}).Lost() != ""
}

// replacements counts the replicas made to take this one's place that are failing, and those that still may take it.
func (r *replicaWatch) replacements() (failed, hopeful int) {
	place := r.member().GetId()
	if fault.Ordered(r.registration, r.shard.record()) {
		place = r.registration.GetReplaces()
	}
	for _, other := range r.shard.replicas {
		switch {
		case other == r || other.registration.GetReplaces() != place || other.gone():
		case other.failing():
			failed++
		default:
			hopeful++
		}
	}
	return failed, hopeful
}

// hasSuccessor reports whether a replica that was made to take this one's place has caught up.
func (r *replicaWatch) hasSuccessor() bool {
	return slices.ContainsFunc(r.shard.replicas, func(other *replicaWatch) bool {
		return other.registration.GetReplaces() == r.member().GetId() && other.worked && !other.lost()
	})
}

// standsIn reports whether the replica was made to take another's place, and is not yet a member.
func (r *replicaWatch) standsIn() bool {
	return r.registration.GetReplaces() != "" && shard.Member(r.shard.record(), r.member().GetId()) == nil
}

// awaitsPlace reports whether the replica stands in for one that still has its place. A registration names the original for good.
func (r *replicaWatch) awaitsPlace() bool {
	original, record := r.registration.GetReplaces(), r.shard.record()
	return r.standsIn() && (r.shard.replica(original) != nil || shard.Member(record, original) != nil || slices.Contains(record.GetWaived(), original))
}

// observes reports whether the replica, which may be nil, is an observer that no waiver has made a member.
func (r *replicaWatch) observes() bool {
	return r != nil && r.registration.GetObserver() && shard.Member(r.shard.record(), r.member().GetId()) == nil
}

// redundant reports whether another observer answers for this one's place. No record settles which of
// the replacements of one observer stays, and each that was replaced in turn would add an observer.
func (r *replicaWatch) redundant() bool {
	original := r.registration.GetReplaces()
	if original == "" || !r.observes() {
		return false
	}
	return r.gone() && r.shard.replica(original).observes() || slices.ContainsFunc(r.shard.replicas, func(other *replicaWatch) bool {
		return other.registration.GetReplaces() == original && other.worked && !other.lost() && (r.lost() || other.member().GetId() < r.member().GetId())
	})
}

// beforeReplacing says why the replica is not to be replaced now, or returns nil.
func (r *replicaWatch) beforeReplacing(observed *fault.Replica, finding *fault.Finding) *pause {
	a := r.shard.agent
	now, delay := a.Sched.Now(), time.Duration(r.shard.spec().GetReplaceAfterMs())*time.Millisecond
	if failed, _ := r.replacements(); failed >= maxReplacements {
		return &pause{api.Wait_WAIT_OPERATOR, "one of its replacements to work, since they all fail", a.Timing.Pause}
	}
	var due time.Time
	switch gone, _ := r.hostGone(); {
	case finding.Replaceable:
		since, failing := r.failingSince()
		// A replacement that never worked, or whose original is still an observer, is not replaced in turn: the original is.
		original := r.registration.GetReplaces()
		standIn := r.awaitsPlace() && !r.worked && !fault.Ordered(r.registration, observed.Record) || r.observes() && r.shard.replica(original).observes()
		if !failing || !observed.Wanted() || standIn || observed.Record == nil {
			return &pause{api.Wait_WAIT_OPERATOR, finding.Evidence, a.Timing.Pause}
		}
		if observed.Replaced {
			return &pause{api.Wait_WAIT_REPLICAS, "its replacement to take its place", a.Timing.Pause}
		}
		due = since.Add(max(r.giveUpAfter(), a.Timing.HostGone()+delay))
	case finding.Remedy != fault.Replace:
		return &pause{}
	case observed.HostGone:
		due = gone.Add(cmp.Or(delay, a.Timing.ReplaceAfter(r.dataBytes)))
	}
	if p := until(due, now, api.Wait_WAIT_DELAY, "it to come back, before it is replaced"); p != nil {
		return p
	}
	if p := until(r.placeAfter, now, r.placeWait.wait, r.placeWait.reason); p != nil {
		return p
	}
	if len(a.spareHosts(r.registration, false)) == 0 {
		return &pause{api.Wait_WAIT_OPERATOR, errNoSpareHost.Error(), a.Timing.Pause}
	}
	return nil
}

// replace places the replica's replacement. If it can't now, the remedies in place go on meanwhile.
func (r *replicaWatch) replace(entry *api.Repair, target repair.Target) (wait *pause, err error) {
	a, overtaken := r.shard.agent, target.Overtaken
	target.DataBytes = r.dataBytes
	target.Overtaken = func() bool { _, hopeful := r.replacements(); return overtaken() || hopeful > 0 }
	if place := func() error { return a.replace(entry, target, false) }; r.failing() {
		wait, err = r.cautiously(fault.Replace, entry, place) // the cause may be the release, and not the host
	} else {
		err = place()
	}
	switch {
	case wait != nil:
		r.placeWait = *wait
	case err != nil:
		r.placeFailures++
		r.placeWait = pause{api.Wait_WAIT_BACKOFF, "its next attempt, after: " + err.Error(), a.Timing.Retry(r.placeFailures)}
	default:
		r.placeFailures, r.placeWait = 0, pause{}
	}
	r.placeAfter = a.Sched.Now().Add(r.placeWait.length)
	return wait, err
}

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
func (a *Agent) spareHosts(old *api.Registration, requested bool) []store.HostState {
	name, holds := old.GetShard(), a.holds()
	taken := slices.DeleteFunc(repair.Members(a.Directory.Replicas(name)), func(m *api.Member) bool {
		r := a.shards[name].replica(m.GetId())
		return r != nil && r.lostToken()
	})
	silent := a.shards[name].replica(old.GetMember().GetId()).hostSilent()
	hosts := a.Directory.Hosts()
	most := crowded(hosts)
	return slices.DeleteFunc(hosts, func(h store.HostState) bool {
		place := &api.Member{Id: h.Host.GetName(), Host: h.Host.GetName(), Cell: h.Host.GetCell()}
		return !h.Alive || repair.Drained(holds, place) || !requested && (repair.Holding(holds, name, place) != nil || h.Replicas >= most) ||
			silent && place.GetHost() == old.GetMember().GetHost() ||
			slices.ContainsFunc(taken, func(m *api.Member) bool { return m.GetHost() == place.GetHost() })
	})
}

// replace places a replica's replacement on the emptiest host that may take it. One that has lately refused comes last.
func (a *Agent) replace(entry *api.Repair, target repair.Target, requested bool) error {
	name, hosts := target.Registration.GetShard(), a.spareHosts(target.Registration, requested)
	if len(hosts) == 0 {
		return errNoSpareHost
	}
	load := func(h store.HostState) int { return h.Replicas + a.placing[h.Host.GetName()] }
	refused := func(h store.HostState) time.Time {
		if at := a.refusedAt[h.Host.GetName()]; a.Sched.Now().Sub(at) < a.Timing.Relapse() {
			return at
		}
		return time.Time{}
	}
	slow := a.slowHosts()
	host := slices.MinFunc(hosts, func(x, y store.HostState) int {
		return cmp.Or(refused(x).Compare(refused(y)), shard.Prefer(!slow[x.Host.GetName()], !slow[y.Host.GetName()]), cmp.Compare(load(x), load(y)), shard.CompareRank(name, x.Host.GetName(), y.Host.GetName()))
	}).Host
	a.placing[host.GetName()]++
	defer func() { a.placing[host.GetName()]-- }()
	err := a.Place(entry, target, host, requested)
	if err != nil && entry.GetLock() != "" {
		a.refusedAt[host.GetName()] = a.Sched.Now()
	}
	return err
}

// slowHosts names the hosts on which most of the replicas that this agent watches find their disk slow. They are chosen last.
func (a *Agent) slowHosts() map[string]bool {
	votes, slow := map[string]int{}, map[string]bool{}
	for _, s := range a.shards {
		for _, r := range s.replicas {
			if host := r.member().GetHost(); fault.SlowDisk(a.Timing, r.status) {
				votes[host]++
			} else {
				votes[host]--
			}
		}
	}
	for host, n := range votes {
		slow[host] = n > 0
	}
	return slow
}

// withLostObservers keeps the observers and waived replicas whose hosts have lost all trace of them.
// No record says where they were, and one is retired only while another answers for its place.
func (s *shardWatch) withLostObservers(registered []*api.Registration) []*api.Registration {
	for _, r := range s.replicas {
		id, original := r.member().GetId(), r.registration.GetReplaces()
		known := func(reg *api.Registration) bool {
			is := func(id string) bool { return reg.GetMember().GetId() == id || reg.GetReplaces() == id }
			return is(id) || original != "" && is(original)
		}
		outside := r.registration.GetObserver() || slices.Contains(s.record().GetWaived(), id)
		if outside && !shard.Removed(s.record()) && !slices.ContainsFunc(registered, known) {
			registered = append(slices.Clip(registered), r.registration)
		}
	}
	return registered
}
