package agent

import (
	"cmp"
	"time"

	"cellmend/api"
	"cellmend/internal/fault"
	"cellmend/internal/repair"
	"cellmend/internal/shard"
)

// gate is one reason for which a repair may have to wait. It returns nil if that reason does not hold.
type gate func() *pause

// firstClosed returns the pause of the first gate that is closed, or nil. The order decides which reason an operator is shown.
func firstClosed(gates ...gate) *pause {
	for _, g := range gates {
		if p := g(); p != nil {
			return p
		}
	}
	return nil
}

// dueRepair is a replica's fault, on its way through the gates.
type dueRepair struct {
	r        *repairer
	agent    *Agent
	observed *fault.Replica
	finding  *fault.Finding
	retry    *retryState
	now      time.Time
	remedy   fault.Remedy
	// untilReplacing is why the replica is not to be replaced now, or nil if it is.
	untilReplacing *pause
}

// choose returns the remedy that is due, or why there is none now.
func (r *repairer) choose(observed *fault.Replica, finding *fault.Finding) (fault.Remedy, *pause) {
	a := r.shard.agent
	d := &dueRepair{r: r, agent: a, observed: observed, finding: finding, retry: r.retries[finding.Name], now: a.Sched.Now()}
	if p := firstClosed(d.patience, d.slowAnnouncement); p != nil {
		return fault.None, p
	}
	d.pickRemedy()
	return d.remedy, firstClosed(d.ordersAndOpenTerm, d.freshView, d.silentMachine, d.cellStore, d.backoff)
}

func (d *dueRepair) pickRemedy() {
	d.remedy = d.finding.RemedyAfter(d.retry.attempts)
	if d.observed.Open() || d.observed.Record.GetPrimary() == d.r.member().GetId() {
		d.remedy = d.finding.Remedy // a cell's lock allows no stronger remedy on a primary, or in an open term
	}
	if d.remedy == fault.Restart && d.observed.LinkExplains(d.finding, d.agent.Timing) {
		d.remedy = d.finding.Remedy // a restart cures no link, and takes away a member that the primary's move may need
	}
	if d.untilReplacing = d.r.beforeReplacing(d.observed, d.finding); d.untilReplacing == nil {
		d.remedy = fault.Replace
	}
}

func (d *dueRepair) patience() *pause {
	return d.retry.waiting(d.agent, d.finding, d.finding.Patience, d.r.slack())
}

// slowAnnouncement waits for a new term's announcement to reach a slow disk, since a higher token would start that write again.
func (d *dueRepair) slowAnnouncement() *pause {
	if d.finding.Name != fault.Unannounced {
		return nil
	}
	return until(d.retry.present.Add(d.r.diskAllowance()), d.now, api.Wait_WAIT_NONE, "its slow disk")
}

// ordersAndOpenTerm applies holds and modes, and then rule 1. The replica is asked about its open term even while it is held.
func (d *dueRepair) ordersAndOpenTerm() *pause {
	ordered := d.r.ordered(d.observed, d.finding, d.remedy)
	return cmp.Or(d.r.shard.mayRepair(d.finding, ordered, d.r.member()), d.r.openTerm(d.observed, d.remedy, d.now))
}

// freshView waits for the shard's watch to take in a change to the directory, such as a replacement that has just been placed.
func (d *dueRepair) freshView() *pause {
	if !d.agent.stale[d.r.shard.name] {
		return nil
	}
	return &pause{api.Wait_WAIT_TURN, "this agent to take in a change to the shard", d.agent.Timing.Turn}
}

// silentMachine sends no repair to a machine that has gone. Its hundreds of watches take seconds to find that out, each for itself.
func (d *dueRepair) silentMachine() *pause {
	if d.remedy == fault.Mend && d.r.machine.Silent() || d.remedy == fault.Retire && d.r.hostSilent() {
		return &pause{api.Wait_WAIT_HOST, d.r.member().GetHost() + " to answer", d.agent.Timing.Pause}
	}
	return nil
}

