package agent

import (
	"maps"
	"slices"
	"time"

	"cellmend/api"
	"cellmend/internal/agent/pace"
	"cellmend/internal/fault"
	"cellmend/internal/repair"
	"cellmend/internal/shard"
)

// stragglers is the least that an inspection which has seen enough waits for the
// rest, since only a replica that answered can be fenced, or chosen.
const stragglers = 5 * time.Millisecond

// inspector asks a shard's replicas in all cells how they are, and has their answers classified.
type inspector struct {
	agent *Agent
	// inspections admits the questions about shards that may be down, rollCalls those about shards that only lack a member, and checkUps the rest.
	inspections, rollCalls, checkUps *pace.Window
	// farthest holds, by cell, how long its replicas have lately taken to answer.
	farthest map[string]time.Duration
}

func newInspector(a *Agent) *inspector {
	window := func(places int) *pace.Window { return pace.NewWindow(a.Sched, a.delay, places) }
	return &inspector{a, window(maxInspections), window(maxRollCalls), window(maxCheckUps), map[string]time.Duration{}}
}

// inspection is step 0 of a term change: a shard as its replicas describe it now.
type inspection struct {
	fault.Shard
	name     string
	asked    []*api.Member
	errors   map[string]error
	findings []*fault.Finding
	// outdated: the answers may be old, since a recheck waited in vain for a replica that had just answered, or one brought a newer record.
	outdated bool
}

// glance asks for a status without the primary's taking that as a reason to hurry its spare followers.
func glance() *api.StatusRequest { return &api.StatusRequest{WaitMs: 1} }

// noteDistance keeps the longest that a cell's replicas have lately taken to answer.
func (in *inspector) noteDistance(from *api.Member, took time.Duration) {
	usual := in.farthest[from.GetCell()]
	in.farthest[from.GetCell()] = max(took, usual-usual/8)
}

// answersWithin is how long to wait for members, so that a far one is not left out.
func (in *inspector) answersWithin(members []*api.Member, least time.Duration) time.Duration {
	a := in.agent
	for _, m := range members {
		least = max(least, 2*in.farthest[m.GetCell()])
	}
	return min(least, a.Timing.FirstAnswer())
}

// lacksOnlySilentPrimary reports whether all have answered but a primary that one of them calls silent.
func (seen *inspection) lacksOnlySilentPrimary() bool {
	others := repair.Without(seen.asked, seen.Record.GetPrimary())
	return shard.Count(others, func(id string) bool { return seen.Answers[id] == nil }) == 0 && seen.onSilence()
}

// onSilence reports whether some member's word that the primary is silent is part of the evidence.
func (seen *inspection) onSilence() bool { return seen.reports(api.Contact_CONTACT_SILENT) }

// freshSilence reports whether a recheck would only say the same again: the primary is still silent,
// every other member has just given it a last chance, and the inspection, which took so long, was quick.
func (seen *inspection) freshSilence(took time.Duration) bool {
	others := repair.Without(seen.Record.GetCohort(), seen.Record.GetPrimary())
	return took < 2*seen.Timing.Turn && seen.Answers[seen.Record.GetPrimary()] == nil &&
		shard.Count(others, func(id string) bool { return seen.Answers[id].GetSilenceFresh() }) == len(others)
}

// primaryHeard reports whether the primary says that it leads, to the agent or to a member that has no doubt of it.
func (seen *inspection) primaryHeard() bool {
	return seen.Answers[seen.Record.GetPrimary()].GetLeading() || shard.Count(seen.Record.GetCohort(), func(id string) bool {
		a := seen.Answers[id]
		return a.GetStreaming() && a.GetContact() == api.Contact_CONTACT_OK && !a.GetPrimaryDoubted() && a.GetRecord().GetTerm() == seen.Record.GetTerm()
	}) > 0
}

func (seen *inspection) reports(contact api.Contact) bool {
	return shard.Count(seen.asked, func(id string) bool { return seen.Answers[id].GetContact() == contact }) > 0
}

// unwanted reports whether an operator wants no primary where the record's is.
func (a *Agent) unwanted(record *api.Record, spec *api.Spec) bool {
	primary := shard.Primary(record)
	return primary != nil && (repair.Drained(a.holds(), primary) || repair.NeverPromoted(spec, record.GetHeirs(), record.GetSite(), primary))
}

// prepare begins an inspection, with the replicas to ask. It reads nothing from any store.
func (in *inspector) prepare(name string, others []*api.Member) *inspection {
	a := in.agent
	seen := &inspection{name: name}
	seen.Record, seen.Spec, seen.Registered = a.Directory.Record(name), a.Directory.Spec(name), a.Directory.Replicas(name)
	if s := a.shards[name]; s != nil && s.episode != nil {
		seen.Registered = slices.Concat(seen.Registered, s.episode.farStandIns)
	}
	seen.Timing, seen.Epoch = a.Timing, a.Global.Epoch()
	seen.asked = repair.Union(seen.Record.GetCohort(), repair.Members(seen.Registered), others, joining(seen.Record, seen.Spec))
	return seen
}

