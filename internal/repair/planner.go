package repair

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"cellmend/api"
	"cellmend/internal/engine/kind"
	"cellmend/internal/fault"
	"cellmend/internal/shard"
	"cellmend/internal/version"
)

// Planner turns a shard's fault, or an operator's command, into a plan. It is a pure function of its fields.
type Planner struct {
	// Shard is the evidence, with the spec.
	*fault.Shard
	// Kind is that of the shard's engine, which words its own objections.
	Kind kind.Kind
	// Holds are those in force.
	Holds Holds
	// Tried lists the members that have lately failed as primary, or failed to become it, the latest last.
	Tried []string
	// Vouched are the runs that an operator's command has vouched for.
	Vouched shard.Vouched
}

// For plans the remedy of a fault. A fault that leaves the shard down takes any team that gives it a write quorum.
func (p Planner) For(f *fault.Finding) *Plan {
	present := p.presentTeam()
	switch {
	case p.Record == nil:
		return p.plan(f, false, p.specTeam())
	case f.Remedy == fault.ChangeCohort && f.Ordered:
		return p.plan(f, p.Serving() || p.Followed(), p.specTeam())
	case f.Remedy == fault.ChangeCohort:
		return p.firstPossible(f, p.Serving() || p.Followed(), p.teamWith(p.Joiners()), p.teamWith(p.StandIns()))
	case f.Down || f.Remedy == fault.Depose && !f.Ordered:
		return p.firstPossible(f, p.Serving() && (!f.Down || f.Remedy == fault.Renew), present, p.teamWith(p.StandIns()), p.specTeam())
	}
	return p.plan(f, p.Serving() && f.Remedy != fault.Move, present)
}

func command(cause string, remedy fault.Remedy, leaders ...string) *fault.Finding {
	return &fault.Finding{Entry: &fault.Entry{Name: cause, Remedy: remedy}, Leaders: leaders}
}

// Elect plans a new term under the best member, for a shard that has no fault.
func (p Planner) Elect() *Plan { return p.plan(command("", fault.Elect), false, p.presentTeam()) }

// Switchover plans a move to a member, or to the best other one if to is empty.
func (p Planner) Switchover(to string) *Plan {
	plan := p.plan(command(fault.Switchover, fault.Depose, strings.Fields(to)...), true, p.presentTeam())
	plan.ordered = true
	return plan
}

// Failover plans a term change at once, to another primary if the present one leads.
func (p Planner) Failover() *Plan {
	remedy := fault.Elect
	if p.Answers[p.Record.GetPrimary()].GetLeading() {
		remedy = fault.Depose
	}
	return p.plan(command(fault.Failover, remedy), false, p.presentTeam())
}

func (p Planner) presentTeam() *Team {
	r := p.Record
	return &Team{Cohort: r.GetCohort(), Policy: r.GetPolicy(), Generation: r.GetGeneration(), Waived: r.GetWaived(), Site: r.GetSite()}
}

// specTeam is nil unless the spec is newer than the record. It has no waived places, since a spec names the whole cohort.
func (p Planner) specTeam() *Team {
	if p.Record != nil && !shard.Pending(p.Record, p.Spec) {
		return nil
	}
	return &Team{Cohort: p.SpecCohort(), Policy: p.Spec.GetPolicy(), Generation: p.Spec.GetGeneration(), Reason: "it has the spec's cohort"}
}

// teamWith gives each joiner its place. It is nil if there is none.
func (p Planner) teamWith(joiners []*api.Registration) *Team {
	if len(joiners) == 0 {
		return nil
	}
	team := p.presentTeam()
	var changes []string
	for _, joiner := range joiners {
		old := joiner.GetReplaces()
		team.Cohort = append(Without(team.Cohort, old), joiner.GetMember())
		team.Waived = slices.DeleteFunc(slices.Clone(team.Waived), func(id string) bool { return id == old || p.madeFor(old, id) })
		changes = append(changes, fmt.Sprintf("%s takes the place of %s", joiner.GetMember().GetId(), cmp.Or(old, "its waived self")))
	}
	team.Reason = strings.Join(changes, ", and ")
	return team
}

// madeFor reports whether a replica was made to take another's place. A waiver can take such a one in while the other stays waived, and that place is then handed on too.
func (p Planner) madeFor(id, original string) bool {
	return slices.ContainsFunc(p.Registered, func(reg *api.Registration) bool {
		return reg.GetMember().GetId() == id && reg.GetReplaces() == original
	})
}

