package metrics_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"cellmend/api"
	"cellmend/internal/console"
	"cellmend/internal/console/metrics"
)

func TestAReplicasConnectionsAndPoolsAreReported(t *testing.T) {
	used := &api.Pool{User: "app", Database: "shop", Size: 8, Backends: 7, Busy: 4, Pinned: 1, Waiting: 9, Borrows: 50, Waits: 20, Refusals: 3, WaitedMicros: 1500000}
	status := &api.Status{Sessions: &api.Sessions{Used: 12, Limit: 100, Pools: []*api.Pool{used, used, {User: "warm", Size: 8}}}}
	m := metrics.New()
	m.Watch(func() *console.Reading {
		return &console.Reading{Replicas: []console.ReplicaReading{{Sighting: &api.Sighting{Shard: "s1", Member: &api.Member{Id: "a1"}, Status: status}}}}
	})
	families, err := m.Shards.Gather()
	var got []string
	for _, family := range families {
		for _, series := range family.GetMetric() {
			line := strings.TrimPrefix(family.GetName(), "cellmend_")
			for _, label := range series.GetLabel() {
				if label.GetName() == "state" || label.GetName() == "outcome" {
					line += " " + label.GetValue()
				}
			}
			got = append(got, fmt.Sprint(line, " ", series.GetGauge().GetValue()+series.GetCounter().GetValue()))
		}
	}
	want := []string{
		"pool_backends busy 4", "pool_backends idle 2", "pool_backends pinned 1", "pool_size 8",
		"pool_transactions_total at-once 30", "pool_transactions_total refused 3", "pool_transactions_total waited 20",
		"pool_wait_seconds_total 1.5", "pool_waiting 9", "replica_connections 12", "replica_max_connections 100", "replica_working 0",
	}
	if !slices.Equal(got, want) {
		t.Errorf("got %q, with %v", got, err)
	}
}
