package store_test

import (
	"testing"
	"time"

	"cellmend/api"
	"cellmend/internal/store"
)

// order gives a hold, and changes a shard's mode.
func (r *rig) order() {
	r.operate(func() error {
		if _, err := r.admin.PutHold(&api.Hold{Scope: "s"}); err != nil {
			return err
		}
		return r.admin.PutSpecs([]*api.Spec{{Shard: shardName(0), Revision: 2, Mode: api.Mode_MODE_OBSERVE_ONLY}})
	})
	r.world.Run(5 * time.Second)
}

func (a *agent) knowsOrders() bool {
	return len(a.Directory().Holds()) == 1 && a.Directory().Spec(shardName(0)).GetMode() == api.Mode_MODE_OBSERVE_ONLY
}

func TestAgentHearsOfOrdersThatItsCellLacksBeforeItMayRepair(t *testing.T) {
	for name, fault := range map[string]func(r *rig){
		"the global store is far":    func(r *rig) { r.global.SetLatency(200 * time.Millisecond) },
		"the global store is down":   func(r *rig) { r.global.SetCondition(store.Down) },
		"the global store is silent": func(r *rig) { r.global.SetCondition(store.Silent) },
		"its own is empty too":       func(r *rig) { r.global.SetCondition(store.Down); r.cells["a"].Empty() },
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t)
			r.putSpecs(1)
			first, _ := r.join("a1"), r.join("b1")
			r.world.Run(5 * time.Second)
			first.process.Stop()
			r.cells["a"].SetCondition(store.Down)
			r.order()
			r.cells["a"].SetCondition(store.Up)
			fault(r)
			second := r.start("a1")
			r.within(5*time.Second, "it is briefed", second.Directory().Briefed)
			if !second.knowsOrders() {
				t.Error("it could repair before it knew of the hold and the mode")
			}
		})
	}
}

func TestAgentThatStartedCutOffHearsOfOrdersOnceAnotherCellAnswers(t *testing.T) {
	r := newRig(t)
	r.putSpecs(1)
	r.join("b1")
	r.order()
	r.cells["a"].Empty()
	r.global.SetCondition(store.Down)
	r.cells["b"].SetCondition(store.Down)
	agent := r.start("a1")
	r.within(5*time.Second, "it is briefed", agent.Directory().Briefed)
	r.cells["b"].SetCondition(store.Up)
	r.within(10*time.Second, "it knows the orders", agent.knowsOrders)
}
