// Command overload offers one shard of a running lab more writes than it can take, from
// many Go clients, and prints what became of those started in the second half of each rate.
//
//	bin/cellmend lab up --detach --dir /tmp/lab --shards 1 --replicas 3
//	bin/cellmend lab fault --dir /tmp/lab disk-slow s0001 --delay 200ms
//	experiments/run overload -config /tmp/lab/cellmend.yaml -clients 50 -rates 20000,40000,200000
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"log"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"cellmend/client"
)

func main() {
	config := flag.String("config", "", "the lab's cellmend.yaml")
	count := flag.Int("clients", 1, "clients, each with its own connection")
	rates := flag.String("rates", "5000", "writes a second to offer")
	size := flag.Int("bytes", 100, "the length of a value")
	span := flag.Duration("for", 20*time.Second, "how long each rate is offered")
	flag.Parse()
	options, err := client.LoadOptions(*config, "")
	if err != nil {
		log.Fatal(err)
	}
	clients := make([]*client.Client, *count)
	for i := range clients {
		if clients[i], err = client.New(context.Background(), options); err != nil {
			log.Fatal(err)
		}
	}
	fmt.Println("offered/s  acked/s  p50 ms  p99 ms  refused/s  p50 ms  p99 ms  unknown  longest gap ms  terms")
	for text := range strings.SplitSeq(*rates, ",") {
		rate, err := strconv.Atoi(text)
		if err != nil {
			log.Fatal(err)
		}
		offer(clients, rate, make([]byte, *size), *span).print(*span / 2)
	}
}

type tally struct {
	mu             sync.Mutex
	acked, refused []time.Duration
	unknown        int
	terms          []uint64
	// gap is the longest time between two acknowledgements.
	gap  time.Duration
	last time.Time
}

func (t *tally) add(call *client.Call, took time.Duration, counts bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if call.Err == nil {
		if !t.last.IsZero() {
			t.gap = max(t.gap, time.Since(t.last))
		}
		if t.last = time.Now(); !slices.Contains(t.terms, call.Term) {
			t.terms = append(t.terms, call.Term)
		}
	}
	switch {
	case errors.Is(call.Err, client.ErrUnknown):
		t.unknown++
	case !counts:
	case call.Err == nil:
		t.acked = append(t.acked, took)
	default:
		t.refused = append(t.refused, took)
	}
}

func offer(clients []*client.Client, rate int, value []byte, span time.Duration) *tally {
	t, began := new(tally), time.Now()
	var running sync.WaitGroup
	for sent := 0; time.Since(began) < span; time.Sleep(time.Millisecond) {
		for due := int(time.Since(began).Seconds() * float64(rate)); sent < due && time.Since(began) < span; sent++ {
			started := time.Now()
			running.Add(1)
			clients[sent%len(clients)].Start(&client.Call{
				Op: client.Set, Key: strconv.AppendInt([]byte("{@s0001}"), int64(sent%1000), 10), Value: value,
				Done: func(call *client.Call) {
					t.add(call, time.Since(started), started.Sub(began) >= span/2)
					running.Done()
				},
			})
		}
	}
	running.Wait()
	return t
}

func (t *tally) print(span time.Duration) {
	column := func(times []time.Duration) string {
		slices.Sort(times)
		at := func(percent int) int64 {
			if len(times) == 0 {
				return 0
			}
			return times[len(times)*percent/100].Milliseconds()
		}
		return fmt.Sprintf("%8.0f %7d %7d", float64(len(times))/span.Seconds(), at(50), at(99))
	}
	offered := float64(len(t.acked)+len(t.refused)) / span.Seconds()
	fmt.Printf("%9.0f %s   %s %8d %15d  %v\n", offered, column(t.acked), column(t.refused), t.unknown, t.gap.Milliseconds(), t.terms)
}
