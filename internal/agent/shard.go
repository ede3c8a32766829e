package agent

import (
	"cmp"
	"slices"
	"time"

	"cellmend/api"
	"cellmend/internal/agent/pace"
	"cellmend/internal/agent/ticket"
	"cellmend/internal/fault"
	"cellmend/internal/repair"
	"cellmend/internal/sched"
	"cellmend/internal/shard"
)

// firstInspection is how soon a suspected shard is inspected again. The interval grows from there.
const firstInspection = 3 * time.Millisecond

// shardWatch is a shard's replicas in this cell, and its worker.
type shardWatch struct {
	agent *Agent
	name  string
	// before lists the agents of this cell that come before this one.
	before   []*api.Agent
	replicas []*repairer
	// lines keeps the results of line, until the shard or the agents change.
	lines map[bool][]*api.Agent

	// term and primary are the newest record's, and learned is when this agent first saw it.
	term    uint64
	primary string
	learned time.Time
	// sawTermBegin is set if this agent was already watching the shard in an earlier term.
	sawTermBegin bool
	// verdict is on this cell's evidence alone.
	verdict fault.Verdict
	// evidenceAt is when a replica's evidence about the primary last changed.
	evidenceAt, inspected time.Time
	healing               healing
	// complained is when a client's complaint was last passed on to the followers, and doubted when one last began to doubt the primary.
	complained, doubted time.Time
	// referred is when another cell last said that it has a replacement which it can't give a place.
	referred time.Time
	// stalledSince is zero unless a replica says that the primary takes no writes.
	stalledSince time.Time
	// headStart is the lock that was last asked for ahead of an inspection, if any.
	headStart *repair.HeadStart
	// ticket is its bootstrap's, in its hosts' queues.
	ticket *ticket.Ticket
	// givenUp is the last term that this agent reserved, and promised the highest that it has seen promised.
	givenUp, promised uint64
	// primaryHost is nil until the primary is first found silent.
	primaryHost *primaryHost
	// tried lists the members that have failed as primary, or failed to become it. The last did so at triedAt.
	tried   []string
	triedAt time.Time
	// episode and retries are set while a worker runs.
	episode *episode
	retries retries
	changed sched.Signal
}

func (s *shardWatch) record() *api.Record { return s.agent.Directory.Record(s.name) }

func (s *shardWatch) spec() *api.Spec { return s.agent.Directory.Spec(s.name) }

// members lists the shard's cohort, any that is to follow it, and its other replicas in this cell.
func (s *shardWatch) members() []*api.Member {
	members := repair.Union(s.record().GetCohort(), joining(s.record(), s.spec()))
	for _, r := range s.replicas {
		members = append(members, r.member())
	}
	return members
}

func (s *shardWatch) replica(id string) *repairer {
	if s == nil {
		return nil
	}
	for _, r := range s.replicas {
		if r.member().GetId() == id {
			return r
		}
	}
	return nil
}

// watch returns the watch of one of the shard's replicas, or nil. The shard may be nil.
func (s *shardWatch) watch(id string) *replicaWatch {
	if r := s.replica(id); r != nil {
		return r.replicaWatch
	}
	return nil
}

// watchOnly starts and stops watchers so that they match the registered replicas.
func (s *shardWatch) watchOnly(registered []*api.Registration) {
	watches := make([]*repairer, len(registered))
	for i, reg := range registered {
		r := s.replica(reg.GetMember().GetId())
		if r == nil || !r.member().EqualVT(reg.GetMember()) {
			r = &repairer{replicaWatch: &replicaWatch{shard: s, machine: s.agent.machine(reg.GetMember().GetHost()), redial: firstRedial}}
			s.agent.Sched.Go(r.watch)
		}
		r.registration, watches[i] = reg, r
	}
	for _, r := range s.replicas {
		if r.dropped = !slices.Contains(watches, r); r.dropped {
			delete(s.agent.reseeding, r.replicaWatch)
			r.changed.Broadcast()
			s.replica(r.registration.GetReplaces()).loseReplacement()
		}
	}
	s.replicas = watches
}

