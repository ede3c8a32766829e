package shard

import (
	"slices"

	"cellmend/api"
)

// The causes in the records that take a shard to a site, and back.
const (
	PromotedCause  = "promote-site"
	MovedBackCause = "move-back"
)

// maxForks bounds the forks that a record lists.
const maxForks = 8

// NoteFork notes, in a record that is about to be committed, that its history goes on from a position and has nothing later.
// The oldest two are merged if need be, into one that abandons every log which either did.
func NoteFork(next *api.Record, from Position) {
	forks := append(slices.Clone(next.GetForks()), &api.Fork{Term: next.GetTerm(), From: from.Proto()})
	for ; len(forks) > maxForks; forks = forks[1:] {
		if PositionOf(forks[0].GetFrom()).Before(PositionOf(forks[1].GetFrom())) {
			forks[1] = &api.Fork{Term: forks[1].GetTerm(), From: forks[0].GetFrom()}
		}
	}
	next.Forks = forks
}

// Abandoned returns the fork at which the shard left a log that ends at a position, or nil if there is none.
// Such a log may have acknowledged writes that the shard lacks, so it is neither used nor overwritten.
func Abandoned(r *api.Record, end Position) *api.Fork {
	for _, fork := range r.GetForks() {
		if end.Term < fork.GetTerm() && PositionOf(fork.GetFrom()).Before(end) {
			return fork
		}
	}
	return nil
}

// In reports whether a replica is in a region, which may be nil.
func In(region *api.Region, m *api.Member) bool {
	return slices.Contains(region.GetCells(), m.GetCell())
}

// Demoted reports whether a replica was in the cohort that a promoted site has taken over from.
func Demoted(r *api.Record, id string) bool {
	return Member(r, id) == nil && slices.ContainsFunc(r.GetSite().GetHome(), func(m *api.Member) bool { return m.GetId() == id })
}

// Observer reports whether a replica keeps its place while it is outside the cohort.
func Observer(r *api.Record, replica *api.Registration) bool {
	return replica.GetObserver() && !RetiredAmong(r.GetRetiredObservers(), r.GetGeneration(), replica) || Demoted(r, replica.GetMember().GetId())
}

// Pending reports whether agents are to work toward a spec's cohort and policy. They take
// no shard away from a promoted site by themselves, but a spec may make that site its home.
func Pending(r *api.Record, spec *api.Spec) bool {
	leaves := func(m *api.Member) bool { return r.GetSite() != nil && !In(r.GetSite().GetRegion(), m) }
	return spec.GetGeneration() > r.GetGeneration() && !slices.ContainsFunc(spec.GetCohort(), leaves)
}
