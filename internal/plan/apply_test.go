package plan_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"cellmend/api"
	"cellmend/internal/config"
	"cellmend/internal/disk"
	"cellmend/internal/host"
	"cellmend/internal/plan"
	"cellmend/internal/sched"
	"cellmend/internal/store"
	"cellmend/internal/transport"
	"cellmend/internal/version"
)

// fleet is real hosts and stores in a simulated world, with no agents.
type fleet struct {
	*testing.T
	cfg    *config.Config
	world  *sched.World
	disks  []*disk.Memory
	hosts  []*sched.Process
	net    *transport.Memory
	stores map[string]*store.Memory // "" is the global one
}

var operatorsNotary = transport.PlainNotary{Name: "operator", Role: transport.RoleOperator}

// idle runs no replica.
type idle struct{ host.Runner }

func (idle) Kill(string) error { return nil }

func (idle) Running(string) (time.Duration, bool) { return 0, false }

func newFleet(t *testing.T) *fleet {
	f := &fleet{T: t, cfg: arrange(2, 2, 2, 2), world: sched.NewWorld(1)}
	f.cfg.Engines["postgres"] = config.Engine{Command: []string{"cellmend-postgres", "replica"}}
	f.net, f.stores = transport.NewMemory(f.world), map[string]*store.Memory{"": store.NewMemory(f.world)}
	for _, cell := range f.cfg.Cells {
		f.stores[cell.Name] = store.NewMemory(f.world)
	}
	for range f.cfg.Hosts() {
		f.disks = append(f.disks, disk.NewMemory())
	}
	f.startHosts(version.Level)
	return f
}

// startHosts runs every host anew, at a protocol level.
func (f *fleet) startHosts(level uint32) {
	for _, p := range f.hosts {
		p.Stop()
	}
	for i, self := range f.cfg.Hosts() {
		p, mux, files := f.world.NewProcess(), new(transport.Mux), f.disks[i]
		self.Level, f.hosts = level, append(f.hosts, p)
		f.Cleanup(p.Stop)
		f.world.Do(p, func() {
			layout := host.Layout{Data: "/data"}
			must(host.New(host.Options{
				Sched: p, Fleet: "f", Self: self, Ports: config.PortRange{First: 1, Last: 999}, Engines: []string{"simdb", "postgres"}, FS: files.Mount(p),
				Runner: idle{},
				Layout: layout,
				Registry: store.NewRegistrar(store.RegistrarOptions{
					Sched: p, Fleet: "f", Host: self, KV: f.stores[self.GetCell()].Client(p, self.GetName()),
					Replicas: must(host.Placed(files.Mount(p), layout)),
				}),
			})).Register(mux)
		})
		f.net.Listen(transport.Endpoint{Name: self.GetName(), Addr: self.GetAddr()}, p, mux)
	}
	f.world.Run(time.Second)
}

// operate runs an operator's program, kills it after limit, and lets the hosts settle.
func (f *fleet) operate(limit time.Duration, run func(*sched.Process, *store.Admin)) (finished bool) {
	p, cells := f.world.NewProcess(), map[string]store.KV{}
	for _, cell := range f.cfg.Cells {
		cells[cell.Name] = f.stores[cell.Name].Client(p, "operator")
	}
	p.Go(func() {
		run(p, store.NewAdmin(p, "f", f.stores[""].Client(p, "operator"), cells))
		finished = true
	})
	f.world.RunUntil(limit, func() bool { return finished })
	p.Stop()
	f.world.Run(time.Second)
	return finished
}

func (f *fleet) applyFor(limit time.Duration, groups string, opts plan.Options) (summary plan.Summary, finished bool, err error) {
	opts.Sampler, opts.Notary = keysOfTwoShards, operatorsNotary
	opts.Planned = func(p *plan.Plan) { summary = p.Summarize() }
	finished = f.operate(limit, func(p *sched.Process, admin *store.Admin) {
		net := f.net.Dial(p, transport.Peer{Name: "operator", Role: transport.RoleOperator})
		_, err = plan.Carry(p, net, admin, f.cfg, must(parse(f.cfg, "groups: ["+groups+"]")), opts)
	})
	return summary, finished, err
}

// apply checks how many shards change and how many replicas are made.
func (f *fleet) apply(groups string, shards, replicas int, retire ...string) {
	f.Helper()
	summary, _, err := f.applyFor(time.Hour, groups, plan.Options{Retire: retire})
	if err != nil || len(summary.Changes) != shards || summary.NewReplicas != replicas {
		f.Fatalf("%s: %v; want %d changes and %d new replicas in %+v", groups, err, shards, replicas, summary)
	}
}

func (f *fleet) refuse(groups, want string) {
	f.Helper()
	specs, replicas := f.stored()
	_, _, err := f.applyFor(time.Hour, groups, plan.Options{})
	nowSpecs, nowReplicas := f.stored()
	if err == nil || !strings.Contains(err.Error(), want) {
		f.Errorf("%s: got %v, want %s", groups, err, want)
	}
	if !slices.EqualFunc(specs, nowSpecs, (*api.Spec).EqualVT) || !slices.EqualFunc(replicas, nowReplicas, (*api.Registration).EqualVT) {
		f.Errorf("%s: something changed", groups)
	}
}

