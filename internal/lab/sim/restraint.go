package sim

import (
	"slices"
	"time"

	"cellmend/api"
	"cellmend/internal/shard"
	"cellmend/internal/timing"
)

const (
	// evidenceLasts is how long after its cause has ended a failover may still begin, on fast disks and links.
	evidenceLasts = 2 * time.Second
	// lastLook takes its place if the failover could only have been a guess.
	lastLook = 300 * time.Millisecond
)

// restraint is the part of an oracle that fails a needless failover. Where it
// is in doubt it excuses one, so whatever it fails was really needless.
type restraint struct {
	// excusedUntil is the latest time at which a failover may begin.
	excusedUntil time.Duration
	// fenced is the latest term that has sent a fence. If it had no excuse then,
	// unexcused is set, and faultsThen is the number of faults that had landed.
	fenced     uint64
	unexcused  bool
	faultsThen int
}

// excuse lets a failover begin for a time, and for longer on slow disks and links.
func (o *oracle) excuse(length time.Duration) {
	sh := o.shard
	slowest := sh.shape.Latency + sh.shape.SyncTime
	for _, r := range sh.replicas {
		slowest = max(slowest, r.slowDisk)
	}
	for _, w := range sh.net.flaws {
		slowest = max(slowest, sh.shape.Latency+w.delay, time.Duration(w.loss*float64(2*time.Second)))
	}
	o.excusedUntil = max(o.excusedUntil, sh.world.Elapsed()+length+8*slowest)
}

// weighMove excuses a failover if another member might do better than the primary,
// if an operator may have asked for one, or if lost packets have really stopped the shard.
func (o *oracle) weighMove(t *truth) {
	if t == nil || t.commands > 0 || t.newSpecIsDue() || slices.ContainsFunc(t.orders, (*order).drains) || t.stoppedByLoss() || t.openTooLong() {
		o.excuse(evidenceLasts)
		return
	}
	if t.primary.machine.sick() {
		o.excuse(2 * evidenceLasts) // the verdict fades first, and then a move may already be under way
	}
	present := t.presentSlowness()
	// On a lossy link, the probe that would show that the primary is back may itself be lost.
	blind := present == broken && slices.ContainsFunc(t.net.flaws, func(w *flaw) bool { return w.loss > 0 })
	// A commit waits for the worst of k lossy links, and under another member might wait for one.
	lossy := t.k() > 1 && slices.ContainsFunc(t.net.flaws, func(w *flaw) bool { return w.loss > 0 && w.inside(t.primary.node()) })
	if blind || lossy || present > 0 && slices.ContainsFunc(t.cohort, func(c *copyState) bool {
		return c != t.primary && c.running() && t.slowness(c, func(m *copyState) bool { return m.running() && t.net.joined(c.node(), m.node()) }) < present
	}) {
		o.excuse(evidenceLasts)
	} else if present == broken && t.worthAGuess() {
		o.excuse(lastLook)
	}
}

// openTooLong reports whether a member has long been left in an open term, and no agent that could cure that reaches
// both it and the primary. It can't follow until the cure, which P1 asks for, and then only another primary will do.
func (t *truth) openTooLong() bool {
	return slices.ContainsFunc(t.cohort, func(c *copyState) bool {
		keeps := func(a *agentNode) bool { return t.couldLock(a) && a.reaches(t.primary.machine) && a.reaches(c.machine) }
		return time.Duration(c.said.GetOpenIdleMs())*time.Millisecond > repairWithin/3 && !slices.ContainsFunc(t.agents, keeps)
	})
}

// stoppedByLoss reports whether an unreliable network has kept the shard from committing
// for as long as a primary may stand still. Nothing tells that from a primary that is cut off.
func (t *truth) stoppedByLoss() bool {
	return t.net.unreliable > 0 && t.world.Elapsed()-t.judge.lastCommit >= timing.Default().Pause
}

// newSpecIsDue reports whether a new spec waits, and could be carried out. One that waits for a joiner that does not run excuses nothing.
func (t *truth) newSpecIsDue() bool {
	return t.spec.GetGeneration() > t.record.GetGeneration() && !slices.ContainsFunc(t.spec.GetCohort(), func(m *api.Member) bool {
		return shard.Member(t.record, m.GetId()) == nil && !t.replica(m.GetId()).running()
	})
}

// worthAGuess reports whether some agent hears from another member and a write quorum for it.
// No agent can tell that they don't reach each other, and the shard is down anyway.
func (t *truth) worthAGuess() bool {
	return slices.ContainsFunc(t.agents, func(a *agentNode) bool {
		heard := func(c *copyState) bool { return c.running() && t.net.joined(&a.node, c.node()) }
		return slices.ContainsFunc(t.cohort, func(c *copyState) bool { return c != t.primary && heard(c) && t.hasFollowers(c, heard) })
	})
}

// fenceSent notes whether the term change that is beginning has an excuse to move the primary.
func (o *oracle) fenceSent(term uint64) {
	if sh := o.shard; sh.judging && term > o.fenced {
		t := sh.look()
		o.weighMove(t)
		// A primary that can't serve as it is, as after an abandoned term, has no claim to stay.
		o.fenced, o.faultsThen = term, sh.faultsLanded
		o.unexcused = sh.world.Elapsed() > o.excusedUntil && t.presentSlowness() != broken
		if o.unexcused && sh.verdict.verbose {
			sh.describe()
		}
	}
}

func (o *oracle) committed(before, record *api.Record) {
	sh := o.shard
	sameTeam := before.GetGeneration() == record.GetGeneration() && slices.EqualFunc(before.GetCohort(), record.GetCohort(), (*api.Member).EqualVT)
	if record.GetTerm() == o.fenced && o.unexcused && o.faultsThen == sh.faultsLanded && sameTeam && before.GetPrimary() != record.GetPrimary() {
		sh.verdict.fail(Needless, "term %s moved the primary from %s to %s for %s, though it could commit and no member would have done better",
			shard.FormatTerm(record.GetTerm()), before.GetPrimary(), record.GetPrimary(), record.GetCause())
	}
}
