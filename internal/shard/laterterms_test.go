package shard_test

import (
	"fmt"
	"math/bits"
	"testing"

	"cellmend/api"
	"cellmend/internal/shard"
)

// Whichever members one term change has fenced, a second that lacks some answers must hear one that remembers it.
func TestTwoTermChangesThatRuleOutLaterTermsMeet(t *testing.T) {
	for _, cells := range []string{"ab", "abc", "aab", "aabb", "aabc", "abcd", "aaabc", "abcde"} {
		for k := 1; k <= 2; k++ {
			record := &api.Record{Primary: "0", Policy: &api.Policy{K: uint32(k), Durability: api.Durability_DURABILITY_CROSS_CELL}}
			for i, cell := range cells {
				record.Cohort = append(record.Cohort, &api.Member{Id: fmt.Sprint(i), Cell: string(cell)})
			}
			if len(shard.Eligible(record)) >= k {
				checkMeetings(t, record)
			}
		}
	}
}

// checkMeetings tries every set of members, each as a mask of their places in the cohort.
func checkMeetings(t *testing.T, record *api.Record) {
	allows := func(answered, unproven uint) bool {
		return shard.RuleOutLaterTerms(record, func(id string) shard.Standing {
			switch bit := uint(1) << (id[0] - '0'); {
			case answered&bit == 0:
				return shard.Silent
			case unproven&bit != 0:
				return shard.Unproven
			}
			return shard.Proven
		})
	}
	all := uint(1)<<len(record.GetCohort()) - 1
	for fenced := range all + 1 {
		for answered := range all {
			for unproven := range all + 1 {
				heard := fenced & answered
				if heard&^unproven == 0 && bits.OnesCount(heard) <= shard.K(record) && allows(fenced, 0) && allows(answered, unproven) {
					t.Fatalf("in %v, members %b with %b unproven can miss a fence of %b", record, answered, unproven, fenced)
				}
			}
		}
		quorum := shard.HasQuorum(record, func(id string) bool { return fenced&(1<<(id[0]-'0')) != 0 })
		if (quorum || fenced == all-1 && bits.OnesCount(fenced) > shard.K(record)) && !allows(fenced, 0) {
			t.Fatalf("in %v, the proven members %b are not enough", record, fenced)
		}
	}
}
