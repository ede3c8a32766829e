package repair

import (
	"slices"

	"cellmend/api"
	"cellmend/internal/shard"
	"cellmend/internal/version"
)

// leavesRegion reports whether making a member the primary would take that role to another region, away from its clients.
func (p *Plan) leavesRegion(m *api.Member) bool {
	return !shard.SameRegion(p.Record.GetPolicy(), shard.Primary(p.Record), m)
}

// mayYetStay reports whether an option leaves the primary's region while a follower there has still to answer.
// A far agent hears that follower last.
func (p *Plan) mayYetStay(chosen *Option, answers Answers) bool {
	return p.leavesRegion(shard.Primary(chosen.record())) && slices.ContainsFunc(p.Options, func(o Option) bool {
		return o.Primary != p.Record.GetPrimary() && !answers.has(o.Primary) && !p.leavesRegion(shard.Primary(o.record()))
	})
}

// unawareOfRegions returns a member that answers, and that would take its team's cross-region policy for cross-cell. It is nil if there is none.
func (t *Team) unawareOfRegions(answers Answers) *api.Member {
	if t.Policy.GetDurability() != api.Durability_DURABILITY_CROSS_REGION {
		return nil
	}
	for _, m := range answers.of(t.Cohort) {
		if a := answers[m.GetId()]; a.GetBuild() != "" && a.GetLevel() < version.Regions {
			return m
		}
	}
	return nil
}
