package agent

import (
	"cmp"
	"slices"
	"time"

	"cellmend/api"
	"cellmend/internal/fault"
	"cellmend/internal/repair"
	"cellmend/internal/shard"
	"cellmend/internal/timing"
)

// maxReplacements bounds those made for one replica, should they keep failing too.
const maxReplacements = 3

// failingSince returns since when the replica has had a fault that its remedies in place have not cured.
func (r *repairer) failingSince() (since time.Time, failing bool) {
	since = r.ailingSince()
	failing = !since.IsZero()
	for _, c := range r.retries {
		tried := c.attempts >= freeAttempts || c.attempts > 0 && !r.inherited.failing.IsZero() || c.entry.Remedy == fault.Replace && !c.present.IsZero()
		if c.entry.Replaceable && tried && !r.isOver(c) && (!failing || c.since.Before(since)) {
			since, failing = c.since, true
		}
	}
	if failing {
		since = earlier(since, r.inherited.failing)
	}
	if failing && r.episode != nil && r.episode.copied.advanced.After(since) {
		since = r.episode.copied.advanced // a replacement would have to begin that copy again
	}
	return since, failing
}

// isOver reports whether a fault has left a replacement alone for long enough that it may join. Its retries are kept for
// longer, in case of a relapse, but the cause may have been the primary's, and the cohort is a member short meanwhile.
func (r *repairer) isOver(c *retryState) bool {
	a := r.shard.agent
	return c.present.IsZero() && r.episode == nil && a.Sched.Now().Sub(c.seen) > a.Timing.Cured() && r.awaitsPlace() && !r.observes()
}

// failing reports whether the replica is to be given up, though it may answer.
func (r *repairer) failing() bool {
	since, failing := r.failingSince()
	return failing && r.shard.agent.Sched.Now().Sub(since) >= r.giveUpAfter()
}

// giveUpAfter is how long the replica may fail where it is. Remedies are slower on a machine that is short of processors.
func (r *repairer) giveUpAfter() time.Duration {
	a := r.shard.agent
	return a.Timing.Grown(a.Timing.GiveUp(), min(r.slack(), max(fault.Slack(r.status), a.verdicts.SecondedSlack(r.member().GetHost()))))
}

// lost reports whether nothing more can be expected of the replica.
func (r *repairer) lost() bool { return r.gone() || r.failing() }

// replacements counts the replicas made to take this one's place that are failing, and those that still may take it.
func (r *repairer) replacements() (failed, hopeful int) {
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
func (r *repairer) hasSuccessor() bool {
	return slices.ContainsFunc(r.shard.replicas, func(other *repairer) bool {
		return other.registration.GetReplaces() == r.member().GetId() && other.worked && !other.lost()
	})
}

// redundant reports whether another observer answers for this one's place. No record settles which of
// the replacements of one observer stays, and each that was replaced in turn would add an observer.
func (r *repairer) redundant() bool {
	original := r.registration.GetReplaces()
	if original == "" || !r.observes() {
		return false
	}
	outranks := func(other *repairer) bool {
		works := other.worked && !other.lost()
		return other.registration.GetReplaces() == original && works && (r.lost() || other.member().GetId() < r.member().GetId())
	}
	return r.gone() && r.shard.watch(original).observes() || slices.ContainsFunc(r.shard.replicas, outranks)
}

// beforeReplacing says why the replica is not to be replaced now, or returns nil.
func (r *repairer) beforeReplacing(observed *fault.Replica, finding *fault.Finding) *pause {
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
		neverWorked := r.awaitsPlace() && !r.worked && !fault.Ordered(r.registration, observed.Record)
		standIn := neverWorked || r.observes() && r.shard.watch(original).observes()
		if !failing || !observed.Wanted() || standIn || observed.Record == nil {
			return &pause{api.Wait_WAIT_OPERATOR, finding.Evidence, a.Timing.Pause}
		}
		if observed.Replaced {
			return &pause{api.Wait_WAIT_REPLICAS, "its replacement to take its place", a.Timing.Pause}
		}
		due = since.Add(max(r.giveUpAfter(), a.Timing.HostGone()+delay))
	case finding.Remedy != fault.Replace:
		return &pause{}
	case observed.Record == nil && a.kind(r.registration.GetEngine()).Adopts:
		return &pause{api.Wait_WAIT_OPERATOR, "it to come back, since it may have adopted data for the shard to start from: " +
			"if it has none, run `cellmend replace " + r.member().GetId() + "`", a.Timing.Pause}
	case observed.HostGone && now.Before(r.doubtedUntil) && len(a.cellAgents()) > 1:
		return &pause{api.Wait_WAIT_BACKOFF, "another agent to miss it too, since its last replacements were retired", a.Timing.Pause}
	case observed.HostGone:
		due = gone.Add(cmp.Or(delay, a.Timing.ReplaceAfter(r.dataBytes)))
	}
	if p := until(due, now, api.Wait_WAIT_DELAY, "it to come back, before it is replaced"); p != nil {
		return p
	}
	if p := until(r.placeAfter, now, r.placeWait.wait, r.placeWait.reason); p != nil {
		return p
	}
	if len(a.placer.spareHosts(r.registration, false)) == 0 {
		return &pause{api.Wait_WAIT_OPERATOR, errNoSpareHost.Error(), a.Timing.Pause}
	}
	return nil
}

// replace places the replica's replacement. If it can't now, the remedies in place go on meanwhile.
func (r *repairer) replace(entry *api.Repair, target repair.Target) (wait *pause, err error) {
	a, overtaken := r.shard.agent, target.Overtaken
	target.DataBytes = r.dataBytes
	target.Overtaken = func() bool { _, hopeful := r.replacements(); return overtaken() || hopeful > 0 }
	if place := func() error { return a.placer.place(entry, target, false) }; r.failing() {
		wait, err = r.withinBudget(fault.Replace, entry, place) // the cause may be the release, and not the host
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

// loseReplacement notes that a replacement of the replica, which may be nil, has left the cell's list. If that keeps happening, another
// agent reaches the replica that this one misses, and retires each. Every one leaves a copy on a disk, so the next comes later and later.
func (r *repairer) loseReplacement() {
	if r == nil || !r.hostSilent() {
		return
	}
	const longest = 24 * time.Hour
	if r.needless++; r.needless >= 2 {
		a := r.shard.agent
		r.doubtedUntil = a.Sched.Now().Add(timing.Backoff(a.Timing.Relapse(), r.needless-2, longest))
	}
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
		outside := shard.Observer(s.record(), r.registration) || slices.Contains(s.record().GetWaived(), id)
		if outside && !shard.Removed(s.record()) && !slices.ContainsFunc(registered, known) {
			registered = append(slices.Clip(registered), r.registration)
		}
	}
	return registered
}