func (f *fleet) stored() (specs []*api.Spec, replicas []*api.Registration) {
	f.operate(time.Hour, func(_ *sched.Process, admin *store.Admin) {
		specs, _ = admin.Specs()
		for _, cell := range f.cfg.Cells {
			replicas = append(replicas, must(admin.Cell(cell.Name)).Replicas...)
		}
	})
	return specs, replicas
}

func TestApplyNeverGivesANewReplicaTheNameOfOneWhoseTokenWasLost(t *testing.T) {
	f := newFleet(t)
	p := f.world.NewProcess()
	f.world.Do(p, func() {
		for _, d := range f.disks {
			must(d.Mount(p).Create("/data/replicas/s0001-a1/lost"))
		}
	})
	f.apply("{name: x, shards: 1, cohort: 4, prefer-cells: [a]}", 1, 4)
	specs, replicas := f.stored()
	id := replicas[0].GetMember().GetId()
	if !strings.HasPrefix(id, "s0001-a-") || specs[0].GetFirstPrimary() != id || specs[0].GetCohort()[0].GetId() != id {
		t.Errorf("%s was placed for %v", id, specs[0])
	}
}

func TestApplyReplacesAMemberThatWasLostBeforeItsShardsFirstRecord(t *testing.T) {
	const groups = "{name: x, shards: 1, cohort: 4}"
	f := newFleet(t)
	f.apply(groups, 1, 4)
	p := f.world.NewProcess()
	f.world.Do(p, func() { must(0, f.disks[0].Mount(p).Remove("/data/replicas/s0001-a1/promise")) })
	f.apply(groups, 1, 1)
	f.apply(groups, 0, 0)
	if specs, _ := f.stored(); len(specs[0].GetCohort()) != 4 || specs[0].GetCohort()[0].GetId() != "s0001-a2" {
		t.Errorf("got %v", specs[0])
	}
}

func TestApplyRetiresNoReplicaThatIsAdoptingDataForANewShard(t *testing.T) {
	const adopted = "/data/replicas/s0001-a1/data/postgres/adopted"
	const moved = "{name: x, shards: 1, engine: postgres, placement: {b: 1, c: 1, d: 1}}"
	f := newFleet(t)
	f.apply("{name: x, shards: 1, engine: postgres, placement: {a: 1, b: 1, c: 1}}", 1, 3)
	p := f.world.NewProcess()
	f.world.Do(p, func() { must(f.disks[0].Mount(p).Create(adopted + "/plan")) })
	if _, _, err := f.applyFor(time.Hour, moved, plan.Options{Retire: []string{"x"}}); err == nil || !strings.Contains(err.Error(), adopted) {
		t.Fatalf("the apply gave %v", err)
	}
	f.world.Do(p, func() { must(0, f.disks[0].Mount(p).Remove(adopted)) })
	f.apply(moved, 1, 1, "x")
}

func TestAnApplyKilledAtAnyPointIsFinishedByTheNext(t *testing.T) {
	const groups = "{name: x, shards: 110}, {name: y, shards: 10, cohort: 2, observers: {d: 1}}"
	partial := 0
	for limit, finished := time.Duration(0), false; !finished; limit += 700 * time.Microsecond {
		f := newFleet(t)
		_, finished, _ = f.applyFor(limit, groups, plan.Options{})
		if specs, replicas := f.stored(); len(replicas) > 0 && len(specs) < 120 {
			partial++
		}
		if _, _, err := f.applyFor(time.Hour, groups, plan.Options{}); err != nil {
			t.Fatal(err)
		}
		specs, replicas := f.stored()
		if len(specs) != 120 || len(replicas) != 360 {
			t.Fatalf("killed at %v: %d specs and %d replicas", limit, len(specs), len(replicas))
		}
		for i, spec := range specs {
			for _, m := range spec.GetCohort() {
				if spec.GetSlot() != uint32(i) || !slices.ContainsFunc(replicas, func(r *api.Registration) bool { return r.GetMember().EqualVT(m) && !r.GetObserver() }) {
					t.Fatalf("killed at %v: %v", limit, spec)
				}
			}
		}
		f.apply(groups, 0, 0)
	}
	if partial < 2 {
		t.Errorf("only %d runs were killed midway", partial)
	}
}

func TestADryRunChangesNothing(t *testing.T) {
	f := newFleet(t)
	summary, _, err := f.applyFor(time.Hour, "{name: x, shards: 4}", plan.Options{DryRun: true})
	if specs, replicas := f.stored(); err != nil || summary.NewReplicas != 12 || len(specs)+len(replicas) > 0 {
		t.Errorf("%v: planned %d replicas, and stored %v, %v", err, summary.NewReplicas, specs, replicas)
	}
}

