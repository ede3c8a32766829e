package repair

import (
	"slices"

	"cellmend/api"
	"cellmend/internal/fault"
	"cellmend/internal/shard"
)

// Prospect is what becomes of a shard when some of its replicas are lost.
type Prospect string

// The prospects.
const (
	GoesOn    Prospect = "goes on"
	FailsOver Prospect = "fails over"
	Stops     Prospect = "stops"
)

// Prospects judges the loss of some members of a shard whose others are healthy.
func Prospects(record *api.Record, spec *api.Spec, holds Holds, lost func(*api.Member) bool) Prospect {
	answers := Answers{}
	for _, m := range record.GetCohort() {
		if !lost(m) {
			answers[m.GetId()] = &api.Status{Proven: true, HasClientData: true}
		}
	}
	if shard.HasQuorum(record, answers.has) {
		return GoesOn
	}
	if feasible, _ := CouldChangeTerm(record, spec, holds, answers, nil); !feasible || answers.has(record.GetPrimary()) {
		return Stops // a primary is not deposed because its followers are gone
	}
	return FailsOver
}

// UndoesDrain returns a drained replica that a plan would take into the cohort, if the shard could then
// no longer do without the places that are drained. Those may be switched off at any moment.
func (p Planner) UndoesDrain(plan *Plan) *api.Member {
	next, _ := plan.Next(p.Answers)
	joins := slices.IndexFunc(next.GetCohort(), func(m *api.Member) bool { return plan.joins(m) && Drained(p.Holds, m) })
	off := func(m *api.Member) bool { return Drained(p.Holds, m) || p.Answers[m.GetId()] == nil }
	if joins < 0 || !plan.Elective || Prospects(next, p.Spec, p.Holds, off) != Stops || Prospects(p.Record, p.Spec, p.Holds, off) == Stops {
		return nil
	}
	return next.GetCohort()[joins]
}

// CouldChangeTerm reports whether some answers would allow a new term, and whether they would with no wait
// for a whole copy. For a shard that a reopening has exposed, everyone lists all of its replicas.
func CouldChangeTerm(record *api.Record, spec *api.Spec, holds Holds, answers Answers, everyone []*api.Member) (feasible, atOnce bool) {
	plan := Planner{Shard: &fault.Shard{Record: record, Spec: spec, Answers: answers}, Holds: holds}.Elect()
	plan.everyone = everyone
	return plan.allows(answers.Fenceable()), plan.allowsAtOnce(answers.Fenceable())
}
