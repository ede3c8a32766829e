package commitgate

import (
	"context"
	"errors"
	"sync"
	"time"

	"cellmend/internal/postgres/server"
	"cellmend/internal/postgres/wal"
	"cellmend/internal/sched"
)

const (
	controlQuery = `select off, size, setting from pg_shmem_allocations a, pg_settings s where a.name = 'XLOG Ctl' and s.name = 'wal_buffers'`
	memoryRetry  = time.Second
)

// memory is what the gate reads in its server's shared memory. Without it, every answer waits for a flush.
type memory struct {
	// draws and transactions are nil until the memory has been read, and unreadable says why it was not.
	draws        *wal.Draws
	transactions *server.Transactions
	// finished is nil too if the locks for inserting WAL were not found.
	finished   *wal.Finished
	unreadable error
}

// ReadsMemory reports whether a primary's gate reads its server's memory, and why not if it has tried and failed. It does not wait.
func (g *Gate) ReadsMemory() (bool, error) {
	_, seen := g.now()
	return seen.draws != nil, seen.unreadable
}

// MayPull reports false once it is known that a commit which does not wait in the server would need a flush. It does not wait.
func (g *Gate) MayPull() bool {
	_, seen := g.now()
	return seen.finished != nil || seen.draws == nil && seen.unreadable == nil
}

// Written returns how far the server has made WAL, flushed or not, or 0 if its memory does not tell.
func (g *Gate) Written() wal.LSN {
	if _, seen := g.now(); seen.draws != nil {
		if written, err := seen.draws.End(); err == nil {
			return written
		}
	}
	return 0
}

// ForgetBuffers has the gate do without its server's WAL buffers from now on.
func (g *Gate) ForgetBuffers() { g.set(func() { g.memory.draws, g.memory.finished = nil, nil }) }

// keepMemory offers a primary's WAL buffers, and its list of transactions, to its sessions until ctx ends.
func (g *Gate) keepMemory(ctx context.Context, process *server.Process, files wal.Files) {
	defer g.set(func() { g.memory, g.pulls.wanted, g.pulls.givenUp = memory{}, 0, 0 })
	for {
		err := g.offerMemory(ctx, process, files)
		if ctx.Err() != nil {
			return
		}
		g.set(func() { g.memory.unreadable = err })
		sched.Rest(ctx, memoryRetry)
	}
}

func (g *Gate) offerMemory(ctx context.Context, process *server.Process, files wal.Files) error {
	shared, err := process.OpenMemory()
	if err != nil {
		return err
	}
	defer shared.Close()
	var control wal.Control
	if err := g.opts.Session.Numbers(ctx, controlQuery, &control.Address, &control.Bytes, &control.Pages); err != nil {
		return err
	}
	control.Address += shared.Segment
	buffers, err := wal.OpenBuffers(shared, control, files)
	if err != nil {
		return err
	}
	err = buffers.Check(func() (next wal.LSN, err error) {
		err = g.opts.Session.Numbers(ctx, "select pg_current_wal_insert_lsn() - '0/0'", &next)
		return next, err
	})
	if err != nil {
		return err
	}
	var header, array uint64
	if err := g.opts.Session.Numbers(ctx, server.TransactionsQuery, &header, &array); err != nil {
		return err
	}
	transactions, err := process.OpenTransactions(shared, header, array)
	if err == nil {
		err = g.checkNextID(ctx, transactions)
	}
	if err != nil {
		return err
	}
	finished, unfound := g.openFinished(ctx, buffers)
	if unfound != nil && !errors.Is(unfound, wal.ErrLayout) {
		return unfound
	}
	g.set(func() {
		g.memory = memory{draws: wal.NewDraws(buffers), transactions: transactions, finished: finished}
	})
	defer g.set(func() { g.memory = memory{} })
	if unfound == nil {
		var pulling sync.WaitGroup
		defer pulling.Wait()
		pulling.Go(func() { g.keepPulling(ctx, finished) })
	} else {
		g.opts.Log.Warn("every commit will wait in the server", "error", unfound)
	}
	if writers, err := process.OpenWriters(); err == nil {
		g.keepPace(ctx, writers)
	} else {
		g.opts.Log.Warn("reads will wait for as long as a bulk load keeps the followers behind", "error", err)
	}
	<-ctx.Done()
	return ctx.Err()
}

func (g *Gate) openFinished(ctx context.Context, buffers *wal.Buffers) (*wal.Finished, error) {
	ask := func(function string) func() (wal.LSN, error) {
		return func() (at wal.LSN, err error) {
			err = g.opts.Session.Numbers(ctx, "select "+function+"() - '0/0'", &at)
			return at, err
		}
	}
	finished, err := wal.OpenFinished(buffers, ask("pg_current_wal_lsn"))
	if err == nil {
		err = finished.CheckFlushed(ask("pg_current_wal_flush_lsn"))
	}
	if err != nil {
		return nil, err
	}
	return finished, nil
}
