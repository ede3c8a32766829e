package commitgate

import (
	"context"
	"errors"
	"fmt"
	"math"

	"cellmend/internal/postgres/server"
	"cellmend/internal/postgres/wal"
)

// everything is a goal that no log reaches, so that only a flush satisfies it.
const everything = wal.LSN(math.MaxUint64)

// flushQuery commits an empty message, since SQL has no other way to flush the WAL. It takes a further condition.
const flushQuery = `select set_config('synchronous_commit', 'local', true), pg_logical_emit_message(true, 'cellmend', '')
	where pg_current_wal_insert_lsn() > pg_current_wal_flush_lsn() or %s`

// flushes lets sessions share a flush. One runs at a time.
type flushes struct {
	begun, ended uint64
	// err is that of the last one to end.
	err error
}

// Flush waits until the log has all the WAL that the server had made before the call.
func (g *Gate) Flush(ctx context.Context) error { return g.bringIn(ctx, everything) }

// AwaitWritten waits until all the WAL that the server had made before the call has a write quorum.
func (g *Gate) AwaitWritten(ctx context.Context) error {
	if err := g.Flush(ctx); err != nil {
		return err
	}
	log, _ := g.now()
	return g.awaitCommit(ctx, log.End)
}

// AwaitFlushed waits until all the WAL that the server has flushed by itself has a write quorum.
func (g *Gate) AwaitFlushed(ctx context.Context) error {
	goal, err := g.Drain(ctx)
	if err != nil {
		return err
	}
	return g.awaitCommit(ctx, goal)
}

// AwaitConfirmation waits until a subscription may report to its publisher, which it does after nearly every transaction. As a rule that
// needs no query. It waits for all that is flushed, and for the clients' commits that show, since the worker skips a change whose row
// a client has deleted. It does not wait for a subscription's own commits before their flush, which the server puts off.
func (g *Gate) AwaitConfirmation(ctx context.Context) error {
	if err := g.coverWAL(ctx, Answer{confirms: true}); err != nil {
		return err
	}
	log, seen := g.now()
	flushed := everything
	if seen.finished != nil {
		if at, err := seen.finished.Flushed(); err == nil {
			flushed = at
		}
	}
	if flushed > log.Received {
		if _, err := g.Drain(ctx); err != nil {
			return err
		}
		log, _ = g.now()
	}
	if !log.Leading {
		return errors.New("the term has ended")
	}
	return g.awaitCommit(ctx, log.Durable)
}

// bringIn waits until the log reaches goal, or has all that the server had made before the call.
func (g *Gate) bringIn(ctx context.Context, goal wal.LSN) (failed error) {
	var needed uint64
	err := g.await(ctx, func() bool {
		f := &g.flushes
		if needed == 0 {
			needed = f.begun + 1
		}
		switch {
		case g.log.End >= goal:
			return true
		case g.pull(goal):
		case f.ended >= needed:
			failed = f.err
			return true
		case f.ended == f.begun && ctx.Err() == nil:
			f.begun++
			go g.runFlush() // it serves other sessions too, so it outlives this one, and ends with the term or with Life
		}
		return false
	})
	return errors.Join(err, failed)
}

func (g *Gate) runFlush() {
	ctx, cancel := context.WithTimeout(g.opts.Life, ConfirmTimeout)
	defer cancel()
	log, _ := g.now()
	_, err := server.WriteRecord(ctx, g.opts.Session.Row, fmt.Sprintf(flushQuery, outrunCondition(&log.Drawing)))
	if err == nil {
		_, err = g.Drain(g.opts.Life) // a bulk load can leave the stream far behind
	}
	g.set(func() { g.flushes.ended, g.flushes.err = g.flushes.begun, err })
}

// Drain waits until the log has every record that a primary's server has
// flushed, and returns where they end. A standby's server writes none.
func (g *Gate) Drain(ctx context.Context) (end wal.LSN, err error) {
	if log, _ := g.now(); !log.Led {
		return 0, nil
	}
	if err := ctx.Err(); err != nil {
		return 0, err
	}
	// A query that is cancelled would cost the shared session.
	row, err := g.opts.Session.Row(context.WithoutCancel(ctx), "select pg_current_wal_flush_lsn()")
	if err != nil {
		return 0, err
	}
	flushed, err := wal.ParseLSN(row[0])
	if err != nil {
		return 0, err
	}
	// The flush may end within a record, which nothing will hurry to finish.
	var arrived bool
	err = g.await(ctx, func() bool { end, arrived = g.log.End, g.log.Received >= flushed; return arrived || !g.log.Leading })
	if err == nil && !arrived {
		err = errors.New("the term ended before the server's WAL reached the log")
	}
	return end, err
}
