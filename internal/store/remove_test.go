package store_test

import (
	"testing"
	"time"

	"cellmend/api"
)

func TestARemovedHostThatReconnectsRegistersItsReplicasAgain(t *testing.T) {
	r := newRig(t)
	r.startHost("a-host", replicaOn("a-host", "s", "s-a1"))
	a := r.join("a1")
	r.world.Run(3 * time.Second)
	r.cells["a"].Partition("a-host", true)
	r.world.Run(30 * time.Second)
	r.world.Do(r.operator, func() {
		if err := r.admin.RemoveHost(&api.Host{Name: "a-host", Cell: "a"}); err != nil {
			t.Error(err)
		}
	})
	r.world.Run(3 * time.Second)
	if got := ids(a.Directory().Replicas("s")); got != "[]" {
		t.Fatalf("the agent has %s", got)
	}
	r.cells["a"].Partition("a-host", false)
	r.world.Run(10 * time.Second)
	if host, _ := a.Directory().Host("a-host"); host.Host.GetRemoved() || ids(a.Directory().Replicas("s")) != "[s-a1]" {
		t.Errorf("the agent has %v, with %s", host, ids(a.Directory().Replicas("s")))
	}
}
