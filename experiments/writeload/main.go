// Command writeload offers the fleet drill's writes to PostgreSQL shards at a set rate, whether or not they keep up.
//
// Its arguments are one connection string for each shard. It fills its pools and prints "ready". Each line of input then gives
// a rate and a number of seconds, and is answered by one line of JSON. A write's time counts from when it was due.
package main

import (
	"bufio"
	"context"
	"encoding/json"
	"fmt"
	"log"
	"math"
	"math/rand/v2"
	"os"
	"runtime"
	"slices"
	"sort"
	"sync"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
	"golang.org/x/sys/unix"
)

const (
	poolSize, keys, valueBytes = 16, 8192, 100
	shardSkew, keySkew         = 0.7, 0.99
	upsert                     = "insert into drill (key, value) values ($1, $2) on conflict (key) do update set value = $2"
	// giveUp is how late a write may be before it is dropped, so that an overloaded step ends.
	giveUp = time.Second
)

// pool hands out the connection that was used last, as pgxpool does.
type pool struct {
	mu      sync.Mutex
	idle    []chan time.Time
	waiting []time.Time
}

var (
	pending sync.WaitGroup
	results struct {
		sync.Mutex
		took            []time.Duration
		failed, dropped int
		last            string
	}
	keyWeights = zipf(keys, keySkew)
)

func zipf(n int, skew float64) []float64 {
	sums, total := make([]float64, n), 0.0
	for rank := range sums {
		total += math.Pow(float64(rank+1), -skew)
		sums[rank] = total
	}
	return sums
}

func draw(sums []float64) int {
	return min(sort.SearchFloat64s(sums, rand.Float64()*sums[len(sums)-1]), len(sums)-1)
}

func (p *pool) offer(due time.Time) {
	pending.Add(1)
	p.mu.Lock()
	defer p.mu.Unlock()
	if last := len(p.idle) - 1; last >= 0 {
		p.idle[last] <- due
		p.idle = p.idle[:last]
	} else {
		p.waiting = append(p.waiting, due)
	}
}

func connect(conninfo string) *pgconn.PgConn {
	for tries := 0; ; tries++ {
		conn, err := pgconn.Connect(context.Background(), conninfo)
		if err == nil {
			if _, err = conn.Prepare(context.Background(), "w", upsert, nil); err == nil {
				return conn
			}
			conn.Close(context.Background())
		}
		if tries == 50 {
			log.Fatal(err)
		}
		time.Sleep(200 * time.Millisecond)
	}
}

func (p *pool) serve(conn *pgconn.PgConn, conninfo string) {
	work, value := make(chan time.Time, 1), make([]byte, valueBytes)
	for {
		p.mu.Lock()
		if len(p.waiting) > 0 {
			work <- p.waiting[0]
			p.waiting = p.waiting[1:]
		} else {
			p.idle = append(p.idle, work)
		}
		p.mu.Unlock()
		due := <-work
		var err error
		late := time.Since(due) > giveUp
		if !late {
			for i := range 8 {
				value[rand.IntN(valueBytes)] = byte(rand.Uint32() >> i)
			}
			key := fmt.Appendf(nil, "key-%d", draw(keyWeights))
			_, err = conn.ExecPrepared(context.Background(), "w", [][]byte{key, value}, []int16{0, 1}, nil).Close()
		}
		results.Lock()
		results.took = append(results.took, time.Since(due))
		if late {
			results.dropped++
		} else if err != nil {
			results.failed, results.last = results.failed+1, err.Error()
		}
		results.Unlock()
		if pending.Done(); conn.IsClosed() {
			conn = connect(conninfo)
		}
	}
}

func must(err error) {
	if err != nil {
		log.Fatal(err)
	}
}

func main() {
	runtime.GOMAXPROCS(2)
	pools := make([]pool, len(os.Args)-1)
	var filling sync.WaitGroup
	turns := make(chan struct{}, 6)
	for i, conninfo := range os.Args[1:] {
		filling.Go(func() {
			turns <- struct{}{}
			for range poolSize {
				go pools[i].serve(connect(conninfo), conninfo)
			}
			<-turns
		})
	}
	filling.Wait()
	fmt.Println("ready")
	// The runtime's timers would bunch the writes at whole milliseconds, which flatters any design that batches.
	fd, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK)
	must(err)
	timer, ticks := os.NewFile(uintptr(fd), "timer"), make([]byte, 8)
	shardWeights := zipf(len(pools), shardSkew)
	for lines := bufio.NewScanner(os.Stdin); lines.Scan(); {
		var rate, seconds float64
		_, err := fmt.Sscan(lines.Text(), &rate, &seconds)
		must(err)
		results.took, results.failed, results.dropped = nil, 0, 0
		began := time.Now()
		for due := began; due.Sub(began).Seconds() < seconds; due = due.Add(time.Duration(rand.ExpFloat64() / rate * 1e9)) {
			if wait := time.Until(due); wait > 0 {
				must(unix.TimerfdSettime(fd, 0, &unix.ItimerSpec{Value: unix.NsecToTimespec(int64(wait))}, nil))
				_, err := timer.Read(ticks)
				must(err)
			}
			pools[draw(shardWeights)].offer(due)
		}
		pending.Wait()
		slices.Sort(results.took)
		n := len(results.took)
		must(json.NewEncoder(os.Stdout).Encode(map[string]any{
			"writes": n - results.failed - results.dropped, "failed": results.failed, "dropped": results.dropped, "error": results.last,
			"p50": results.took[n/2].Seconds() * 1e3, "p99": results.took[n*99/100].Seconds() * 1e3,
		}))
	}
}