func TestAFleetIsChangedAndNothingIsRemovedUnasked(t *testing.T) {
	f := newFleet(t)
	expect := func(revision, generation uint64, cohort int) {
		t.Helper()
		if specs, _ := f.stored(); specs[0].GetRevision() != revision || specs[0].GetGeneration() != generation || len(specs[0].GetCohort()) != cohort {
			t.Fatalf("the spec is %v", specs[0])
		}
	}
	f.apply("{name: x, shards: 4, cells: [a, b, c]}", 4, 12)
	f.apply("{name: x, shards: 4, mode: observe-only}", 4, 0)
	expect(2, 1, 3)
	f.apply("{name: x, shards: 4, policy: any, observers: {d: 1}}", 4, 4)
	expect(3, 2, 3)
	f.refuse("{name: x, shards: 4, policy: any}", "would retire s0001-d1")
	f.apply("{name: x, shards: 4, cohort: 4}", 4, 0) // the observers join
	expect(4, 3, 4)
	f.apply("{name: x, shards: 4, cohort: 4, reads: lease}", 4, 0)
	expect(5, 4, 4)
	f.apply("{name: x, shards: 4, cohort: 4, reads: Confirmed}", 4, 0)
	expect(6, 5, 4)
	f.apply("{name: x, shards: 4, cohort: 4}", 0, 0)
	f.refuse("{name: x, shards: 3, cohort: 4}", "never removed")
	f.refuse("{name: renamed, shards: 4, cohort: 4}", "leaves out group x")
	f.refuse("{name: x, shards: 4, cohort: 3}", "--retire")
	f.apply("{name: x, shards: 4, cells: [a, b, c], observers: {d: 1}}", 4, 0) // and step down again
	f.apply("{name: x, shards: 4, cells: [a, b, c]}", 4, 0, "x")
	f.apply("{name: new, shards: 1}, {name: x, shards: 4, cells: [a, b, c]}", 1, 3)
	if specs, _ := f.stored(); specs[4].GetGroup() != "new" || specs[4].GetSlots() != 0 || specs[3].GetSlots() != 4 {
		t.Errorf("keys moved: %v", specs[3:])
	}
}

func TestAChangeStartsFromTheRecordNotTheOldSpec(t *testing.T) {
	cfg := arrange(2, 2, 2)
	spec := fresh(cfg, "groups: [{name: x, shards: 1}]").Shards[0].Spec
	record := &api.Record{Shard: "s0001", Term: 9, Primary: "s0001-b1", Generation: 1, Policy: spec.GetPolicy(), Cohort: spec.CloneVT().GetCohort()}
	record.Cohort[0].Id = "s0001-a2" // agents replaced a1
	for _, m := range record.GetCohort() {
		m.Addr = "somewhere"
	}
	state := plan.State{Specs: []*api.Spec{spec}, Records: []*api.Record{record}}
	if s := must(plan.Make(cfg, must(parse(cfg, "groups: [{name: x, shards: 1}]")), state)).Shards[0]; len(s.Changes)+len(s.Place)+len(s.Retire) > 0 {
		t.Errorf("the replacement is undone: %+v", s)
	}
	s := must(plan.Make(cfg, must(parse(cfg, "groups: [{name: x, shards: 1, placement: {a: 2, b: 1, c: 1}}]")), state)).Shards[0]
	a2, a3 := s.Spec.GetCohort()[0], s.Spec.GetCohort()[1]
	if a2.GetId() != "s0001-a2" || a3.GetId() != "s0001-a3" || a3.GetHost() == a2.GetHost() || s.Spec.GetGeneration() != 2 {
		t.Errorf("the spec is %v", s.Spec)
	}
}

// No agent runs, so nothing but the apply itself can tell a cell.
func TestApplyTellsEachCellOfAModeAndNamesThoseThatItMissed(t *testing.T) {
	f := newFleet(t)
	f.apply("{name: x, shards: 1}", 1, 3)
	var applied *plan.Plan
	f.operate(time.Hour, func(p *sched.Process, admin *store.Admin) {
		net := f.net.Dial(p, transport.Peer{Name: "operator", Role: transport.RoleOperator})
		opts := plan.Options{Planned: func(*plan.Plan) { f.stores["b"].SetCondition(store.Silent) }}
		opts.Notary = operatorsNotary
		applied = must(plan.Carry(p, net, admin, f.cfg, must(parse(f.cfg, "groups: [{name: x, shards: 1, mode: observe-only}]")), opts))
	})
	if len(applied.Undone) != 1 || !strings.Contains(applied.Undone[0], "cell b") {
		t.Errorf("it left undone %q", applied.Undone)
	}
	f.stores["b"].SetCondition(store.Up)
	f.stores[""].Empty()
	if specs, _ := f.stored(); len(specs) != 1 || specs[0].GetMode() != api.Mode_MODE_OBSERVE_ONLY {
		t.Errorf("the cells have %v", specs)
	}
}