func (d *dueRepair) cellStore() *pause {
	a := d.agent
	if health := a.Cell.Health(); !health.GetUp() && !d.r.stands(d.remedy) {
		return &pause{api.Wait_WAIT_CELL_STORE, "cell " + a.self.GetCell() + "'s store: " + health.GetProblem(), a.Timing.Pause}
	}
	return nil
}

// backoff spaces out the attempts at a remedy in place. It ends early if the replica is due to be replaced before that.
func (d *dueRepair) backoff() *pause {
	if d.remedy == fault.Replace {
		return d.untilReplacing
	}
	wait := d.r.episode.backingOff(d.retry, d.now)
	if wait != nil && d.untilReplacing.length > 0 {
		wait.length = min(wait.length, d.untilReplacing.length)
	}
	return wait
}

// cooldownAfter is how many term changes a streak may have before those that can wait are spaced out.
const cooldownAfter = 3

// dueChange is a shard-wide fault, on its way through the gates.
type dueChange struct {
	s       *shardWatch
	agent   *Agent
	seen    *inspection
	finding *fault.Finding
	plan    *repair.Plan
	now     time.Time
	// again is how soon the shard is inspected again if it only waits for its replicas.
	again time.Duration
}

// obstacle returns why a shard-wide fault may not be acted on now, or nil.
func (s *shardWatch) obstacle(seen *inspection, finding *fault.Finding, again time.Duration) *pause {
	a := s.agent
	d := &dueChange{s: s, agent: a, seen: seen, finding: finding, plan: a.planner(seen).For(finding), now: a.Sched.Now(), again: again}
	return firstClosed(
		d.enoughAnswers, d.neighboursDisks, d.patience, d.orders, d.drains, d.heldHungMember, d.globalStore,
		d.healedCut, d.starvedCut, d.abandonedTerms, d.earlierFailures, d.cooldown, d.openingTerm, d.backoff, d.destination,
	)
}

func (d *dueChange) enoughAnswers() *pause {
	blocked := d.plan.Obstacle(d.seen.Answers)
	if blocked == nil || d.finding.Remedy == fault.Revive {
		return nil
	}
	d.s.findFarStandIns(d.seen)
	return &pause{api.Wait_WAIT_REPLICAS, blocked.Error(), d.again}
}

// neighboursDisks finds out whether a primary's slow disk is its whole machine's, which is given longer to recover.
func (d *dueChange) neighboursDisks() *pause {
	if !d.seen.BlamesDisk(d.finding) || d.s.replica(d.seen.Record.GetPrimary()) == nil {
		return nil
	}
	verdicts, host := d.agent.verdicts, shard.Primary(d.seen.Record).GetHost()
	if verdicts.PollDisk(host, d.s.name) && verdicts.NeighboursSync(host) == d.seen.NeighboursSync {
		return nil
	}
	return &pause{api.Wait_WAIT_NONE, "other replicas of " + host + " to time their syncs", d.agent.Timing.Turn}
}

func (d *dueChange) patience() *pause {
	return d.s.retries[d.finding.Name].waiting(d.agent, d.finding, d.seen.Patience(d.finding), d.seen.Slack())
}

func (d *dueChange) orders() *pause {
	return d.s.mayRepair(d.finding, d.seen.ordered(d.finding), shard.Primary(d.seen.Record))
}

func (d *dueChange) drains() *pause {
	joiner := d.agent.planner(d.seen).UndoesDrain(d.plan)
	if joiner == nil {
		return nil
	}
	reason := "a drain to end, since with " + joiner.GetId() + " in its cohort the shard would need a place that is drained"
	return &pause{api.Wait_WAIT_HELD, reason, d.agent.Timing.Pause}
}

func (d *dueChange) heldHungMember() *pause {
	if d.finding.Remedy != fault.Revive || len(d.s.revivable(d.seen)) > 0 {
		return nil
	}
	return &pause{api.Wait_WAIT_HELD, "the hold on the hung member to end", d.agent.Timing.Pause}
}

