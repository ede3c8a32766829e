package server

import "context"

// recordWithoutID writes a message outside any transaction. Only the switch of segments flushes that at once.
const recordWithoutID = "select pg_catalog.pg_logical_emit_message(false, 'cellmend', ''), pg_catalog.pg_switch_wal()"

// WriteRecord runs a statement whose only purpose is to commit a message, so that the WAL has a new, flushed record.
// A server that is out of transaction IDs commits nothing, and is cured by steps that need such records. There the record is
// written without an ID, at the cost of the rest of a segment, and the row begins with its position.
func WriteRecord(ctx context.Context, ask func(context.Context, string) ([]string, error), commit string) ([]string, error) {
	row, err := ask(ctx, commit)
	if OutOfIDs(err) {
		return ask(ctx, recordWithoutID)
	}
	return row, err
}
