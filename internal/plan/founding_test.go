package plan_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"cellmend/api"
	"cellmend/internal/plan"
	"cellmend/internal/sched"
	"cellmend/internal/store"
	"cellmend/internal/version"
)

// stopHostsOf stops the hosts of a shard's members.
func (f *fleet) stopHostsOf(members []*api.Member) {
	for i, h := range f.cfg.Hosts() {
		if slices.ContainsFunc(members, func(m *api.Member) bool { return m.GetHost() == h.GetName() }) {
			f.hosts[i].Stop()
		}
	}
	f.world.Run(time.Minute)
}

func TestEmptyStoresAndSilentHostsAreNoProofOfANewFleet(t *testing.T) {
	f := newFleet(t)
	f.apply("{name: x, shards: 1, placement: {a: 1, b: 1}}", 1, 2)
	f.commit(true)
	before, _ := f.stored()
	f.stopHostsOf(before[0].GetCohort())
	f.emptyStores()
	f.world.Run(5 * time.Second)
	f.refuse("{name: x, shards: 1, placement: {c: 1, d: 1}}", "hosts that could have it are down")

	f.startHosts(version.Level)
	f.apply("{name: x, shards: 1, placement: {a: 1, b: 1}}", 1, 0)
	f.operate(time.Hour, func(_ *sched.Process, admin *store.Admin) {
		if must(admin.BeginEdit()).Epoch() == 0 {
			t.Error("the store was taken for a new fleet's")
		}
	})
}

func TestAFleetThatItsOperatorRemembersIsNotNew(t *testing.T) {
	err := newFleet(t).applyTold("{name: x, shards: 1}", plan.Recollection{Groups: map[string]string{"s0001": "x"}})
	if err == nil || !strings.Contains(err.Error(), "a fleet that has had shards") {
		t.Errorf("got %v", err)
	}
}

func TestAnApplyWithHostsDownDoesNotAccountForTheirShards(t *testing.T) {
	const first = "{name: x, shards: 1, placement: {a: 1, b: 1}}"
	f := newFleet(t)
	f.apply(first, 1, 2)
	f.apply(first+", {name: y, shards: 1, placement: {c: 1, d: 1}}", 1, 2)
	f.commit(true)
	specs, _ := f.stored()
	f.stopHostsOf(specs[1].GetCohort())
	f.emptyStores()
	f.world.Run(5 * time.Second)
	must(0, f.applyTold(first, plan.Recollection{}))
	f.refuse(first+", {name: y, shards: 1, placement: {a: 1, b: 1}}", "may have forgotten s0002")
}

func TestAMemberThatMayHaveAdoptedDataIsDroppedOnlyByName(t *testing.T) {
	const groups = "{name: x, shards: 1, cohort: 4, engine: postgres}"
	f := newFleet(t)
	f.apply(groups, 1, 4)
	p := f.world.NewProcess()
	f.world.Do(p, func() { must(0, f.disks[0].Mount(p).Remove("/data/replicas/s0001-a1/promise")) })
	f.refuse(groups, "this would retire s0001-a1")
	f.apply(groups, 1, 1, "s0001-a1")
}

func TestOneSilentHostMayHaveAllOfAShardThatIsBeingAdopted(t *testing.T) {
	const groups = "{name: x, shards: 1, engine: postgres}"
	f := newFleet(t)
	f.apply(groups, 1, 3)
	specs, _ := f.stored()
	f.stopHostsOf(specs[0].GetCohort()[:1])
	f.emptyStores()
	f.world.Run(5 * time.Second)
	f.refuse(groups, "may have forgotten s0001")
}
