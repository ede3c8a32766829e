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

func TestNoLockOutlastsAHoldThatItsAgentMissed(t *testing.T) {
	r := newRig(t)
	r.global.SetCondition(store.Down)
	a := &agent{r: r, process: r.world.NewProcess()}
	a.do(func() {
		a.Session = store.Join(store.Options{
			Sched: a.process, Fleet: fleet, Agent: &api.Agent{Name: "a1", Cell: "a"},
			Global: r.global.Client(a.process, "a1"), Cells: map[string]store.KV{"a": deaf{r.cells["a"].Client(a.process, "a1"), a.process}},
		})
	})
	r.world.Run(5 * time.Second)
	lock := a.mustLock("r", 0)
	r.operate(func() error {
		_, err := r.admin.PutHold(&api.Hold{Scope: "r"})
		return err
	})
	r.world.Run(timing.Default().HoldBinds())
	if a.Directory().Hold(api.HoldKind_HOLD_KIND_REPAIRS, "r") == nil || !lock.Held() {
		t.Errorf("it knows the holds %v, and its lock is held: %t", a.Directory().Holds(), lock.Held())
	}
}
