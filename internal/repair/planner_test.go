package repair_test

import (
	"slices"
	"strings"
	"testing"

	"cellmend/api"
	"cellmend/internal/engine/kind"
	"cellmend/internal/fault"
	"cellmend/internal/repair"
	"cellmend/internal/timing"
	"cellmend/internal/version"
)

func member(id string) *api.Member { return &api.Member{Id: id, Cell: id[:1], Host: id + "-host"} }

// recordOf builds a record from ids whose first letter is their cell. The first leads.
func recordOf(ids ...string) *api.Record {
	r := &api.Record{Shard: "s", Term: 1, Primary: ids[0], Policy: &api.Policy{K: 1}}
	for _, id := range ids {
		r.Cohort, r.Synced = append(r.Cohort, member(id)), append(r.Synced, &api.Boot{Replica: id})
	}
	return r
}

// scene is a planner's evidence, which a test edits.
type scene struct{ *repair.Planner }

// serving is a healthy shard, of which only some members answer.
func serving(cohort, answering string) scene {
	record := recordOf(strings.Fields(cohort)...)
	s := scene{&repair.Planner{Kind: kind.Named("postgres"), Shard: &fault.Shard{Record: record, Spec: &api.Spec{}, Answers: repair.Answers{}, Timing: timing.Default()}}}
	for _, id := range strings.Fields(answering) {
		leads := id == record.GetPrimary()
		s.Answers[id] = &api.Status{
			Record: record, Position: &api.Position{Term: 1, Index: 1}, AppliedIndex: 1, Proven: true, Leading: leads, Serving: leads, Streaming: !leads,
			Contact: api.Contact_CONTACT_OK, Settings: &api.Settings{Fetch: true, Apply: true, Ack: true}, Level: version.Level,
		}
	}
	return s
}

// replace adds a replacement that has no data, and can't confirm a primary.
func (s scene) replace(old, id string, contact api.Contact) {
	s.Registered = append(s.Registered, &api.Registration{Member: member(id), Replaces: old})
	s.Answers[id] = &api.Status{Record: s.Record, Unconfirmed: "no quorum", Contact: contact}
}

func (s scene) drain(scopes ...string) {
	var holds []*api.Hold
	for _, scope := range scopes {
		holds = append(holds, &api.Hold{Kind: api.HoldKind_HOLD_KIND_PRIMARIES, Scope: scope})
	}
	s.Holds = repair.IndexHolds(holds...)
}

// remedy plans for a fault of the table.
func (s scene) remedy(name string, leaders ...string) *repair.Plan {
	table := fault.Table()
	return s.For(&fault.Finding{Entry: &table[slices.IndexFunc(table, func(e fault.Entry) bool { return e.Name == name })], Leaders: leaders})
}

// outcome is the next record's primary and cohort, or why there is none.
func (s scene) outcome(plan *repair.Plan) string {
	next, blocked := plan.Next(s.Answers)
	if blocked != nil {
		return blocked.Error()
	}
	text := next.GetPrimary() + " of"
	for _, m := range next.GetCohort() {
		text += " " + m.GetId()
	}
	return text
}

func (s scene) expect(t *testing.T, story string, plan *repair.Plan, want string) {
	t.Helper()
	if got := s.outcome(plan); !strings.HasPrefix(got, want) && !strings.HasSuffix(got, want) {
		t.Errorf("%s: got %q, want %q", story, got, want)
	}
}

