package fault

import (
	"testing"

	"cellmend/api"
	"cellmend/internal/timing"
)

func TestSlowPrimaryIsNotMovedForItsOwnClients(t *testing.T) {
	cohort := []*api.Member{{Id: "a", Cell: "a"}, {Id: "b", Cell: "b"}, {Id: "c", Cell: "c"}}
	s := &Shard{Timing: timing.Default(), Record: &api.Record{Term: 1, Primary: "a", Cohort: cohort, Policy: &api.Policy{K: 1}}, Answers: map[string]*api.Status{}}
	for _, m := range cohort {
		vitals := &api.Vitals{SyncMicros: 4000}
		for _, other := range cohort {
			vitals.Links = append(vitals.Links, &api.Link{Peer: other.GetId(), RoundTripMicros: 1000})
		}
		s.Answers[m.GetId()] = &api.Status{Record: s.Record, Proven: true, Settings: &api.Settings{Fetch: true, Apply: true, Ack: true}, Vitals: vitals}
	}
	primary := s.Answers["a"]
	primary.Flow, primary.Vitals.SyncMicros, primary.Vitals.CommitMicros = api.Flow_FLOW_SLOW, 180_000, 180_000
	if len(relief{s}.notSlow()) == 0 {
		t.Fatal("no member would do better than a primary with a slow disk")
	}
	if primary.Vitals.Crowded = true; len(relief{s}.notSlow()) > 0 {
		t.Errorf("%v would do better than a primary that its clients starve", relief{s}.notSlow())
	}
	// A bulk load inflates the primary's round trips, and says nothing of its disk.
	if primary.Vitals.Crowded, primary.Vitals.BulkLoad = false, true; len(relief{s}.notSlow()) == 0 {
		t.Error("a bulk load hides a slow disk")
	}
	primary.Vitals.SyncMicros, primary.Vitals.CommitMicros = 100, 190_000
	for _, link := range primary.Vitals.Links {
		link.RoundTripMicros = 30_000
	}
	if len(relief{s}.notSlow()) > 0 {
		t.Errorf("%v would do better than a primary whose links a bulk load has filled", relief{s}.notSlow())
	}
	for _, link := range primary.Vitals.Links {
		link.RoundTripMicros = 300_000
	}
	if primary.Vitals.CommitMicros = 3_000_000; len(relief{s}.notSlow()) > 0 {
		t.Errorf("%v would do better than a primary whose links have not been timed without the load", relief{s}.notSlow())
	}
	if primary.Vitals.QuietRoundTripMicros = 290_000; len(relief{s}.notSlow()) == 0 {
		t.Error("a bulk load hides links that are as slow without it")
	}
	primary.Vitals.CommitMicros, primary.Vitals.QuietRoundTripMicros = 400_000, 0
	if primary.Vitals.BulkLoad = false; len(relief{s}.notSlow()) == 0 {
		t.Error("no member would do better than a primary with slow links")
	}
	s.Machines = func(string) *api.Machine { return &api.Machine{Load: &api.MachineLoad{IdlePercent: 3}} }
	if len(relief{s}.notSlow()) == 0 {
		t.Error("a busy machine hides slow links")
	}
	if primary.Vitals.Queued = true; len(relief{s}.notSlow()) > 0 {
		t.Errorf("%v would do better than a primary that is slow to answer for want of a processor", relief{s}.notSlow())
	}
}

func TestFollowerThatStallsOnThePrimarysLossyLinksCanStillRelieveIt(t *testing.T) {
	cohort := []*api.Member{{Id: "a", Cell: "a"}, {Id: "b", Cell: "b"}, {Id: "c", Cell: "c"}}
	record := &api.Record{Term: 1, Primary: "a", Cohort: cohort, Policy: &api.Policy{K: 1}}
	s := &Shard{Timing: timing.Default(), Record: record, Answers: map[string]*api.Status{}}
	for _, m := range cohort {
		s.Answers[m.GetId()] = &api.Status{
			Identity: &api.Identity{Replica: m.GetId()}, Record: record, Proven: true, Streaming: m.GetId() != "a", Vitals: new(api.Vitals),
			Settings: &api.Settings{Source: "a:1"},
		}
	}
	primary, toC := s.Answers["a"], &api.Link{Peer: "c", RoundTripMicros: 900_000}
	primary.Flow, primary.Vitals.CommitMicros = api.Flow_FLOW_SLOW, 1_500_000
	primary.Vitals.Links = []*api.Link{{Peer: "b", RoundTripMicros: 900_000}, toC}
	s.Answers["b"].Flow, s.Answers["b"].Vitals.Links = api.Flow_FLOW_STALLED, []*api.Link{{Peer: "c", RoundTripMicros: 1000}}
	if better := (relief{s}).notSlow(); len(better) != 2 {
		t.Errorf("only %v would do better", better)
	}
	if toC.RoundTripMicros = 1000; !s.leftBehind(s.Answers["b"]) {
		t.Error("the primary is blamed for a stall, though it has a good link")
	}
}
