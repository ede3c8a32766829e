package shard

import (
	"slices"

	"cellmend/api"
)

// RegionOf names a cell's region under a policy. It is "" for every cell of a fleet that has no regions.
func RegionOf(policy *api.Policy, cell string) string {
	for _, region := range policy.GetRegions() {
		if slices.Contains(region.GetCells(), cell) {
			return region.GetName()
		}
	}
	return ""
}

// SameRegion reports whether two replicas are in one region, as all are in a fleet that has none.
func SameRegion(policy *api.Policy, a, b *api.Member) bool {
	return RegionOf(policy, a.GetCell()) == RegionOf(policy, b.GetCell())
}

// Far reports whether a replica is at a far site: in a region that has no member of the record's cohort.
func Far(r *api.Record, m *api.Member) bool {
	near := func(member *api.Member) bool { return SameRegion(r.GetPolicy(), member, m) }
	return len(r.GetCohort()) > 0 && !slices.ContainsFunc(r.GetCohort(), near)
}

// apart reports whether a follower is far enough from its primary to count under a policy.
func apart(policy *api.Policy, primary, follower *api.Member) bool {
	switch policy.GetDurability() {
	case api.Durability_DURABILITY_ANY:
		return true
	case api.Durability_DURABILITY_CROSS_REGION:
		return !SameRegion(policy, primary, follower)
	default:
		return primary.GetCell() != follower.GetCell()
	}
}
