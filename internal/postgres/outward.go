package postgres

import (
	"context"

	"cellmend/internal/postgres/commitgate"
	"cellmend/internal/postgres/server"
	"cellmend/internal/readgate"
)

// clearOutward is the server.Clearance for what the server sends on connections of its own. A backend may tell
// another server what it could tell its client. A worker waits until all the WAL so far has a write quorum,
// since a subscription's confirms to its publisher whatever it has committed, with a quorum or without.
func (e *Engine) clearOutward(ctx context.Context, sender server.Sender) error {
	answer := commitgate.Answer{Values: true, Ticket: e.commits.Term.Ticket(), Need: readgate.Commit}
	if _, err := e.release(ctx, answer); err != nil || sender == server.Backend || !e.look().Led {
		return err
	}
	return e.commits.AwaitWritten(ctx)
}
