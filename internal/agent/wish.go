package agent

import (
	"slices"

	"cellmend/api"
	"cellmend/internal/fault"
	"cellmend/internal/repair"
	"cellmend/internal/shard"
)

// baseWish asks for a new term, and nothing else.
func (a *Agent) baseWish(seen *inspection, cause string) repair.Wish {
	return repair.Wish{
		Shard: seen.name, Record: seen.Record, Spec: seen.Spec, Holds: a.holds(),
		Cause: cause, Elective: seen.Serving(), Promised: seen.HungTerm, Allowance: seen.DiskAllowance(),
	}
}

// wish turns a shard-wide fault's remedy into the record to ask for.
func (a *Agent) wish(seen *inspection, finding *fault.Finding) repair.Wish {
	record, wish := seen.Record, a.baseWish(seen, finding.Name)
	// Term changes away from a primary that still answers, and those that clear up after a failed one, form a streak.
	counts := !finding.Ordered && !finding.Down && finding.Name != fault.Exposed || finding.Name == fault.AbandonedTerm
	if seen.TermAge < a.Timing.Relapse() && counts {
		wish.Streak = record.GetStreak() + 1
	}
	wish.Avoid, wish.Among, wish.Severed = finding.Suspect, finding.Leaders, finding.Name == fault.CutOff
	again := seen.TermAge < a.Timing.Steady() && (record.GetCause() == finding.Name || record.GetCause() == fault.AbandonedTerm)
	wish.Rotate = again && (wish.Severed || finding.Remedy == fault.Move)
	if record.GetCause() == fault.AbandonedTerm {
		wish.Skip = int(record.GetStreak()) // that cure keeps the primary, so the turn would not move on
	}
	if primary := seen.Answers[record.GetPrimary()]; finding.Suspect && primary != nil && primary.GetRecord().GetTerm() < record.GetTerm() {
		wish.Avoid, wish.Prefer = false, record.GetPrimary() // it was never told to lead, so it has not failed to
	}
	switch finding.Remedy {
	case fault.Depose:
		// Only a drain orders this, and another drained primary would be deposed in turn.
		wish.Depose, wish.Evacuate = true, finding.Ordered
	case fault.Renew, fault.ChangeCohort:
		wish.Prefer = record.GetPrimary()
	default:
	}
	if finding.Down && finding.Remedy != fault.Renew || finding.Remedy == fault.Move {
		wish.Elective = false
	}
	if record == nil || finding.Remedy == fault.ChangeCohort {
		wish.Team, wish.Severed = nextTeam(seen, finding.Ordered), record != nil
		wish.Elective = wish.Elective || seen.Followed()
	}
	// A change that can wait keeps a primary that serves, unless that is to leave the cohort or must not lead.
	stays := wish.Team == nil || shard.Member(&api.Record{Cohort: wish.Team.Cohort}, record.GetPrimary()) != nil
	wish.Insist = finding.Name == fault.Exposed || finding.Remedy == fault.ChangeCohort && !finding.Ordered && stays && !seen.Drained && seen.Serving()
	return wish
}

// nextTeam is the cohort and policy that a new spec asks for, or else the
// record's with a replica that is ready to join.
func nextTeam(seen *inspection, bySpec bool) *repair.Team {
	if spec := seen.Spec; bySpec {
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
// otherwise wait for the lost replica for ever. Only its own cell knows of it.
func withReplacements(seen *inspection, cohort []*api.Member) []*api.Member {
	wanted := &api.Record{Cohort: cohort}
	for _, reg := range seen.Local {
		id, old := reg.GetMember().GetId(), reg.GetReplaces()
		gone := shard.Member(seen.Record, old) == nil && (seen.Answers[old] == nil || slices.Contains(seen.Failing, old))
		usable := shard.Member(seen.Record, id) != nil || seen.Answers[id] != nil && !slices.Contains(seen.Failing, id)
		if gone && usable && shard.Member(wanted, old) != nil && shard.Member(wanted, id) == nil {
			wanted.Cohort = append(without(wanted.Cohort, old), reg.GetMember())
		}
	}
	return wanted.Cohort
}
