package metrics

import (
	"cellmend/internal/console"
)

// The names of the metrics that say how full the fleet is.
const (
	shardWrites       = "shard_log_per_second"
	shardSize         = "shard_data_bytes"
	shardProcessors   = "shard_processors"
	hostBusy          = "host_busy_ratio"
	hostDiskFree      = "host_disk_free_bytes"
	hostDiskSize      = "host_disk_bytes"
	hostProcessorsAll = "host_processors"
)

func loadCatalogue() []Metric {
	of := func(name, help string, labels ...string) Metric { return Metric{prefix + name, "gauge", help, labels} }
	return []Metric{
		of(shardWrites, "How fast the log grows, of a shard whose primary the agent watches. The unit is bytes or writes, as its engine counts.", "shard", "unit"),
		of(shardSize, "The size of such a shard's data, on its primary.", "shard"),
		of(shardProcessors, "The processors that such a shard's primary has lately kept busy.", "shard"),
		of(hostBusy, "The share of a host's processors that is not idle. Each agent of its cell gives this and the next three.", "host"),
		of(hostProcessorsAll, "The processors that a host may use.", "host"),
		of(hostDiskFree, "Free room on the file system that has a host's data directory.", "host"),
		of(hostDiskSize, "The size of that file system.", "host"),
	}
}

func (s scrape) collectLoad(reading *console.Reading) {
	for _, r := range reading.Replicas {
		if !r.Working || !r.GetStatus().GetServing() {
			continue
		}
		s.gauge(shardSize, r.GetShard()).Set(float64(r.GetStatus().GetDataBytes()))
		if rate := r.GetWriteRate(); rate != nil {
			unit := "writes"
			if rate.GetBytes() {
				unit = "bytes"
			}
			s.gauge(shardWrites, r.GetShard(), unit).Set(float64(rate.GetPerSecond()))
		}
		if r.Millicores != nil {
			s.gauge(shardProcessors, r.GetShard()).Set(float64(r.GetMillicores()) / 1000)
		}
	}
	for _, m := range reading.Digest.GetMachines() {
		if load := m.GetLoad(); load != nil {
			s.gauge(hostBusy, m.GetHost()).Set(float64(100-load.GetIdlePercent()) / 100)
		}
		if capacity := m.GetLoad().GetCapacity(); capacity != nil {
			s.gauge(hostProcessorsAll, m.GetHost()).Set(float64(capacity.GetProcessors()))
			s.gauge(hostDiskFree, m.GetHost()).Set(float64(capacity.GetFreeBytes()))
			s.gauge(hostDiskSize, m.GetHost()).Set(float64(capacity.GetDiskBytes()))
		}
	}
}
