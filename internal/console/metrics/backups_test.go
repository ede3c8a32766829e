package metrics_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"cellmend/api"
	"cellmend/internal/console"
	"cellmend/internal/console/metrics"
)

func TestBackupsAreMeasuredByShard(t *testing.T) {
	m := metrics.New()
	m.Watch(func() *console.Reading {
		return &console.Reading{Now: time.UnixMilli(100_000), Digest: &api.Digest{Replicas: []*api.Glance{
			{Shard: "fresh", Backups: &api.Backups{EveryMs: 10_000, LastGoodUnixMs: 81_000}},
			{Shard: "late", Backups: &api.Backups{EveryMs: 10_000, LastGoodUnixMs: 79_000, Failure: "no room"}},
			{Shard: "never", Backups: &api.Backups{EveryMs: 10_000}},
			{Shard: "undeclared"},
		}}}
	})
	families, err := m.Shards.Gather()
	var got []string
	for _, family := range families {
		for _, series := range family.GetMetric() {
			if name, is := strings.CutPrefix(family.GetName(), "cellmend_backup_"); is {
				got = append(got, fmt.Sprint(name, " ", series.GetLabel()[0].GetValue(), " ", series.GetGauge().GetValue()))
			}
		}
	}
	if want := "age_seconds fresh 19, age_seconds late 21, failing late 1, overdue late 1, overdue never 1"; strings.Join(got, ", ") != want {
		t.Errorf("got %q, with %v", got, err)
	}
}