func (d *dueChange) globalStore() *pause {
	if health := d.agent.Global.Health(); !health.GetUp() {
		if len(d.seen.Joiners()) > 0 || d.finding.Name == fault.AbandonedTerm {
			d.s.refer()
		}
		return &pause{api.Wait_WAIT_GLOBAL_STORE, "the global store: " + health.GetProblem(), d.agent.Timing.LongestPoll()}
	}
	return nil
}

// healedCut gives the followers time to find that they can reach their primary again.
func (d *dueChange) healedCut() *pause {
	if d.finding.Name != fault.CutOff {
		return nil
	}
	return until(d.s.healing.returned.Add(d.agent.Timing.Answer()), d.now, api.Wait_WAIT_NONE, "a cut that has just healed to prove itself")
}

// starvedCut gives a cut time to pass, if a machine that is late with its packets could explain it.
// It counts from the first sight of the fault, since a far primary looks cut off and silent by turns.
func (d *dueChange) starvedCut() *pause {
	if d.finding.Name != fault.CutOff || !d.seen.Starved() {
		return nil
	}
	return until(d.s.retries[fault.CutOff].since.Add(d.agent.Timing.Watch()), d.now, api.Wait_WAIT_NONE, "a machine that is full to catch up")
}

// abandonedTerms leaves the cells time for their repairs. Each fence starts their wait again, so term changes that keep failing would starve them.
func (d *dueChange) abandonedTerms() *pause {
	idle, open := d.seen.OpenIdle()
	rest := d.agent.Timing.OpenTermGrace() + d.agent.Timing.Pause - idle
	if !open || rest <= 0 || repair.Abandoned(d.seen.Record, d.s.promised) < stuckAfter {
		return nil
	}
	return &pause{api.Wait_WAIT_BACKOFF, "its next attempt, after many terms that were abandoned", rest}
}

// earlierFailures lets the agents that have yet to try go first, once a term is abandoned. Two that
// can't succeed would otherwise take turns for ever, and keep out the only one that reaches the right members.
func (d *dueChange) earlierFailures() *pause {
	const mostCounted = 2
	t, failures := d.agent.Timing, d.s.episode.attempts
	idle, open := d.seen.OpenIdle()
	if !open || failures < 2 {
		return nil
	}
	if d.s.promised == d.s.givenUp {
		// A copy counts as progress, and may go on long after its term change has failed. No other agent acts meanwhile.
		idle = max(idle, d.now.Sub(d.s.episode.failed)-t.CopyStalled())
	}
	rest := t.Abandoned() + d.seen.DiskAllowance() + time.Duration(min(failures-1, mostCounted))*t.Pause - idle
	return until(d.now.Add(rest), d.now, api.Wait_WAIT_BACKOFF, "other agents to try, since its own attempts have failed")
}

func (d *dueChange) cooldown() *pause {
	over := int(d.seen.Record.GetStreak()) - cooldownAfter
	if over < 0 || d.finding.Down {
		return nil
	}
	return until(d.s.learned.Add(d.agent.Timing.Cooldown(over)), d.now, api.Wait_WAIT_BACKOFF, "a cooldown, after several term changes in a row")
}

// openingTerm holds a change of cohort until the shard serves, since only then can the new cohort catch up before anything is fenced.
func (d *dueChange) openingTerm() *pause {
	opening := d.agent.Timing.TermOpening() + d.seen.DiskAllowance()
	if d.finding.Remedy != fault.ChangeCohort || d.plan.Elective || d.seen.TermAge >= opening {
		return nil
	}
	p := until(d.s.learned.Add(opening), d.now, api.Wait_WAIT_NONE, "the new term to open")
	if p != nil {
		p.length = min(p.length, d.again)
	}
	return p
}

func (d *dueChange) backoff() *pause {
	return d.s.episode.backingOff(d.s.retries[d.finding.Name], d.now)
}

// destination spaces out the moves to one machine, so that its load is measured again before it takes more.
func (d *dueChange) destination() *pause {
	host := d.seen.electiveDestination(d.finding, d.plan)
	if host == "" {
		return nil
	}
	return until(d.now.Add(d.agent.verdicts.UntilRoom(host)), d.now, api.Wait_WAIT_TURN, host+" to take in the primaries that it was just given")
}
