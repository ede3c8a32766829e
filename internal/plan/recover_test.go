package plan_test

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"cellmend/api"
	"cellmend/internal/command"
	"cellmend/internal/guard/promise"
	"cellmend/internal/host"
	"cellmend/internal/plan"
	"cellmend/internal/sched"
	"cellmend/internal/shard"
	"cellmend/internal/store"
	"cellmend/internal/transport"
)

// commit gives the members of each shard, but for those left out, a record of its spec, as agents
// would. It gives the stores none. Without origin, the records are as 0.2 makes them.
func (f *fleet) commit(origin bool, leftOut ...string) {
	specs, _ := f.stored()
	p := f.world.NewProcess()
	f.world.Do(p, func() {
		for _, spec := range specs {
			record := &api.Record{Shard: spec.GetShard(), Term: spec.GetGeneration(), Generation: spec.GetGeneration(), Primary: spec.GetFirstPrimary(), Cohort: spec.GetCohort(), Policy: spec.GetPolicy()}
			if origin {
				shard.Inherit(record, spec, true, 1)
			}
			for _, m := range spec.GetCohort() {
				i := slices.IndexFunc(f.cfg.Hosts(), func(h *api.Host) bool { return h.GetName() == m.GetHost() })
				held := &api.Promise{Identity: shard.Identity("f", spec.GetShard(), m), Token: &api.Token{Term: record.GetTerm(), Holder: "agent"}, Record: record}
				if !slices.Contains(leftOut, spec.GetShard()) {
					must(0, promise.WriteHosts(f.disks[i].Mount(p), host.Layout{Data: "/data"}.PromiseDir(m.GetId()), held))
				}
			}
		}
	})
}

func (f *fleet) emptyStores() {
	for _, name := range []string{"", "a", "b", "c", "d"} {
		f.stores[name].Empty()
	}
}

// lasting describes what must never change about each shard.
func (f *fleet) lasting() (all []string) {
	specs, _ := f.stored()
	for _, s := range specs {
		all = append(all, fmt.Sprint(s.GetShard(), " ", s.GetGroup(), " ", s.GetEngine(), " k", s.GetPolicy().GetK(), " ", s.GetSlot(), "/", s.GetSlots()))
	}
	return all
}

func (f *fleet) applyTold(groups string, told plan.Recollection) error {
	_, _, err := f.applyFor(time.Hour, groups, plan.Options{Told: told})
	return err
}

const grown = "{name: x, shards: 3}, {name: ledger, shards: 1, k: 2}, {name: sql, shards: 1, engine: postgres}"

// newGrownFleet has a group that gained a shard after the others were made.
func newGrownFleet(t *testing.T) *fleet {
	f := newFleet(t)
	f.apply("{name: x, shards: 2}", 2, 6)
	f.apply(strings.Replace(grown, "shards: 3", "shards: 2", 1), 2, 7)
	f.apply(grown, 1, 3)
	return f
}

func TestEmptiedStoresGetTheSameShardsBack(t *testing.T) {
	f := newGrownFleet(t)
	f.commit(true)
	before := f.lasting()
	f.emptyStores()
	f.apply(grown, 5, 0)
	if after := f.lasting(); !slices.Equal(before, after) {
		t.Errorf("the shards were %q, and are %q", before, after)
	}
	f.apply(grown+", {name: more, shards: 1}", 1, 3)
}

func TestApplyAsksForWhatOldRecordsDoNotSay(t *testing.T) {
	f := newGrownFleet(t)
	f.commit(false)
	before := f.lasting()
	f.emptyStores()
	f.world.Run(5 * time.Second)
	f.refuse(grown, "--group")
	told := plan.Recollection{Groups: must(plan.ParseGroups([]string{"x=s0001-s0002", "Ledger=s0003"}))}
	if err := f.applyTold(grown, told); err == nil || !strings.Contains(err.Error(), "--key-shards") {
		t.Errorf("got %v", err)
	}
	for _, wrong := range []int{1, 3, 4} {
		told.KeyShards = wrong
		if err := f.applyTold(grown, told); err == nil || !strings.Contains(err.Error(), "give --key-shards 2") {
			t.Errorf("--key-shards %d gave %v", wrong, err)
		}
	}
	told.KeyShards = 2
	if err := f.applyTold(grown, told); err != nil || !slices.Equal(before, f.lasting()) {
		t.Errorf("%v: the shards were %q, and are %q", err, before, f.lasting())
	}
}

