// Package metrics exposes one agent's own view to Prometheus. A scrape asks no
// other process, so it works through any outage.
package metrics

import (
	"cmp"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"

	"cellmend/api"
	"cellmend/internal/console"
	"cellmend/internal/console/webhook"
	"cellmend/internal/fault"
)

// Metrics counts what an agent does. It is safe for concurrent use.
type Metrics struct {
	*prometheus.Registry
	// Shards has those of ShardCatalogue.
	Shards                                        *prometheus.Registry
	catalogue                                     catalogue
	repairs, storeRequests, storeRecords, notices *prometheus.CounterVec
	repairSeconds, storeSeconds                   *prometheus.HistogramVec
}

// New returns Metrics with the Go runtime's and the process's among them.
func New() *Metrics {
	c := newCatalogue()
	m := &Metrics{
		Registry: prometheus.NewRegistry(), Shards: prometheus.NewRegistry(), catalogue: c,
		repairs: c.counter(repairs), storeRequests: c.counter(storeRequests), storeRecords: c.counter(storeRecords), notices: c.counter(webhookNotices),
		repairSeconds: c.histogram(repairSeconds), storeSeconds: c.histogram(storeSeconds),
	}
	m.MustRegister(m.repairs, m.storeRequests, m.storeRecords, m.notices, m.repairSeconds, m.storeSeconds,
		collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	// A series that starts at 1 would show no increase.
	for _, outcome := range []webhook.Outcome{webhook.Delivered, webhook.Failed, webhook.Dropped} {
		m.notices.WithLabelValues(string(outcome))
	}
	for _, entry := range fault.Table() {
		if entry.Remedy != fault.None {
			m.repairs.WithLabelValues(api.Word(entry.Scope), entry.Name, outcome(true))
		}
	}
	return m
}

func outcome(ok bool) string {
	if ok {
		return "ok"
	}
	return "failed"
}

// Repaired counts an entry of the history.
func (m *Metrics) Repaired(entry *api.Repair) {
	scope, ok := api.Word(entry.GetScope()), entry.GetError() == ""
	m.repairs.WithLabelValues(scope, entry.GetFault(), outcome(ok)).Inc()
	if ok && entry.GetScope() != api.Scope_SCOPE_COMMAND {
		m.repairSeconds.WithLabelValues(scope).Observe((time.Duration(entry.GetMicros()) * time.Microsecond).Seconds())
	}
}

// Notified counts a webhook's notice.
func (m *Metrics) Notified(outcome webhook.Outcome) { m.notices.WithLabelValues(string(outcome)).Inc() }

// Watch takes the gauges from a reading at each scrape. A nil reading gives none.
func (m *Metrics) Watch(read func() *console.Reading) {
	g := gauges{m.catalogue, fault.Table(), read}
	m.MustRegister(g)
	m.Shards.MustRegister(shardGauges(g))
}

// WatchCertificates takes the certificates' ends, by role, at each scrape.
func (m *Metrics) WatchCertificates(ends func() map[string]time.Time) {
	m.MustRegister(prometheus.CollectorFunc(func(out chan<- prometheus.Metric) {
		left := m.catalogue.gauge(certificates)
		for role, end := range ends() {
			left.WithLabelValues(role).Set(time.Until(end).Seconds())
		}
		left.Collect(out)
	}))
}

// WatchGateways takes the gateways' states at each scrape.
func (m *Metrics) WatchGateways(lines func() []*api.GatewayLine) {
	m.MustRegister(prometheus.CollectorFunc(func(out chan<- prometheus.Metric) {
		up := m.catalogue.gauge(gatewayUp)
		for _, g := range lines() {
			if g.GetReach() != api.Reach_REACH_UNKNOWN {
				up.WithLabelValues(g.GetName(), g.GetEngine()).Set(truth(g.GetReach() == api.Reach_REACH_UP))
			}
		}
		up.Collect(out)
	}))
}

type gauges struct {
	catalogue catalogue
	faults    fault.Faults
	read      func() *console.Reading
}

// Describe sends nothing, since which series exist depends on the reading.
func (gauges) Describe(chan<- *prometheus.Desc) {}

func (g gauges) Collect(out chan<- prometheus.Metric) {
	reading := g.read()
	if reading == nil {
		return
	}
	scraped := g.catalogue.newScrape()
	defer scraped.send(out)
	gauge := scraped.gauge
	digest := reading.Digest
	gauge(ready).Set(truth(digest.GetReady()))
	gauge(storeUp, console.GlobalStore).Set(truth(digest.GetGlobalStore().GetUp()))
	gauge(storeUp, reading.Cell).Set(truth(digest.GetCellStore().GetUp()))
	gauge(hostsDown).Set(float64(len(digest.GetHostsDown())))
	for state := api.MachineState_MACHINE_WELL; state <= api.MachineState_MACHINE_SILENT; state++ {
		gauge(machines, api.Word(state))
	}
	for _, m := range digest.GetMachines() {
		gauge(machines, api.Word(m.GetState())).Inc()
	}
	gauge(exposedShards).Set(float64(reading.Exposed))
	for cell, n := range reading.Answering {
		gauge(cellAgents, cell).Set(float64(n))
	}
	var conditions [api.Condition_CONDITION_UNREACHABLE + 1]int
	var far *api.FarLag
	waitedAt := gauge(clientsWaitAt)
	for _, r := range digest.GetReplicas() {
		conditions[r.GetCondition()]++
		waitedAt.Add(truth(r.GetStatus().GetClientsWait() != ""))
		far = console.AddFarLag(far, r.GetFarLag())
	}
	if far != nil {
		gauge(farLagBytes).Set(float64(far.GetBytes()))
		gauge(farLagSeconds).Set(float64(far.GetMicros()) / 1e6)
	}
	for condition, n := range conditions {
		gauge(replicas, api.Word(api.Condition(condition))).Set(float64(n))
	}

	// Each list is taken newest first, so that the oldest is the last to set its gauge.
	age := func(sinceMs int64) float64 { return since(reading, sinceMs).Seconds() }
	for _, hold := range newestFirst(reading.Holds) {
		gauge(oldestHold, holdKind(hold.GetKind())).Set(age(hold.GetSinceUnixMs()))
	}
	stuck := gauge(stuckFaults)
	for _, f := range newestFirst(digest.GetFaults()) {
		scope, wait := api.Word(f.GetScope()), api.Word(f.GetWait())
		gauge(openFaults, scope, f.GetName(), wait).Inc()
		gauge(oldestFault, scope, wait).Set(age(f.GetSinceUnixMs()))
		stuck.Add(truth(f.GetStuck()))
	}
	var longest time.Duration
	for _, o := range g.outages(reading) {
		longest = max(longest, o.Length)
	}
	gauge(longestOutage).Set(longest.Seconds())
}

// outages adds this agent's own evidence to what the agents have found together, since it may be unable to ask the others.
func (g gauges) outages(reading *console.Reading) map[string]console.Outage {
	// idle holds the shards whose primary says that it takes no writes, here or to a follower here.
	idle := map[string]bool{}
	for _, r := range reading.Digest.GetReplicas() {
		status := r.GetStatus()
		if status.GetRecord().GetPrimary() == r.GetReplica() && fault.Outage(status) != "" || status.GetPrimaryFlow() == api.Flow_FLOW_STALLED {
			idle[r.GetShard()] = true
		}
	}
	down := maps.Clone(reading.Outages)
	for _, f := range reading.Digest.GetFaults() {
		if o := down[f.GetShard()]; g.stopsWrites(f, idle[f.GetShard()]) {
			o.Length, o.Cause = max(o.Length, since(reading, f.GetSinceUnixMs())), cmp.Or(o.Cause, "its primary takes no writes")
			down[f.GetShard()] = o
		}
	}
	return down
}

func since(reading *console.Reading, unixMs int64) time.Duration {
	return max(0, reading.Now.Sub(time.UnixMilli(unixMs)))
}

// stopsWrites reports whether a fault is of a whole shard that has no primary, or one that takes no writes.
func (g gauges) stopsWrites(f *api.Fault, idle bool) bool {
	return f.GetReplica() == "" && (idle || f.GetName() == "primary-port-closed" ||
		slices.ContainsFunc(g.faults, func(e fault.Entry) bool { return e.Name == f.GetName() && e.Down }))
}

func newestFirst[T interface{ GetSinceUnixMs() int64 }](items []T) []T {
	return slices.SortedFunc(slices.Values(items), func(a, b T) int { return cmp.Compare(b.GetSinceUnixMs(), a.GetSinceUnixMs()) })
}

func holdKind(kind api.HoldKind) string { return strings.TrimPrefix(api.Word(kind), "kind-") }

func truth(b bool) float64 {
	if b {
		return 1
	}
	return 0
}
