package repair_test

import (
	"slices"
	"strings"
	"testing"

	"cellmend/api"
	"cellmend/internal/repair"
)

// recordOf builds a record from ids whose first letter is their cell. The first leads.
func recordOf(ids ...string) *api.Record {
	r := &api.Record{Shard: "s", Term: 1, Primary: ids[0], Policy: &api.Policy{K: 1}}
	for _, id := range ids {
		r.Cohort = append(r.Cohort, &api.Member{Id: id, Cell: id[:1], Host: id + "-host"})
	}
	return r
}

func proven(ids ...string) repair.Answers {
	answers := repair.Answers{}
	for _, id := range ids {
		answers[id] = &api.Status{Proven: true, AppliedIndex: 1, Settings: &api.Settings{Fetch: true, Apply: true}}
	}
	return answers
}

func TestThePlanFollowsTheOperatorsPreferences(t *testing.T) {
	drain := repair.IndexHolds(&api.Hold{Kind: api.HoldKind_HOLD_KIND_PRIMARIES, Scope: "d"})
	for _, test := range []struct {
		story, want string
		wish        repair.Wish
	}{
		{"cells in order", "d1", repair.Wish{Spec: &api.Spec{PreferredCells: []string{"a", "d", "b"}}}},
		{"the planned primary, in any of them", "b1", repair.Wish{Spec: &api.Spec{PreferredCells: []string{"d", "b"}, FirstPrimary: "b1"}}},
		{"but not outside them", "d1", repair.Wish{Spec: &api.Spec{PreferredCells: []string{"d"}, FirstPrimary: "b1"}}},
		{"never promoted", "b1", repair.Wish{Spec: &api.Spec{PreferredCells: []string{"d", "b"}, NeverPromote: []string{"d1"}}}},
		{"a drain comes before a preference", "c1", repair.Wish{Spec: &api.Spec{PreferredCells: []string{"d", "c"}}, Holds: drain}},
		{"but leaves no shard down", "d1", repair.Wish{Spec: &api.Spec{NeverPromote: []string{"b1", "c1"}}, Holds: drain}},
	} {
		test.wish.Record = recordOf("a1", "b1", "c1", "d1")
		if next, blocked := test.wish.Plan(proven("b1", "c1", "d1")); next.GetPrimary() != test.want {
			t.Errorf("%s: chose %q (%v), want %s", test.story, next.GetPrimary(), blocked, test.want)
		}
	}
}

func TestABlockedPlanNamesWhoIsMissingAndAWaiverLiftsJustThat(t *testing.T) {
	wish := repair.Wish{Record: recordOf("a1", "b1", "c1", "d1")}
	answers := proven("b1", "c1")
	if _, blocked := wish.Plan(answers); blocked == nil || !slices.Equal(blocked.Awaited, []string{"a1", "d1"}) {
		t.Fatalf("got %v, want a wait for a1 and d1", blocked)
	}
	for _, alone := range []string{"a1", "d1"} {
		wish.Waiver = &repair.Waiver{Replicas: []string{alone}}
		if _, blocked := wish.Plan(answers); blocked == nil {
			t.Errorf("waiving %s gave up the other's writes too", alone)
		}
	}
	wish.Waiver = &repair.Waiver{Replicas: []string{"a1", "d1"}}
	if _, blocked := wish.Plan(answers); blocked != nil {
		t.Errorf("with the waiver: %v", blocked)
	}
	delete(answers, "c1")
	if _, blocked := wish.Plan(answers); blocked == nil {
		t.Error("the waiver covered a replica that it does not name")
	}
}

func TestBootstrapRefusesClientData(t *testing.T) {
	wish, answers := repair.Wish{Team: repair.TeamOf(recordOf("a1", "b1"))}, proven("a1", "b1")
	answers["b1"].HasClientData = true
	if _, blocked := wish.Plan(answers); blocked == nil || !slices.Equal(blocked.Awaited, []string{"b1"}) {
		t.Errorf("got %v", blocked)
	}
}

func TestProspectsOfLosingACell(t *testing.T) {
	for cohort, want := range map[string]repair.Prospect{
		"b1 a1 c1": repair.GoesOn, "a1 b1 c1": repair.FailsOver, "a1 a2 b1 c1": repair.FailsOver,
		"a1 b1": repair.Stops, "a1 b1 b2": repair.Stops, "b1 b2 a1": repair.Stops,
	} {
		if got := repair.Prospects(recordOf(strings.Fields(cohort)...), nil, nil, func(m *api.Member) bool { return m.GetCell() == "a" }); got != want {
			t.Errorf("%s: %s, want: %s", cohort, got, want)
		}
	}
}

func TestAnUnreadyReplicaIsNeverChosenOverAnotherAndIsWaitedForIfNoneCanCopyToIt(t *testing.T) {
	wish := repair.Wish{Record: recordOf("a1", "b1", "c1"), Spec: &api.Spec{PreferredCells: []string{"b"}}}
	answers := proven("b1", "c1")
	answers["b1"].Unready = "it is being rewound"
	// c1's server is still starting, so neither is current, and b1 is in the preferred cell.
	answers["c1"].AppliedIndex, answers["c1"].Position = 0, &api.Position{Term: 1, Index: 1}
	if next, blocked := wish.Plan(answers); next.GetPrimary() != "c1" {
		t.Errorf("chose %q (%v), want c1", next.GetPrimary(), blocked)
	}
	answers["c1"].Unready = "it is being copied"
	if next, blocked := wish.Plan(answers); blocked == nil || !slices.Equal(blocked.Awaited, []string{"a1", "b1", "c1"}) {
		t.Errorf("chose %q (%v), want a wait for all three", next.GetPrimary(), blocked)
	}
}

func TestTheLeastBacklogComesBeforeAPreferredCell(t *testing.T) {
	wish := repair.Wish{Record: recordOf("a1", "b1", "c1", "d1"), Spec: &api.Spec{PreferredCells: []string{"b", "c", "d"}}}
	answers := proven("b1", "c1", "d1")
	answers["c1"].AppliedIndex, answers["d1"].AppliedIndex = 9, 5
	for _, step := range []struct{ backlogged, want string }{{"b1", "c1"}, {"c1", "d1"}, {"d1", "c1"}} {
		answers[step.backlogged].Backlogged = true
		if next, blocked := wish.Plan(answers); next.GetPrimary() != step.want {
			t.Errorf("with %s backlogged too, %q was chosen (%v)", step.backlogged, next.GetPrimary(), blocked)
		}
	}
}

func TestADrainWaitsWhileOnlyADamagedReplicaIsNotDrained(t *testing.T) {
	drain := func(cell string) *api.Hold { return &api.Hold{Kind: api.HoldKind_HOLD_KIND_PRIMARIES, Scope: cell} }
	wish := repair.Wish{Record: recordOf("a1", "b1", "c1"), Holds: repair.IndexHolds(drain("a"), drain("b")), Depose: true, Evacuate: true}
	answers := proven("a1", "b1", "c1")
	if next, blocked := wish.Plan(answers); next.GetPrimary() != "c1" {
		t.Fatalf("chose %q (%v)", next.GetPrimary(), blocked)
	}
	answers["c1"].Disk = api.Disk_DISK_DAMAGED
	if next, blocked := wish.Plan(answers); blocked == nil {
		t.Errorf("chose %q", next.GetPrimary())
	}
}
