package drill

import (
	"context"
	"errors"
	"fmt"
	"sort"
	"sync"
	"sync/atomic"
	"time"

	"cellmend/api"
	"cellmend/internal/lab"
	"cellmend/internal/lab/history"
	"cellmend/internal/sched"
	"cellmend/internal/shard"
	"cellmend/internal/store"
)

// drillPrefix is where a drill keeps its own few keys in the global store.
const drillPrefix = lab.KeyPrefix + "drill/"

const (
	watchPause = 100 * time.Millisecond
	// writableEvery is how often a store that is coming back is tried.
	writableEvery = 10 * time.Millisecond
)

// global records the global store's own revisions, and when it is down. Only
// one machine records; on the others, only txn does anything.
type global struct {
	turns   *sched.Real
	kv      store.KV
	history *history.Writer
	records bool
	life    context.Context
	running sync.WaitGroup
	// seen is the revision that the history is complete through.
	seen      atomic.Int64
	rewinding atomic.Bool
	// epoch is the highest that has been recorded. Only the watch uses it.
	epoch uint64
	// rolledThrough is the revision at which a lab that was first rolled came up, or 0.
	rolledThrough int64

	// watching is held by whoever starts or stops the watch.
	watching sync.Mutex
	stop     func()

	mu   sync.Mutex
	down bool
}

func (g *global) txn(ops ...store.Op) (result store.Result, err error) {
	stopped := g.turns.Enter(func() { result, err = g.kv.Txn(&store.Txn{Then: ops}) })
	return result, errors.Join(stopped, err)
}

// revision returns the store's, once it answers.
func (g *global) revision(ctx context.Context) (int64, error) {
	for {
		if result, err := g.txn(store.Get(drillPrefix)); err == nil || !sched.Rest(ctx, watchPause) {
			return result.Revision, err
		}
	}
}

func (g *global) note(state history.StoreState) {
	g.history.Add(history.Event{Store: &history.Store{State: state}})
}

// start begins to record the revisions after one.
func (g *global) start(after int64) {
	ctx, cancel := context.WithCancel(g.life)
	done := make(chan struct{})
	g.stop = func() { cancel(); <-done }
	g.seen.Store(after)
	go func() {
		defer close(done)
		for again := g.records; again; {
			again = g.watch(ctx) && sched.Rest(ctx, watchPause)
		}
	}()
}

// watch reports whether it is worth trying again.
func (g *global) watch(ctx context.Context) bool {
	var err error
	stopped := g.turns.Enter(func() {
		watcher := g.kv.Watch(store.Root, g.seen.Load())
		defer watcher.Close()
		for err == nil && ctx.Err() == nil {
			var events []store.Event
			var through int64
			if events, through, err = watcher.Next(watchPause); err == nil {
				g.record(events)
				g.seen.Store(through)
			}
		}
	})
	compacted := errors.Is(err, store.ErrCompacted)
	if compacted && !g.rewinding.Load() {
		g.history.Add(history.Event{Problem: &history.Problem{Text: "the global store dropped revisions before they were read", Hole: []string{"P3", "P4"}}})
	}
	return stopped == nil && !compacted
}

func (g *global) record(events []store.Event) {
	type key struct {
		number int64
		shard  string
	}
	var revisions []*history.Revision
	found := map[key]*history.Revision{}
	for _, event := range events {
		w := store.Describe(event)
		if w.Shard == "" {
			continue
		}
		r := found[key{w.Revision, w.Shard}]
		if r == nil {
			r = &history.Revision{Number: w.Revision, Shard: w.Shard}
			found[key{w.Revision, w.Shard}], revisions = r, append(revisions, r)
		}
		switch w.Kind {
		case store.WroteLock:
			r.Locked, r.Reserved = w.Holder, w.Term
		case store.DroppedLock:
			r.Unlocked = true
		case store.WroteRecord:
			r.Record = recordOf(w.Record)
		}
	}
	for _, r := range revisions {
		epoch := shard.Epoch(r.Reserved)
		if r.Record != nil {
			epoch = max(epoch, r.Record.Epoch)
		}
		// The old watch can resume on a reopened store, past the revision that took a
		// lock. The next watch reads that store from its start.
		if g.rewinding.Load() && epoch > g.epoch {
			continue
		}
		g.epoch = max(g.epoch, epoch)
		r.Rolled = r.Number <= g.rolledThrough && g.epoch == 0
		g.history.Add(history.Event{Revision: r})
	}
}

