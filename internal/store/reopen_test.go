package store_test

import (
	"testing"
	"time"

	"cellmend/api"
	"cellmend/internal/shard"
	"cellmend/internal/store"
)

func TestStoreThatWentBackwardIsReopenedAndCaughtUp(t *testing.T) {
	for name, lose := range map[string]func(*store.Memory, *store.Snapshot){
		"restored": (*store.Memory).Restore,
		"rewound":  (*store.Memory).Rewind,
		"emptied":  func(m *store.Memory, _ *store.Snapshot) { m.Empty() },
	} {
		for _, witness := range []string{"running", "restarted"} {
			t.Run(name+" with the agent "+witness, func(t *testing.T) {
				r := newRig(t)
				r.startHost("b-host", replicaOn("b-host", "s", "s-b1"))
				a := r.join("a1")
				a.change("s")
				revived := a.reserve("locked")
				backup := r.global.Snapshot()
				r.putSpecs(1)
				forgotten := a.change("s")
				reserved := a.reserve("s").Term()
				r.world.Run(3 * time.Second)

				lose(r.global, backup)
				if witness == "restarted" {
					a.process.Stop()
					a = r.join("a1")
				} else {
					r.world.Run(1200*time.Millisecond + reopening)
					_, err := a.commit("locked", revived)
					r.wantError("a commit under a revived lock", err, store.ErrLost)
				}
				a.reserve("locked")
				r.world.Run(4 * time.Second)
				if stored := r.storedRecords(); len(stored) != 1 || !stored[0].EqualVT(forgotten) {
					t.Errorf("the store has %v", stored)
				}
				other := r.join("b1")
				if other.Directory().Spec(shardName(0)) == nil {
					t.Error("the spec was not written back")
				}
				other.do(func() {
					if replicas, err := other.Global().Registered("s"); err != nil || ids(replicas) != "[s-b1]" {
						t.Errorf("the replicas are %v: %v", replicas, err)
					}
				})

				next := other.reserve("s")
				if !next.Reopened() || next.Term() <= reserved {
					t.Errorf("term %d after %d, with Reopened %v", next.Term(), reserved, next.Reopened())
				}
				_, err := other.commit("s", next)
				if r.wantError("the next commit", err, nil); other.reserve("s").Reopened() {
					t.Error("the shard still counts as reopened after a commit")
				}
			})
		}
	}
}

// etcd's tools raise the revision of what they restore if they are asked to, and other users of a store do so in time.
func TestRestoreIsNoticedThoughTheRevisionIsHigher(t *testing.T) {
	for _, how := range []string{"global", "global, with the agent restarted", "a"} {
		t.Run(how, func(t *testing.T) {
			r := newRig(t)
			a, restored := r.join("a1"), r.global
			if how == "a" {
				restored = r.cells["a"]
			}
			a.change("s")
			r.world.Run(3 * time.Second)
			backup, other := restored.Snapshot(), restored.Client(r.operator, "other")
			markOf := func() (value string) {
				r.operate(func() error {
					result, err := other.Txn(&store.Txn{Then: []store.Op{store.Get(store.MarkKey)}})
					if err == nil {
						value = string(result.Results[0].Value())
					}
					return err
				})
				return value
			}
			r.putSpecs(1)
			r.world.Run(3 * time.Second)
			mark, revision := markOf(), restored.Revision()

			restored.Partition("a1", true)
			restored.Rewind(backup)
			for restored.Revision() < revision+100 {
				r.operate(func() error {
					_, err := other.Txn(&store.Txn{Then: []store.Op{store.Put("/elsewhere", []byte("x"))}})
					return err
				})
			}
			restored.Compact()
			restored.Partition("a1", false)
			if how == "global, with the agent restarted" {
				a.process.Stop()
				r.start("a1")
			}
			r.world.Run(15 * time.Second)
			if markOf() == mark {
				t.Error("the store was not reopened")
			}
			if r.join("b1").Directory().Spec(shardName(0)) == nil {
				t.Error("the spec was not written back")
			}
		})
	}
}

func TestReplicaEvidenceReopensAStoreThatNobodyRemembers(t *testing.T) {
	for name, evidence := range map[string]func(old, forgotten *api.Record) store.Claim{
		"a record": func(_, forgotten *api.Record) store.Claim { return store.Claim{Shard: "s", Record: forgotten} },
		"a promise": func(old, forgotten *api.Record) store.Claim {
			return store.Claim{Shard: "s", Record: old, Promised: forgotten.GetTerm()}
		},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t)
			first := r.join("a1")
			old := first.change("s")
			backup := r.global.Snapshot()
			claim := evidence(old, first.change("s"))
			first.process.Stop()
			r.global.Rewind(backup)

			a := r.join("b1")
			_, err := a.claim(claim)
			r.wantError("the claim", err, store.ErrReopening)
			r.within(reopening, "it is reopened", a.up)
			next, err := a.claim(claim)
			if r.wantError("the second claim", err, nil); shard.Epoch(next.Term()) == 0 || !r.storedRecords()[0].EqualVT(claim.Record) {
				t.Errorf("term %d, with %v stored", next.Term(), r.storedRecords())
			}
		})
	}
}