// judge judges the shard and its replicas again, from what this cell has heard, and starts
// or wakes the workers that have something to do. It does not yield.
func (s *shardWatch) judge() {
	a, record := s.agent, s.record()
	local := &fault.Shard{Record: record, Spec: s.spec(), Epoch: a.Global.Epoch(), Answers: map[string]*api.Status{}}
	for _, r := range s.replicas {
		if r.judge(); r.answering() && (record != nil || local.Spec != nil) {
			local.Answers[r.member().GetId()], local.Registered = r.status, append(local.Registered, r.registration)
		}
	}
	s.addEvidence(local)
	verdict, stalled := local.Judge(), local.SaysStalled()
	if s.wasReferred() {
		verdict.Outcome = max(verdict.Outcome, fault.Outdated)
	}
	if s.stalledSince = cmp.Or(s.stalledSince, a.Sched.Now()); !stalled || record.GetTerm() != s.term {
		s.stalledSince = time.Time{}
	}
	switch {
	case s.episode == nil:
	case record.GetTerm() != s.term:
		*s.episode, s.retries = *newEpisode(a.Sched), retries{} // whatever is suspected now is a new matter
	case s.verdict.Outcome <= fault.Slow && verdict.Outcome > s.verdict.Outcome:
		*s.episode = *newEpisode(a.Sched) // the turns start again, at the new pace
	}
	if record.GetTerm() != s.term {
		s.noteTerm(record)
	}
	s.verdict = verdict
	if s.episode != nil {
		s.changed.Broadcast()
	} else if verdict.Outcome != fault.Whole {
		s.episode, s.retries = newEpisode(a.Sched), retries{}
		a.Sched.Go(s.work)
	}
}

// work inspects the shard, and changes its term if need be, until nothing is suspected.
func (s *shardWatch) work() {
	var place pace.Permit
	defer place.Leave()
	for s.verdict.Outcome != fault.Whole {
		wait := s.step(&place)
		if wait == nil {
			s.episode.noteWait(s.agent.Sched.Now(), repair.StepTurn)
			continue
		}
		if place.Leave(); s.queued() == nil {
			s.ticket.Leave()
		}
		if s.episode.pause = *wait; wait.length > 0 && s.verdict.Outcome != fault.Whole {
			s.agent.delay.Rest(&s.changed, wait.length)
		}
		s.episode.noteWait(s.agent.Sched.Now(), s.episode.cause())
	}
	s.ticket.Leave()
	s.episode, s.retries, s.ticket, s.lines = nil, nil, nil, nil
}

// announcement leaves a term that has only just begun a moment to be announced. Its record often reaches a cell first,
// and a look or a repair that crossed the announcement would only repeat its work.
func (s *shardWatch) announcement() *pause {
	if !s.sawTermBegin {
		return nil
	}
	return until(s.learned.Add(s.agent.Timing.Crossing()), s.agent.Sched.Now(), api.Wait_WAIT_NONE, "the announcement of the new term")
}

// settling is how much longer the shard's second agent leaves a new term alone. Its members' states change several times in
// quick succession, and the second agent, whose turn comes no sooner than this, needs to hear only the last.
func (s *shardWatch) settling() time.Duration {
	if !s.sawTermBegin || len(s.before) == 0 {
		return 0
	}
	return s.agent.Timing.Settling() - s.agent.Sched.Now().Sub(s.learned)
}

// rest is the pause before an inspection that would show nothing new, or nothing that could be acted on.
func (s *shardWatch) rest() *pause {
	a, e := s.agent, s.episode
	switch {
	case s.evidenceAt.After(s.inspected) || s.inspected.Before(e.since):
		return nil
	case e.pause.wait == api.Wait_WAIT_GLOBAL_STORE && !a.globalUp:
		return until(s.inspected.Add(a.Timing.LongestPoll()), a.Sched.Now(), e.pause.wait, e.pause.reason)
	case s.record() == nil && e.pause.wait == api.Wait_WAIT_REPLICAS:
		// The cell whose replica is the last to start sees that for itself.
		return until(s.inspected.Add(min(s.inspected.Sub(e.since), a.Timing.LongestPoll())), a.Sched.Now(), e.pause.wait, e.pause.reason)
	case s.verdict.Outcome.Chronic():
		// Every shard may be slow at once, and looking must not add to their load.
		interval := min(max(s.inspected.Sub(e.since)/8, a.Timing.Stagger()), a.Timing.ChronicPoll())
		interval = a.delay.PollAfter(interval, e.since)
		return until(s.inspected.Add(interval), a.Sched.Now(), e.pause.wait, e.pause.reason)
	}
	return nil
}