func TestAShardThatTheStoresForgotIsNotMadeAgain(t *testing.T) {
	f := newGrownFleet(t)
	f.commit(true, "s0005")
	_, replicas := f.stored()
	f.operate(time.Hour, func(p *sched.Process, _ *store.Admin) {
		for _, r := range replicas {
			if h, _, _ := f.cfg.Host(r.GetMember().GetHost()); r.GetShard() == "s0005" {
				request := &api.WithdrawRequest{Target: shard.Identity("f", r.GetShard(), r.GetMember())}
				must(0, f.net.Dial(p, transport.Peer{Role: transport.RoleOperator}).Call(transport.Endpoint{Name: h.Name, Addr: h.Addr}, request, new(api.Empty), time.Second))
			}
		}
	})
	f.emptyStores()
	f.world.Run(5 * time.Second)
	f.refuse(grown, "--removed s0005")
	if err := f.applyTold(grown, plan.Recollection{Removed: []string{"s0001"}}); err == nil || !strings.Contains(err.Error(), "exists") {
		t.Errorf("got %v", err)
	}
	must(0, f.applyTold(grown, plan.Recollection{Removed: []string{"s0005"}}))
	f.apply(grown, 0, 0)
	f.apply(strings.Replace(grown, "shards: 3", "shards: 4", 1), 1, 3)
	if _, replicas := f.stored(); slices.ContainsFunc(replicas, func(r *api.Registration) bool { return r.GetShard() == "s0005" }) {
		t.Errorf("s0005 is back: %v", replicas)
	}
}

func TestAChangeAfterARestoreIsNewerThanWhatTheStoresLost(t *testing.T) {
	f := newFleet(t)
	f.apply("{name: x, shards: 1}", 1, 3)
	backup := f.stores[""].Snapshot()
	f.apply("{name: x, shards: 1, cohort: 4}", 1, 1)
	f.commit(true)
	lost, _ := f.stored()
	f.stores[""].Restore(backup)
	f.apply("{name: x, shards: 1, cohort: 5, k: 2}", 1, 1)
	if specs, _ := f.stored(); specs[0].GetGeneration() <= lost[0].GetGeneration() || specs[0].GetRevision() <= lost[0].GetRevision() {
		t.Errorf("%v does not outrank %v", specs[0], lost[0])
	}
}

func TestOverlappingFirstAppliesDivideTheKeysOnce(t *testing.T) {
	f := newFleet(t)
	var slow error
	f.operate(time.Hour, func(p *sched.Process, admin *store.Admin) {
		net := f.net.Dial(p, transport.Peer{Name: "operator", Role: transport.RoleOperator})
		carry := func(groups string, planned func(*plan.Plan)) error {
			_, err := plan.Carry(p, net, admin, f.cfg, must(parse(f.cfg, "groups: ["+groups+"]")), plan.Options{Planned: planned, Notary: operatorsNotary})
			return err
		}
		slow = carry("{name: x, shards: 3}", func(*plan.Plan) { must(0, carry("{name: x, shards: 2}", nil)) })
	})
	must(0, f.applyTold("{name: x, shards: 3, failover-after: 2s}", plan.Recollection{}))
	if got, want := f.lasting(), []string{"s0001 x simdb k1 0/2", "s0002 x simdb k1 1/2", "s0003 x simdb k1 0/0"}; slow == nil || !slices.Equal(got, want) {
		t.Errorf("the slow apply gave %v, and the shards are %q", slow, got)
	}
}

func TestOnlyShardsThatServeKeysOwnThem(t *testing.T) {
	const sql = "{name: sql, shards: 1, engine: postgres}"
	want := []string{"s0001 sql postgres k1 0/0", "s0002 x simdb k1 0/2", "s0003 x simdb k1 1/2"}
	for _, files := range [][]string{{sql + ", {name: x, shards: 2}"}, {sql, sql + ", {name: x, shards: 2}"}} {
		f := newFleet(t)
		for _, groups := range files {
			must(0, f.applyTold(groups, plan.Recollection{}))
		}
		if got := f.lasting(); !slices.Equal(got, want) {
			t.Errorf("%q: got %q", files, got)
		}
	}
}

func TestAFailedApplyLeavesTheCellsAlone(t *testing.T) {
	f := newFleet(t)
	all := f.cfg.Cells
	f.cfg.Cells = all[:3]
	f.apply("{name: x, shards: 1}", 1, 3)
	f.cfg.Cells = all
	f.stores["d"].SetCondition(store.Down)
	if f.applyTold("{name: x, shards: 1}", plan.Recollection{}) == nil {
		t.Fatal("it did not fail")
	}
	f.operate(time.Hour, func(_ *sched.Process, admin *store.Admin) {
		if cells := must(admin.Cells()); len(cells) != 3 {
			t.Errorf("the cells are %q", cells)
		}
	})
}

