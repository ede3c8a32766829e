package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
)

const (
	settleTimeout = 5 * time.Minute
	// A random wait of up to phase keeps faults out of step with a controller's loop.
	rest, phase = 2 * time.Second, 10 * time.Second
)

// tally shares one fault's runs among some clusters, and collects what they find.
type tally struct {
	fault
	runs int

	mu    sync.Mutex
	begun int
	// seconds lists the runs that finished.
	seconds            []float64
	acknowledged, lost int
}

func median(sorted []float64, of int) float64 { return (sorted[(of-1)/2] + sorted[of/2]) / 2 }

// String gives the median and the slowest. A run that did not finish is slower than any that did.
func (t *tally) String() string {
	sorted := slices.Sorted(slices.Values(t.seconds))
	switch {
	case len(sorted) == t.runs:
		return fmt.Sprintf("%.2f (%.2f)", median(sorted, t.runs), sorted[t.runs-1])
	case len(sorted) > t.runs/2:
		return fmt.Sprintf("%.2f (%d unfinished)", median(sorted, t.runs), t.runs-len(sorted))
	}
	return fmt.Sprintf("%d unfinished", t.runs-len(sorted))
}

// next hands out the runs' numbers.
func (t *tally) next() (run int, ok bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.begun++
	return t.begun, t.begun <= t.runs
}

// compareFaults gives each controller the machine in turn. Patroni's settings share
// their turn, and each fault has clusters of its own, since the time is nearly all waiting.
func compareFaults(ctx context.Context, o options, chosen []fault) (table [][]string, err error) {
	table = [][]string{{"seconds: median (slowest)"}}
	for _, f := range chosen {
		table = append(table, []string{f.name})
	}
	table = append(table, []string{"writes lost/acknowledged"}, []string{"idle node: thousandths of a core; MB"})
	columns := make([][]string, len(o.systems))
	for _, peersTurn := range []bool{false, true} {
		turn, ctx := errgroup.WithContext(ctx)
		for i, name := range o.systems {
			if strings.HasPrefix(name, "patroni") == peersTurn {
				turn.Go(func() (err error) {
					columns[i], err = column(ctx, o, name, chosen)
					return err
				})
			}
		}
		err = errors.Join(err, turn.Wait())
	}
	for _, cells := range columns {
		for row, cell := range cells {
			table[row] = append(table[row], cell)
		}
	}
	return table, err
}

// column takes one system's figures: first at rest, and then under the faults.
func column(ctx context.Context, o options, name string, chosen []fault) ([]string, error) {
	tallies := make([]*tally, len(chosen))
	for i, f := range chosen {
		tallies[i] = &tally{fault: f, runs: o.runs}
	}
	var idle string
	err := with(ctx, slices.Repeat([]string{name}, len(chosen)*o.clusters), o, func(clusters []cluster) error {
		idle = idleCost(clusters)
		group, ctx := errgroup.WithContext(ctx)
		for i, c := range clusters {
			group.Go(func() error { return tallies[i%len(tallies)].measure(ctx, c) })
		}
		return group.Wait()
	})
	if err != nil {
		return nil, fmt.Errorf("%s: %w", name, err)
	}
	cells, acknowledged, lost := []string{name}, 0, 0
	for _, t := range tallies {
		cells, acknowledged, lost = append(cells, t.String()), acknowledged+t.acknowledged, lost+t.lost
	}
	return append(cells, fmt.Sprintf("%d/%d", lost, acknowledged), idle), nil
}

// measure takes runs on one cluster until none is left, and then audits its writes.
func (t *tally) measure(ctx context.Context, c cluster) (err error) {
	ctx, cancel := context.WithCancel(ctx)
	var writing sync.WaitGroup
	defer writing.Wait()
	defer cancel()
	on := trial{system: c.system, writer: new(writer)}
	writing.Go(func() { on.writer.run(ctx, c) })
	for run, ok := t.next(); ok; run, ok = t.next() {
		if on.primary, err = settle(ctx, c, on.writer); err != nil {
			return fmt.Errorf("%s in %s: %w", t.name, c.dir, err)
		}
		on.standby = (on.primary + 1 + run%2) % len(c.addrs())
		time.Sleep(rest + rand.N(phase))
		var began time.Time
		var took time.Duration
		var finished bool
		machine, err := witness(ctx, c.dir, func() (err error) {
			began = time.Now()
			took, finished, err = t.inject(ctx, on)
			return err
		})
		about := fmt.Sprintf("%s, run %d, at %s in %s (%v)", t.name, run, began.UTC().Format("15:04:05.000"), c.dir, machine)
		if err != nil {
			return fmt.Errorf("%s: %w", about, err)
		}
		fmt.Fprintf(os.Stderr, "%s, %s: finished %t, %v\n", c.name, about, finished, took.Round(time.Millisecond))
		if finished {
			t.mu.Lock()
			t.seconds = append(t.seconds, took.Seconds())
			t.mu.Unlock()
		}
	}
	waiting, stop := context.WithTimeout(ctx, settleTimeout)
	defer stop()
	last, found := on.writer.firstAfter(waiting, time.Now())
	if !found {
		return fmt.Errorf("%s in %s: no write was taken after the last run", t.name, c.dir)
	}
	acknowledged, lost, err := on.writer.audit(ctx, c, last.node)
	t.mu.Lock()
	defer t.mu.Unlock()
	t.acknowledged, t.lost = t.acknowledged+acknowledged, t.lost+lost
	return err
}

// prepare waits for a primary, and gives it the table.
func prepare(ctx context.Context, s system) (primary int, err error) {
	ctx, cancel := context.WithTimeout(ctx, settleTimeout)
	defer cancel()
	until(ctx, 100*time.Millisecond, func() bool {
		if primary = (primary + 1) % len(s.addrs()); !s.settled(ctx) {
			return false
		}
		_, err = ask(ctx, s, primary, "create table if not exists marks (id int primary key)")
		return err == nil
	})
	return primary, cmp.Or(err, ctx.Err())
}

// settle waits until every node has a fresh write, and returns the primary.
func settle(ctx context.Context, s system, w *writer) (primary int, err error) {
	ctx, cancel := context.WithTimeout(ctx, settleTimeout)
	defer cancel()
	until(ctx, 100*time.Millisecond, func() bool {
		mark, found := w.firstAfter(ctx, time.Now())
		time.Sleep(time.Second)
		for node := range s.addrs() {
			found = found && has(ctx, s, node, mark)
		}
		primary = mark.node
		return found && s.settled(ctx)
	})
	if ctx.Err() != nil {
		return 0, fmt.Errorf("the system did not become healthy: %w", ctx.Err())
	}
	return primary, nil
}