// step judges the shard once, and acts if it may. It returns nil if it had to
// queue for its permit, which it then holds.
func (s *shardWatch) step(place *pace.Permit) *pause {
	a, e := s.agent, s.episode
	if p := firstClosed(s.queued, s.announcement, s.awaitTurn); p != nil {
		return p
	}
	if p := s.rest(); p != nil && !place.Held() {
		return p
	}
	// Of a backlog, only those that can be acted on are inspected, since a look from before a queue is of no use after it.
	if e.pause.wait == api.Wait_WAIT_GLOBAL_STORE && a.globalUp && s.verdict.Outcome == fault.Leaderless && !e.takeAtOnce(place, a.deferrals) {
		return nil
	}
	if s.inspected.Before(e.since) {
		s.headStart = s.lockAhead()
	}
	now, back, request := a.Sched.Now(), a.globalBack, &api.StatusRequest{}
	if s.verdict.Outcome.Chronic() {
		request = glance()
	}
	age := min(now.Sub(e.since), now.Sub(s.evidenceAt))
	s.inspected = now
	// A look that fails just after the global store's return must be repeated as soon as one just after the fault.
	waited := min(age, now.Sub(back))
	timeout, again := max(age, a.Timing.Turn/2), min(max(waited/10, firstInspection), a.Timing.RoundTrip)
	again = a.delay.PollAfter(again, now.Add(-waited))
	if !s.verdict.Pressing() {
		timeout = max(timeout, a.Timing.Answer()) // its links may be what is slow
	}
	if s.saysSilent() {
		s.askPrimaryHost()
		request.VerdictWaitMs = uint32(a.Timing.Verdict().Milliseconds())
		timeout += a.Timing.Verdict()
	}
	seen := a.inspector.inspect(s.name, request, min(timeout, a.Timing.Answer())+s.slack(), nil)
	finding, wait := s.choose(seen, again)
	if wait == nil && seen.outdated {
		return &pause{}
	}
	if wait == nil && (seen.mayHavePassed(finding) || finding.Name == fault.DatabaseDown && a.Sched.Now().Sub(now) > a.Timing.Turn) {
		if !seen.freshSilence(a.Sched.Now().Sub(now)) {
			if seen = s.recheck(seen); seen.outdated {
				return &pause{}
			}
		}
		starved := s.awaitStarvedPrimary(seen)
		// Nothing may yield between this choice and the attempt, or a hold or a mode could arrive unseen.
		finding, wait = s.choose(seen, again)
		wait = cmp.Or(wait, starved)
	}
	if wait != nil {
		return wait
	}
	if back != a.globalBack {
		return &pause{} // the store came back meanwhile, so turns start again
	}
	plan := a.planner(seen).For(finding)
	switch {
	case seen.Record == nil && s.ticket.Left():
		s.ticket = a.bootstraps.Take(a.hostsOf(plan.Involved()...), &s.changed)
		return s.queued()
	case seen.Record == nil || plan.Elective:
		place.Leave()
	case !e.takeAtOnce(place, a.failovers):
		return nil
	}
	e.pause = pause{}
	if wait = s.changeTerm(seen, finding, plan); wait.wait == api.Wait_WAIT_REPLICAS {
		wait.length = max(again, a.Timing.Turn)
	}
	return wait
}

// mayHavePassed reports whether a fault is worth a second look before it is acted on. A silence may
// have ended, and a primary's ailment may have passed while a silent member was waited for.
func (seen *inspection) mayHavePassed(finding *fault.Finding) bool {
	ailment := finding.Remedy == fault.Move || finding.Remedy == fault.Renew && finding.Patience > 0
	return ailment || seen.onSilence() && finding.Down
}

