package drill

import (
	"context"
	"path/filepath"
	"sync"
	"time"

	"github.com/prometheus/procfs"

	"cellmend/internal/lab"
	"cellmend/internal/lab/history"
	"cellmend/internal/sched"
)

// leastSteal is the percentage below which a second's steal is not worth a line of the history.
const leastSteal = 5

// gatherSteal watches the steal while the fleet comes up, when there is no history yet. Agents may drain a machine then too.
func gatherSteal(ctx context.Context, dir string) (stop func() []*history.Steal) {
	ctx, cancel := context.WithCancel(ctx)
	var gathered []*history.Steal
	var watching sync.WaitGroup
	watching.Go(func() {
		watchMachine(ctx, dir, func(steal *history.Steal) {
			steal.Until, gathered = time.Now().UnixNano(), append(gathered, steal)
		})
	})
	return func() []*history.Steal {
		cancel()
		watching.Wait()
		return gathered
	}
}

// recordSteal puts the steal so far in the history, and then all until ctx ends.
func (r *run) recordSteal(ctx context.Context) {
	var hosts []string
	for _, p := range filter(r.roster.byKind[lab.Host], func(p lab.Process) bool { return p.Local }) {
		hosts = append(hosts, p.Name)
	}
	record := func(steal *history.Steal) {
		steal.Hosts = hosts
		r.history.Add(history.Event{Steal: steal})
	}
	for _, steal := range r.earlySteal() {
		record(steal)
	}
	watchMachine(ctx, filepath.Dir(r.Work), record)
}

// watchMachine tells of what the machine loses, one thing at a time, until ctx ends. Dir is on the lab's disk.
func watchMachine(ctx context.Context, dir string, tell func(*history.Steal)) {
	var mu sync.Mutex
	inTurn := func(steal *history.Steal) {
		mu.Lock()
		defer mu.Unlock()
		tell(steal)
	}
	var disk sync.WaitGroup
	disk.Go(func() { watchDisk(ctx, dir, inTurn) })
	watchSteal(ctx, inTurn)
	disk.Wait()
}

// recordTheft puts the lab's own steal in the history, as if a kernel had counted it, until ctx ends.
func (k *strike) recordTheft(ctx context.Context, hosts []string) {
	for from := time.Now(); len(hosts) > 0 && sched.Rest(ctx, time.Second); from = time.Now() {
		k.history.Add(history.Event{Steal: &history.Steal{From: from.UnixNano(), Percent: k.fault.Percent, Hosts: hosts}})
	}
}

// watchSteal tells of what the hypervisor takes from this machine, until ctx ends. It reads the kernel's
// counts itself, and shares no code with the hosts, since the checker must not take the fleet's word for them.
func watchSteal(ctx context.Context, tell func(*history.Steal)) {
	for stolen, all := processorTimes(); ; {
		from, stolenBefore, allBefore := time.Now(), stolen, all
		if !sched.Rest(ctx, time.Second) {
			return
		}
		if stolen, all = processorTimes(); allBefore == 0 || all <= allBefore {
			continue
		}
		if percent := int(100 * (stolen - stolenBefore) / (all - allBefore)); percent >= leastSteal {
			tell(&history.Steal{From: from.UnixNano(), Percent: percent})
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
