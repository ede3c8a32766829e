package gateway

import (
	"bytes"
	"fmt"
	"strconv"
	"sync"
	"testing"

	"cellmend/client"
	"cellmend/internal/simdb"
)

// shapes run from one small write at a time to long pipelines and large values.
func shapes(b *testing.B, run func(b *testing.B, depth int, value []byte)) {
	for _, shape := range [][2]int{{1, 16}, {100, 16}, {10_000, 16}, {200_000, 16}, {1, 64 << 10}, {100, 64 << 10}, {1, 1 << 20}, {50, 1 << 20}} {
		depth, size := shape[0], shape[1]
		b.Run(fmt.Sprintf("%dx%dB", depth, size), func(b *testing.B) {
			run(b, depth, bytes.Repeat([]byte("v"), size))
			b.ReportMetric(float64(b.Elapsed().Nanoseconds())/1000/float64(b.N*depth), "µs/command")
		})
	}
}

func BenchmarkClientSet(b *testing.B) {
	c := newFleet(b, 4, simdb.Options{}).client()
	shapes(b, func(b *testing.B, depth int, value []byte) {
		var running sync.WaitGroup
		calls := make([]client.Call, depth)
		for i := range calls {
			calls[i] = client.Call{Op: client.Set, Key: []byte(strconv.Itoa(i)), Value: value, Done: func(call *client.Call) {
				if call.Err != nil {
					b.Error(call.Err)
				}
				running.Done()
			}}
		}
		for b.Loop() {
			running.Add(depth)
			for i := range calls {
				c.Start(&calls[i])
			}
			running.Wait()
		}
	})
}

func BenchmarkGateway(b *testing.B) {
	for _, mix := range []string{"set", "get", "set-get-one-key"} {
		b.Run(mix, func(b *testing.B) {
			r, ctx := redisAt(b, newFleet(b, 4, simdb.Options{}).gateway()), b.Context()
			shapes(b, func(b *testing.B, depth int, value []byte) {
				send := func(mix string) {
					pipe := r.Pipeline()
					for i := range depth {
						key := strconv.Itoa(i)
						if mix == "set-get-one-key" {
							key = "0"
						}
						if mix == "set" || mix != "get" && i%2 == 0 {
							pipe.Set(ctx, key, value, 0)
						} else {
							pipe.Get(ctx, key)
						}
					}
					must(pipe.Exec(ctx))
				}
				for send("set"); b.Loop(); {
					send(mix)
				}
			})
		})
	}
}
