package shard_test

import (
	"fmt"
	"math/bits"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"cellmend/api"
	"cellmend/internal/shard"
)

func drawRecord(t *rapid.T) *api.Record {
	r := &api.Record{Primary: "0", Policy: &api.Policy{
		K:          rapid.Uint32Range(1, 3).Draw(t, "k"),
		Durability: api.Durability(rapid.Int32Range(0, 1).Draw(t, "durability")),
	}}
	for i := range rapid.IntRange(2, 7).Draw(t, "size") {
		r.Cohort = append(r.Cohort, &api.Member{Id: fmt.Sprint(i), Cell: rapid.SampledFrom([]string{"a", "b", "c"}).Draw(t, "cell")})
	}
	return r
}

// writeQuorums lists every write quorum by trying every subset of the cohort.
func writeQuorums(r *api.Record) (quorums [][]string) {
	for subset := range uint(1) << len(r.Cohort) {
		if subset&1 == 0 || bits.OnesCount(subset) != int(r.Policy.K)+1 {
			continue
		}
		var ids []string
		for i, m := range r.Cohort {
			if subset>>i&1 == 1 && (i == 0 || r.Policy.Durability == api.Durability_DURABILITY_ANY || m.Cell != r.Cohort[0].Cell) {
				ids = append(ids, m.Id)
			}
		}
		if len(ids) == int(r.Policy.K)+1 {
			quorums = append(quorums, ids)
		}
	}
	return quorums
}

func all(ids []string, test func(string) bool) bool {
	return !slices.ContainsFunc(ids, func(id string) bool { return !test(id) })
}

func TestQuorumAndCoverAgreeWithTheirDefinitions(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		r := drawRecord(t)
		quorums := writeQuorums(r)
		// Every assignment of standings is tried for small cohorts, and a sample for large ones.
		for code := rapid.IntRange(0, 6).Draw(t, "offset") * max(0, len(r.Cohort)-6); code < 1<<(2*len(r.Cohort)); code += 1 + 6*max(0, len(r.Cohort)-6) {
			standing := func(id string) shard.Standing { return shard.Standing(code >> (2 * (id[0] - '0')) & 3) }
			answered := func(id string) bool { return standing(id) != shard.Silent }

			hasQuorum := slices.ContainsFunc(quorums, func(q []string) bool { return all(q, answered) })
			if got := shard.HasQuorum(r, answered); got != hasQuorum {
				t.Fatalf("standings %o: HasQuorum is %v", code, got)
			}
			covered := answered(r.Primary) || shard.Count(r.Cohort, answered) > shard.K(r)
			for _, q := range quorums {
				proven := slices.ContainsFunc(q, func(id string) bool { return standing(id) == shard.Proven })
				allLost := all(q, func(id string) bool { return standing(id) == shard.LostData })
				covered = covered && (proven || all(q, answered) && !allLost)
			}
			if got := shard.Covered(r, standing); got != covered {
				t.Fatalf("standings %b: Covered is %v", code, got)
			}
		}
	})
}

// The entry at the log's end may have been acknowledged before the request came, by a follower that has been fenced since.
func TestOnlyTheCommitOfALaterEntryConfirmsARequest(t *testing.T) {
	for commit, want := range map[uint64]bool{6: false, 7: false, 8: true} {
		if got := shard.CommitConfirms(7, commit); got != want {
			t.Errorf("with the log at 7, a commit of %d confirms it: %t", commit, got)
		}
	}
}
