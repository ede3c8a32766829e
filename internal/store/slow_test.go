package store_test

import (
	"testing"
	"time"

	"cellmend/api"
	"cellmend/internal/sched"
	"cellmend/internal/store"
)

// slowRenewals is a store whose leader takes several slow syncs to get to each renewal.
type slowRenewals struct {
	store.KV
	s sched.Scheduler
}

func (kv slowRenewals) Renew(lease store.LeaseID) error {
	kv.s.Sleep(3200 * time.Millisecond)
	return kv.KV.Renew(lease)
}

func TestAGlobalLockOutlastsSlowRenewals(t *testing.T) {
	r := newRig(t)
	a := &agent{r: r, process: r.world.NewProcess()}
	a.do(func() {
		a.Session = store.Join(store.Options{
			Sched: a.process, Fleet: fleet, Agent: &api.Agent{Name: "a1", Cell: "a", Addr: "a1:1"},
			Global: slowRenewals{r.global.Client(a.process, "a1"), a.process}, Cells: r.clients(a.process, "a1"),
		})
	})
	r.within(reopening, "it joins", a.up)
	lock := a.reserve("s")
	r.world.Run(time.Minute)
	_, err := a.commit("s", lock)
	r.wantError("the commit", err, nil)
}
