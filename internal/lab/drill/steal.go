package drill

import (
	"context"
	"time"

	"github.com/prometheus/procfs"

	"cellmend/internal/lab"
	"cellmend/internal/lab/history"
	"cellmend/internal/sched"
)

// leastSteal is the percentage below which a second's steal is not worth a line of the history.
const leastSteal = 5

// recordSteal notes what the hypervisor takes from this machine, until ctx ends. It reads the kernel's
// counts itself, and shares no code with the hosts, since the checker must not take the fleet's word for them.
func (r *run) recordSteal(ctx context.Context) {
	var hosts []string
	for _, p := range filter(r.roster.byKind[lab.Host], func(p lab.Process) bool { return p.Local }) {
		hosts = append(hosts, p.Name)
	}
	for stolen, all := processorTimes(); ; {
		from, stolenBefore, allBefore := time.Now(), stolen, all
		if !sched.Rest(ctx, time.Second) {
			return
		}
		if stolen, all = processorTimes(); allBefore == 0 || all <= allBefore {
			continue
		}
		if percent := int(100 * (stolen - stolenBefore) / (all - allBefore)); percent >= leastSteal {
			r.history.Add(history.Event{Steal: &history.Steal{Hosts: hosts, From: from.UnixNano(), Percent: percent}})
		}
	}
}

// processorTimes returns the machine's stolen and total seconds. They are zero if they can't be read, which excuses nothing.
func processorTimes() (stolen, all float64) {
	fs, err := procfs.NewDefaultFS()
	if err != nil {
		return 0, 0
	}
	stat, _ := fs.Stat()
	c := stat.CPUTotal
	return c.Steal, c.User + c.Nice + c.System + c.IRQ + c.SoftIRQ + c.Idle + c.Iowait + c.Steal
}