func TestAFailoverChoosesTheBestMember(t *testing.T) {
	prefer := func(s scene, cells string) { s.Spec.PreferredCells = strings.Fields(cells) }
	for _, test := range []struct {
		story, want string
		edit        func(scene)
	}{
		{"cells in order", "d1", func(s scene) { prefer(s, "a d b") }},
		{"the planned primary, in any of them", "b1", func(s scene) { prefer(s, "d b"); s.Spec.FirstPrimary = "b1" }},
		{"but not outside them", "d1", func(s scene) { prefer(s, "d"); s.Spec.FirstPrimary = "b1" }},
		{"never promoted", "b1", func(s scene) { prefer(s, "d b"); s.Spec.NeverPromote = []string{"d1"} }},
		{"a drain comes before a preference", "c1", func(s scene) { prefer(s, "d c"); s.drain("d") }},
		{"but leaves no shard down", "d1", func(s scene) { s.Spec.NeverPromote = []string{"b1", "c1"}; s.drain("d") }},
		{"so does a backlog", "c1", func(s scene) { prefer(s, "b c d"); s.Answers["b1"].Backlogged = true }},
		{"of two that have one too", "d1", func(s scene) { prefer(s, "b c d"); s.Answers["b1"].Backlogged, s.Answers["c1"].Backlogged = true, true }},
		{"of three, the least", "c1", func(s scene) {
			prefer(s, "b d c")
			for id, applied := range map[string]uint64{"b1": 1, "c1": 9, "d1": 5} {
				s.Answers[id].Backlogged, s.Answers[id].AppliedIndex = true, applied
			}
		}},
		{"not one that tries new settings", "c1", func(s scene) { prefer(s, "b c"); s.Spec.Trial = &api.Declaration{TrialOn: "b1"} }},
		{"a slow disk", "c1", func(s scene) { prefer(s, "b c"); s.Answers["b1"].Vitals = &api.Vitals{SyncMicros: 300_000} }},
		{"one that has been tried waits its turn", "c1", func(s scene) { prefer(s, "b c d"); s.Tried = []string{"b1"} }},
		{"which comes again", "c1", func(s scene) { prefer(s, "b c d"); s.Tried = []string{"c1", "b1", "d1"} }},
		{"one that has the primary's logical slots", "d1", func(s scene) { prefer(s, "b"); s.Answers["d1"].Slots = []string{"cdc"} }},
	} {
		s := serving("a1 b1 c1 d1", "b1 c1 d1")
		test.edit(s)
		s.expect(t, test.story, s.remedy("primary-dead"), test.want+" of")
	}
}

func TestEachRemedyHasItsOwnUseForThePresentPrimary(t *testing.T) {
	s := serving("a1 b1 c1", "a1 b1 c1")
	s.Spec.PreferredCells = []string{"b", "a"}
	s.expect(t, "a renewal keeps it", s.remedy(fault.AbandonedTerm), "a1 of")
	s.expect(t, "one that restarted is a member like any other", s.remedy("primary-restarted"), "b1 of")
	s.expect(t, "a move goes to a member that would do better", s.remedy("primary-slow", "c1"), "c1 of")
	s.expect(t, "a switchover goes to its target", s.Switchover("c1"), "c1 of")
	s.Spec.NeverPromote = []string{"b1", "c1"}
	s.expect(t, "a suspect leads if no other can", s.remedy("primary-database-down"), "a1 of")
	s.expect(t, "one whose disk is full does not", s.remedy("primary-disk-full"), "no replica that may lead")
}

func TestAPlanListsFallbacksLastAndGivesReasons(t *testing.T) {
	s := serving("a1 b1 c1", "a1 b1 c1")
	s.Spec.PreferredCells, s.Answers["c1"].Backlogged = []string{"a"}, true
	var got []string
	for _, o := range s.Switchover("c1").Options[:3] {
		got = append(got, o.Primary+": "+o.Reason())
	}
	want := []string{"c1: c1 leads though it has a backlog", "a1: the planned record failed after the fence", "b1: the planned record failed after the fence"}
	if !slices.Equal(got, want) {
		t.Errorf("got %q", got)
	}
}

func TestAPrimaryThatIsCutOffIsInNoQuorumOfThoseWhoCannotReachIt(t *testing.T) {
	s := serving("a1 b1 a2", "a1 b1 a2")
	s.Answers["b1"].Contact, s.Spec.PreferredCells = api.Contact_CONTACT_SILENT, []string{"b"}
	s.expect(t, "b1 has a2", s.remedy(fault.CutOff), "b1 of")
	delete(s.Answers, "a2")
	s.expect(t, "b1 has only a1", s.remedy(fault.CutOff), "no replica that may lead")
	s.expect(t, "an abandoned term leaves nothing to lose by a try", s.remedy(fault.AbandonedTerm), "a1 of")
}