// firstPossible plans for the first team that the answers allow, or else for the first of all.
func (p Planner) firstPossible(f *fault.Finding, elective bool, teams ...*Team) *Plan {
	plan := p.plan(f, elective, teams[0])
	for _, team := range teams[1:] {
		if team != nil && !plan.allows(Answers(p.Answers).Fenceable()) {
			if other := p.plan(f, false, team); other.allows(Answers(p.Answers).Fenceable()) {
				return other
			}
		}
	}
	return plan
}

// plan offers a team, and falls back on the present one.
func (p Planner) plan(f *fault.Finding, elective bool, team *Team) *Plan {
	plan := p.begin(f, elective || f.Remedy == fault.ChangeCohort && p.movesByChoice(team), team)
	if wanted := len(plan.Options); team.Reason != "" && p.Record != nil {
		p.offer(plan, f, p.presentTeam())
		for i := wanted; i < len(plan.Options); i++ {
			plan.Options[i].Fallback = true
		}
	}
	return plan
}

// movesByChoice reports whether a team leaves out a primary that leads and has its write quorum, or would have once
// its followers were mended. That move can wait, so a moment in which none of them streams must not hurry it.
func (p Planner) movesByChoice(team *Team) bool {
	old := p.Record.GetPrimary()
	mendable := shard.HasQuorum(p.Record, func(id string) bool { return fault.WouldAcknowledge(p.Answers[id]) })
	return len(Without(team.Cohort, old)) == len(team.Cohort) && p.Answers[old].GetLeading() && (mendable || p.Followed())
}

func (p Planner) begin(f *fault.Finding, elective bool, team *Team) *Plan {
	plan := &Plan{Shard: cmp.Or(p.Record.GetShard(), p.Spec.GetShard()), Record: p.Record, Cause: f.Name, Elective: elective, Suspect: f.Suspect && !p.untold()}
	plan.heirs, plan.ordered = p.heirs(), f.Ordered || f.Remedy == fault.ChangeCohort
	plan.seen, plan.Grace = p.Answers, p.Holds.grace(shard.Primary(p.Record))
	plan.vouched = p.vouched()
	plan.trusts = len(plan.vouched) > 0 && p.Spec.GetTrustReboots()
	plan.word = p.word()
	plan.evacuates = f.Remedy == fault.Depose && f.Ordered
	if f.Streaks() && p.TermAge < p.Timing.Relapse() {
		plan.Streak = p.Record.GetStreak() + 1
	}
	p.offer(plan, f, team)
	return plan
}

// vouched returns the runs that the operator has vouched for, by a command or ahead of time, if the answers need that.
func (p Planner) vouched() shard.Vouched {
	if len(p.Vouched) == 0 && !p.Spec.GetTrustReboots() {
		return nil
	}
	needed := shard.ToVouch(p.Record, Answers(p.Answers).Fenceable())
	if p.Spec.GetTrustReboots() || needed == nil {
		return needed
	}
	return p.Vouched
}

// word is whose word there is that no disk was put back. None counts once a replica has been shown to have gone back.
func (p Planner) word() word {
	switch {
	case shard.Count(p.Record.GetCohort(), func(id string) bool { return p.Answers[id].GetWentBack() }) > 0:
		return noWord
	case len(p.Vouched) > 0:
		return commandsWord
	case p.Spec.GetTrustReboots():
		return specsWord
	}
	return noWord
}

// Vouch plans a new term under the best member, on an operator's word for some runs.
func (p Planner) Vouch(runs shard.Vouched) *Plan {
	p.Vouched = runs
	return p.For(&fault.Finding{Entry: &fault.Entry{Name: shard.VouchedCause, Remedy: fault.Elect, Ordered: true, Down: true}})
}

// untold reports whether the primary has not failed to lead: it has never had its
// record, or it is a new shard's, whose promotion a busy start may have held up.
func (p Planner) untold() bool {
	primary := p.Answers[p.Record.GetPrimary()]
	starting := p.Record.GetCause() == fault.NoPrimary && !primary.GetLeading() && !primary.GetHasClientData()
	return primary != nil && (primary.GetRecord().GetTerm() < p.Record.GetTerm() || starting)
}

