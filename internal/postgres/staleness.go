package postgres

import (
	"context"
	"errors"
	"fmt"
	"time"

	"cellmend/internal/postgres/front"
)

// standby is the engine as a freshness.Standby.
type standby struct{ e *Engine }

func (s standby) Replayed() (replayed uint64) {
	s.e.get(func() { replayed = uint64(s.e.server.replayed) })
	return replayed
}

func (s standby) ConfirmFresh(ctx context.Context, floor uint64, bound time.Duration) error {
	verdict := askGate(ctx, s.e.opts.Sched, func() *error { return new(s.e.gate.ConfirmFresh(floor, bound, confirmTimeout)) })
	switch {
	case verdict == nil:
		return errors.New("this standby is stopping")
	case *verdict != nil:
		return fmt.Errorf("%w, and the gateway's --max-staleness is %v", *verdict, bound)
	}
	return nil
}

func (p port) BeginReading(bound time.Duration) front.Reading { return p.e.freshness.Begin(bound) }
