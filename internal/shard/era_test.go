package shard_test

import (
	"math"
	"slices"
	"testing"

	"cellmend/api"
	"cellmend/internal/shard"
)

func TestTermsAreOrderedByEraThenEpoch(t *testing.T) {
	const latestByClock, manyTerms = math.MaxInt32/2 - 1, 4_000_000
	var last uint64
	for _, era := range []uint64{0, 1, 2, shard.LastEra} {
		for _, number := range []uint64{0, 1, 32_000_000, latestByClock} {
			epoch := shard.InEra(era, number)
			for _, term := range []uint64{shard.EpochStart(epoch) + 1, shard.EpochStart(epoch) + manyTerms} {
				if term <= last || term > math.MaxInt64 || shard.Epoch(term) != epoch || shard.Era(epoch) != era {
					t.Errorf("in era %d and epoch %d, term %s follows %s", era, number, shard.FormatTerm(term), shard.FormatTerm(last))
				}
				last = term
			}
		}
	}
	for term, want := range map[uint64]string{7: "7", 2<<32 + 7: "2:7", shard.EpochStart(shard.InEra(1, 2)) + 7: "1.2:7"} {
		if got := shard.FormatTerm(term); got != want {
			t.Errorf("term %d is written %s, not %s", term, got, want)
		}
	}
}

func TestANewEraIsNoReopening(t *testing.T) {
	term := shard.EpochStart(5) + 1
	for epoch, want := range map[uint64]bool{4: false, 5: false, 6: true, shard.InEra(1, 5): false, shard.InEra(1, 4): true, shard.InEra(2, 6): true} {
		if shard.ReopenedSince(term, epoch) != want {
			t.Errorf("for a store at %s, reopened should be %t", shard.FormatTerm(shard.EpochStart(epoch)), want)
		}
	}
}

func TestALogThatGoesPastAnyForkIsAbandoned(t *testing.T) {
	record := &api.Record{Term: 10}
	shard.NoteFork(record, shard.Position{Term: 3, Index: 50})
	record.Term = 20
	shard.NoteFork(record, shard.Position{Term: 12, Index: 90})
	for end, want := range map[[2]uint64]uint64{{2, 99}: 0, {3, 50}: 0, {3, 51}: 10, {9, 1}: 10, {10, 51}: 0, {12, 91}: 20, {20, 91}: 0} {
		if got := shard.Abandoned(record, shard.Position{Term: end[0], Index: end[1]}).GetTerm(); got != want {
			t.Errorf("a log that ends at %v was left in term %d, not %d", end, got, want)
		}
	}
}

func TestNeitherRegionsReplicasBecomeFormerMembersByAPromotionOrAMoveBack(t *testing.T) {
	home, site := []*api.Member{{Id: "a1", Cell: "a"}, {Id: "b1", Cell: "b"}}, []*api.Member{{Id: "d1", Cell: "d"}}
	promoted := &api.Record{HostsChecked: true, Cohort: site, Site: &api.Site{Region: &api.Region{Cells: []string{"d"}}, Home: home}}
	shard.NoteDepartures(&api.Record{Cohort: home}, promoted)
	back := &api.Record{HostsChecked: true, Cohort: home[:1], Cause: shard.MovedBackCause}
	shard.NoteDepartures(promoted, back)
	if len(promoted.GetFormer()) > 0 || !slices.Equal(back.GetFormer(), []string{"b1"}) {
		t.Errorf("the former members are %v at the site, and %v after a move back without b1", promoted.GetFormer(), back.GetFormer())
	}
}
