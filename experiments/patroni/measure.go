package main

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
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

// compareFaults gives each system the machine in turn. Its faults run side by
// side, each on clusters of its own, since the time is nearly all waiting.
func compareFaults(ctx context.Context, o options, chosen []fault) (table [][]string, err error) {
	table = [][]string{{"seconds: median (slowest)"}}
	for _, f := range chosen {
		table = append(table, []string{f.name})
	}
	table = append(table, []string{"writes lost/acknowledged"})
	for _, name := range o.systems {
		tallies := make([]*tally, len(chosen))
		for i, f := range chosen {
			tallies[i] = &tally{fault: f, runs: o.runs}
		}
		err := with(ctx, slices.Repeat([]string{name}, len(chosen)*o.clusters), o, func(clusters []cluster) error {
			group, ctx := errgroup.WithContext(ctx)
			for i, c := range clusters {
				group.Go(func() error { return tallies[i%len(tallies)].measure(ctx, c) })
			}
			return group.Wait()
		})
		if err != nil {
			return table, fmt.Errorf("%s: %w", name, err)
		}
		column, acknowledged, lost := []string{name}, 0, 0
		for _, t := range tallies {
			column, acknowledged, lost = append(column, t.String()), acknowledged+t.acknowledged, lost+t.lost
		}
		for row, cell := range append(column, fmt.Sprintf("%d/%d", lost, acknowledged)) {
			table[row] = append(table[row], cell)
		}
	}
	return table, nil
}

// measure takes runs on one cluster until none is left, and then audits its writes.
func (t *tally) measure(ctx context.Context, c cluster) (err error) {
	ctx, cancel := context.WithCancel(ctx)
	var writing sync.WaitGroup
	defer writing.Wait()
	defer cancel()
	on := trial{system: c.system, writer: new(writer)}
	writing.Go(func() { on.writer.run(ctx, c) })
	for {
		if on.primary, err = settle(ctx, c, on.writer); err != nil {
			return fmt.Errorf("%s in %s: %w", t.name, c.dir, err)
		}
		run, ok := t.next()
		if !ok {
			break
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
	acknowledged, lost, err := on.writer.audit(ctx, c, on.primary)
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
