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
	// longestDoubt is how long one shard is watched before another has its turn.
	longestDoubt = 6 * statusLimit
	// maxDoubted keeps the watchdog from slowing a drill in which thousands of shards are down.
	maxDoubted = 32
	// A new client takes some fifty turns on a processor. If each waits longer than longestTurn, the drill itself is why no write got through.
	longestTurn = statusLimit / 50
)

// enter reports whether a new client gets a write acknowledged before ctx ends. Its
// tries overlap, since one that is sent to a silent primary takes long to fail. It calls sending before each.
func (r *run) enter(ctx context.Context, name string, every time.Duration, sending func()) bool {
	var tries sync.WaitGroup
	var entered atomic.Bool
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	for ; ctx.Err() == nil; sched.Rest(ctx, every) {
		tries.Go(func() {
			ctx, end := context.WithTimeout(ctx, statusLimit)
			defer end()
			primary := r.locate(ctx, name)
			if primary == nil {
				return
			}
			if sending(); r.load.Enter(ctx, name, primary) == nil {
				entered.Store(true)
				cancel()
			}
		})
	}
	tries.Wait()
	return entered.Load()
}

// locate returns a shard's primary, or nil. A survey gives up sooner than a client would, so if no replica answers in time an agent says where to write.
func (r *run) locate(ctx context.Context, name string) *api.Member {
	record := r.survey(ctx, name).record
	if record == nil {
		report, _ := r.operator.Shard(ctx, name) // without one there is no primary to try
		record = report.GetInspection().GetRecord()
	}
	return shard.Primary(record)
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
	var d doubt
	ctx, cancel := context.WithTimeout(w.patience, longestDoubt)
	var entering sync.WaitGroup
	defer entering.Wait()
	defer cancel()
	entering.Go(func() {
		w.enter(ctx, name, doubtEvery, func() { d.sending(time.Now()) })
		cancel()
	})
	// Most outages are over before the first look, and then cost the agents no report.
	queue := w.backlog.Queue()
	for pause := 2 * doubtEvery; sched.Rest(ctx, pause); pause = doubtEvery {
		healthy, asked := w.calledHealthy(ctx, name)
		since, shown := d.shown(asked, w.lastCut(name))
		// A report that owns up starts the clock again, and so does this client's own slowness. A gap between reports does not.
		if now := w.backlog.Queue(); !healthy || shown && now.MeanSince(queue) > longestTurn {
			d.excuse(asked)
			queue = now
			continue
		}
		// If the shard had just come back, a write gets through within the next tries.
		if shown && sched.Rest(ctx, 2*doubtEvery) && w.lastCut(name).Before(since) {
			w.problem("status called %s healthy from %.1fs to %.1fs, and it took no write from a new client (whose turns on a processor came after %v)",
				name, since.Sub(w.start).Seconds(), asked.Sub(w.start).Seconds(), w.backlog.Queue().MeanSince(queue).Round(time.Millisecond))
			return true
		}
	}
	return false
}

// doubt is the evidence against one shard, none of whose writes has been acknowledged. It is safe for concurrent use.
type doubt struct {
	mu sync.Mutex
	// sent has when each write was sent, in order, and excused is when the clock last started again.
	sent    []time.Time
	excused time.Time
}

func (d *doubt) sending(now time.Time) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.sent = append(d.sent, now)
}

func (d *doubt) excuse(until time.Time) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.excused = until
}

// shown reports whether the shard had taken no write for the whole limit when a report was asked for, and since when.
// Only writes that were sent after the last cut show anything.
func (d *doubt) shown(asked, lastCut time.Time) (since time.Time, shown bool) {
	d.mu.Lock()
	defer d.mu.Unlock()
	first := slices.IndexFunc(d.sent, lastCut.Before)
	if first < 0 {
		return since, false
	}
	if since = d.sent[first]; d.excused.After(since) {
		since = d.excused
	}
	return since, asked.Sub(since) >= statusLimit && d.sent[len(d.sent)-1].After(d.excused)
}

// lastCut is the latest time at which a partition of real machines was between this one and a replica of a shard.
func (w *watchdog) lastCut(name string) (last time.Time) {
	for _, host := range filter(w.roster.byKind[lab.Host], func(host lab.Process) bool { return host.Local && w.roster.machines > 1 }) {
		for _, p := range w.roster.byShard[name] {
			if at := w.conditions.lastCut(host.Name, p.Name); at.After(last) {
				last = at
			}
		}
	}
	return last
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
