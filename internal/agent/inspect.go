package agent

import (
	"slices"
	"time"

	"cellmend/api"
	"cellmend/internal/fault"
	"cellmend/internal/repair"
	"cellmend/internal/shard"
)

// stragglers is how long an inspection that has seen enough waits for the rest,
// since only a replica that answered can be fenced, or chosen.
const stragglers = 5 * time.Millisecond

// shortestInspection is the least time that an inspection allows for answers.
const shortestInspection = 50 * time.Millisecond

// inspection is step 0 of a term change: a shard as its replicas describe it now.
type inspection struct {
	fault.Shard
	name    string
	asked   []*api.Member
	errors  map[string]error
	finding *fault.Finding
}

// lacksOnlySilentPrimary reports whether all have answered but a primary that one of them calls silent.
func (seen *inspection) lacksOnlySilentPrimary() bool {
	others := without(seen.asked, seen.Record.GetPrimary())
	return shard.Count(others, func(id string) bool { return seen.Answers[id] == nil }) == 0 &&
		shard.Count(others, func(id string) bool { return seen.Answers[id].GetContact() == api.Contact_CONTACT_SILENT }) > 0
}

// unwanted reports whether an operator wants no primary where the record's is.
func (a *Agent) unwanted(record *api.Record, spec *api.Spec) bool {
	primary := shard.Primary(record)
	return primary != nil && (repair.Drained(a.holds(), primary) || repair.NeverPromoted(spec, primary))
}

// inspect asks a shard's few replicas, and reads nothing from any store. If
// hurried, it returns as soon as the answers allow a failover.
func (a *Agent) inspect(name string, timeout time.Duration, hurried bool, others ...*api.Member) *inspection {
	window := a.inspections
	if a.Directory.Record(name) == nil {
		window = a.searches
	}
	leave, start := window.enter(), a.Sched.Now()
	seen := &inspection{name: name}
	seen.Record, seen.Spec, seen.Local = a.Directory.Record(name), a.Directory.Spec(name), a.Directory.Replicas(name)
	seen.asked = repair.Union(seen.Record.GetCohort(), repair.Members(seen.Local), others)
	if seen.Spec.GetGeneration() > seen.Record.GetGeneration() || seen.Record == nil {
		seen.asked = repair.Union(seen.asked, seen.Spec.GetCohort())
	}
	if s := a.shards[name]; s != nil {
		seen.GivenUp = s.givenUp
	}
	round := a.Ask(name, seen.asked, timeout)
	seen.Answers, seen.errors = round.Answers, round.Errors
	classify := func() {
		seen.Record = round.Answers.Newest(seen.Record)
		seen.Drained = a.unwanted(seen.Record, seen.Spec)
		primary := a.shards[name].replica(seen.Record.GetPrimary())
		// The host's word may be from before the run that the record names was started.
		seen.PrimaryExited = primary != nil && primary.stopped() &&
			shard.Synced(seen.Record, seen.Record.GetPrimary(), primary.process.GetPromise().GetBootId())
		seen.finding = a.faults.OfShard(&seen.Shard)
	}
	enough := func() bool {
		if classify(); !hurried || seen.finding == nil || !seen.finding.Down {
			return false
		}
		wish := a.wish(seen)
		_, blocked := wish.Plan(seen.Answers)
		return blocked == nil
	}
	decided := round.Await(min(timeout, shortestInspection), enough)
	// Followers find a primary silent up to a heartbeat apart, so for that long
	// they are asked again, and it is not waited for.
	if !decided && (!hurried || timeout >= lastInspection || !seen.lacksOnlySilentPrimary()) {
		decided = round.Await(timeout-a.Sched.Now().Sub(start), enough)
	}
	if a.Sched.Now().Sub(start) < timeout {
		leave() // after a timeout, its dials go on
	}
	if decided {
		round.Linger(stragglers)
	}
	classify()
	if seen.Record != nil {
		a.Directory.Learn(seen.Record)
		if known := a.Directory.Record(name); known.GetTerm() == seen.Record.GetTerm() {
			seen.Record = known
		}
	}
	return seen
}

// baseWish asks for a new term, and nothing else.
func (a *Agent) baseWish(seen *inspection, cause string) repair.Wish {
	return repair.Wish{Shard: seen.name, Record: seen.Record, Spec: seen.Spec, Holds: a.holds(), Cause: cause, Elective: seen.Serving()}
}

// wish turns a shard-wide fault's remedy into the record to ask for.
func (a *Agent) wish(seen *inspection) repair.Wish {
	finding, record := seen.finding, seen.Record
	wish := a.baseWish(seen, finding.Name)
	counts := !finding.Ordered && !finding.Down || finding.Name == fault.AbandonedTerm
	if age := a.Sched.Wall().Sub(time.UnixMilli(record.GetCommittedUnixMs())); age.Abs() < streakWindow && counts {
		wish.Streak = record.GetStreak() + 1
	}
	switch finding.Remedy {
	case fault.Depose:
		// Only a drain orders this, and another drained primary would be deposed in turn.
		wish.Depose, wish.Evacuate = true, finding.Ordered
	case fault.Renew, fault.ChangeTeam:
		wish.Prefer = record.GetPrimary()
	default:
	}
	if finding.Down && finding.Remedy != fault.Renew {
		wish.Elective = false
	}
	if record == nil || finding.Remedy == fault.ChangeTeam {
		wish.Team = nextTeam(seen)
	}
	return wish
}

// nextTeam is the cohort and policy that a new spec asks for, or else the
// record's with a replica that is ready to join.
func nextTeam(seen *inspection) *repair.Team {
	if spec := seen.Spec; seen.Record == nil || spec.GetGeneration() > seen.Record.GetGeneration() {
		return &repair.Team{Cohort: withReplacements(seen, spec.GetCohort()), Policy: spec.GetPolicy(), Generation: spec.GetGeneration()}
	}
	team := repair.TeamOf(seen.Record)
	if joiner := seen.Joiner(); joiner != nil {
		team.Replaced = joiner.GetReplaces()
		team.Cohort = append(without(team.Cohort, team.Replaced), joiner.GetMember())
	}
	return team
}

// withReplacements follows a replacement that overtook a new spec, which would
// otherwise wait for the retired replica for ever. Only its own cell knows of it.
func withReplacements(seen *inspection, cohort []*api.Member) []*api.Member {
	wanted := &api.Record{Cohort: cohort}
	for _, reg := range seen.Local {
		old := reg.GetReplaces()
		gone := shard.Member(seen.Record, old) == nil && seen.Answers[old] == nil
		if gone && shard.Member(wanted, old) != nil && shard.Member(wanted, reg.GetMember().GetId()) == nil {
			wanted.Cohort = append(without(wanted.Cohort, old), reg.GetMember())
		}
	}
	return wanted.Cohort
}

func without(members []*api.Member, ids ...string) []*api.Member {
	return slices.DeleteFunc(slices.Clone(members), func(m *api.Member) bool { return slices.Contains(ids, m.GetId()) })
}
