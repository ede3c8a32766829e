package main

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/redis/go-redis/v9"
)

const pipelineLength = 5

// pipelines sends a gateway several commands at a time, in three shapes by turns.
func (f *fleet) pipelines(ctx context.Context, p process, shard string, pause time.Duration) {
	db := f.openRedis(p.Addr)
	defer db.close()
	for n := 0; sleep(ctx, pause); n++ {
		if pipe := db.client.Pipeline(); n%3 == 2 {
			f.overwrites(context.WithoutCancel(ctx), pipe, fmt.Sprintf("{@%s}%s/%d/%d", shard, p.Name, pause, n))
		} else {
			f.increments(context.WithoutCancel(ctx), pipe, p, shard, n%3 == 1)
		}
	}
}

// increments adds to counters that other clients use too, and may read each just before.
func (f *fleet) increments(ctx context.Context, pipe redis.Pipeliner, p process, shard string, withReads bool) {
	var events []event
	var commands []*redis.Cmd
	sums := map[string]int64{}
	for range pipelineLength {
		e := f.history.nextIncrement(shard)
		e.Via, e.Earlier = p.Name, sums[e.Key]
		if withReads {
			events = append(events, event{Kind: read, Shard: shard, Key: e.Key, Via: e.Via, Earlier: e.Earlier, Start: e.Start})
			commands = append(commands, pipe.Do(ctx, "GET", e.Key))
		}
		sums[e.Key] += e.Delta
		events, commands = append(events, e), append(commands, pipe.Do(ctx, "INCRBY", e.Key, e.Delta))
	}
	// Each command has its own error.
	_, _ = pipe.Exec(ctx)
	for i, e := range events {
		value, err := commands[i].Int64()
		if e.Kind != read {
			f.history.add(e.answered(outcome(value, err)))
		} else if err == nil || errors.Is(err, redis.Nil) {
			e.Value, e.Later = value, sums[e.Key]-e.Earlier
			f.history.add(e)
		}
	}
}

// overwrites sets and deletes a key of its own, and reads it after each write.
func (f *fleet) overwrites(ctx context.Context, pipe redis.Pipeliner, key string) {
	values := []string{"one", "two", "", "three", ""}
	var writes []redis.Cmder
	var reads []*redis.StringCmd
	for _, value := range values {
		if value == "" {
			writes = append(writes, pipe.Del(ctx, key))
		} else {
			writes = append(writes, pipe.Set(ctx, key, value, 0))
		}
		reads = append(reads, pipe.Get(ctx, key))
	}
	_, _ = pipe.Exec(ctx)
	for i, want := range values {
		if got, err := reads[i].Result(); writes[i].Err() == nil && (err == nil || errors.Is(err, redis.Nil)) {
			f.verdict.expect(readsInOrder, got == want, "%s was %q after write %d of %q", key, got, i, values)
		}
	}
}
