package metrics

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"cellmend/internal/console"
)

// readBackups sets the gauges of each primary that takes backups.
func readBackups(reading *console.Reading, gauge func(name string, labels ...string) prometheus.Gauge) {
	for _, r := range reading.Digest.GetReplicas() {
		b := r.GetBackups()
		if good := b.GetLastGoodUnixMs(); good != 0 {
			gauge(backupAge, r.GetShard()).Set(max(0, reading.Now.Sub(time.UnixMilli(good)).Seconds()))
		}
		if b.Overdue(reading.Now.UnixMilli()) {
			gauge(backupOverdue, r.GetShard()).Set(1)
		}
		if b.GetFailure() != "" {
			gauge(backupFailing, r.GetShard()).Set(1)
		}
	}
}