func recordOf(r *api.Record) *history.Record {
	ids := func(members []*api.Member) (ids []string) {
		for _, m := range members {
			ids = append(ids, m.GetId())
		}
		return ids
	}
	return &history.Record{
		Term: r.GetTerm(), Epoch: shard.Epoch(r.GetTerm()),
		Primary: r.GetPrimary(), Cell: shard.Primary(r).GetCell(), Host: shard.Primary(r).GetHost(),
		Cohort: ids(r.GetCohort()), Eligible: ids(shard.Eligible(r)), K: shard.K(r),
		Generation: r.GetGeneration(), Waived: len(r.GetWaived()) > 0 || r.GetSite() != nil, Cause: r.GetCause(),
		Committed: time.UnixMilli(r.GetCommittedUnixMs()).UnixNano(),
	}
}

// across runs something that may send the store back, and then records again
// from the earliest revision that the store still has.
func (g *global) across(rewind func()) {
	if !g.records {
		rewind()
		return
	}
	g.watching.Lock()
	defer g.watching.Unlock()
	g.rewinding.Store(true)
	rewind()
	g.stop()
	g.rewinding.Store(false)
	g.note(history.StoreRewound)
	ctx, cancel := context.WithTimeout(g.life, settleTimeout)
	defer cancel()
	now, _ := g.revision(ctx) // at 0, the watch itself reports what it can't read
	g.start(int64(sort.Search(int(now), func(after int) bool { return !g.compacted(int64(after)) })))
}

func (g *global) compacted(after int64) bool {
	var err error
	_ = g.turns.Enter(func() { // if it has stopped, so has the drill
		watcher := g.kv.Watch(store.Root, after)
		defer watcher.Close()
		_, _, err = watcher.Next(5 * watchPause)
	})
	return errors.Is(err, store.ErrCompacted)
}

// follow notes whether the timeline has the store down. When that ends, it
// times the store's first successful write.
func (g *global) follow(down bool) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if !g.records || down == g.down {
		return
	}
	if g.down = down; down {
		g.note(history.StoreDown)
		return
	}
	g.note(history.StoreReturning)
	// Tries overlap, since one that is sent too early may take long to fail.
	ctx, cancel := context.WithTimeout(g.life, settleTimeout)
	written := sync.OnceFunc(func() { g.note(history.StoreWritable); cancel() })
	g.running.Go(func() {
		defer cancel()
		for ; ctx.Err() == nil; sched.Rest(ctx, writableEvery) {
			g.running.Go(func() {
				if _, err := g.txn(store.Put(drillPrefix+"probe", nil)); err == nil {
					written()
				}
			})
		}
	})
}

// finish records every revision up to now, and none after: what follows is the
// fleet being shut down.
func (g *global) finish(ctx context.Context) error {
	if !g.records {
		return nil
	}
	last, err := g.revision(ctx)
	for err == nil && g.seen.Load() < last {
		if !sched.Rest(ctx, watchPause/5) {
			err = fmt.Errorf("the watch reached revision %d of %d", g.seen.Load(), last)
		}
	}
	g.watching.Lock()
	defer g.watching.Unlock()
	if g.stop(); err == nil {
		g.note(history.StoreRead)
	}
	return err
}

// close is called once life has ended.
func (g *global) close() {
	g.watching.Lock()
	defer g.watching.Unlock()
	g.stop()
	g.running.Wait()
}
