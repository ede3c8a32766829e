package repair

import (
	"fmt"
	"maps"
	"slices"

	"cellmend/api"
	"cellmend/internal/fault"
	"cellmend/internal/shard"
)

// Waiver is an operator's order to go on without some answers, from one record.
//
// With full cover a term change may leave out any slow or failing replica, since the rest hold every acknowledged write.
// Under a waiver any one replica may have the last copy of a write. So all that answer are fenced, and the longest log is kept.
type Waiver struct {
	Term uint64
	// Replicas may also name cells, whose stores need then not list the shard's replicas.
	Replicas []string
	// Keep is where the longest log ended that the operator was shown, and Shown lists the replicas that answered then.
	Keep  shard.Position
	Shown []*api.Member
	// Lossless says that the operator was told that nothing would be lost, so the answers must cover the record after all.
	Lossless bool

	// staying lists those of Replicas that answer and can be fenced. They vouch for nothing, but keep their places and their logs.
	staying []string
	// answering lists every replica that answered step 0.
	answering []*api.Member
	// newCohort is set if the next cohort is a site's or a spec's, in which the waived have no place to return to.
	newCohort bool
}

// NewWaiver converts from the wire. It returns nil for nil.
func NewWaiver(w *api.Waiver) *Waiver {
	if w == nil {
		return nil
	}
	return &Waiver{Term: w.GetTerm(), Replicas: w.GetReplicas(), Keep: shard.PositionOf(w.GetKeep()), Shown: w.GetShown()}
}

// waives reports whether the term change needs no trustworthy answer from a replica, or from a cell's store.
func (w *Waiver) waives(id string) bool { return w != nil && slices.Contains(w.Replicas, id) }

// expels reports whether a replica leaves the cohort, to return only by reseed.
func (w *Waiver) expels(id string) bool { return w.waives(id) && !slices.Contains(w.staying, id) }

func (w *Waiver) endsPlaces() bool { return w != nil && w.newCohort }

// standing judges a member's answer, if it has one. A waived replica vouches for no one: the rest of each write quorum must still answer.
func (w *Waiver) standing(record *api.Record, answers Answers, id string) shard.Standing {
	if w != nil && w.Lossless {
		return shard.StandingOf(answers[id])
	}
	if w.expels(id) || w.waives(id) && answers.has(id) {
		return shard.Unproven
	}
	return shard.StandingAmong(record, answers, id)
}

// hear raises what must be kept to the end of a replica's log.
func (w *Waiver) hear(answer *api.Status) {
	if w != nil && w.Keep.Before(position(answer)) {
		w.Keep = position(answer)
	}
}

// keptBy reports whether one of the answers has all that must be kept.
func (w *Waiver) keptBy(answers Answers) bool { return w == nil || !answers.longest().Before(w.Keep) }

// shortfall explains that it has not, naming the replicas that were seen to have more.
func (w *Waiver) shortfall(usable, seen Answers) *Blocked {
	b := &Blocked{Why: fmt.Sprintf("a log that answered ends at %s, and those that can be copied now end at %s. "+
		"Run the command again; to give up the log of a replica that answers, hold it and stop it first", w.Keep, usable.longest())}
	for _, id := range slices.Sorted(maps.Keys(seen)) {
		if usable.longest().Before(position(seen[id])) {
			b.Awaited = append(b.Awaited, id)
		}
	}
	return b
}

// hearWaiver adds step 0's answers to an operator's order. It fails if they lack a log that the operator was shown.
func (p Planner) hearWaiver(order *Waiver, asked []*api.Member) (*Waiver, error) {
	answers := Answers(p.Answers)
	w := &Waiver{Term: order.Term, Replicas: order.Replicas, Keep: order.Keep, answering: answers.of(asked)}
	for _, m := range w.answering {
		a := answers[m.GetId()]
		if w.hear(a); w.waives(m.GetId()) && (a.GetDisk() == api.Disk_DISK_OK || a.GetDisk() == api.Disk_DISK_DAMAGED) {
			w.staying = append(w.staying, m.GetId())
		}
	}
	switch {
	case !w.keptBy(answers.Fenceable()):
		return nil, api.Refuse(api.Code_CODE_UNAVAILABLE, "nothing was changed: %v", w.shortfall(answers.Fenceable(), answers))
	case w.Keep == shard.Position{}:
		return nil, api.Refuse(api.Code_CODE_UNAVAILABLE, "no replica of %s that answers has a log to go on from", p.Record.GetShard())
	}
	return w, nil
}

// Waive plans a failover without some replicas' answers. asked lists every replica that is known, member or not.
// The survivors may be too few for a write quorum, so others join until there is one. If the record's policy
// allows none among them, a newer spec's is used.
func (p Planner) Waive(order *Waiver, asked []*api.Member) (*Plan, error) {
	w, err := p.hearWaiver(order, asked)
	if err != nil {
		return nil, err
	}
	plan, team := p.amongSurvivors(w, asked), p.specTeam()
	if team == nil || shard.Count(team.Cohort, w.expels) > 0 || plan.allows(p.Answers) {
		return plan, nil
	}
	whole := *w
	whole.newCohort = true
	bySpec := p.begin(command(shard.WaivedCause, fault.Elect), false, team)
	if bySpec.Waiver = &whole; bySpec.allows(p.Answers) {
		return bySpec, nil
	}
	return plan, nil
}

func (p Planner) amongSurvivors(w *Waiver, asked []*api.Member) (plan *Plan) {
	answers := Answers(p.Answers)
	expelled := slices.DeleteFunc(slices.Clone(w.Replicas), func(id string) bool { return !w.expels(id) })
	team := p.presentTeam()
	team.Cohort = Without(team.Cohort, expelled...)
	if len(team.Cohort) < len(p.Record.GetCohort()) {
		team.Reason = "the waived replicas leave the cohort"
	}
	asked = withoutFormer(p.Record, asked, p.Registered) // such a one may still give its log
	for others := Without(answers.Fenceable().of(asked), expelled...); ; others = others[1:] {
		plan = p.begin(command(shard.WaivedCause, fault.Elect), false, team)
		if plan.Waiver = w; len(others) == 0 || plan.allows(answers) {
			return plan
		}
		team.Cohort = Union(team.Cohort, others[:1])
	}
}