// offer adds a team's options. A record that can serve at once comes before any that needs a whole copy. Of those,
// one that is worth a fence comes first, then one whose members reach each other, and then the better primary.
func (p Planner) offer(plan *Plan, f *fault.Finding, team *Team) {
	old := p.Record.GetPrimary()
	team.Cohort = Answers(p.Answers).Located(team.Cohort)
	stays := len(Without(team.Cohort, old)) < len(team.Cohort)
	blameless := f.Suspect && f.Remedy != fault.Depose && p.untold()
	keeps := stays && (f.Remedy == fault.Renew || f.Remedy == fault.ChangeCohort || blameless)
	// A change that can wait keeps a primary that serves, unless that is to leave the cohort or must not lead.
	mayKeep := stays && p.Serving() && !p.Drained
	onlyOld := f.Renews() || f.Remedy == fault.ChangeCohort && !f.Ordered && mayKeep
	// Another drained primary would be deposed in turn, and after the fence a sound one would win over one that needs a copy.
	evacuates := plan.evacuates
	var options []Option
	for _, c := range p.rank(plan, team, keeps) {
		id := c.GetId()
		if NeverPromoted(p.Spec, plan.heirs, team.Site, c.Member) || id == old && f.Remedy == fault.Depose && !plan.Elective {
			continue
		}
		o := Option{Primary: id, Team: team, Drawback: c.drawback, unfitness: c.cost >> lightDrawbacks}
		if id == old {
			o.Fallback = f.Remedy == fault.Depose
		} else {
			o.Fallback = onlyOld || (plan.Elective || evacuates) && Drained(p.Holds, c.Member)
		}
		o.Fallback = o.Fallback || len(f.Leaders) > 0 && !slices.Contains(f.Leaders, id)
		if why := p.refusal(plan, id); why != "" && !o.Fallback {
			o.Fallback, plan.refusal = true, cmp.Or(plan.refusal, &Blocked{Why: why})
		}
		if !shard.HasQuorum(o.record(), func(id string) bool { return !p.isolated(id) }) {
			o.linkRisk = 1
		}
		hopeful := o
		for _, m := range team.Cohort {
			if severed(p.Record, p.Answers, id, m.GetId()) {
				o.Apart = append(o.Apart, m.GetId())
			}
		}
		if options = append(options, o); len(o.Apart) > 0 {
			// A cut may have healed, which is worth a try unless it is the very fault, or the change can wait.
			hopeful.Fallback = hopeful.Fallback || f.Name == fault.CutOff || f.Remedy == fault.ChangeCohort
			hopeful.Drawback, hopeful.linkRisk = "members that it needs could not reach it", 2
			options = append(options, hopeful)
		}
	}
	slices.SortStableFunc(options, func(x, y Option) int {
		return cmp.Or(shard.Prefer(!x.Fallback, !y.Fallback), cmp.Compare(x.linkRisk, y.linkRisk))
	})
	plan.Options = append(plan.Options, options...)
	for _, o := range options {
		o.WholeCopy, o.Fallback = true, o.Fallback || evacuates
		plan.Options = append(plan.Options, o)
	}
}

// refusal says why a member must not be made the primary by a change that can wait for a better one, or returns "".
func (p Planner) refusal(plan *Plan, id string) string {
	a, moves, canWait := p.Answers[id], id != p.Record.GetPrimary(), plan.canWait(p.Answers)
	switch tooOld, lost := p.checkLevels(), p.slotsLost(id); {
	case canWait && moves && tooOld != nil:
		return tooOld.Error()
	case plan.Elective && a.GetDamage() != "":
		return fmt.Sprintf("%s can't lead until it has been reseeded, since %s", id, a.GetDamage())
	case plan.Elective && moves && a.GetUnusable() != "":
		return fmt.Sprintf("%s can't serve a client: %s", id, a.GetUnusable())
	case canWait && len(lost) > 0:
		return p.Kind.LosesSlots(id, lost)
	}
	return ""
}

// isolated reports whether a member can't reach a primary that answers, though a follower that the primary needs can.
// If the last move for a cut did not help, it is single links that are cut, and the members are tried in turn.
func (p Planner) isolated(id string) bool {
	old := p.Record.GetPrimary()
	guessedWrong := p.Record.GetCause() == fault.CutOff && p.TermAge < p.Timing.CutMoveTrial()
	return !guessedWrong && p.Answers[old] != nil && severed(p.Record, p.Answers, old, id) && shard.Count(shard.Eligible(p.Record), func(other string) bool {
		return p.Answers[other] != nil && !severed(p.Record, p.Answers, old, other)
	}) > 0
}

// checkLevels fails if a member is too old to say what a move would lose.
func (p Planner) checkLevels() error {
	for _, m := range Answers(p.Answers).of(p.Record.GetCohort()) {
		if err := version.Check(m.GetId(), p.Answers[m.GetId()]); err != nil {
			return err
		}
	}
	return nil
}

// slotsLost lists the primary's slots that a member which answers does not have.
func (p Planner) slotsLost(id string) []string {
	return slices.DeleteFunc(slices.Clone(p.Answers[p.Record.GetPrimary()].GetSlots()), func(name string) bool {
		return p.Answers[id] == nil || slices.Contains(p.Answers[id].GetSlots(), name)
	})
}
