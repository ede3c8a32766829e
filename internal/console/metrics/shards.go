package metrics

import (
	"strconv"
	"strings"

	"github.com/prometheus/client_golang/prometheus"

	"cellmend/api"
	"cellmend/internal/console"
)

// The names of the metrics that name a shard, a replica or a host.
const (
	replicaWorking = "replica_working"
	replicaLag     = "replica_lag_seconds"
	clientsWait    = "replica_keeps_clients_waiting"
	copyLeft       = "copy_left_bytes"
	copyTimeLeft   = "copy_left_seconds"
	shardOutage    = "shard_outage_seconds"
	shardFault     = "shard_fault_seconds"
	hostTrouble    = "host_trouble"
	holdAge        = "hold_seconds"
)

// maxCause bounds a label that holds a sentence.
const maxCause = 200

// ShardCatalogue lists the metrics that name a shard, a replica or a host. They are served apart, so that each fleet can choose how
// often to scrape them. A sound replica has two series at most, from one agent, besides those of its clients and of the load.
// The rest exist only while something is wrong.
func ShardCatalogue() []Metric {
	of := func(name, help string, labels ...string) Metric { return Metric{prefix + name, "gauge", help, labels} }
	return append([]Metric{
		of(replicaWorking, "1 if a replica serves or follows. The role is the last that it reported, and the version is its database server's.",
			"shard", "replica", "host", "role", "version"),
		of(replicaLag, "Age of the oldest entry that a follower or an observer is known to have yet to apply. Absent while it does not answer, or has applied all that it knows of and does not hear its primary.",
			"shard", "replica"),
		of(clientsWait, "1 for a replica that refuses new clients, for lack of connections or for overload, or keeps them waiting. Otherwise absent.",
			"shard", "replica", "cause"),
		of(copyLeft, "Bytes still to do of the whole copy that a replica takes.", "shard", "replica"),
		of(copyTimeLeft, "Time left of that copy, at its recent speed. It is 0 while that is unknown.", "shard", "replica"),
		of(shardOutage, "How long a shard has taken no writes. The fault is its shard-wide one, if it has any.", "shard", "fault", "cause"),
		of(shardFault, "Age of an open fault. The cause is given for what a database itself reports.",
			"shard", "replica", "scope", "fault", "wait", "stuck", "cause"),
		of(backupAge, "Time since the last good backup began, of a shard whose primary the agent watches.", "shard"),
		of(backupOverdue, "1 for such a shard that has no good backup from its last two periods. Otherwise absent.", "shard"),
		of(backupFailing, "1 for such a shard whose latest attempt at a backup failed. Otherwise absent.", "shard"),
		of(hostTrouble, "1 for a host that is down, or whose machine is full, sick or silent.", "host", "state"),
		of(holdAge, "Age of a hold (kind repairs) or a drain (kind primaries).", "kind", "scope"),
	}, append(loadCatalogue(), sessionCatalogue()...)...)
}

type shardGauges gauges

// Describe sends nothing, since which series exist depends on the reading.
func (shardGauges) Describe(chan<- *prometheus.Desc) {}

func (g shardGauges) Collect(out chan<- prometheus.Metric) {
	reading := g.read()
	if reading == nil {
		return
	}
	s := g.catalogue.newScrape()
	defer s.send(out)
	for _, r := range reading.Replicas {
		m := r.GetMember()
		s.gauge(replicaWorking, r.GetShard(), m.GetId(), m.GetHost(), r.Role, r.GetStatus().GetDatabaseVersion()).Set(truth(r.Working))
		if s.collectSessions(r, out); r.LagKnown {
			s.gauge(replicaLag, r.GetShard(), m.GetId()).Set(r.Lag.Seconds())
		}
		if c := r.GetStatus().GetCopy(); c != nil && r.GetUnreachable() == "" {
			s.gauge(copyLeft, r.GetShard(), m.GetId()).Set(float64(max(c.GetTotalBytes(), c.GetDoneBytes()) - c.GetDoneBytes()))
			s.gauge(copyTimeLeft, r.GetShard(), m.GetId()).Set(float64(c.GetLeftMs()) / 1000)
		}
	}
	for _, r := range reading.Digest.GetReplicas() {
		if why := r.GetStatus().GetClientsWait(); why != "" {
			s.gauge(clientsWait, r.GetShard(), r.GetReplica(), label(why)).Set(1)
		}
	}
	s.collectLoad(reading)
	g.collectFaults(s, reading)
	readBackups(reading, s.gauge)
	for _, host := range reading.Digest.GetHostsDown() {
		s.gauge(hostTrouble, host, "down").Set(1)
	}
	for _, m := range reading.Digest.GetMachines() {
		if m.GetState() > api.MachineState_MACHINE_WELL {
			s.gauge(hostTrouble, m.GetHost(), api.Word(m.GetState())).Set(1)
		}
	}
	for _, hold := range reading.Holds {
		s.gauge(holdAge, holdKind(hold.GetKind()), hold.GetScope()).Set(since(reading, hold.GetSinceUnixMs()).Seconds())
	}
}

func (g shardGauges) collectFaults(s scrape, reading *console.Reading) {
	wide := map[string]string{}
	for _, f := range reading.Digest.GetFaults() {
		// Other faults' evidence has measurements, each of which would make a new series.
		var cause string
		if f.GetName() == "database-alert" || f.GetName() == "log-filling-disk" {
			cause = label(f.GetEvidence())
		}
		scope, wait, stuck := api.Word(f.GetScope()), api.Word(f.GetWait()), strconv.FormatBool(f.GetStuck())
		age := since(reading, f.GetSinceUnixMs())
		s.gauge(shardFault, f.GetShard(), f.GetReplica(), scope, f.GetName(), wait, stuck, cause).Set(age.Seconds())
		if c := f.GetCopy(); c != nil {
			s.gauge(copyLeft, f.GetShard(), f.GetReplica()).Set(float64(max(c.GetTotalBytes(), c.GetDoneBytes()) - c.GetDoneBytes()))
			s.gauge(copyTimeLeft, f.GetShard(), f.GetReplica()).Set(float64(c.GetLeftMs()) / 1000)
		}
		if f.GetReplica() == "" {
			wide[f.GetShard()] = f.GetName()
		}
	}
	for name, o := range gauges(g).outages(reading) {
		s.gauge(shardOutage, name, wide[name], label(o.Cause)).Set(o.Length.Seconds())
	}
}

func label(sentence string) string {
	return strings.ToValidUTF8(sentence[:min(len(sentence), maxCause)], "")
}
