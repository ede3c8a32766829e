package main

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"cellmend/client"
)

// write sends one request for each key in a scattered order, round and round, while more says so.
func (s *shard) write(ctx context.Context, op client.Op, more func(n int) bool) (err error) {
	const prime = 2_654_435_761
	window, value := min(1000, 8<<20/(s.valueBytes+1)+1), make([]byte, s.valueBytes)
	free := make(chan *client.Call, window)
	for range window {
		free <- &client.Call{Done: func(call *client.Call) { free <- call }}
	}
	for n := 0; err == nil && more(n); n++ {
		call := <-free
		err = errors.Join(call.Err, ctx.Err())
		call.Op, call.Key, call.Deadline = op, fmt.Appendf(call.Key[:0], "%09d", n%s.keys*prime%s.keys), time.Time{}
		if op == client.Set {
			call.Value = value
		}
		s.client.Start(call)
	}
	for range window {
		if call := <-free; err == nil {
			err = call.Err
		}
	}
	return err
}

// steady writes 500 times a second, whether or not earlier writes have been answered.
type steady struct {
	stop    func()
	mu      sync.Mutex
	answers []answer
}

type answer struct {
	sent, came time.Time
	failed     bool
}

func startSteady(ctx context.Context, c *client.Client) *steady {
	ctx, cancel := context.WithCancel(ctx)
	s, ticker := &steady{stop: cancel}, time.NewTicker(2*time.Millisecond)
	go func() {
		defer ticker.Stop()
		for ; ctx.Err() == nil; <-ticker.C {
			sent := time.Now()
			c.Start(&client.Call{Op: client.IncrBy, Key: []byte("steady"), Delta: 1, Done: func(call *client.Call) {
				s.mu.Lock()
				defer s.mu.Unlock()
				s.answers = append(s.answers, answer{sent, time.Now(), call.Err != nil})
			}})
		}
	}()
	return s
}

// between describes the writes that were under way at any time in a period.
func (s *steady) between(from, to time.Time) string {
	s.mu.Lock()
	defer s.mu.Unlock()
	took, failed, slow := []float64{0}, 0, []int{}
	for _, a := range s.answers {
		if a.came.After(from) && a.sent.Before(to) {
			if took = append(took, a.came.Sub(a.sent).Seconds()*1000); a.failed {
				failed++
			}
			if a.came.Sub(a.sent) > 30*time.Millisecond {
				slow = append(slow, int(a.came.Sub(from).Seconds()))
			}
		}
	}
	slices.Sort(took)
	slow = slices.Compact(slow)
	return fmt.Sprintf("write ms p50 %.1f, p99 %.1f, max %.0f, %d failed, over 30 in seconds %d", took[len(took)/2], took[len(took)*99/100], took[len(took)-1], failed, slow[:min(len(slow), 12)])
}
