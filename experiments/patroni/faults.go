package main

import (
	"context"
	"errors"
	"syscall"
	"time"

	"cellmend/internal/postgres"
)

const (
	// A fault that is not over in its limit counts as unfinished.
	outageLimit, repairLimit = 90 * time.Second, 30 * time.Second
	// reloadTakes lets a changed setting take effect before the write that tests it.
	reloadTakes = 20 * time.Millisecond
)

// trial is one run of a fault on a system that is healthy.
type trial struct {
	system
	writer           *writer
	primary, standby int
}

// An injection returns how long the system took to get over it.
type injection func(ctx context.Context, t trial) (took time.Duration, finished bool, err error)

type fault struct {
	name   string
	inject injection
}

func faults() []fault {
	return []fault{
		{"killed", outage(system.kill)},
		{"frozen", outage(system.freeze)},
		{"server-killed", outage(func(s system, _ context.Context, node int) (func() error, error) {
			pids := serverProcesses(s.dataDir(node))
			if len(pids) == 0 {
				return nil, errors.New("the primary's server was not found")
			}
			signalAll(pids, syscall.SIGKILL)
			return func() error { return nil }, nil
		})},
		{"standby", breakStandby},
		{"standby-store-down", func(ctx context.Context, t trial) (time.Duration, bool, error) {
			undo, err := t.silenceStore(ctx)
			if err != nil {
				return 0, false, err
			}
			time.Sleep(time.Second)
			took, finished, err := breakStandby(ctx, t)
			return took, finished, errors.Join(err, undo())
		}},
	}
}

// outage times from a fault on the primary to the first write sent after it that is acknowledged.
func outage(inject func(system, context.Context, int) (func() error, error)) injection {
	return func(ctx context.Context, t trial) (time.Duration, bool, error) {
		began := time.Now()
		undo, err := inject(t.system, ctx, t.primary)
		if err != nil {
			return 0, false, err
		}
		waiting, cancel := context.WithTimeout(ctx, outageLimit)
		defer cancel()
		first, finished := t.writer.firstAfter(waiting, time.Now())
		return first.acked.Sub(began), finished, undo()
	}
}

// breakStandby empties a standby's primary_conninfo, and times until it has a later write.
func breakStandby(ctx context.Context, t trial) (time.Duration, bool, error) {
	began := time.Now()
	if err := postgres.Misconfigure(ctx, t.addrs()[t.standby], t.password(), "source", "none"); err != nil {
		return 0, false, err
	}
	waiting, cancel := context.WithTimeout(ctx, repairLimit)
	defer cancel()
	mark, finished := t.writer.firstAfter(waiting, time.Now().Add(reloadTakes))
	finished = finished && until(waiting, pollEvery, func() bool { return has(waiting, t.system, t.standby, mark) })
	return time.Since(began), finished, nil
}
