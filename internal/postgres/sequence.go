package postgres

import (
	"context"
	"errors"
	"fmt"
	"math"

	"cellmend/internal/postgres/server"
	"cellmend/internal/postgres/wal"
)

// flushQuery commits an empty message, since SQL has no other way to flush the WAL. It takes a further condition.
const flushQuery = `select set_config('synchronous_commit', 'local', true), pg_logical_emit_message(true, 'cellmend', '')
	where pg_current_wal_insert_lsn() > pg_current_wal_flush_lsn() or %s`

// flushes lets sessions share a flush. One runs at a time.
type flushes struct {
	begun, ended uint64
	// err is that of the last one to end.
	err error
}

// coverWAL waits until the records that an answer may rest on have a write quorum: the commits that the server
// shows, and with values the draws too. Such a record need not even have left the server's buffers.
func (p port) coverWAL(ctx context.Context, values bool) error {
	e := p.e
	var led bool
	var draws *wal.Draws
	var end wal.LSN
	var known wal.Drawing
	var transactions *server.Transactions
	if e.get(func() { led = e.ledger != nil && e.ledger.Led }); !led {
		return nil // a standby's server writes nothing
	}
	// A session from before a promotion waits here until the server can be asked to flush.
	if err := e.await(ctx, func() bool {
		draws, end, known, transactions = e.relaying.draws, e.end, e.relaying.drawing, e.relaying.transactions
		return e.serving || !e.leading
	}); err != nil {
		return err
	}
	drawn, unsure := wal.LSN(math.MaxUint64), wal.LSN(math.MaxUint64)
	var unlogged wal.Commits
	if draws != nil && (!values || !outrun(transactions, &known)) {
		var err error
		if drawn, err = draws.Last(ctx, end, known); err != nil {
			return err
		}
		unlogged, unsure = draws.Commits()
	}
	// The log tells what the buffers could not.
	if err := e.bringIn(ctx, unsure); err != nil {
		return err
	}
	if err := p.coverShown(ctx, unlogged); err != nil || !values {
		return err
	}
	if drawn > unsure {
		if err := e.bringIn(ctx, drawn); err != nil {
			return err
		}
	}
	// One WAL record serves many of a sequence's values, and the transaction that made it may never commit.
	e.get(func() { drawn = min(drawn, e.relaying.drawn) })
	return e.await(ctx, func() bool { return e.commit >= drawn })
}

// coverShown waits for each commit that the server shows without a write quorum, whatever let it do that: a session's
// synchronous_commit, a wait that was given up, or another's acknowledgement. Even an answer with no value can
// tell of one, as "DELETE 0" does. A command that is known to have run with synchronous_commit off has chosen not to wait.
func (p port) coverShown(ctx context.Context, unlogged wal.Commits) error {
	e := p.e
	var logged wal.Commits
	var transactions *server.Transactions
	e.get(func() {
		logged, unlogged, transactions = e.relaying.commits.After(e.commit), unlogged.After(e.commit), e.relaying.transactions
	})
	if len(logged)+len(unlogged) == 0 {
		return nil
	}
	running := transactions.Running()
	shown := max(logged.LastShown(running), unlogged.LastShown(running))
	// In this order, the setting is not that of a later request.
	if shown == 0 || p.session != nil && transactions.Asynchronous(p.session.Backend()) && p.session.Lone() {
		return nil
	}
	if err := e.bringIn(ctx, shown); err != nil {
		return err
	}
	return e.await(ctx, func() bool { return e.commit >= shown })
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
	var known wal.Drawing
	e.get(func() { known = e.relaying.drawing })
	_, err := e.session.Row(ctx, fmt.Sprintf(flushQuery, outrunCondition(&known)))
	if err == nil {
		_, err = e.drain(e.life) // a bulk load can leave the stream far behind
	}
	e.set(func() { e.flushes.ended, e.flushes.err = e.flushes.begun, err })
}
