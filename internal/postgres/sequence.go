package postgres

import (
	"context"

	"cellmend/internal/postgres/wal"
)

// flushQuery commits an empty message, since SQL has no other way to flush the WAL.
const flushQuery = `select set_config('synchronous_commit', 'local', true), pg_logical_emit_message(true, 'cellmend', '')
	where pg_current_wal_insert_lsn() > pg_current_wal_flush_lsn()`

// flushes lets sessions share a flush. One runs at a time.
type flushes struct {
	begun, ended uint64
	// The last one to end reached goal, or failed.
	goal wal.LSN
	err  error
}

// coverDraws waits until every value that a sequence has given out has a write
// quorum. One WAL record serves many values, and the transaction that made it may
// never commit, so the record need not even have been flushed.
func (p port) coverDraws(ctx context.Context) error {
	e := p.e
	if v := e.look(); v.ledger == nil || !v.Led {
		return nil // a standby's sequences do not move
	}
	var needed uint64
	var last flushes
	e.get(func() { needed = e.flushes.begun + 1 })
	err := e.await(ctx, func() bool {
		f := &e.flushes
		if f.ended < needed && f.ended == f.begun {
			f.begun++
			go e.flush() // it serves other sessions too, so it outlives this one
		}
		last = *f
		return f.ended >= needed
	})
	if err != nil {
		return err
	}
	if last.err != nil {
		return last.err
	}
	return e.await(ctx, func() bool { return e.commit >= last.goal })
}

// flush brings all the WAL that the server has made into the log.
func (e *Engine) flush() {
	// A deposed primary's stream never arrives, and must not keep the next term's flush waiting.
	ctx, cancel := context.WithTimeout(e.life, confirmTimeout)
	defer cancel()
	var goal wal.LSN
	_, err := e.session.Row(ctx, flushQuery)
	if err == nil {
		goal, err = e.drain(ctx)
	}
	e.set(func() { e.flushes.ended, e.flushes.goal, e.flushes.err = e.flushes.begun, goal, err })
}
