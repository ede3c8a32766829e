package drill

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"cellmend/api"
	"cellmend/internal/cpu"
	"cellmend/internal/lab"
	"cellmend/internal/sched"
	"cellmend/internal/shard"
)

const (
	// statusLimit is the longest that a shard may take no writes and be called healthy.
	statusLimit = 5 * time.Second
	// doubtEvery is how often the watchdog looks for stalled shards, and writes to each that it doubts.
	doubtEvery = 500 * time.Millisecond
	// maxDoubted keeps the watchdog from slowing a drill in which thousands of shards are down.
	maxDoubted = 32
	// A new client takes some fifty turns on a processor. If each waits longer than longestTurn, the drill itself is why no write got through.
	longestTurn = statusLimit / 50
)

// enter reports whether a new client gets a write acknowledged before ctx ends. Its
// tries overlap, since one that is sent to a silent primary takes long to fail.
func (r *run) enter(ctx context.Context, name string, every time.Duration) bool {
	var tries sync.WaitGroup
	var entered atomic.Bool
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	for ; ctx.Err() == nil; sched.Rest(ctx, every) {
		tries.Go(func() {
			ctx, end := context.WithTimeout(ctx, statusLimit)
			defer end()
			if primary := shard.Primary(r.survey(ctx, name).record); primary != nil && r.load.Enter(ctx, name, primary) == nil {
				entered.Store(true)
				cancel()
			}
		})
	}
	tries.Wait()
	return entered.Load()
}

// watchdog fails a drill in which `status` calls a shard healthy that takes no writes.
//
// A client's failure proves nothing, as it may be cut off itself. So a shard whose
// writes stall is only doubted, and then tried from an address that no partition cuts.
type watchdog struct {
	*run
	doubted sync.Map
	backlog cpu.Backlog

	mu sync.Mutex
	// healthy is what the last overview that came, asked for at asked, called so. None is asked for before next.
	healthy     map[string]bool
	asked, next time.Time
}

func (r *run) watchStatus() {
	w, slots := &watchdog{run: r}, make(chan struct{}, maxDoubted)
	var doubts sync.WaitGroup
	defer doubts.Wait()
	doubts.Go(func() { w.backlog.Watch(r.patience, nil) })
	for sched.Rest(r.patience, doubtEvery) {
		stalled := r.load.Stalled(doubtEvery)
		rand.Shuffle(len(stalled), func(a, b int) { stalled[a], stalled[b] = stalled[b], stalled[a] })
		for _, name := range stalled {
			if len(slots) == cap(slots) {
				break
			}
			if _, already := w.doubted.LoadOrStore(name, true); !already {
				slots <- struct{}{}
				doubts.Go(func() {
					if !w.lies(name) {
						w.doubted.Delete(name)
					}
					<-slots
				})
			}
		}
	}
}

// lies watches a shard until it takes a write, or for long enough to give another its turn.
func (w *watchdog) lies(name string) bool {
	began := time.Now()
	ctx, cancel := context.WithTimeout(w.patience, 6*statusLimit)
	var entering sync.WaitGroup
	defer entering.Wait()
	defer cancel()
	entering.Go(func() {
		w.enter(ctx, name, doubtEvery)
		cancel()
	})
	// Most outages are over before the first look, and then cost the agents no report.
	queue := w.backlog.Queue()
	for since, pause := began, 2*doubtEvery; sched.Rest(ctx, pause); pause = doubtEvery {
		// A report that owns up starts the clock again, and so does a partition around this client. A gap between reports does not.
		healthy, asked := w.calledHealthy(ctx, name)
		if (!healthy || w.cutOffFrom(name)) && asked.After(since) {
			since, queue = asked, w.backlog.Queue()
		}
		if now := w.backlog.Queue(); asked.Sub(since) >= statusLimit && now.MeanSince(queue) > longestTurn {
			since, queue = asked, now
		}
		// If the shard had just come back, a write gets through within the next tries.
		if healthy && asked.Sub(since) >= statusLimit && sched.Rest(ctx, 2*doubtEvery) && !w.cutOffFrom(name) {
			w.problem("status called %s healthy from %.1fs to %.1fs, and it took no write from a new client (whose turns on a processor came after %v)",
				name, since.Sub(w.start).Seconds(), asked.Sub(w.start).Seconds(), w.backlog.Queue().MeanSince(queue).Round(time.Millisecond))
			return true
		}
	}
	return false
}

// cutOffFrom reports whether a partition of real machines is between this one and a replica of a shard.
func (w *watchdog) cutOffFrom(name string) bool {
	return w.roster.machines > 1 && slices.ContainsFunc(w.roster.byKind[lab.Host], func(host lab.Process) bool {
		return host.Local && slices.ContainsFunc(w.roster.byShard[name], func(p lab.Process) bool { return w.conditions.cut(host.Name, p.Name) })
	})
}

// reportEvery grows with the fleet, as the cost of a report does.
func (w *watchdog) reportEvery() time.Duration {
	return max(doubtEvery/2, time.Duration(len(w.roster.shards))*100*time.Microsecond)
}

// calledHealthy reports whether the latest overview calls a shard healthy, with no mark that this is stale, and when it was asked for.
func (w *watchdog) calledHealthy(ctx context.Context, name string) (healthy bool, asked time.Time) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if now := time.Now(); now.After(w.next) {
		w.next = now.Add(w.reportEvery())
		overview, err := w.operator.Overview(ctx, true)
		if err != nil {
			return w.healthy[name], w.asked
		}
		w.healthy, w.asked = map[string]bool{}, now
		for _, line := range overview.GetShards() {
			w.healthy[line.GetName()] = line.GetHealth() == api.Health_HEALTH_HEALTHY && !line.GetStale()
		}
	}
	return w.healthy[name], w.asked
}
