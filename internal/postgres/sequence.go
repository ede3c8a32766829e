package postgres

import (
	"context"
	"errors"
	"math"

	"cellmend/internal/postgres/wal"
)

// flushQuery commits an empty message, since SQL has no other way to flush the WAL.
const flushQuery = `select set_config('synchronous_commit', 'local', true), pg_logical_emit_message(true, 'cellmend', '')
	where pg_current_wal_insert_lsn() > pg_current_wal_flush_lsn()`

// flushes lets sessions share a flush. One runs at a time.
type flushes struct {
	begun, ended uint64
	// err is that of the last one to end.
	err error
}

// coverDraws waits until every value that a sequence has given out has a write
// quorum. One WAL record serves many values, and the transaction that made it may
// never commit, so the record need not even have left the server's buffers.
// It covers each wal.Stride of transaction IDs in the same way.
func (p port) coverDraws(ctx context.Context) error {
	e := p.e
	var led bool
	var draws *wal.Draws
	var end wal.LSN
	var known wal.Drawing
	if e.get(func() { led = e.ledger != nil && e.ledger.Led }); !led {
		return nil // a standby's sequences do not move
	}
	// A session from before a promotion waits here until the server can be asked to flush.
	if err := e.await(ctx, func() bool {
		draws, end, known = e.relaying.draws, e.end, e.relaying.drawing
		return e.serving || !e.leading
	}); err != nil {
		return err
	}
	unlogged := wal.LSN(math.MaxUint64)
	if draws != nil {
		var err error
		if unlogged, err = draws.Last(ctx, end, known); err != nil {
			return err
		}
	}
	if err := e.bringIn(ctx, unlogged); err != nil {
		return err
	}
	var drawn wal.LSN
	e.get(func() { drawn = min(unlogged, e.relaying.drawn) })
	return e.await(ctx, func() bool { return e.commit >= drawn })
}

// bringIn waits until the log reaches goal, or has all that the server had made before the call.
func (e *Engine) bringIn(ctx context.Context, goal wal.LSN) (failed error) {
	var needed uint64
	e.get(func() { needed = e.flushes.begun + 1 })
	err := e.await(ctx, func() bool {
		switch f := &e.flushes; {
		case e.end >= goal:
			return true
		case f.ended >= needed:
			failed = f.err
			return true
		case f.ended == f.begun && ctx.Err() == nil:
			f.begun++
			go e.flush() // it serves other sessions too, so it outlives this one
		}
		return false
	})
	return errors.Join(err, failed)
}

// flush brings all the WAL that the server has made into the log.
func (e *Engine) flush() {
	ctx, cancel := context.WithTimeout(e.life, confirmTimeout)
	defer cancel()
	_, err := e.session.Row(ctx, flushQuery)
	if err == nil {
		_, err = e.drain(e.life) // a bulk load can leave the stream far behind
	}
	e.set(func() { e.flushes.ended, e.flushes.err = e.flushes.begun, err })
}
