package postgres

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"cellmend/internal/postgres/server"
	"cellmend/internal/postgres/wal"
	"cellmend/internal/sched"
)

const (
	controlQuery = `select off, size, setting, pg_current_wal_insert_lsn() - '0/0'
		from pg_shmem_allocations, pg_settings s where pg_shmem_allocations.name = 'XLOG Ctl' and s.name = 'wal_buffers'`
	buffersRetry = 5 * time.Second
	// pageHeaders is how far the server's insert position can be past the end of its last record.
	pageHeaders = 40
)

// watchBuffers offers a primary's WAL buffers to its sessions until ctx ends.
// Only the speed of answers depends on it.
func (e *Engine) watchBuffers(ctx context.Context, process *server.Process) {
	for {
		err := e.offerBuffers(ctx, process)
		if ctx.Err() != nil {
			return
		}
		e.set(func() { e.relaying.unreadable = err })
		sched.Rest(ctx, buffersRetry)
	}
}

func (e *Engine) offerBuffers(ctx context.Context, process *server.Process) error {
	memory, err := process.OpenMemory()
	if err != nil {
		return err
	}
	defer memory.Close()
	control, before, err := e.askControl(ctx, memory)
	if err != nil {
		return err
	}
	buffers, err := wal.OpenBuffers(memory, control, e.look().SegmentSize)
	if err != nil {
		return err
	}
	end, unread := buffers.End()
	_, after, err := e.askControl(ctx, memory)
	if err := errors.Join(unread, err); err != nil {
		return err
	}
	if end+pageHeaders < before || end > after {
		return fmt.Errorf("its memory has the WAL end at %s, not between %s and %s", end, before, after)
	}
	e.set(func() { e.relaying.buffers, e.relaying.unreadable = buffers, nil })
	defer e.set(func() { e.relaying.buffers = nil })
	<-ctx.Done()
	return ctx.Err()
}

// askControl also returns where the server will put its next record.
func (e *Engine) askControl(ctx context.Context, memory *server.Memory) (control wal.Control, next wal.LSN, err error) {
	row, err := e.session.Row(ctx, controlQuery)
	if err == nil {
		_, err = fmt.Sscan(strings.Join(row, " "), &control.Address, &control.Bytes, &control.Pages, &next)
	}
	control.Address += memory.Segment
	return control, next, err
}
