package drill

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"cellmend/api"
	"cellmend/internal/lab"
	"cellmend/internal/lab/history"
	"cellmend/internal/sched"
	"cellmend/internal/store/etcd"
	"cellmend/internal/timing"
)

// watchersOfEach is how many of a cell's agents watch each of its replicas.
const watchersOfEach = 2

// reading is the counters of the stores and of this machine's processes.
type reading struct {
	at        time.Time
	stores    map[string]etcd.Usage
	processes []lab.Process
	cpu       map[int]float64 // seconds, by PID
}

// storeCounts has the last counts of each run of each store's members, so that
// what a member did is not lost when it is killed.
type storeCounts struct {
	mu   sync.Mutex
	runs map[string]map[string]etcd.Usage
}

// readStores reads the stores of some cells, with "" for the global one, on the first machine only.
func (r *run) readStores(ctx context.Context, cells []string) map[string]etcd.Usage {
	if r.Machine != 0 {
		return nil
	}
	counts := map[string]etcd.Usage{}
	each(cells, func(_ int, cell string) {
		heard := hearMembers(ctx, r.unharmedMembers(cell), r.stores.Clients[cell].Usage)
		r.counts.mu.Lock()
		defer r.counts.mu.Unlock()
		runs := map[string]etcd.Usage{}
		maps.Copy(runs, r.counts.runs[cell])
		maps.Copy(runs, heard)
		r.counts.runs[cell], counts[cmp.Or(cell, "global")] = runs, etcd.Usage{Runs: runs}
	})
	return counts
}

// slowMemberTries is how often a store is asked, if a member that no fault has hit is too slow to answer.
const slowMemberTries = 8

// hearMembers returns the counts of a store's members, by run. One that a reading missed
// would have all that it had ever done put down to the time between that reading and the next.
func hearMembers(ctx context.Context, members int, ask func(context.Context) (etcd.Usage, error)) map[string]etcd.Usage {
	runs := map[string]etcd.Usage{}
	for range slowMemberTries {
		asked := time.Now()
		usage, _ := ask(ctx) // a store that is down has nothing new
		if maps.Copy(runs, usage.Runs); len(runs) >= members || time.Since(asked) < timing.Default().Store().Request() {
			break
		}
	}
	return runs
}

// unharmedMembers counts those of a cell's store, or of the global one, that are under no fault.
func (r *run) unharmedMembers(cell string) int {
	members := r.roster.inCell(lab.CellStore, cell)
	if cell == "" {
		members = r.roster.byKind[lab.GlobalStore]
	}
	return len(filter(members, func(p lab.Process) bool {
		return !r.conditions.under(p.Name, func(*standing) bool { return true }) && !r.conditions.cut(p.Name, string(ownKind))
	}))
}

// saveCounts reads the stores that are about to lose members.
func (k *strike) saveCounts(ctx context.Context) {
	cells := map[string]bool{}
	for _, p := range k.parts {
		switch p.Kind {
		case lab.GlobalStore:
			cells[""] = true
		case lab.CellStore:
			cells[p.Cell] = true
		}
	}
	if len(cells) > 0 && k.action.is(exits|rewinds|afflicts) {
		ctx, cancel := context.WithTimeout(ctx, surveyEvery)
		defer cancel()
		k.readStores(ctx, slices.Collect(maps.Keys(cells)))
	}
}

func (r *run) read(ctx context.Context) reading {
	m := reading{cpu: map[int]float64{}}
	var asking sync.WaitGroup
	asking.Go(func() { m.stores = r.readStores(ctx, slices.Collect(maps.Keys(r.stores.Clients))) })
	m.processes = r.running(ctx)
	m.at = time.Now()
	for _, p := range oneForEachProcess(m.processes) {
		if seconds, running := cpuSeconds(p); running {
			m.cpu[p.PID] = seconds
		}
	}
	asking.Wait()
	return m
}

// readAhead takes a reading before the start has been chosen, since one of thousands of processes takes seconds, and the load that came
// due meanwhile would be sent as one burst. The function that it returns waits for the start, and reads again if there is time.
func readAhead(ctx context.Context, read func(context.Context) reading) (awaitStart func(time.Time) reading) {
	began := time.Now()
	latest := read(ctx)
	took := time.Since(began)
	return func(start time.Time) reading {
		if spare := time.Until(start) - 2*took; spare > 0 && sched.Rest(ctx, spare) {
			latest = read(ctx)
		}
		sched.Rest(ctx, time.Until(start))
		return latest
	}
}

// measure records what the fleet uses from a first reading until during has returned.
func (r *run) measure(first reading, label string, during func()) {
	during()
	last := r.read(r.life)
	meter := &history.Meter{Label: label, From: first.at.UnixNano(), Until: last.at.UnixNano(), Stores: map[string]history.StoreUse{}, Processes: map[string]history.ProcessUse{}}
	for name, usage := range last.stores {
		used := usage.Since(first.stores[name])
		use := history.StoreUse{Requests: int64(used.Requests), RecordsRead: int64(used.RecordsRead), LockAttempts: int64(used.LockAttempts), Latency: history.Histogram{}}
		var below uint64
		for _, n := range used.Latency {
			if below += n; n > 0 {
				use.Latency.Add(used.Quantile((float64(below)-0.5)/float64(used.Requests)), int64(n))
			}
		}
		meter.Stores[name] = use
	}
	counted := map[int]bool{}
	for _, p := range last.processes {
		if after, measured := last.cpu[p.PID]; measured {
			use := meter.Processes[string(p.Kind)]
			use.Count++
			use.Replicas += r.replicasOf(p)
			if !counted[p.PID] { // the replicas of a node have one process
				use.Cores += max(after-first.cpu[p.PID], 0) / last.at.Sub(first.at).Seconds()
				use.PrivateBytes += privateBytes(p)
			}
			counted[p.PID] = true
			meter.Processes[string(p.Kind)] = use
		}
	}
	r.history.Add(history.Event{Meter: meter})
}

func (r *run) replicasOf(p lab.Process) int {
	switch p.Kind {
	case lab.Replica:
		return 1
	case lab.Host:
		return len(r.roster.byHost[p.Name])
	case lab.Agent:
		agents := len(r.roster.inCell(lab.Agent, p.Cell))
		return len(r.roster.inCell(lab.Replica, p.Cell)) * min(agents, watchersOfEach) / agents
	}
	return 0
}

// recordRemedies copies the agents' own account of where their time went.
func (r *run) recordRemedies(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, 10*time.Second)
	defer cancel()
	page, _ := r.operator.History(ctx, &api.HistoryRequest{AfterUnixNs: r.start.UnixNano()}) // no verdict needs it
	for _, entry := range page.GetRepairs() {
		remedy := &history.Remedy{Fault: entry.GetFault(), Failed: entry.GetError() != "", Micros: entry.GetMicros()}
		if remedy.Shard, remedy.Began = entry.GetShard(), entry.GetStartedUnixNs(); entry.GetLock() == "cell" {
			remedy.Replica = entry.GetReplica()
		}
		for _, step := range entry.GetSteps() {
			if !step.GetOutside() {
				remedy.Steps = append(remedy.Steps, history.Step{Name: step.GetName(), Micros: step.GetMicros()})
			}
		}
		r.history.Add(history.Event{Remedy: remedy})
	}
}
