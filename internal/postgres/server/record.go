package server

import (
	"context"
	"time"

	"cellmend/internal/sched"
)

// recordWithoutID writes a message outside any transaction. The WAL writer flushes it, as it does an asynchronous commit.
const recordWithoutID = "select pg_catalog.pg_logical_emit_message(false, 'cellmend', '')"

// askFlushEvery is how often the server is asked whether it has flushed that message.
const askFlushEvery = 10 * time.Millisecond

// WriteRecord runs a statement whose only purpose is to commit a message, so that the WAL has a new, flushed record.
// A server that is out of transaction IDs commits nothing, and is cured by steps that need such records. There the record is
// written without an ID, which takes a few times wal_writer_delay, and the row holds its position.
func WriteRecord(ctx context.Context, ask func(context.Context, string) ([]string, error), commit string) ([]string, error) {
	row, err := ask(ctx, commit)
	if !OutOfIDs(err) {
		return row, err
	}
	if row, err = ask(ctx, recordWithoutID); err != nil {
		return nil, err
	}
	for sched.Rest(ctx, askFlushEvery) {
		flushed, err := ask(ctx, "select pg_catalog.pg_current_wal_flush_lsn() >= '"+row[0]+"'")
		if err != nil || flushed[0] == "t" {
			return row, err
		}
	}
	return nil, ctx.Err()
}
