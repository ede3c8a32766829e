package main

import (
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"slices"
	"sort"
	"sync"
	"time"

	"cellmend/client"
)

// outcome is what became of the writes that were offered.
type outcome struct {
	// latencies are those of the acknowledged writes, sorted.
	latencies []time.Duration
	failed    int
}

func (o outcome) quantileMs(q float64) float64 {
	if len(o.latencies) == 0 {
		return 0
	}
	return o.latencies[int(q*float64(len(o.latencies)-1))].Seconds() * 1000
}

// skew returns running totals of the weights of some shards, each of which stands
// for an equal slice of the full fleet's ranks. The fleet's load is Zipf's, with an exponent of 0.7.
func skew(shards int) []float64 {
	const fleet = 3600
	totals, sum := make([]float64, shards), 0.0
	for rank := range max(fleet, shards) {
		sum += math.Pow(float64(rank+1), -0.7)
		totals[rank*shards/max(fleet, shards)] = sum
	}
	return totals
}

// offer sends 100-byte writes at random times, whatever becomes of earlier ones.
func offer(ctx context.Context, fleet *client.Client, rate int, span time.Duration) (o outcome) {
	var mu sync.Mutex
	var running sync.WaitGroup
	shards, value, start := fleet.Shards(), slices.Repeat([]byte("v"), 100), time.Now()
	totals := skew(len(shards))
	for at := time.Duration(0); rate > 0 && at < span && ctx.Err() == nil; at += time.Duration(rand.ExpFloat64() * 1e9 / float64(rate)) {
		time.Sleep(at - time.Since(start))
		shard := shards[sort.SearchFloat64s(totals, rand.Float64()*totals[len(totals)-1])]
		sent := time.Now()
		running.Add(1)
		fleet.Start(&client.Call{Op: client.Set, Key: fmt.Appendf(nil, "{@%s}%d", shard, rand.N(1000)), Value: value, Done: func(call *client.Call) {
			defer running.Done()
			mu.Lock()
			defer mu.Unlock()
			if call.Err == nil {
				o.latencies = append(o.latencies, time.Since(sent))
			} else if o.failed++; o.failed == 1 {
				fmt.Fprintln(os.Stderr, "first failure:", call.Err)
			}
		}})
	}
	time.Sleep(span - time.Since(start))
	running.Wait()
	slices.Sort(o.latencies)
	return o
}