func TestSecondRestoreOfOneBackupGetsAHigherEpoch(t *testing.T) {
	for name, second := range map[string]func(*rig) *agent{
		"by the clock, in a cell that never saw the first": func(r *rig) *agent {
			r.world.Run(time.Second)
			return r.start("b1")
		},
		"by the cell's memory, with the clock set back": func(r *rig) *agent {
			a := r.start("a1")
			a.process.StepClock(-24 * time.Hour)
			return a
		},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t)
			backup := r.global.Snapshot()
			r.global.Restore(backup)
			a := r.join("a1")
			first := a.reserve("s").Term()
			r.world.Run(2 * time.Second)
			a.process.Stop()

			r.global.Restore(backup)
			a = second(r)
			r.within(reopening, "it is reopened", a.up)
			if next := a.reserve("s").Term(); shard.Epoch(next) <= shard.Epoch(first) {
				t.Errorf("term %s followed %s", shard.FormatTerm(next), shard.FormatTerm(first))
			}
		})
	}
}

func TestTwoRestoresWithinASecondGetTwoEpochs(t *testing.T) {
	r := newRig(t)
	backup := r.global.Snapshot()
	var epochs []uint64
	for _, name := range []string{"a1", "b1"} {
		r.global.Restore(backup)
		a := r.join(name)
		epochs = append(epochs, shard.Epoch(a.reserve("s").Term()))
		a.process.Stop()
	}
	if epochs[1] <= epochs[0] {
		t.Errorf("the epochs are %v", epochs)
	}
}

func TestReopeningBegunBeforeASecondRestoreStartsAgain(t *testing.T) {
	r := newRig(t)
	backup := r.global.Snapshot()
	r.global.Restore(backup)
	slow := r.start("b1")
	r.world.Run(100 * time.Millisecond)
	slow.process.Pause()
	quick := r.join("a1")
	first := quick.reserve("s").Term()
	quick.process.Stop()

	r.global.Restore(backup)
	slow.process.Resume()
	r.within(2*reopening, "it is reopened", slow.up)
	if next := slow.reserve("s").Term(); shard.Epoch(next) <= shard.Epoch(first) {
		t.Errorf("term %s followed %s", shard.FormatTerm(next), shard.FormatTerm(first))
	}
}

func TestNewStoreWaitsToBeInitialisedAndAnEmptiedOneIsNotTakenForNew(t *testing.T) {
	r := newBareRig(t, 1)
	a := r.start("a1")
	r.world.Run(time.Minute)
	_, err := a.claim(store.Claim{Shard: "s"})
	r.wantError("a claim", err, store.ErrUninitialised)
	r.operate(r.admin.Initialise)
	r.putSpecs(1)
	r.within(time.Second, "it is up", a.up)
	if term := a.change("s").GetTerm(); term != 1 {
		t.Errorf("the first term is %d", term)
	}

	r.world.Run(3 * time.Second)
	a.process.Stop()
	r.global.Empty()
	r.operate(r.admin.Initialise)
	r.operate(func() error {
		specs, err := r.admin.Specs()
		if len(specs) != 1 {
			t.Errorf("the specs are %v", specs)
		}
		return err
	})
	if !r.join("b1").reserve("s").Reopened() {
		t.Error("the emptied store was taken for a new one")
	}
}

func TestEmptiedStoreThatNoAgentSawIsNotTakenForNew(t *testing.T) {
	r := newRig(t)
	r.startHost("a-host", replicaOn("a-host", "s", "s-a1"))
	r.global.Empty()

	r.cells["a"].SetCondition(store.Down)
	var err error
	r.world.Do(r.operator, func() { err = r.admin.Initialise() })
	r.wantError("initialising while the cell with the evidence is down", err, store.ErrUnavailable)

	r.cells["a"].SetCondition(store.Up)
	r.operate(r.admin.Initialise)
	if !r.join("b1").reserve("s").Reopened() {
		t.Error("the emptied store was taken for a new one")
	}
}

func TestAgentThatStartsOnARestoredCellStoreHearsOfHoldsFirst(t *testing.T) {
	r := newRig(t)
	first := r.join("a1")
	r.world.Run(3 * time.Second)
	backup := r.cells["a"].Snapshot()
	r.operate(func() error {
		_, err := r.admin.PutHold(&api.Hold{Scope: "s"})
		return err
	})
	first.process.Stop()

	r.cells["a"].Restore(backup)
	r.global.SetLatency(200 * time.Millisecond)
	second := r.start("a1")
	r.within(2*time.Second, "it is loaded", second.Directory().Loaded)
	if len(second.Directory().Holds()) != 1 {
		t.Error("it could repair before it knew of the hold")
	}

	r.world.Run(5 * time.Second)
	r.global.SetCondition(store.Silent)
	r.within(20*time.Millisecond, "a start on a mirror that is whole again", r.start("a2").Directory().Loaded)
	r.cells["a"].Restore(backup)
	r.within(2*time.Second, "a start with neither", r.start("a3").Directory().Loaded)
}

func TestAgentThatStartsOnARestoredCellStoreAsksOtherCellsForHoldsIfTheGlobalStoreIsDown(t *testing.T) {
	r := newRig(t)
	r.join("b1")
	backup := r.cells["a"].Snapshot()
	r.operate(func() error {
		_, err := r.admin.PutHold(&api.Hold{Scope: "s"})
		return err
	})
	r.cells["a"].Restore(backup)
	r.global.SetCondition(store.Silent)
	agent := r.start("a1")
	r.within(4*time.Second, "it is loaded", agent.Directory().Loaded)
	if len(agent.Directory().Holds()) != 1 {
		t.Error("it could repair before it knew of the hold")
	}
	agent.process.Stop()
	r.cells["a"].Restore(backup)
	r.cells["b"].SetCondition(store.Silent)
	r.within(5*time.Second, "a start with no other store", r.start("a2").Directory().Loaded)
}
