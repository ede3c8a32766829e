package metrics

import (
	"github.com/prometheus/client_golang/prometheus"

	"cellmend/internal/console"
)

// The names of the metrics of a replica's clients.
const (
	connections    = "replica_connections"
	maxConnections = "replica_max_connections"
	poolSize       = "pool_size"
	poolBackends   = "pool_backends"
	poolWaiting    = "pool_waiting"
	poolBorrows    = "pool_transactions_total"
	poolWaited     = "pool_wait_seconds_total"
)

func sessionCatalogue() []Metric {
	ofPool := func(name, kind, help string, more ...string) Metric {
		return Metric{prefix + name, kind, help, append([]string{"shard", "replica", "user", "database"}, more...)}
	}
	return []Metric{
		{prefix + connections, "gauge", "Connections of a database server that serve clients or wait in a pool. Absent if there is none, or if its engine does not count them.", []string{"shard", "replica"}},
		{prefix + maxConnections, "gauge", "The most connections that such a server allows.", []string{"shard", "replica"}},
		ofPool(poolSize, "gauge", "The most backends that a pool lends. A pool has series once it has been used, and a replica reports its 16 busiest."),
		ofPool(poolBackends, "gauge", "A pool's backends, by whether they are idle, busy or pinned.", "state"),
		ofPool(poolWaiting, "gauge", "Transactions that wait for one of them."),
		ofPool(poolBorrows, "counter", "Transactions that have asked for one. The outcome is at-once, waited or refused.", "outcome"),
		ofPool(poolWaited, "counter", "The time that those have waited."),
	}
}

func (s scrape) collectSessions(r console.ReplicaReading, out chan<- prometheus.Metric) {
	counted := r.GetStatus().GetSessions()
	if counted.GetUsed() == 0 || r.GetUnreachable() != "" {
		return
	}
	s.gauge(connections, r.GetShard(), r.GetMember().GetId()).Set(float64(counted.GetUsed()))
	s.gauge(maxConnections, r.GetShard(), r.GetMember().GetId()).Set(float64(counted.GetLimit()))
	seen := map[[2]string]bool{}
	for _, pool := range counted.GetPools() {
		// Two names that are not UTF-8 may read the same, and a series that came twice would fail the whole scrape.
		login := [2]string{label(pool.GetUser()), label(pool.GetDatabase())}
		if pool.GetBorrows()+pool.GetRefusals() == 0 || seen[login] {
			continue
		}
		seen[login] = true
		labels := func(more ...string) []string {
			return append([]string{r.GetShard(), r.GetMember().GetId(), login[0], login[1]}, more...)
		}
		count := func(name string, value float64, more ...string) {
			m := s.catalogue[name]
			out <- prometheus.MustNewConstMetric(prometheus.NewDesc(m.Name, m.Help, m.Labels, nil), prometheus.CounterValue, value, labels(more...)...)
		}
		busy, pinned := float64(pool.GetBusy()), float64(pool.GetPinned())
		s.gauge(poolSize, labels()...).Set(float64(pool.GetSize()))
		s.gauge(poolBackends, labels("idle")...).Set(max(float64(pool.GetBackends())-busy-pinned, 0))
		s.gauge(poolBackends, labels("busy")...).Set(busy)
		s.gauge(poolBackends, labels("pinned")...).Set(pinned)
		s.gauge(poolWaiting, labels()...).Set(float64(pool.GetWaiting()))
		count(poolBorrows, max(float64(pool.GetBorrows())-float64(pool.GetWaits()), 0), "at-once")
		count(poolBorrows, float64(pool.GetWaits()), "waited")
		count(poolBorrows, float64(pool.GetRefusals()), "refused")
		count(poolWaited, float64(pool.GetWaitedMicros())/1e6)
	}
}