func TestAMemberThatAloneCannotReachThePrimaryDoesNotLead(t *testing.T) {
	s := serving("a1 b1 c1 a2", "a1 b1 c1 a2")
	s.Record.Policy.K, s.Answers["b1"].Contact, s.Spec.PreferredCells = 2, api.Contact_CONTACT_SILENT, []string{"b", "c"}
	s.expect(t, "c1 reaches it", s.remedy(fault.CutOff), "c1 of")
}

func TestOneRecordReplacesAnyNumberOfMembers(t *testing.T) {
	s := serving("a1 b1 c1 d1 e1", "a1 b1")
	s.Record.Policy.K = 3
	s.replace("c1", "c2", api.Contact_CONTACT_OK)
	s.expect(t, "one is not enough", s.remedy("swap-ready"), "no replica that may lead")
	s.replace("d1", "d2", api.Contact_CONTACT_OK)
	s.replace("e1", "e2", api.Contact_CONTACT_OK)
	s.replace("e1", "e3", api.Contact_CONTACT_OK)
	s.expect(t, "all join, one for each place", s.remedy("swap-ready"), "a1 of a1 b1 c2 d2 e2")
}

func TestAFailoverChangesTheCohortOnlyIfItMust(t *testing.T) {
	s := serving("b1 a1 a2", "a1 a2")
	s.Spec.PreferredCells, s.Spec.FirstPrimary = []string{"a"}, "a1"
	s.expect(t, "its followers share a cell", s.remedy("primary-dead"), "waiting for b1")
	s.Spec.Generation, s.Spec.Cohort, s.Spec.Policy = 1, s.Record.GetCohort(), &api.Policy{K: 1, Durability: api.Durability_DURABILITY_ANY}
	s.expect(t, "a new spec lets them acknowledge for each other", s.remedy("primary-dead"), "a1 of b1 a1 a2")
	s.replace("b1", "b2", api.Contact_CONTACT_DOWN)
	s.expect(t, "the primary's replacement joins", s.remedy("primary-dead"), "a1 of a1 a2 b2")

	s = serving("b1 a1 c1", "a1 c1")
	s.replace("b1", "b2", api.Contact_CONTACT_DOWN)
	s.expect(t, "no failover waits for a copy that it can do without", s.remedy("primary-dead"), "of b1 a1 c1")
}

func TestABlockedPlanNamesWhoIsMissingAndAWaiverLiftsJustThat(t *testing.T) {
	s := serving("a1 b1 c1 d1", "b1 c1")
	s.expect(t, "no cover", s.Failover(), "; waiting for a1, d1")
	waive := func(ids ...string) *repair.Plan {
		plan, err := s.Waive(&repair.Waiver{Replicas: ids}, s.Record.GetCohort())
		if err != nil {
			t.Fatal(err)
		}
		return plan
	}
	s.expect(t, "waiving a1 gives up none of d1's writes", waive("a1"), "; waiting for d1")
	s.expect(t, "nor the other way", waive("d1"), "; waiting for a1")
	s.expect(t, "both are waived", waive("a1", "d1"), "of b1 c1")
	delete(s.Answers, "c1")
	s.expect(t, "a waiver covers no replica that it does not name", waive("a1", "d1"), "; waiting for c1")
}

func TestAWaiverLetsADamagedSurvivorLeadAndNotAnEmptyReplacement(t *testing.T) {
	s := serving("a1 b1 c1", "b1")
	s.Answers["b1"].Damage = "it has lost a file"
	s.replace("c1", "c2", api.Contact_CONTACT_OK)
	plan, err := s.Waive(&repair.Waiver{Replicas: []string{"a1", "c1"}}, append(s.Record.GetCohort(), member("c2")))
	if err != nil {
		t.Fatal(err)
	}
	s.expect(t, "only b1 has files", plan, "b1 of b1 c2")
}

