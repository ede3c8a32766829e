// Goclient drives simdb's Go client until a file appears, and prints what it sent and got back.
// The recorder runs it as: goclient CONFIG STOP-FILE SHARD...
package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log"
	"math/rand/v2"
	"os"
	"sync"
	"time"

	"cellmend/client"
)

type op map[string]any

func seconds(t time.Time) float64 { return float64(t.UnixNano()) / 1e9 }

func main() {
	options, err := client.LoadOptions(os.Args[1], "a")
	if err != nil {
		log.Fatal(err)
	}
	c, err := client.New(context.Background(), options)
	if err != nil {
		log.Fatal(err)
	}
	shards, ops := os.Args[3:], make(chan op, 1<<17)
	var running sync.WaitGroup
	go func() {
		for out := json.NewEncoder(os.Stdout); ; running.Done() {
			_ = out.Encode(<-ops)
		}
	}()
	for n := 0; ; n++ {
		if _, err := os.Stat(os.Args[2]); err == nil {
			break
		}
		shard, token := shards[int(rand.ExpFloat64()*2)%len(shards)], fmt.Sprint("go.", n)
		limit := []time.Duration{20 * time.Millisecond, 300 * time.Millisecond, 10 * time.Second}[rand.N(3)]
		o, call := op{"s": shard, "via": "go", "n": n}, &client.Call{Deadline: time.Now().Add(limit)}
		switch rand.N(5) {
		case 0:
			o["kind"], o["key"], call.Op, call.Value = "put", token, client.Set, []byte(token)
		case 1:
			o["kind"], o["key"], call.Op = "count", "c0", client.Get
		case 2:
			o["kind"], o["key"], o["v"], call.Op, call.Value = "write", "r0", token, client.Set, []byte(token)
		case 3:
			o["kind"], o["key"], call.Op, call.Delta = "incr", "c0", client.IncrBy, 1
		default:
			o["kind"], o["key"], call.Op, call.Delta = "incr", "go", client.IncrBy, 1
		}
		call.Key, o["deadline"], o["t0"] = fmt.Appendf(nil, "{@%s}%s", shard, o["key"]), seconds(call.Deadline), seconds(time.Now())
		call.Done = func(call *client.Call) {
			switch o["t1"], o["r"] = seconds(time.Now()), "neither"; {
			case call.Err == nil && call.Op == client.IncrBy:
				o["r"], o["out"] = "ok", call.Int
			case call.Err == nil:
				o["r"], o["out"] = "ok", call.Result
			case errors.Is(call.Err, client.ErrRefused):
				o["r"], o["why"] = "refused", call.Err.Error()
			case errors.Is(call.Err, client.ErrUnknown):
				o["r"], o["why"] = "unknown", call.Err.Error()
			}
			ops <- o
		}
		running.Add(1)
		c.Start(call)
		if n%3 == 0 {
			time.Sleep(time.Duration(rand.ExpFloat64() * 1e7))
		}
	}
	c.Close()
	running.Wait()
}
