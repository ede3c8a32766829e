package repair

import (
	"cmp"
	"slices"

	"cellmend/api"
	"cellmend/internal/fault"
	"cellmend/internal/shard"
	"cellmend/internal/version"
)

// The promotion of a site, and the move back, are each one term change (docs/protocol.md, rule 7). The spec
// and the registrations stay as they are, so a command that is killed leaves nothing half done.

// The sizes that a cohort may have.
const (
	MinCohort = 2
	MaxCohort = 7
)

func (p *Plan) promotes() bool { return p.Cause == shard.PromotedCause }

// Promote plans a waiver of every member, with a site's replicas as the next cohort.
// asked lists every replica that is known. The longest log that answers is kept, wherever it is.
func (p Planner) Promote(site *api.Region, order *Waiver, asked []*api.Member) (*Plan, error) {
	everyone := *order
	everyone.Replicas = nil
	for _, m := range p.Record.GetCohort() {
		everyone.Replicas = append(everyone.Replicas, m.GetId())
	}
	cohort, err := p.siteCohort(site, asked)
	if err != nil {
		return nil, err
	}
	w, err := p.hearWaiver(&everyone, asked)
	if err != nil {
		return nil, err
	}
	w.newCohort = true
	// A site that takes over from another keeps the first home.
	home := cmp.Or(p.Record.GetSite(), &api.Site{Home: p.Record.GetCohort(), HomePolicy: p.Record.GetPolicy()})
	plan := p.begin(command(shard.PromotedCause, fault.Elect), false, &Team{
		Cohort: cohort, Policy: sitePolicy(home.GetHomePolicy(), cohort), Generation: p.Record.GetGeneration(),
		Site:   &api.Site{Region: site, Home: home.GetHome(), HomePolicy: home.GetHomePolicy()},
		Reason: "the replicas in " + site.GetName() + " are the cohort",
	})
	plan.Waiver = w
	return plan, nil
}

// FinishedCause is that of the term which follows a promotion whose announcement was lost.
const FinishedCause = "finish-promotion"

// FinishPromotion plans that term.
func (p Planner) FinishPromotion() *Plan {
	return p.plan(command(FinishedCause, fault.Renew), false, p.presentTeam())
}

// HoldEveryWrite reports whether the answers cover a record, and that is sure to be the newest. It is exposed if the global store is down,
// or may have forgotten a later one. Members that are silent may then have gone on by themselves, and under a waiver any one of them can.
// So every member must answer, be proven, and have promised no later term.
func (a Answers) HoldEveryWrite(record *api.Record, exposed bool) bool {
	covered := shard.Covered(record, func(id string) shard.Standing { return shard.StandingOf(a[id]) })
	everyone := shard.Count(record.GetCohort(), func(id string) bool { return a[id].GetProven() }) == len(record.GetCohort())
	return covered && (!exposed || everyone && a.Promised() == record.GetTerm())
}

// siteCohort lists the replicas of a site that can take part. A member that joins holds the promotion
// up until it has the log, so one that needs a whole copy is left to observe, unless the rest are too few.
func (p Planner) siteCohort(site *api.Region, asked []*api.Member) ([]*api.Member, error) {
	var quick, slow []*api.Member
	for _, m := range Answers(p.Answers).Fenceable().of(asked) {
		switch a := p.Answers[m.GetId()]; {
		case a.GetLevel() < version.Regions:
			return nil, api.Refuse(api.Code_CODE_UNAVAILABLE, "%s runs %s, which knows no regions: upgrade it first", m.GetId(), a.GetBuild())
		case !shard.In(site, m) || a.GetAbandoned() != "":
		case continues(a):
			quick = append(quick, m)
		default:
			slow = append(slow, m)
		}
	}
	cohort := slices.Concat(quick, slow)
	if len(cohort) < MinCohort {
		return nil, api.Refuse(api.Code_CODE_UNAVAILABLE, "a cohort needs %d replicas, and %d in %s can take part", MinCohort, len(cohort), site.GetName())
	}
	return cohort[:min(max(len(quick), MinCohort), MaxCohort)], nil
}

// sitePolicy is as near to the shard's own as leaves each primary a follower to spare. With two replicas there is none.
func sitePolicy(home *api.Policy, cohort []*api.Member) *api.Policy {
	policy := home.CloneVT()
	policy.K = max(1, min(home.GetK(), uint32(len(cohort)-2)))
	if policy.GetDurability() == api.Durability_DURABILITY_CROSS_REGION {
		policy.Durability = api.Durability_DURABILITY_CROSS_CELL
	}
	for _, m := range cohort {
		if led := (&api.Record{Primary: m.GetId(), Cohort: cohort, Policy: policy}); len(shard.Eligible(led)) <= shard.K(led) {
			policy.Durability = api.Durability_DURABILITY_ANY
		}
	}
	return policy
}

// MoveBack plans a promoted shard's return to its home cohort, or to a newer spec's. It is a planned move, and loses nothing.
func (p Planner) MoveBack() (*Plan, error) {
	site := p.Record.GetSite()
	places, team := site.GetHome(), &Team{Policy: site.GetHomePolicy(), Generation: p.Record.GetGeneration(), Reason: "it has its own cohort again"}
	if p.Spec.GetGeneration() > p.Record.GetGeneration() {
		places, team.Policy, team.Generation = p.Spec.GetCohort(), p.Spec.GetPolicy(), p.Spec.GetGeneration()
	}
	for _, m := range places {
		// A replica that has been replaced since has left its place to another of its cell.
		others := slices.DeleteFunc(Members(p.Registered), func(other *api.Member) bool {
			taken := func(member *api.Member) bool { return member.GetId() == other.GetId() }
			return other.GetCell() != m.GetCell() || slices.ContainsFunc(slices.Concat(places, team.Cohort), taken)
		})
		if p.Answers[m.GetId()] != nil {
			others = []*api.Member{m}
		}
		i := slices.IndexFunc(others, p.keepsUpAtSite)
		if i < 0 {
			return nil, api.Refuse(api.Code_CODE_UNAVAILABLE, "%s %s", m.GetId(), whyBehind(p.Answers[m.GetId()]))
		}
		team.Cohort = append(team.Cohort, others[i])
	}
	move := command(shard.MovedBackCause, fault.ChangeCohort)
	move.Ordered = true
	return p.plan(move, true, team), nil
}

func (p Planner) keepsUpAtSite(m *api.Member) bool {
	a := p.Answers[m.GetId()]
	return a.GetProven() && keepsUp(a) && intact(a) && a.GetToken().GetTerm() == p.Record.GetTerm()
}

func whyBehind(a *api.Status) string {
	if a == nil {
		return "does not answer, and nor does a replacement: bring it back, or `cellmend apply` the fleet file to place another"
	}
	return "has yet to catch up with the site"
}