// windowFor keeps the questions about shards that may be down apart from those that can wait.
// When a cell is lost or the fleet is slow, those are asked of every shard at once, and each waits out a silent member.
func (in *inspector) windowFor(name string) *pace.Window {
	a := in.agent
	switch s := a.shards[name]; {
	case a.Directory.Record(name) == nil:
		return a.dials
	case s == nil || s.verdict.Pressing():
		return in.inspections
	case s.verdict.Outcome == fault.Incomplete:
		return in.rollCalls
	default:
		return in.checkUps
	}
}

// inspectAll waits for every replica, for an operator. A silent one is waited for no longer than its cell's distance calls for.
func (in *inspector) inspectAll(name string, least time.Duration, others ...*api.Member) *inspection {
	a := in.agent
	defer in.inspections.Enter()()
	seen := in.prepare(name, others)
	if slices.ContainsFunc(seen.asked, func(m *api.Member) bool { _, known := in.farthest[m.GetCell()]; return !known }) {
		least = a.Timing.FirstAnswer()
	}
	round := a.Ask(name, seen.asked, a.Timing.FirstAnswer())
	round.Linger(in.answersWithin(seen.asked, least))
	for _, m := range seen.asked {
		in.farthest[m.GetCell()] += 0 // a cell that is silent has been given its time
	}
	return in.conclude(seen, round)
}

// inspect asks a shard's few replicas, and returns as soon as their answers allow a failover.
// After an earlier inspection, it waits long only for the replicas that answered that.
func (in *inspector) inspect(name string, request *api.StatusRequest, least time.Duration, earlier *inspection) *inspection {
	a := in.agent
	leave := func() {}
	if earlier == nil { // a second look must not queue until its first is old
		leave = in.windowFor(name).Enter()
	}
	start := a.Sched.Now()
	seen := in.prepare(name, nil)
	term := seen.Record.GetTerm()
	timeout := max(least, in.answersWithin(seen.asked, 2*a.delay.Usual()))
	request.Heard = append(request.Heard, a.shards[name].marks()...)
	round := a.AskWith(request, name, seen.asked, timeout)
	enough := func() bool {
		if in.classify(seen, round); len(seen.findings) == 0 || !seen.findings[0].Down || seen.findings[0].Remedy == fault.Revive {
			return false
		}
		// A remedy that would keep the primary needs its answer.
		awaited := seen.findings[0].Remedy == fault.Renew && seen.Answers[seen.Record.GetPrimary()] == nil && !seen.lacksOnlySilentPrimary()
		return !awaited && a.planner(seen).For(seen.findings[0]).Suffice(seen.Answers)
	}
	// Followers find a primary silent a little apart, so at first they are asked again, and it is not waited for.
	early := least < a.Timing.RoundTrip
	heardAgain := func() bool {
		return earlier != nil && shard.Count(seen.asked, func(id string) bool { return earlier.Answers[id] != nil && round.Answers[id] == nil }) == 0
	}
	// Nor is it waited for long during another's term change, or this agent might never look between that one's attempts.
	pointless := func() bool { return seen.lacksOnlySilentPrimary() && (early || earlier == nil && seen.Changing()) }
	decided := round.Await(timeout, func() bool { return enough() || pointless() || heardAgain() }) && enough()
	if !decided && (earlier != nil || !early) {
		round.Linger(in.answersWithin(seen.asked, a.Timing.Turn) - a.Sched.Now().Sub(start)) // the others may be back, and far
	}
	took := a.Sched.Now().Sub(start)
	// A primary that some member still reaches may be about to answer.
	if decided && (!seen.lacksOnlySilentPrimary() || seen.reports(api.Contact_CONTACT_OK)) {
		linger := stragglers
		if repair.Abandoned(seen.Record, round.Answers.Promised()) > 0 {
			// The quickest answers were not enough last time, and a replica that rechecks its primary is slow to give one.
			round.Await(timeout-took, func() bool { return earlier == nil || heardAgain() })
			linger = in.answersWithin(seen.asked, a.Timing.Turn)
		}
		if s := a.shards[name]; s != nil && s.deferred() {
			// A member that is left out needs a repair of its own afterwards, and a whole backlog of those would slow the rest.
			round.Await(a.Timing.Stagger(), func() bool { return len(round.Answers) >= s.episode.answered })
		}
		round.Linger(linger)
	}
	if took < timeout {
		leave() // after a timeout, its dials go on
	}
	timedOut := earlier != nil && a.Sched.Now().Sub(start) >= timeout
	if earlier != nil && !decided && !timedOut && took > a.Timing.FirstAnswer() {
		round = in.withFreshPrimary(seen, round)
	}
	in.conclude(seen, round)
	seen.outdated = timedOut || seen.Record.GetTerm() != term
	return seen
}

