package postgres

import (
	"context"
	"math"

	"cellmend/internal/postgres/front"
	"cellmend/internal/postgres/server"
	"cellmend/internal/postgres/wal"
)

// clearOutward is the server.Clearance for what the server sends on connections of its own. A backend may tell
// another server what it could tell its client. A worker waits until all the WAL so far has a write quorum,
// since a subscription's confirms to its publisher whatever it has committed, with a quorum or without.
func (e *Engine) clearOutward(ctx context.Context, sender server.Sender) error {
	if err := (port{e: e}).awaitRelease(ctx, front.Answer{Values: true}); err != nil || sender == server.Backend || !e.look().Led {
		return err
	}
	if err := e.bringIn(ctx, wal.LSN(math.MaxUint64)); err != nil {
		return err
	}
	end := e.look().end
	return e.await(ctx, func() bool { return e.commit >= end })
}
