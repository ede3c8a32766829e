package plan_test

import (
	"strings"
	"testing"

	"cellmend/internal/plan"
)

func TestObserversThatTheHostsHaveNoPortsForAreRefusedBeforehand(t *testing.T) {
	const text = "groups:\n  - {name: g, shards: 1, observers: {a: 64}}\n"
	few := arrange(3, 1, 1)
	if _, err := plan.Make(few, must(parse(few, text)), plan.State{}); err == nil || !strings.Contains(err.Error(), "no room for that many observers") {
		t.Errorf("on three hosts: %v", err)
	}
	if placed := len(fresh(arrange(5, 1, 1), text).Shards[0].Replicas); placed != 67 {
		t.Errorf("on five hosts, %d replicas were placed", placed)
	}
}
