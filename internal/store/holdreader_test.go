package store_test

import (
	"testing"
	"time"

	"cellmend/api"
	"cellmend/internal/sched"
	"cellmend/internal/store"
	"cellmend/internal/timing"
)

// deaf is a store whose watches hang without a sign, as they do on a member that is cut off.
type deaf struct {
	store.KV
	s sched.Scheduler
}

func (d deaf) Watch(string, int64) store.Watcher { return d }

func (d deaf) Next(timeout time.Duration) ([]store.Event, int64, error) {
	d.s.Sleep(timeout)
	return nil, 1, nil
}

func (deaf) Close() {}

// joinDeaf starts an agent that hears only its probes.
func (r *rig) joinDeaf() *agent {
	r.global.SetCondition(store.Down)
	a := &agent{r: r, process: r.world.NewProcess()}
	a.do(func() {
		a.Session = store.Join(store.Options{
			Sched: a.process, Fleet: fleet, Agent: &api.Agent{Name: "a1", Cell: "a"},
			Global: r.global.Client(a.process, "a1"), Cells: map[string]store.KV{"a": deaf{r.cells["a"].Client(a.process, "a1"), a.process}},
		})
	})
	r.world.Run(5 * time.Second)
	return a
}

func TestNoLockOutlastsAHoldThatItsAgentMissed(t *testing.T) {
	r := newRig(t)
	a := r.joinDeaf()
	lock := a.mustLock("r", 0)
	r.operate(func() error {
		_, err := r.admin.PutHold(&api.Hold{Scope: "r"})
		return err
	})
	r.world.Run(timing.Default().Store().HoldBinds())
	if a.Directory().Hold(api.HoldKind_HOLD_KIND_REPAIRS, "r") == nil || !lock.Held() {
		t.Errorf("it knows the holds %v, and its lock is held: %t", a.Directory().Holds(), lock.Held())
	}
}

func TestNoLockOutlastsAModeThatItsAgentMissed(t *testing.T) {
	r := newRig(t)
	deafened, sound := r.joinDeaf(), r.start("a2")
	r.world.Run(5 * time.Second)
	missed, kept := deafened.mustLock("r1", 0), sound.mustLock("r2", 0)
	r.operate(func() error {
		r.admin.MirrorSpecs([]*api.Spec{{Shard: "s", Revision: 2, Mode: api.Mode_MODE_OBSERVE_ONLY}})
		return nil
	})
	if r.world.RunUntil(timing.Default().Store().HoldBinds(), func() bool { return !kept.Held() }) || missed.Held() {
		t.Errorf("the lock is held: %t by the agent that missed the mode, and %t by the other", missed.Held(), kept.Held())
	}
}
