package postgres

import (
	"context"

	"cellmend/internal/postgres/commitgate"
	"cellmend/internal/postgres/server"
	"cellmend/internal/readgate"
)

// clearOutward is the server.Clearance for what the server sends on connections of its own. A backend may tell
// another server what it could tell its client. A worker waits until all the WAL so far has a write quorum,
// since it may tell of whatever it has committed, with a quorum or without.
//
// A subscription reports to its publisher after nearly every transaction, but confirms only those that the server has flushed, so that
// a crash loses none. Once all that is flushed has a write quorum, a failover loses none either. The server flushes a few times a second,
// so one wait covers many transactions. A new worker takes its predecessor's commits for flushed, and so its first send waits for all.
// A change that the worker skips has no commit, so the report also waits for the clients' commits that may have been the cause.
func (e *Engine) clearOutward(ctx context.Context, sender server.Sender) error {
	if sender == server.Subscriber && e.look().Led {
		return e.commits.AwaitConfirmation(ctx)
	}
	answer := commitgate.Answer{Values: true, Ticket: e.commits.Term.Ticket(), Need: readgate.Commit}
	if _, err := e.release(ctx, answer); err != nil || sender == server.Backend || !e.look().Led {
		return err
	}
	return e.commits.AwaitWritten(ctx)
}