// withFreshPrimary asks the primary again, if it has answered. A follower that can't reach it keeps a recheck
// waiting for seconds, in which the primary's trouble may pass. If it does not answer now, its first answer stands.
func (in *inspector) withFreshPrimary(seen *inspection, round *repair.Round) *repair.Round {
	a := in.agent
	primary := shard.Primary(seen.Record)
	if round.Answers[primary.GetId()] == nil {
		return round
	}
	round = round.Snapshot()
	again := a.Ask(seen.name, []*api.Member{primary}, a.Timing.Answer())
	again.Linger(a.Timing.Answer())
	maps.Copy(round.Answers, again.Answers)
	return round
}

// classify judges the answers so far, along with what the agent's own watch of the shard shows.
func (in *inspector) classify(seen *inspection, round *repair.Round) {
	a := in.agent
	seen.Answers, seen.errors = round.Answers, round.Errors
	seen.Record = round.Answers.Newest(seen.Record)
	seen.Held, seen.Leaving = nil, nil
	for _, m := range seen.Record.GetCohort() {
		if repair.Holding(a.holds(), seen.name, m) != nil {
			seen.Held = append(seen.Held, m.GetId())
		}
		if repair.Drained(a.holds(), m) {
			seen.Leaving = append(seen.Leaving, m.GetId())
		}
	}
	if s := a.shards[seen.name]; s != nil {
		s.addEvidence(&seen.Shard)
		for _, target := range s.hungFar(seen) {
			noteHung(&seen.Shard, target)
		}
	} else {
		seen.Drained, seen.TermAge = a.unwanted(seen.Record, seen.Spec), a.termAge(&seen.Shard)
	}
	seen.findings = a.faults.OfShard(&seen.Shard)
}

// termAge is for a term whose beginning this agent did not see. It goes by the replica that has had the record for longest.
// Only if none that answers can say does it compare two machines' wall clocks.
func (a *Agent) termAge(seen *fault.Shard) time.Duration {
	var micros uint64
	for _, status := range seen.Answers { // the outcome is the same in any order
		if status.GetRecord().GetTerm() == seen.Record.GetTerm() {
			micros = max(micros, status.GetVitals().GetRecordAgeMicros())
		}
	}
	if micros > 0 {
		return time.Duration(micros) * time.Microsecond
	}
	return a.Sched.Wall().Sub(time.UnixMilli(seen.Record.GetCommittedUnixMs())).Abs()
}

// termAge goes by how long this agent has known of the term wherever it can, since that needs no clock to be right.
func (s *shardWatch) termAge(seen *fault.Shard) time.Duration {
	known := s.agent.Sched.Now().Sub(s.learned)
	switch {
	case s.term == 0:
		return s.agent.termAge(seen)
	case seen.Record.GetTerm() > s.term:
		return 0
	case s.sawTermBegin:
		return known
	}
	return max(known, s.agent.termAge(seen))
}

// addEvidence adds what this cell's hosts have said, and what is known of an open term's holder.
func (s *shardWatch) addEvidence(seen *fault.Shard) {
	primary := s.replica(seen.Record.GetPrimary())
	seen.Drained, seen.Machines, seen.Timing = s.agent.unwanted(seen.Record, seen.Spec), s.agent.verdicts.Of, s.agent.Timing
	seen.TermAge = s.termAge(seen)
	seen.NeighboursSync = s.agent.verdicts.NeighboursSync(shard.Primary(seen.Record).GetHost())
	seen.PrimaryStopped = primary != nil && seen.Answers[seen.Record.GetPrimary()] == nil && (primary.stopped() || primary.lostToken())
	// The host's word may be from before the run that the record names was started.
	seen.PrimaryExited = primary != nil && primary.stopped() &&
		shard.Synced(seen.Record, seen.Record.GetPrimary(), primary.process.GetPromise().GetBootId())
	seen.GivenUp, seen.Hung, seen.HungTerm, seen.Failing = s.givenUp, nil, 0, nil
	if !s.stalledSince.IsZero() && seen.Record.GetTerm() == s.term {
		seen.StalledFor = s.agent.Sched.Now().Sub(s.stalledSince)
	}
	for _, r := range s.replicas {
		id := r.member().GetId()
		if r.failing() {
			seen.Failing = append(seen.Failing, id)
		}
	}
	for _, target := range s.hungHere(seen) {
		noteHung(seen, target)
	}
}

func noteHung(seen *fault.Shard, target repair.Target) {
	seen.Hung, seen.HungTerm = append(seen.Hung, target.Registration.GetMember().GetId()), max(seen.HungTerm, target.Promised.GetTerm())
}

func (in *inspector) conclude(seen *inspection, round *repair.Round) *inspection {
	a := in.agent
	// The round goes on collecting, and what is acted on must be what was judged.
	in.classify(seen, round.Snapshot())
	if seen.Record != nil {
		a.Directory.Learn(seen.Record)
		if known := a.Directory.Record(seen.name); known.GetTerm() == seen.Record.GetTerm() {
			seen.Record = known
		}
	}
	return seen
}
