package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"sort"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/jackc/pgx/v5/pgxpool"
	"golang.org/x/sync/errgroup"

	"cellmend/internal/lab/history"
	"cellmend/internal/lab/usage"
)

// These are as in the drills.
const (
	upsert             = "insert into drill (key, value) values ($1, $2) on conflict (key) do update set value = $2"
	connections, keys  = 16, 8192
	shardSkew, keySkew = 0.7, 0.99
	patience           = 10 * time.Second
)

type load struct {
	rates  string
	start  time.Time
	step   time.Duration
	faults float64
}

func (f fleet) connect(ctx context.Context, shard, member, size int) (*pgxpool.Pool, error) {
	pool, err := pgxpool.New(ctx, fmt.Sprintf("%s pool_max_conns=%d", f.conninfo(shard, member), size))
	if err != nil {
		return nil, err
	}
	return pool, pool.Ping(ctx)
}

// zipf draws from some of n ranks in proportion to their weights, and returns their share of all the ranks' weight.
func zipf(n int, skew float64, wanted func(rank int) bool) (draw func() int, share float64) {
	var ranks []int
	var sums []float64
	var sum, all float64
	for rank := range n {
		weight := math.Pow(float64(rank+1), -skew)
		if all += weight; wanted(rank) {
			sum += weight
			ranks, sums = append(ranks, rank), append(sums, sum)
		}
	}
	return func() int { return ranks[sort.SearchFloat64s(sums, rand.Float64()*sum)] }, sum / all
}

// arrive starts work at random times between two instants. The work returns the time from which it counts.
func arrive(ctx context.Context, from, until time.Time, rate float64, work func(context.Context, time.Time) (time.Time, error)) outcomes {
	var mu sync.Mutex
	var working sync.WaitGroup
	all := outcomes{Times: history.Histogram{}}
	for due := from; rate > 0 && due.Before(until); due = due.Add(time.Duration(rand.ExpFloat64() / rate * 1e9)) {
		time.Sleep(time.Until(due))
		working.Go(func() {
			ctx, cancel := context.WithDeadline(ctx, due.Add(patience))
			defer cancel()
			began, err := work(ctx, due)
			took := time.Since(began)
			mu.Lock()
			defer mu.Unlock()
			if all.Offered++; err == nil {
				all.Times.Add(took, 1)
			}
		})
	}
	working.Wait()
	return all
}

func (l load) offer(ctx context.Context, f fleet) error {
	pools, standbys := map[int]*pgxpool.Pool{}, make(chan standby, f.shards)
	for shard := range f.shards {
		var err error
		if f.machineOf(shard, clients) == f.me {
			pools[shard], err = f.connect(ctx, shard, primary, connections)
		}
		if f.machineOf(shard, mendedStandby) == f.me && err == nil {
			var s standby
			s, err = f.connectStandby(ctx, shard)
			standbys <- s
		}
		if err != nil {
			return err
		}
	}
	drawShard, share := zipf(f.shards, shardSkew, func(shard int) bool { return pools[shard] != nil })
	drawKey, _ := zipf(keys, keySkew, func(int) bool { return true })
	write := func(ctx context.Context, due time.Time) (time.Time, error) {
		_, err := pools[drawShard()].Exec(ctx, upsert, strconv.Itoa(drawKey()), make([]byte, 100))
		return due, err
	}
	mend := func(ctx context.Context, _ time.Time) (time.Time, error) {
		s := <-standbys
		defer func() { standbys <- s }()
		return s.mend(ctx)
	}
	faults := l.faults * float64(len(standbys)) / float64(f.shards)
	var steps errgroup.Group
	for i, text := range strings.Split(l.rates, ",") {
		rate, err := strconv.ParseFloat(text, 64)
		if err != nil {
			return err
		}
		from := l.start.Add(time.Duration(i) * l.step)
		steps.Go(func() error {
			s, until := step{Rate: rate}, from.Add(l.step)
			var parts sync.WaitGroup
			parts.Go(func() { s.Writes = arrive(ctx, from, until, rate*share, write) })
			parts.Go(func() { s.Repairs = arrive(ctx, from.Add(l.step/2), until, faults, mend) })
			time.Sleep(time.Until(from))
			during, cancel := context.WithDeadline(ctx, until)
			defer cancel()
			// Only the processors' time is wanted here, so the probe of the network has no peer.
			err := usage.Watch(during, usage.Options{Dir: f.dir, Echo: "127.0.0.1:0", Peer: "127.0.0.1:0"}, func(u *history.Usage) {
				s.Cores.Add(u.Processors, 1/l.step.Seconds())
			})
			parts.Wait()
			return errors.Join(err, json.NewEncoder(os.Stdout).Encode(s))
		})
	}
	return steps.Wait()
}
