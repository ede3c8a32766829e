// Command admission compares ways of letting deferred failovers into a global
// store that has just come back: by jitter or by rank, and with one request for
// each step or with many shards packed into each.
//
// Each run starts a store of three members and eight agents in this process.
// Three agents want each shard's lock. The one that gets it waits as long as a
// fence and a sync take, and commits a record of the usual size.
//
//	experiments/run admission -shards 3000 -runs 3
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"log"
	"os"
	"slices"
	"sync"
	"text/tabwriter"
	"time"

	"cellmend/api"
	"cellmend/internal/pki"
	"cellmend/internal/sched"
	"cellmend/internal/store"
	"cellmend/internal/store/member"
	"cellmend/internal/store/storetest"
)

const (
	agentsPerCell = 2
	rivals        = 3
	// stagger is the agents' own, after an outage.
	stagger = 2500 * time.Millisecond
	work    = 10 * time.Millisecond
	retry   = 100 * time.Millisecond
	// patience ends a run in which the store has collapsed under its load.
	patience = 10 * time.Second
)

// design is a way of admitting claims. With no jitter they are ranked.
type design struct {
	jitter time.Duration
	packed bool
}

func (d design) String() string {
	order, requests := "ranked", "one by one"
	if d.jitter > 0 {
		order = fmt.Sprint("jitter of ", d.jitter)
	}
	if d.packed {
		requests = "packed"
	}
	return order + ", " + requests
}

type outcome struct {
	took, clientP99, storeP99 time.Duration
	requests                  uint64
	attempts                  float64
}

func main() {
	shards, runs := flag.Int("shards", 3000, "deferred failovers"), flag.Int("runs", 3, "runs of each design")
	flag.Parse()
	member.UseSmallSegments()
	designs := []design{
		{100 * time.Millisecond, false}, {500 * time.Millisecond, false}, {2 * time.Second, false}, {5 * time.Second, false},
		{0, false}, {500 * time.Millisecond, true}, {0, true},
	}
	outcomes := make([][]outcome, len(designs))
	for range *runs {
		for i, d := range designs {
			o, err := measure(d, *shards)
			if err != nil {
				log.Fatalf("%v: %v", d, err)
			}
			log.Printf("%v: %v, %d requests, p99 %v, %.2f attempts each", d, o.took, o.requests, o.clientP99, o.attempts)
			outcomes[i] = append(outcomes[i], o)
		}
	}
	table := tabwriter.NewWriter(os.Stdout, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "median (range)\tall committed, ms (10000: gave up)\trequest p99, ms\tat the store, ms\trequests\tlock attempts each")
	for i, d := range designs {
		spread := func(format string, of func(outcome) float64) string {
			var all []float64
			for _, o := range outcomes[i] {
				all = append(all, of(o))
			}
			slices.Sort(all)
			return fmt.Sprintf(format+" ("+format+"-"+format+")", all[len(all)/2], all[0], all[len(all)-1])
		}
		fmt.Fprintf(table, "%v\t%s\t%s\t%s\t%s\t%s\n", d,
			spread("%.0f", func(o outcome) float64 { return o.took.Seconds() * 1000 }),
			spread("%.0f", func(o outcome) float64 { return o.clientP99.Seconds() * 1000 }),
			spread("%.0f", func(o outcome) float64 { return o.storeP99.Seconds() * 1000 }),
			spread("%.0f", func(o outcome) float64 { return float64(o.requests) }),
			spread("%.2f", func(o outcome) float64 { return o.attempts }))
	}
	if err := table.Flush(); err != nil {
		log.Fatal(err)
	}
}