func TestBackingOutOfAFailedApplyLeavesNothingBehind(t *testing.T) {
	f := newFleet(t)
	f.apply("{name: x, shards: 1}", 1, 3)
	backup := f.stores[""].Snapshot()
	f.apply("{name: x, shards: 1, cohort: 4}, {name: y, shards: 2}", 3, 7)
	f.stores[""].Rewind(backup) // as if it had failed before it wrote any spec
	f.apply("{name: x, shards: 1}", 1, 0)
	specs, replicas := f.stored()
	for _, r := range replicas {
		if r.GetShard() != "s0001" || r.GetGeneration() > specs[0].GetGeneration() {
			t.Errorf("no agent would retire %v", r)
		}
	}
	f.apply("{name: x, shards: 1}", 0, 0)
}

func TestApplyWaitsForHostsToRefillACellsStore(t *testing.T) {
	const groups = "{name: x, shards: 2, cells: [a, b, c], observers: {d: 1}}"
	f := newFleet(t)
	f.apply(groups, 2, 8)
	f.stores["d"].Empty()
	f.apply(groups, 0, 0)
}

func TestANewReplicaAvoidsTheNamesThatARemovedHostMayHave(t *testing.T) {
	cfg := arrange(1, 1, 1)
	state := plan.State{Gone: []*api.Host{{Name: "a-host9", Cell: "a", Removed: true}}}
	if m := must(plan.Make(cfg, must(parse(cfg, "groups: [{name: x, shards: 1}]")), state)).Shards[0].Spec.GetCohort()[0]; m.GetId() == "s0001-a1" {
		t.Errorf("got %v", m)
	}
}

// tester tries a declaration on a member of the first shard, and fails on one shard.
type tester struct{ fails string }

func (tester) Choose(shards []string, _ string) (string, string, error) {
	return shards[0], shards[0] + "-a1", nil
}

func (t tester) Test(name, _ string, _ uint64) error {
	if name == t.fails {
		return errors.New("a typo")
	}
	return nil
}

func (tester) AwaitUndone(string, string, uint64) error { return nil }

func TestAFailedApplyUndoesTheTrialsThatPassed(t *testing.T) {
	groups := func(settings string) string {
		return fmt.Sprintf("{name: x, shards: 1, engine: postgres%s}, {name: y, shards: 1, engine: postgres%[1]s}", settings)
	}
	f := newFleet(t)
	f.apply(groups(""), 2, 6)
	if _, _, err := f.applyFor(time.Hour, groups(", postgres: {settings: {work_mem: 8MB}}"), plan.Options{Tester: tester{"s0002"}}); err == nil {
		t.Fatal("it did not fail")
	}
	specs, _ := f.stored()
	for _, spec := range specs {
		if spec.GetTrial() != nil || len(spec.GetDeclaration().GetSettings()) > 0 {
			t.Errorf("the spec is %v", spec)
		}
	}
}

// keysOfTwoShards is what replicas hold in a fleet whose first apply made two shards. Each also has a key that was never its own.
func keysOfTwoShards(m *api.Member) ([]string, error) {
	keys := []string{"stray", "{@s0004}named"}
	for n := range 100 {
		if key := fmt.Sprint("key", n); strings.HasPrefix(m.GetId(), plan.ShardName(1+command.SlotOf([]byte(key), 2))) {
			keys = append(keys, key)
		}
	}
	return keys, nil
}

// The stores have gone back to the first apply, no agent has noticed yet, and the operator applies the first file again.
func TestApplyOverrulesASpecThatOnlyAHostHasKept(t *testing.T) {
	const groups = "{name: x, shards: 1}"
	f := newFleet(t)
	f.apply(groups, 1, 3)
	specs, replicas := f.stored()
	lost, member := specs[0].CloneVT(), replicas[0].GetMember()
	lost.Revision, lost.NeverPromote = lost.GetRevision()+2, []string{"b"}
	f.operate(time.Minute, func(p *sched.Process, _ *store.Admin) {
		agent := transport.Peer{Role: transport.RoleAgent, Cell: member.GetCell()}
		request := &api.OrdersRequest{Fleet: "f", Next: must(transport.PlainNotary(agent).Sign(&api.Orders{Specs: []*api.Spec{lost}}))}
		host, _, err := f.cfg.Host(member.GetHost())
		must(0, err)
		must(0, f.net.Dial(p, agent).Call(transport.Endpoint{Name: host.Name, Addr: host.Addr}, request, new(api.KeptOrders), time.Second))
	})
	f.apply(groups, 1, 0)
	if specs, _ = f.stored(); specs[0].GetRevision() <= lost.GetRevision() || len(specs[0].GetNeverPromote()) > 0 {
		t.Errorf("the spec is %v", specs[0])
	}
}
