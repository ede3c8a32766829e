package postgres

import (
	"context"
	"fmt"
	"strings"
	"time"

	"cellmend/internal/postgres/server"
	"cellmend/internal/postgres/wal"
	"cellmend/internal/sched"
)

const (
	controlQuery = `select off, size, setting from pg_shmem_allocations a, pg_settings s where a.name = 'XLOG Ctl' and s.name = 'wal_buffers'`
	buffersRetry = time.Second
)

// watchBuffers offers a primary's WAL buffers, and its list of transactions, to its sessions until ctx ends.
// Only the speed of answers depends on it.
func (e *Engine) watchBuffers(ctx context.Context, process *server.Process, files wal.Files) {
	for {
		err := e.offerBuffers(ctx, process, files)
		if ctx.Err() != nil {
			return
		}
		e.set(func() { e.relaying.unreadable = err })
		sched.Rest(ctx, buffersRetry)
	}
}

func (e *Engine) offerBuffers(ctx context.Context, process *server.Process, files wal.Files) error {
	memory, err := process.OpenMemory()
	if err != nil {
		return err
	}
	defer memory.Close()
	var control wal.Control
	if err := e.askNumbers(ctx, controlQuery, &control.Address, &control.Bytes, &control.Pages); err != nil {
		return err
	}
	control.Address += memory.Segment
	buffers, err := wal.OpenBuffers(memory, control, files)
	if err != nil {
		return err
	}
	err = buffers.Check(func() (next wal.LSN, err error) {
		err = e.askNumbers(ctx, "select pg_current_wal_insert_lsn() - '0/0'", &next)
		return next, err
	})
	if err != nil {
		return err
	}
	var header, array uint64
	if err := e.askNumbers(ctx, server.TransactionsQuery, &header, &array); err != nil {
		return err
	}
	transactions, err := process.OpenTransactions(memory, header, array)
	if err == nil {
		err = e.checkNextID(ctx, transactions)
	}
	if err != nil {
		return err
	}
	r := &e.relaying
	e.set(func() { r.draws, r.transactions, r.unreadable = wal.NewDraws(buffers), transactions, nil })
	defer e.set(func() { r.draws, r.transactions = nil, nil })
	if writers, err := process.OpenWriters(); err == nil {
		e.keepPace(ctx, writers)
	} else {
		e.opts.Log.Warn("reads will wait for as long as a bulk load keeps the followers behind", "error", err)
	}
	<-ctx.Done()
	return ctx.Err()
}

func (e *Engine) askNumbers(ctx context.Context, query string, into ...any) error {
	row, err := e.session.Row(ctx, query)
	if err == nil {
		_, err = fmt.Sscan(strings.Join(row, " "), into...)
	}
	return err
}
