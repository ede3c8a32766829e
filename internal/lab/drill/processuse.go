package drill

import (
	"github.com/prometheus/procfs"

	"cellmend/internal/lab"
)

// ticksPerSecond is the unit of the times in /proc.
const ticksPerSecond = 100

// serversOf lists the processes that count with a part. A replica's are its database server's. A host's children are replicas, which count apart.
func serversOf(p lab.Process) []int {
	if p.Kind != lab.Replica {
		return nil
	}
	return lab.Descendants(p.PID)
}

// cpuSeconds is the processor time of a part and its servers, with that of the server processes which have ended.
func cpuSeconds(p lab.Process) (seconds float64, running bool) {
	for _, pid := range append(serversOf(p), p.PID) {
		proc, err := procfs.NewProc(pid)
		if err != nil {
			continue
		}
		stat, err := proc.Stat()
		if err != nil {
			continue
		}
		if seconds, running = seconds+stat.CPUTime(), pid == p.PID; p.Kind == lab.Replica {
			seconds += float64(stat.CUTime+stat.CSTime) / ticksPerSecond
		}
	}
	return seconds, running
}

// privateBytes is the memory that a part has to itself. Its servers' processes share much among themselves, so each counts with its share.
func privateBytes(p lab.Process) int64 {
	own := memoryOf(p.PID)
	bytes := own.PrivateClean + own.PrivateDirty
	for _, pid := range serversOf(p) {
		bytes += memoryOf(pid).Pss
	}
	return int64(bytes)
}

// memoryOf is zero for a process that has just ended.
func memoryOf(pid int) (memory procfs.ProcSMapsRollup) {
	if proc, err := procfs.NewProc(pid); err == nil {
		memory, _ = proc.ProcSMapsRollup()
	}
	return memory
}
