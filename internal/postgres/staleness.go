package postgres

import (
	"context"
	"errors"
	"fmt"
	"time"

	"cellmend/internal/postgres/commitgate"
	"cellmend/internal/postgres/port"
	"cellmend/internal/sched"
)

// standby is the engine as a freshness.Standby.
type standby struct{ e *Engine }

func (s standby) Replayed() (replayed uint64) {
	s.e.get(func() { replayed = uint64(s.e.server.Replayed) })
	return replayed
}

func (s standby) ConfirmFresh(ctx context.Context, floor uint64, bound time.Duration) error {
	stale, answered := sched.Ask(ctx, s.e.opts.Sched, func() error { return s.e.gate.ConfirmFresh(floor, bound, commitgate.ConfirmTimeout) })
	switch {
	case !answered:
		return errors.New("this standby is stopping")
	case stale != nil:
		return fmt.Errorf("%w, and the gateway's --max-staleness is %v", stale, bound)
	}
	return nil
}

func (p portReplica) BeginReading(bound time.Duration) port.Reading {
	return p.e.freshness.Begin(bound)
}
