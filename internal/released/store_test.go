package released_test

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"cellmend/api"
	"cellmend/internal/pki"
	"cellmend/internal/store"
	"cellmend/internal/store/member"
	"cellmend/internal/store/storetest"
)

func TestMain(m *testing.M) {
	member.UseSmallSegments()
	os.Exit(m.Run())
}

func TestStoresAreRestoredReadAndUsed(t *testing.T) { eachRelease(t, storesAreRestoredReadAndUsed) }

func storesAreRestoredReadAndUsed(t *testing.T, r release, dir string) {
	fleet, err := storetest.Named("lab", t.TempDir(), 1, "b")
	if err != nil {
		t.Fatal(err)
	}
	defer func() { must(t, fleet.Close()) }()
	for name, file := range map[string]string{"global-1": "global.db", "b-store1": "cell.db"} {
		restored := fleet.Member(name)
		restored.EarlierAuthority = true // the samples come without their authority
		must(t, member.Restore(t.Context(), restored, filepath.Join(dir, file)))
		fleet.Start(name)
	}
	must(t, fleet.Ready("", "b"))
	s, stores, err := fleet.Connect(pki.Operator)
	if err != nil {
		t.Fatal(err)
	}
	must(t, s.Enter(func() {
		session := store.Join(store.Options{Sched: s, Fleet: "lab", Agent: &api.Agent{Name: "b-agent1", Cell: "b"}, Global: stores.Global, Cells: stores.Cells})
		d := session.Directory()
		joined := func() bool { return d.Loaded() && session.Global().Health().GetUp() }
		for end := s.Now().Add(time.Minute); !joined() && s.Now().Before(end); {
			s.Sleep(10 * time.Millisecond)
		}
		record, spec := d.Record("s0001"), d.Spec("s0001")
		expect(t, "the mirror's record and spec", "2 s0001-c1 3 switchover cohort-of-3 3",
			record.GetTerm(), record.GetPrimary(), len(record.GetCohort()), record.GetCause(), spec.GetGroup(), len(spec.GetCohort()))
		expect(t, "hosts, agents and replicas", "2 6 1", len(d.Hosts()), len(d.Agents()), len(d.Replicas("s0001")))
		var holds, repairs []string
		for _, h := range d.Holds() {
			if !strings.HasPrefix(h.GetScope(), "#") { // such an entry is a store's own, and no operator's
				holds = append(holds, h.GetScope()+":"+h.GetReason())
			}
		}
		expect(t, "the holds", "[a-host2: s0001:sample]", holds)
		for _, r := range session.Admin().History(store.HistoryQuery{}).Repairs {
			repairs = append(repairs, r.GetFault())
		}
		expect(t, "the history", r.history, repairs)

		records, err := store.NewAdmin(s, "lab", stores.Global, nil).Records()
		if err != nil || !slices.EqualFunc(records, []*api.Record{record}, (*api.Record).EqualVT) {
			t.Errorf("the global store has %v, with %v", records, err)
		}
		if lock, err := session.Cell().Lock(follower, 0); err != nil || lock.Seq() <= r.seq {
			t.Errorf("the next lock is %v, with %v", lock, err)
		}
		if next, err := session.Global().Reserve(store.Claim{Shard: "s0001", Record: record}); err != nil || next.Term() <= 2 {
			t.Errorf("the next reservation is %v, with %v", next, err)
		}
	}))
}
