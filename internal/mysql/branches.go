package mysql

import (
	"context"
	"errors"

	"cellmend/internal/mysql/binlog"
)

func (b backend) LogBranches(ctx context.Context, id uint32, mayBeInTransaction bool, xids []binlog.XID) error {
	var in *intake
	if b.e.get(func() { in = b.intake }); in == nil {
		return nil
	}
	missing := false
	for _, xid := range xids {
		if in.hasPrepared(xid) {
			continue
		}
		// A rollback that was given up might still run later, so this outlasts the client.
		found, err := b.writer.LogBranch(b.ctx, xid, func(rollBack func()) { in.ifUnlogged(xid, rollBack) })
		if err != nil {
			return err
		}
		missing = missing || !found && !in.hasPrepared(xid)
	}
	if !missing || !mayBeInTransaction {
		return nil
	}
	keeps, err := b.writer.KeepsBranches(ctx, id)
	if keeps {
		return errors.New("an XA transaction that has changed nothing can't be logged while xa_detach_on_prepare is off")
	}
	return err
}

func (in *intake) hasPrepared(xid binlog.XID) (has bool) {
	in.e.get(func() { has = in.prepared[xid] })
	return has
}

// ifUnlogged rolls a transaction back unless the binlog has it. The Writer has one connection, so its calls come one at a time.
func (in *intake) ifUnlogged(xid binlog.XID, rollBack func()) {
	var logged bool
	in.e.get(func() {
		if logged = in.prepared[xid]; !logged {
			in.rollingBack = xid
		}
	})
	if !logged {
		rollBack()
		in.e.set(func() { in.rollingBack = "" })
	}
}

// notePrepared keeps a transaction's acknowledgement back while its XID is being rolled back. The rollback can't reach it until then.
func (in *intake) notePrepared(xid binlog.XID) error {
	return in.e.await(in.ctx, func() bool {
		in.prepared[xid] = true
		return in.rollingBack != xid
	})
}
