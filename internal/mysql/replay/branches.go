package replay

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"cellmend/internal/disk"
	"cellmend/internal/mysql/binlog"
	"cellmend/internal/mysql/home"
	"cellmend/internal/mysql/server"
	"cellmend/internal/mysql/txlog"
)

// Branches has the XA transactions that are prepared at one place in the log. It is stored before the log is trimmed,
// since a server may have to prepare one again for as long as its outcome is open. A copy of it never changes.
type Branches struct {
	UpTo uint64                `json:"upTo"`
	Open map[binlog.XID]branch `json:"open"`
}

type branch struct {
	Index       uint64 `json:"index"`
	Transaction []byte `json:"transaction"`
}

// LoadBranches returns those that have been stored for a log.
func LoadBranches(file home.Note, log *txlog.Log) (b Branches, err error) {
	if err = file.Load(&b); errors.Is(err, disk.ErrCorrupt) {
		err = fmt.Errorf("%w: its prepared XA transactions can't be checked: %w", server.ErrDamaged, err)
	}
	// If a guard has trimmed more without storing them, their outcomes may have gone with that.
	if start := log.State().Start; b.UpTo < start {
		b = Branches{UpTo: start}
	}
	return b, err
}

// At returns those at a later index. It calls advanced as it reads.
func (b Branches) At(ctx context.Context, log *txlog.Log, index uint64, advanced func()) (Branches, error) {
	later := Branches{max(b.UpTo, index), map[binlog.XID]branch{}}
	maps.Copy(later.Open, b.Open)
	// Only those that are still open at the end are read into memory.
	prepared := map[binlog.XID]uint64{}
	err := log.Each(b.UpTo, index, func(batch txlog.Batch) error {
		advanced()
		return cmp.Or(ctx.Err(), batch.Transactions(func(index uint64, t *binlog.Transaction) error {
			xid, prepares := xaStep(t)
			delete(later.Open, xid)
			if delete(prepared, xid); prepares {
				prepared[xid] = index
			}
			return nil
		}))
	})
	for xid, index := range prepared {
		_, entry, unread := log.Read(index-1, index, 0)
		later.Open[xid], err = branch{index, entry.Transaction}, cmp.Or(err, unread)
	}
	return later, err
}

// Lost returns the GTIDs of the XA transactions that a server's recovery has rolled back, though it counts them as prepared.
// MySQL does that to some when their XIDs have several formats, since it keeps them in a map whose order is then inconsistent.
// Once the server has forgotten those GTIDs, Attach has it prepare them again.
//
// Checked says that no earlier start can have lost one unnoticed. The log is then read only if this start may have.
func (b Branches) Lost(ctx context.Context, process *server.Process, log *txlog.Log, checked bool, advanced func()) (lost []binlog.GTID, _ error) {
	has, err := process.Prepared(ctx)
	if found, known := process.BranchesFound(ctx); err != nil || checked && known && len(has) >= found {
		return nil, err
	}
	executed, err := process.Executed(ctx)
	if err != nil {
		return nil, err
	}
	state := log.State()
	reached, _ := state.Reach(executed)
	due, err := b.At(ctx, log, reached, advanced)
	for xid, open := range due.Open {
		if gtid := state.GTIDAt(open.Index); !slices.Contains(has, xid) && executed.Has(gtid) {
			lost = append(lost, gtid)
		}
	}
	return lost, err
}

// transactionAt reads one from the log, unless it is among the branches.
func (b Branches) transactionAt(log *txlog.Log, index uint64) (*binlog.Transaction, error) {
	for _, open := range b.Open {
		if open.Index == index {
			return binlog.Open(open.Transaction)
		}
	}
	return log.TransactionAt(index)
}
