package shard

import (
	"slices"

	"cellmend/api"
)

// maxFormer bounds the former members that a record lists.
const maxFormer = 32

// NoteDepartures lists, in a record that is about to be committed, the replicas that have lost their places.
// A shard whose hosts are not checked lists none, since it may have agents of 0.3, which would take them back.
func NoteDepartures(old, next *api.Record) {
	if !next.GetHostsChecked() {
		return
	}
	former := slices.Concat(old.GetFormer(), old.GetWaived())
	for _, m := range slices.Concat(old.GetCohort(), old.GetSite().GetHome()) {
		observesAgain := next.GetCause() == MovedBackCause && In(old.GetSite().GetRegion(), m)
		if !observesAgain && !slices.Contains(former, m.GetId()) {
			former = append(former, m.GetId())
		}
	}
	former = slices.DeleteFunc(former, func(id string) bool {
		return Member(next, id) != nil || Demoted(next, id) || slices.Contains(next.GetWaived(), id)
	})
	next.Former = former[max(len(former)-maxFormer, 0):]
}

// Former reports whether a replica has left a record's cohort for good: it has lost its place, and none of
// the registrations shows that it has been placed again since. No later record may take it back (rule 6).
func Former(record *api.Record, id string, registered []*api.Registration) bool {
	return slices.Contains(record.GetFormer(), id) && !slices.ContainsFunc(registered, func(r *api.Registration) bool {
		return r.GetMember().GetId() == id && r.GetGeneration() > record.GetGeneration()
	})
}
