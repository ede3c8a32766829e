package mysql

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"cellmend/internal/mysql/binlog"
	"cellmend/internal/mysql/home"
	"cellmend/internal/mysql/txlog"
)

// An entry may be one that no applier takes, however sound its files are. Followers then count as damaged, and take a copy from the
// primary, which has committed it as a client's statement. But if the primary is killed before that commit, it must apply the entry too.
// So that the shard does not end there, a replica that leads may pass over an entry in two cases:
//
//   - It is a statement that this replica logged as the last primary to take writes. Its files have run it once, so they are not to blame.
//     And no client has heard of it, since the port holds every answer until a statement's commit is on the primary's disk.
//     The same holds for a transaction of rows in which one statement deletes and then updates, as a trigger can make it.
//   - An operator has accepted the loss.

// applyFailure is an applier's. It is an errApplyFailed.
type applyFailure struct {
	words string
	// on has the transactions at which its threads have stopped.
	on []string
}

func (f *applyFailure) Error() string { return fmt.Sprintf("%v: %s", errApplyFailed, f.words) }
func (*applyFailure) Unwrap() error   { return errApplyFailed }

// authorship is what home.Author stores: the last run of a server on the current files that was promoted.
type authorship struct {
	Source binlog.UUID `json:"source"`
	// SyncsRevivals says that it has held answers for the transactions that mayRevive too.
	SyncsRevivals bool `json:"syncsRevivals"`
}

func (in *intake) storeAuthorship() {
	if err := in.e.note(home.Author).Store(authorship{in.uuid, true}); err != nil && in.ctx.Err() == nil {
		in.e.opts.Log.Warn("that this replica leads could not be stored", "error", err)
	}
}

// passable returns the index of the entry on which a run has ended, if the replica may pass over that when it leads, or else 0.
func (e *Engine) passable(log *txlog.Log, reached uint64, why error) uint64 {
	history := log.State().History
	index := history.PastMarkers(reached) + 1
	failure, failed := errors.AsType[*applyFailure](why)
	if !failed || index > history.End.Index || !slices.Contains(failure.on, history.GTIDAt(index).String()) {
		return 0
	}
	var waived bool
	if e.get(func() { waived = e.files.waived }); waived || e.isOwnLastStatement(log, index) {
		return index
	}
	return 0
}

func (e *Engine) isOwnLastStatement(log *txlog.Log, index uint64) bool {
	var author authorship
	history := log.State().History
	if e.note(home.Author).Load(&author) != nil || author.Source != history.GTIDAt(index).Source || author.Source != history.LastSource() {
		return false
	}
	t, err := log.TransactionAt(index)
	if err != nil {
		return false
	}
	statement, found := t.Statement()
	own := found && statement.XID() == "" || !found && author.SyncsRevivals && mayRevive(t.Contents)
	return own && t.Err() == nil
}

// mayRevive reports whether a statement updates one table after it has deleted from another. If the deletion has cascaded to the
// same row, the primary brings that back, and no applier finds it.
func mayRevive(contents binlog.Contents) bool {
	var deleted []binlog.Table
	for change, endsStatement := range contents.Changes() {
		switch {
		case change.Kind == binlog.Update && slices.ContainsFunc(deleted, func(table binlog.Table) bool { return table != change.Table }):
			return true
		case endsStatement:
			deleted = nil
		case change.Kind == binlog.Delete && !slices.Contains(deleted, change.Table):
			deleted = append(deleted, change.Table)
		}
	}
	return false
}

// passOver has a server that has just started take its next entry as applied, if its last two runs have failed on that and it now leads.
func (r *run) passOver(ctx context.Context) error {
	e, index := r.e, r.log.State().PastMarkers(r.reached)+1
	var due bool
	if e.get(func() { due = e.term.leading() && e.stop.unappliable == index }); !due {
		return nil
	}
	gtid := r.log.State().GTIDAt(index)
	e.opts.Log.Error("a transaction that can't be applied is passed over", "gtid", gtid)
	if err := r.process.CountAsExecuted(ctx, []binlog.GTID{gtid}); err != nil {
		return err
	}
	e.set(func() { r.reached, e.files.passedOver = index, true })
	return r.process.Flush(ctx)
}

// syncStatements puts on disk every statement up to an index that a primary's server has committed.
func (r *run) syncStatements(ctx context.Context, committed uint64) error {
	var in *intake
	r.e.get(func() {
		if r.intake != nil && r.intake.syncedUpTo < min(committed, r.intake.lastStatement) {
			in = r.intake
		}
	})
	if in == nil {
		return nil
	}
	err := r.process.SyncEngine(ctx)
	if err == nil {
		r.e.get(func() { in.syncedUpTo = max(in.syncedUpTo, committed) })
	}
	return err
}
