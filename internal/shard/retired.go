package shard

import (
	"slices"

	"cellmend/api"
)

// An observer is in no cohort, and its host keeps the signed placement. So specs and records list those that an apply has retired.

// maxRetired bounds that list. An observer that drops off it has its way in again.
const maxRetired = 64

// RetiredAmong reports whether a list shows that an observer has been retired by a generation, and has not been placed again since.
func RetiredAmong(retired []*api.RetiredObserver, generation uint64, replica *api.Registration) bool {
	return slices.ContainsFunc(retired, func(r *api.RetiredObserver) bool {
		return r.GetId() == replica.GetMember().GetId() && replica.GetGeneration() < r.GetGeneration() && r.GetGeneration() <= generation
	})
}

// LatestRetired returns the later of a record's list and a spec's. Either may be nil.
func LatestRetired(record *api.Record, spec *api.Spec) []*api.RetiredObserver {
	last := func(retired []*api.RetiredObserver) uint64 {
		if len(retired) == 0 {
			return 0
		}
		return retired[len(retired)-1].GetGeneration()
	}
	if last(spec.GetRetiredObservers()) > last(record.GetRetiredObservers()) {
		return spec.GetRetiredObservers()
	}
	return record.GetRetiredObservers()
}

// Retire adds observers to a spec's list, as of its generation.
func Retire(spec *api.Spec, ids []string) {
	retired := slices.Clone(spec.GetRetiredObservers())
	for _, id := range ids {
		retired = append(retired, &api.RetiredObserver{Id: id, Generation: spec.GetGeneration()})
	}
	spec.RetiredObservers = retired[max(len(retired)-maxRetired, 0):]
}