func TestBootstrap(t *testing.T) {
	s := serving("a1 b1", "a1 b1")
	s.Spec, s.Record = &api.Spec{Shard: "s", Cohort: s.Record.GetCohort(), Policy: s.Record.GetPolicy(), PreferredCells: []string{"b"}, FirstPrimary: "b1"}, nil
	s.Answers["b1"] = &api.Status{Vitals: &api.Vitals{SyncMicros: 900_000}}
	s.expect(t, "a busy start changes no preference", s.remedy("no-primary"), "b1 of")
	s.Answers["a1"] = &api.Status{DataBytes: 1}
	s.expect(t, "adopted data does", s.remedy("no-primary"), "a1 of")
	s.Answers["b1"].HasClientData = true
	s.expect(t, "client data is refused", s.remedy("no-primary"), "; waiting for b1")
}

func TestANewShardsPrimaryGetsASecondChanceToLead(t *testing.T) {
	s := serving("a1 b1 c1", "a1 b1 c1")
	s.Spec.PreferredCells, s.Record.Cause, s.Answers["a1"].Leading = []string{"a", "b"}, fault.NoPrimary, false
	s.expect(t, "after bootstrap", s.remedy("primary-not-leading"), "a1 of")
	s.Record.Cause = "primary-not-leading"
	s.expect(t, "and no third", s.remedy("primary-not-leading"), "b1 of")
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
	s := serving("a1 b1 c1", "b1 c1")
	// c1's server is still starting, so neither is current, and b1 is in the preferred cell.
	s.Spec.PreferredCells, s.Answers["b1"].Unready, s.Answers["c1"].AppliedIndex = []string{"b"}, "it is being rewound", 0
	s.expect(t, "one is ready", s.remedy("primary-dead"), "c1 of")
	s.Answers["c1"].Unready = "it is being copied"
	s.expect(t, "neither is", s.remedy("primary-dead"), "; waiting for a1, b1, c1")
}

func TestADrainWaitsWhileOnlyADamagedReplicaIsNotDrained(t *testing.T) {
	s := serving("a1 b1 c1", "a1 b1 c1")
	s.drain("a", "b")
	s.expect(t, "c1 is sound", s.remedy("primary-drained"), "c1 of")
	s.Answers["c1"].Disk = api.Disk_DISK_DAMAGED
	s.expect(t, "c1 is damaged", s.remedy("primary-drained"), "no replica that may lead")
}

func TestOnlyAFailoverGivesUpALogicalSlot(t *testing.T) {
	s := serving("a1 b1 c1", "a1 b1 c1")
	s.Spec.PreferredCells = []string{"b"}
	s.Answers["a1"].Slots, s.Answers["b1"].Slots, s.Answers["c1"].Slots = []string{"audit", "cdc"}, []string{"audit"}, []string{"audit", "cdc"}
	s.expect(t, "a switchover passes over a member that lacks one", s.Switchover(""), "c1 of")
	s.expect(t, "and is refused if that is its target", s.Switchover("b1"), "b1 would lose the logical slots cdc:")
	s.expect(t, "a failover prefers to keep them", s.Failover(), "c1 of")
	s.expect(t, "but does not wait for that", s.remedy("primary-slow", "b1"), "b1 of")
}

func TestADrainWaitsForALogicalSlotThoughNoFollowerStreams(t *testing.T) {
	s := serving("a1 b1 c1", "a1 b1 c1")
	s.drain("a")
	s.Answers["a1"].Slots, s.Answers["a1"].Serving = []string{"cdc"}, false
	s.Answers["b1"].Streaming, s.Answers["c1"].Streaming = false, false
	s.expect(t, "no follower has it", s.remedy("primary-drained"), "would lose the logical slots cdc: let their consumers catch up, or drop them")
	s.Answers["c1"].Slots = []string{"cdc"}
	s.expect(t, "one has it", s.remedy("primary-drained"), "c1 of")
}