func measure(d design, shards int) (o outcome, err error) {
	dir, err := os.MkdirTemp("", "admission")
	if err != nil {
		return o, err
	}
	defer os.RemoveAll(dir)
	cells := []string{"a", "b", "c", "d"}
	fleet, err := storetest.New(dir, 3, cells...)
	if err != nil {
		return o, err
	}
	defer func() { err = errors.Join(err, fleet.Close()) }()
	// The cells' stores stay down: their mirrors are no load on the global store.
	fleet.Start("global-1", "global-2", "global-3")
	if err := fleet.Ready(""); err != nil {
		return o, err
	}
	turns, stores, err := fleet.Connect(pki.Operator)
	if err != nil {
		return o, err
	}
	if _ = turns.Enter(func() { err = store.NewAdmin(turns, "test", stores.Global, nil).Initialise() }); err != nil {
		return o, err
	}
	agents := make([]*agent, len(cells)*agentsPerCell)
	for i := range agents {
		if agents[i], err = join(fleet, cells[i%len(cells)], i); err != nil {
			return o, err
		}
	}

	ctx, global := context.Background(), stores.Clients[""]
	before, err := global.Usage(ctx)
	if err != nil {
		return o, err
	}
	began := time.Now()
	var running sync.WaitGroup
	for i, a := range agents {
		running.Go(func() { _ = a.turns.Enter(func() { a.stampede(d, i, len(agents), shards) }) })
	}
	collapse := time.AfterFunc(patience, func() {
		for _, a := range agents {
			go a.turns.Stop()
		}
	})
	running.Wait()
	if !collapse.Stop() {
		o.took = patience
	}
	after, err := global.Usage(ctx)
	for tries := 0; err != nil && tries < 10; tries++ {
		after, err = global.Usage(ctx)
	}
	var latencies []time.Duration
	for _, a := range agents {
		a.turns.Stop()
		o.took, latencies = max(o.took, a.lastCommit.Sub(began)), append(latencies, a.latencies...)
	}
	slices.Sort(latencies)
	used := after.Since(before)
	o.clientP99, o.storeP99 = latencies[len(latencies)*99/100], used.Quantile(0.99)
	o.requests, o.attempts = used.Requests, float64(used.LockAttempts)/float64(shards)
	return o, err
}

type agent struct {
	turns   *sched.Real
	session *store.Session
	kv      store.KV
	lease   store.LeaseID

	latencies  []time.Duration
	lastCommit time.Time
}

func join(fleet *storetest.Fleet, cell string, index int) (*agent, error) {
	turns, stores, err := fleet.Connect(cell + "-agent1")
	if err != nil {
		return nil, err
	}
	a := &agent{turns: turns}
	_ = turns.Enter(func() {
		self := &api.Agent{Name: fmt.Sprint("agent", index), Cell: cell}
		a.session = store.Join(store.Options{Sched: turns, Fleet: "test", Agent: self, Global: stores.Global, Cells: stores.Cells})
		for !a.session.Global().Health().GetUp() {
			turns.Sleep(time.Millisecond)
		}
		a.kv = stores.Global
		a.lease, err = stores.Global.Grant(time.Hour)
		stores.Clients[""].Observe = func(_ int, took time.Duration, _ error) { a.latencies = append(a.latencies, took) }
	})
	return a, err
}

// stampede returns once every shard that this agent sees has a record.
func (a *agent) stampede(d design, index, agents, shards int) {
	var seen []int
	for i := range shards {
		if (index+i)%agents < rivals {
			seen = append(seen, i)
		}
	}
	waiting := map[string]*sched.Signal{}
	a.session.Directory().Subscribe(func(name string) {
		if signal := waiting[name]; signal != nil {
			signal.Broadcast()
		}
	})
	sched.Each(a.turns, seen, func(i int) {
		name, changed := fmt.Sprintf("s%05d", i), new(sched.Signal)
		waiting[name] = changed
		wait := time.Duration((index+i)%agents) * stagger
		if d.jitter > 0 {
			wait = time.Duration(a.turns.Rand().Int64N(int64(d.jitter)))
		}
		for !sched.Until(a.turns, changed, wait, func() bool { return a.session.Directory().Record(name) != nil }) {
			change := a.packed
			if !d.packed {
				change = a.oneByOne
			}
			if change(name) == nil {
				a.lastCommit = time.Now()
			}
			wait = sched.Jitter(a.turns, retry)
		}
	})
}

func (a *agent) packed(name string) error {
	r, err := a.session.Global().Reserve(store.Claim{Shard: name})
	if err != nil {
		return err
	}
	defer r.Release()
	a.turns.Sleep(work)
	return r.Commit(recordOf(name, r.Term()))
}

func recordOf(name string, term uint64) *api.Record {
	r := &api.Record{Shard: name, Term: term, Primary: name + "-a1", Policy: &api.Policy{K: 1}, Cause: "primary-dead"}
	for _, cell := range []string{"a", "b", "c"} {
		id := name + "-" + cell + "1"
		r.Cohort = append(r.Cohort, &api.Member{Id: id, Cell: cell, Host: cell + "-host12", Addr: "10.20.30.40:20000", DbAddr: "10.20.30.40:20001"})
		r.Synced = append(r.Synced, &api.Boot{Replica: id, BootId: 1})
	}
	return r
}
