package plan_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"cellmend/api"
	"cellmend/internal/plan"
	"cellmend/internal/sched"
	"cellmend/internal/shard"
	"cellmend/internal/store"
	"cellmend/internal/transport"
)

func TestAnApplyThatLosesLeavesAnObserverAnObserver(t *testing.T) {
	const observed, joined = "{name: x, shards: 1, cells: [a, b, c], observers: {d: 1}", "{name: x, shards: 1, cohort: 4}"
	f := newFleet(t)
	f.apply(observed+"}", 1, 4)
	f.operate(time.Hour, func(p *sched.Process, admin *store.Admin) {
		carry := func(groups string, planned func(*plan.Plan)) error {
			net := f.net.Dial(p, transport.Peer{Name: "operator", Role: transport.RoleOperator})
			_, err := plan.Carry(p, net, admin, f.cfg, must(parse(f.cfg, "groups: ["+groups+"]")), plan.Options{Planned: planned, Notary: operatorsNotary})
			return err
		}
		overtake := func(*plan.Plan) { must(0, carry(observed+", policy: any}", nil)) }
		if err := carry(joined, overtake); !errors.Is(err, store.ErrConflict) {
			t.Errorf("the overtaken apply gave %v", err)
		}
	})
	if _, replicas := f.stored(); !slices.ContainsFunc(replicas, (*api.Registration).GetObserver) {
		t.Errorf("agents would retire the observer among %v", replicas)
	}
	f.apply(joined, 1, 0)
	if _, replicas := f.stored(); slices.ContainsFunc(replicas, (*api.Registration).GetObserver) {
		t.Errorf("an apply that won left an observer among %v", replicas)
	}
}

func TestTakingBackASmallerCohortKeepsTheMembers(t *testing.T) {
	const large = "groups: [{name: x, shards: 1, cohort: 5}]"
	cfg := arrange(3, 3, 3)
	first := fresh(cfg, large).Shards[0]
	record := &api.Record{Shard: "s0001", Term: 1, Primary: first.Spec.GetFirstPrimary(), Generation: 1, Policy: first.Spec.GetPolicy(), Cohort: first.Spec.GetCohort()}
	state := plan.State{Specs: []*api.Spec{first.Spec}, Records: []*api.Record{record}, Replicas: first.Replicas}
	for _, file := range []string{"groups: [{name: x, shards: 1, cohort: 3}]", large} {
		state.Specs = []*api.Spec{must(plan.Make(cfg, must(parse(cfg, file)), state)).Shards[0].Spec}
	}
	if cohort := state.Specs[0].GetCohort(); !slices.EqualFunc(cohort, record.GetCohort(), (*api.Member).EqualVT) {
		t.Errorf("the cohort is %v, and was %v", cohort, record.GetCohort())
	}
}

func TestARetiredObserversPlacementIsVoidUntilItIsPlacedAgain(t *testing.T) {
	const observed, plain = "groups: [{name: x, shards: 1, cells: [a, b, c], observers: {d: 1}}]", "groups: [{name: x, shards: 1, cells: [a, b, c]}]"
	cfg := arrange(3, 3, 3, 3)
	first := fresh(cfg, observed).Shards[0]
	for _, r := range first.Replicas {
		r.Member.Addr = "placed"
	}
	kept := first.Replicas[3].CloneVT()
	record := &api.Record{Shard: "s0001", Term: 1, Primary: first.Spec.GetFirstPrimary(), Generation: 1, Policy: first.Spec.GetPolicy(), Cohort: first.Spec.GetCohort(), HostsChecked: true}
	// The observer's host is never told, as if each apply were cut short.
	state := plan.State{Specs: []*api.Spec{first.Spec}, Records: []*api.Record{record}, Replicas: first.Replicas}
	apply := func(text string) plan.Shard {
		s := must(plan.Make(cfg, must(parse(cfg, text)), state)).Shards[0]
		state.Specs[0] = s.Spec
		return s
	}
	spec := apply(plain).Spec
	if shard.Inherit(record, spec, false, 1); !shard.Pending(record, spec) || !shard.Observer(record, kept) {
		t.Fatalf("the retirement does not wait for a term change that carries out %v", spec)
	}
	if record.Generation = spec.GetGeneration(); shard.Observer(record, kept) {
		t.Errorf("it is still an observer by %v", record)
	}
	if again := apply(plain); len(again.Changes) > 0 {
		t.Errorf("the same file changes %v", again.Changes)
	}
	if back := apply(observed); len(back.Place) != 1 || !shard.Observer(record, back.Place[0]) {
		t.Errorf("taking it back places %v", back.Place)
	}
}
