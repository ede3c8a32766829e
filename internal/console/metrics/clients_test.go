package metrics_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/prometheus/client_golang/prometheus"

	"cellmend/api"
	"cellmend/internal/console"
	"cellmend/internal/console/metrics"
)

func TestAReplicaThatRefusesClientsIsCountedAndNamed(t *testing.T) {
	m := metrics.New()
	m.Watch(func() *console.Reading {
		return &console.Reading{Digest: &api.Digest{Replicas: []*api.Glance{
			{Shard: "s1", Replica: "s1-a1", Status: &api.Status{ClientsWait: "it is full"}},
			{Shard: "s2", Replica: "s2-a1", Status: &api.Status{Starting: true}},
			{Shard: "s3", Replica: "s3-a1"},
		}}}
	})
	families, err := prometheus.Gatherers{m, m.Shards}.Gather()
	var got []string
	for _, family := range families {
		for _, series := range family.GetMetric() {
			line := family.GetName()
			for _, label := range series.GetLabel() {
				line += " " + label.GetValue()
			}
			if strings.Contains(line, "clients_waiting") {
				got = append(got, fmt.Sprint(line, " ", series.GetGauge().GetValue()))
			}
		}
	}
	const want = "cellmend_replica_keeps_clients_waiting it is full s1-a1 s1 1, cellmend_replicas_keeping_clients_waiting 1"
	if strings.Join(got, ", ") != want {
		t.Errorf("got %q, with %v", got, err)
	}
}
