package metrics

import "github.com/prometheus/client_golang/prometheus"

// Metric describes one family of series.
type Metric struct {
	Name, Type, Help string
	Labels           []string
}

// The names of the metrics, without their prefix.
const (
	ready          = "ready"
	storeUp        = "store_up"
	cellAgents     = "cell_agents_answering"
	hostsDown      = "hosts_down"
	machines       = "machines"
	gatewayUp      = "gateway_up"
	replicas       = "replicas"
	clientsWaitAt  = "replicas_keeping_clients_waiting"
	farLagBytes    = "far_lag_bytes"
	farLagSeconds  = "far_lag_seconds"
	openFaults     = "open_faults"
	oldestFault    = "oldest_fault_seconds"
	stuckFaults    = "stuck_faults"
	longestOutage  = "longest_outage_seconds"
	exposedShards  = "exposed_shards"
	backupAge      = "backup_age_seconds"
	backupOverdue  = "backup_overdue"
	backupFailing  = "backup_failing"
	oldestHold     = "oldest_hold_seconds"
	certificates   = "certificate_seconds_left"
	repairs        = "repairs_total"
	repairSeconds  = "repair_seconds"
	storeRequests  = "store_requests_total"
	storeRecords   = "store_records_read_total"
	storeSeconds   = "store_request_seconds"
	webhookNotices = "webhook_notices_total"
)

const prefix = "cellmend_"

// Catalogue lists an agent's own metrics. Each label has a few values, fixed by
// the code or by the lists of cells and gateways: none names a shard, a replica or a host.
func Catalogue() []Metric {
	of := func(name, kind, help string, labels ...string) Metric {
		return Metric{prefix + name, kind, help, labels}
	}
	return []Metric{
		of(ready, "gauge", "1 once the agent has listed its cell."),
		of(storeUp, "gauge", "1 if the store answers this agent and takes writes. The store is global, or the agent's cell.", "store"),
		of(cellAgents, "gauge", "Agents of a cell that answered this agent's last call. It calls each about every 2 s.", "peer_cell"),
		of(hostsDown, "gauge", "Hosts of the agent's cell whose lease has run out."),
		of(machines, "gauge", "Machines of the agent's cell, by its verdict on them: well, full, sick or silent.", "state"),
		of(gatewayUp, "gauge", "1 if a gateway answers this agent, or keeps announcing itself to it.", "gateway", "engine"),
		of(replicas, "gauge", "Replicas that the agent watches. Two agents watch each.", "condition"),
		of(clientsWaitAt, "gauge", "Replicas that the agent watches which refuse new clients, for lack of connections or for overload, or keep them waiting."),
		of(farLagBytes, "gauge", "Log that the far sites' replicas which the agent watches are known to lack, in all. Absent if none of those answers."),
		of(farLagSeconds, "gauge", "How long ago the furthest behind of those replicas was last known to have all of its primary's log."),
		of(openFaults, "gauge", "Open faults that the agent sees, by what they wait for.", "scope", "fault", "wait"),
		of(oldestFault, "gauge", "Age of the oldest open fault that the agent sees.", "scope", "wait"),
		of(stuckFaults, "gauge", "Open faults whose remedy keeps failing."),
		of(longestOutage, "gauge", "The longest that a shard which the agent watches has taken no writes, or 0. It covers every shard that `status` calls down."),
		of(exposedShards, "gauge", "Shards of the fleet whose term is older than the global store's reopening, so that their failover needs every cell."),
		of(oldestHold, "gauge", "Age of the oldest hold (kind repairs) or drain (kind primaries) in force.", "kind"),
		of(certificates, "gauge", "Time until the first certificate of a role runs out, among the cell's servers, the global store's members, the gateways, the authority, and the clients, viewers and operators that have called the agent within an hour. The role revocation-list is one that is overdue.", "role"),
		of(repairs, "counter", "Attempts at repairs, and operators' commands, that this agent has ended. The outcome is ok or failed.", "scope", "fault", "outcome"),
		of(repairSeconds, "histogram", "Time that successful repairs took, from the start of the attempt.", "scope"),
		of(storeRequests, "counter", "Transactions that this agent has sent to a store. The outcome is ok or failed.", "store", "outcome"),
		of(storeRecords, "counter", "Keys that those transactions have read.", "store"),
		of(storeSeconds, "histogram", "Time that those transactions took.", "store"),
		of(webhookNotices, "counter", "Webhook notices: delivered, failed after retries, or dropped from a full queue.", "outcome"),
	}
}

// catalogue is the Catalogue by name.
type catalogue map[string]Metric

func newCatalogue() catalogue {
	c := catalogue{}
	for _, m := range append(Catalogue(), ShardCatalogue()...) {
		c[m.Name[len(prefix):]] = m
	}
	return c
}

func (c catalogue) counter(name string) *prometheus.CounterVec {
	return prometheus.NewCounterVec(prometheus.CounterOpts{Name: c[name].Name, Help: c[name].Help}, c[name].Labels)
}

func (c catalogue) gauge(name string) *prometheus.GaugeVec {
	return prometheus.NewGaugeVec(prometheus.GaugeOpts{Name: c[name].Name, Help: c[name].Help}, c[name].Labels)
}

func (c catalogue) histogram(name string) *prometheus.HistogramVec {
	buckets := []float64{.001, .0025, .005, .01, .025, .05, .1, .25, .5, 1, 2.5, 5, 10, 30}
	return prometheus.NewHistogramVec(prometheus.HistogramOpts{Name: c[name].Name, Help: c[name].Help, Buckets: buckets}, c[name].Labels)
}

// scrape gathers the gauges of one reading.
type scrape struct {
	catalogue catalogue
	vectors   map[string]*prometheus.GaugeVec
}

func (c catalogue) newScrape() scrape { return scrape{c, map[string]*prometheus.GaugeVec{}} }

func (s scrape) gauge(name string, labels ...string) prometheus.Gauge {
	if s.vectors[name] == nil {
		s.vectors[name] = s.catalogue.gauge(name)
	}
	return s.vectors[name].WithLabelValues(labels...)
}

func (s scrape) send(out chan<- prometheus.Metric) {
	for _, vector := range s.vectors {
		vector.Collect(out)
	}
}