func TestDamagedFilesLeadOnlyAfterAWholeCopy(t *testing.T) {
	s := serving("a1 b1 c1", "a1 b1 c1")
	s.Spec.PreferredCells, s.Answers["b1"].Damage = []string{"b"}, "it has lost a file"
	s.expect(t, "a switchover passes over it", s.Switchover(""), "c1 of")
	s.expect(t, "and is refused if that is its target", s.Switchover("b1"), "b1 can't lead until it has been reseeded, since it has lost a file")
	delete(s.Answers, "a1")
	s.expect(t, "its log completes another's write quorum", s.remedy("primary-dead"), "c1 of")
	s.Answers["c1"].Unready = "it is being rewound"
	s.expect(t, "it is no source for a copy", s.remedy("primary-dead"), "no replica that answers has files that are fit to lead; waiting for a1, b1, c1")
}

func TestAReplacementInheritsABarOnLeading(t *testing.T) {
	s := serving("a1 b1 c1", "a1 c1")
	s.Spec.NeverPromote, s.Spec.PreferredCells = []string{"b1"}, []string{"b"}
	for _, step := range [][2]string{{"b1", "b2"}, {"b2", "b3"}} {
		delete(s.Answers, step[0])
		s.Registered = nil
		s.replace(step[0], step[1], api.Contact_CONTACT_OK)
		next, blocked := s.remedy("swap-ready").Next(s.Answers)
		if blocked != nil || len(next.GetHeirs()) != 1 {
			t.Fatalf("%v: %v, %v", step, next, blocked)
		}
		// Another cell's agent knows only the record.
		far := serving("a1 "+step[1]+" c1", step[1]+" c1")
		far.Spec, far.Record.Heirs = s.Spec, next.GetHeirs()
		far.expect(t, step[1]+" is barred", far.Failover(), "c1 of")
		s.Record = next
	}
}

func TestADrainMovesNoPrimaryToWhereItWouldNeedTheDrainedPlace(t *testing.T) {
	s := serving("a1 a2 b1 b2 c1", "a1 a2 b1 b2 c1")
	s.Record.Policy.K, s.Spec.PreferredCells = 2, []string{"b"}
	s.drain("a")
	s.expect(t, "only c1 has two followers outside its own cell and a", s.remedy("primary-drained"), "c1 of")
}

func TestASwapWaitsIfTheShardWouldThenNeedADrainedPlace(t *testing.T) {
	s := serving("a1 b1 c1", "a1 b1 c1")
	s.replace("b1", "b2", api.Contact_CONTACT_OK)
	s.Registered[0].Requested = true
	for drained, waits := range map[string]bool{"b2-host": false, "c1-host": false, "b2-host c1-host": true, "b c1-host": false} {
		s.drain(strings.Fields(drained)...)
		if joiner := s.UndoesDrain(s.remedy("swap-ready")); (joiner != nil) != waits {
			t.Errorf("with %s drained, it waits for %v", drained, joiner)
		}
	}
}

func TestAWaivedReplicaKeepsNoPlaceThatAnotherHasFilledOrASpecHasTakenAway(t *testing.T) {
	wantWaived := func(s scene, fault string, want ...string) {
		t.Helper()
		if next, blocked := s.remedy(fault).Next(s.Answers); blocked != nil || !slices.Equal(next.GetWaived(), want) {
			t.Errorf("after %s, %v are waived, not %v (%v)", fault, next.GetWaived(), want, blocked)
		}
	}
	// The waiver took b2 in, which had been made for b1.
	s := serving("a1 b2 c1", "a1 b2 c1")
	s.Record.Waived = []string{"b1", "d1"}
	s.replace("b2", "b3", api.Contact_CONTACT_OK)
	s.Registered[0].Requested = true
	s.Registered = append(s.Registered, &api.Registration{Member: member("b2"), Replaces: "b1"})
	wantWaived(s, "swap-ready", "d1")
	s.Spec.Generation, s.Spec.Cohort, s.Spec.Policy = 1, s.Record.GetCohort(), s.Record.GetPolicy()
	wantWaived(s, "spec-changed")
}
