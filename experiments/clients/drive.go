package main

import (
	"context"
	crand "crypto/rand"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/redis/go-redis/v9"
	"golang.org/x/sync/errgroup"

	"cellmend/client"
)

// command is a SET, or a GET with its answer in value.
type command struct {
	set        bool
	key, value string
}

// pipeline runs commands together. If inOrder is not set, a GET may see a later SET of its pipeline.
type pipeline struct {
	run     func(ctx context.Context, commands []command) error
	inOrder bool
}

func viaClient(c *client.Client) pipeline {
	return pipeline{run: func(_ context.Context, commands []command) error {
		var running sync.WaitGroup
		running.Add(len(commands))
		calls, done := make([]client.Call, len(commands)), func(*client.Call) { running.Done() }
		for i, cmd := range commands {
			if calls[i] = (client.Call{Op: client.Get, Key: []byte(cmd.key), Done: done}); cmd.set {
				calls[i].Op, calls[i].Value = client.Set, []byte(cmd.value)
			}
			c.Start(&calls[i])
		}
		running.Wait()
		for i := range calls {
			if calls[i].Err != nil {
				return calls[i].Err
			}
			if !commands[i].set {
				commands[i].value = calls[i].Result
			}
		}
		return nil
	}}
}

func viaGateway(r *redis.Client) pipeline {
	return pipeline{inOrder: true, run: func(ctx context.Context, commands []command) error {
		pipe := r.Pipeline()
		for _, cmd := range commands {
			if cmd.set {
				pipe.Set(ctx, cmd.key, cmd.value, 0)
			} else {
				pipe.Get(ctx, cmd.key)
			}
		}
		answers, _ := pipe.Exec(ctx) // each answer has its own error
		for i, answer := range answers {
			if err := answer.Err(); err != nil && !errors.Is(err, redis.Nil) {
				return err
			}
			if got, ok := answer.(*redis.StringCmd); ok {
				commands[i].value = got.Val()
			}
		}
		return nil
	}}
}

// keys is how many each caller has, so that all of a run's come to 64 MiB at most.
func (s shape) keys() int { return min(100_000, 64<<20/s.bytes/s.callers) }

// drive returns the commands a second of an even mix of SETs and GETs. Each
// caller draws its own keys by Zipf's law, so it knows what every GET must return.
func (s shape) drive(ctx context.Context, p pipeline, length time.Duration) (float64, error) {
	// A value is a slice of noise, from a random place.
	noise := make([]byte, s.bytes+1<<20)
	_, _ = crand.Read(noise) // it never fails
	values := string(noise)

	var total atomic.Int64
	callers, ctx := errgroup.WithContext(ctx)
	began := time.Now()
	for range s.callers {
		callers.Go(func() error {
			random := rand.New(rand.NewPCG(rand.Uint64(), 0))
			zipf, prefix := rand.NewZipf(random, 1.1, 1, uint64(s.keys()-1)), random.Uint32()
			held, commands := map[string]string{}, make([]command, s.depth)
			for ; time.Since(began) < length; total.Add(int64(s.depth)) {
				for i := range commands {
					if commands[i] = (command{set: random.IntN(2) == 0, key: fmt.Sprintf("%x:%d", prefix, zipf.Uint64())}); commands[i].set {
						commands[i].value = values[random.IntN(1<<20):][:s.bytes]
					}
				}
				if err := p.run(ctx, commands); err != nil {
					return err
				}
				if err := p.check(held, commands); err != nil {
					return err
				}
			}
			return nil
		})
	}
	err := callers.Wait()
	return float64(total.Load()) / time.Since(began).Seconds(), err
}

// check compares each GET with what its key held, and brings held up to date.
func (p pipeline) check(held map[string]string, commands []command) error {
	for i, cmd := range commands {
		if cmd.set {
			held[cmd.key] = cmd.value
		} else if cmd.value != held[cmd.key] && (p.inOrder || !slices.Contains(commands[i:], command{true, cmd.key, cmd.value})) {
			return fmt.Errorf("GET %s returned %.16q, and not %.16q", cmd.key, cmd.value, held[cmd.key])
		}
	}
	return nil
}