// recheck inspects the shard with fresh evidence, so that a primary which can be reached again stays.
// A far one takes its followers long to try.
func (s *shardWatch) recheck(earlier *inspection) *inspection {
	leads := (*inspection).primaryHeard
	request := &api.StatusRequest{Recheck: true, PrimaryAnswers: leads(earlier)}
	if leads(earlier) {
		request.RoundTripMicros = uint32(s.agent.inspector.answersWithin(earlier.asked, 0).Microseconds() / 2)
	}
	seen := s.agent.inspector.inspect(s.name, request, s.agent.Timing.Change()+s.agent.Timing.Answer()+earlier.Slack(), earlier)
	if leads(seen) && !leads(earlier) {
		return s.recheck(seen) // a cut may have just healed, after the followers' last tries
	}
	return seen
}

// choose returns the first fault that can be acted on now, or else what the first of all waits for.
func (s *shardWatch) choose(seen *inspection, again time.Duration) (*fault.Finding, *pause) {
	if s.record().GetTerm() != s.term {
		s.judge() // the time that a fault has stood in one term says nothing of the next
	}
	e, now := s.episode, s.agent.Sched.Now()
	if applied := seen.Answers[seen.Record.GetPrimary()].GetAppliedIndex(); applied > e.applied {
		// It has had a write quorum between two looks, so its followers are being repaired, and have only broken again.
		if e.applied = applied; s.retries[fault.FollowersUnrepaired] != nil {
			s.retries[fault.FollowersUnrepaired].present = time.Time{}
		}
	}
	// On a lossy link, a missed answer would start each fault's patience again. Only a short one can afford that.
	s.retries.seeSome(now, seen.findings, func(c *retryState) bool {
		return len(seen.Answers) < len(seen.asked) && seen.StalledFor > 0 && max(seen.StalledFor, c.entry.Patience) > s.agent.Timing.LongStall()
	})
	if promised := repair.Answers(seen.Answers).Promised(); promised > s.promised {
		s.promised, e.locked = promised, time.Time{} // the lock's holder is advancing
	}
	// A term change that is under way may yet fail for want of the silent.
	if seen.Serving() || len(seen.findings) == 0 && !seen.Changing() || e.far == nil {
		e.far = map[string]*farMember{}
	}
	e.answered, e.changing = max(e.answered, len(seen.Answers)), seen.Changing()
	s.askFarHosts(seen)
	if len(seen.Answers) == 0 || s.wasReferred() {
		s.findFarStandIns(seen)
	}
	s.healing.note(seen, s.inspected, now, s.agent.Timing)
	if len(seen.findings) == 0 || seen.Record != s.record() {
		e.see(nil, now)
		e.locked = time.Time{}
		if idle, _ := seen.OpenIdle(); seen.Changing() {
			// The next look comes no later than the term may be abandoned.
			again = min(again, max(s.agent.Timing.Abandoned()+seen.DiskAllowance()-idle, s.agent.Timing.Turn))
		}
		return nil, &pause{length: again}
	}
	var first *pause
	outage, moving, findings := false, false, s.retries.inTurn(seen.findings)
	if repair.Abandoned(seen.Record, s.promised) > 1 || e.blocked {
		// Term changes keep failing on these answers, or need more than a plan can know, so a hung member's is worth getting.
		slices.SortStableFunc(findings, func(x, y *fault.Finding) int { return shard.Prefer(x.Remedy == fault.Revive, y.Remedy == fault.Revive) })
	}
	for _, finding := range findings {
		// While the shard has no primary, only a missing answer is worth getting by other means.
		// Nor is the cohort of a shard that does not serve changed just before the move that would cure it.
		if outage && finding.Remedy != fault.Revive || moving && finding.Remedy == fault.ChangeCohort {
			continue
		}
		wait := s.obstacle(seen, finding, again)
		if wait == nil {
			e.see(finding, now)
			return finding, nil
		}
		if finding.Remedy == fault.None {
			// Measurements come in unannounced, and may soon show a member that would do better.
			wait.length = min(wait.length, max(5*again, s.agent.Timing.Turn))
		}
		moving = moving || finding.Remedy == fault.Move && wait.wait == api.Wait_WAIT_NONE && !seen.Serving()
		if first == nil {
			first = wait
		}
		first.length = min(first.length, wait.length)
		if outage = outage || finding.Down; finding.Down && wait.wait != api.Wait_WAIT_REPLICAS {
			break
		}
	}
	e.see(seen.findings[0], now)
	return nil, first
}
