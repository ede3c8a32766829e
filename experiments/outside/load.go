package main

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"
)

// pace is each client's pause between requests.
const pace = 20 * time.Millisecond

// fleet is a lab under test, and all that is recorded of it.
type fleet struct {
	lab
	shards []string
	// pause is the standing load's between a client's requests.
	pause    time.Duration
	postgres bool
	calm     bool
	user     string
	password string
	seed     uint64
	mix      mix
	began    time.Time
	verdict  *verdict
	history  *history
	draws    drawLog
	outages  []outage
	// held has the times in which a hold bound each replica's agents.
	held    map[string][]outage
	clients sync.WaitGroup
	// servers has each serving primary's address, by shard and term, as INFO showed it.
	servers sync.Map
}

// usualShards is how many shards a lab has, unless its suite says otherwise.
const usualShards = 3

func shardNames(count int) (names []string) {
	for n := range count {
		names = append(names, fmt.Sprintf("s%04d", n+1))
	}
	return names
}

func (f *fleet) eachShard(do func(i int, shard string) error) error { return each(f.shards, do) }

// each does something for all items at once.
func each[T any](items []T, do func(i int, item T) error) error {
	var group sync.WaitGroup
	errs := make([]error, len(items))
	for i, item := range items {
		group.Go(func() { errs[i] = do(i, item) })
	}
	group.Wait()
	return errors.Join(errs...)
}

func sleep(ctx context.Context, d time.Duration) bool {
	select {
	case <-ctx.Done():
		return false
	case <-time.After(d):
		return true
	}
}

// load keeps a writer and a reader on every replica, whatever its role, and on every
// gateway for each shard. So some client always clings to an old primary.
func (f *fleet) load(ctx context.Context, shards []string) {
	started := map[string]bool{}
	for ok := true; ok; ok = sleep(ctx, 2*time.Second) {
		// A failed listing only delays the clients of a replacement.
		rows, _ := f.ps(ctx)
		for _, p := range rows {
			if started[p.Name] {
				continue
			}
			started[p.Name] = true
			for _, shard := range shards {
				if p.Kind == "gateway" {
					f.clients.Go(func() { f.pipelines(ctx, p, shard, pipelineLength*f.pause) })
				}
				if p.Kind == "gateway" || p.Shard == shard {
					f.clients.Go(func() { f.repeat(ctx, p, shard, f.write) })
					f.clients.Go(func() { f.repeat(ctx, p, shard, f.read) })
				}
			}
			if p.Kind == "replica" && f.postgres && !f.calm {
				f.clients.Go(func() { f.takeValues(ctx, p) })
			} else if p.Kind == "replica" && !f.postgres {
				f.clients.Go(func() { f.watchInfo(ctx, p) })
			}
		}
	}
}

func (f *fleet) repeat(ctx context.Context, p process, shard string, request func(context.Context, database, process, string)) {
	db := f.open(p.Addr)
	defer db.close()
	for sleep(ctx, f.pause) {
		requestCtx, cancel := context.WithTimeout(context.WithoutCancel(ctx), requestTimeout)
		request(requestCtx, db, p, shard)
		cancel()
	}
}

func (f *fleet) write(ctx context.Context, db database, p process, shard string) {
	e := f.history.nextIncrement(shard)
	e.Via, e.Direct = p.Name, p.Kind == "replica"
	f.history.add(e.answered(db.increment(ctx, e.Key, e.Delta)))
}

func (e event) answered(value int64, k kind, err error) event {
	if e.Value, e.Kind = value, k; err != nil {
		e.Error = err.Error()
	}
	return e
}

// read asks for the counter that was written last, which a stale server is surest to lack.
func (f *fleet) read(ctx context.Context, db database, p process, shard string) {
	e := event{Shard: shard, Key: f.history.newest(shard).Key, Via: p.Name, Start: time.Now()}
	if e.Key == "" {
		return
	}
	var err error
	if e.Value, e.Kind, err = db.get(ctx, e.Key); err != nil && p.Kind == "replica" {
		e.Kind = localRead
		e.Value, err = db.localGet(ctx, e.Key)
	}
	if err == nil {
		f.history.add(e)
	}
}

// watchInfo checks a simdb replica's own account of its term and source.
func (f *fleet) watchInfo(ctx context.Context, p process) {
	db := f.openRedis(p.Addr)
	defer db.close()
	var highest uint64
	for sleep(ctx, f.pause) {
		info, err := db.info(ctx)
		if err != nil {
			continue
		}
		term := parseTerm(info["term"])
		f.verdict.expect(infoTermsRise, term >= highest, "%s went from term %d to %v", p.Name, highest, info)
		highest = max(highest, term)
		key := fmt.Sprint(p.Shard, "/", term)
		if info["role"] == "primary" {
			other, _ := f.servers.LoadOrStore(key, p.Addr)
			f.verdict.expect(primariesRise, other == p.Addr, "%s and %s both served term %d", p.Addr, other, term)
		} else if primary, known := f.servers.Load(key); known && info["streaming"] == "yes" {
			f.verdict.expect(primariesRise, primary == info["source"], "the primary of term %d is %s, and %s says %v", term, primary, p.Name, info)
		}
	}
}

// parseTerm reads a plain number, or EPOCH:N.
func parseTerm(text string) uint64 {
	var first, second uint64
	if n, _ := fmt.Sscanf(text, "%d:%d", &first, &second); n == 2 {
		return first<<32 | second
	}
	return first
}

// readBack records every counter on every replica, once a last write has reached it.
func (f *fleet) readBack(ctx context.Context) error {
	return f.eachShard(func(_ int, shard string) error {
		primary, followers, err := f.roles(ctx, shard)
		if err != nil {
			return err
		}
		last := time.Now()
		db := f.open(primary.Addr)
		defer db.close()
		f.write(ctx, db, primary, shard)
		if err := f.whole(ctx, shard, last); err != nil {
			return err
		}
		for _, p := range append([]process{primary}, followers...) {
			if err := f.readCopy(ctx, p); err != nil {
				return err
			}
		}
		return nil
	})
}

func (f *fleet) readCopy(ctx context.Context, p process) (err error) {
	db := f.open(p.Addr)
	defer db.close()
	for _, key := range f.history.keys(p.Shard) {
		e := event{Kind: finalRead, Shard: p.Shard, Key: key, Via: p.Name, Start: time.Now()}
		if e.Value, err = db.localGet(ctx, key); err != nil {
			return fmt.Errorf("reading %s back from %s: %w", key, p.Name, err)
		}
		f.history.add(e)
	}
	return nil
}
