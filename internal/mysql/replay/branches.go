package replay

import (
	"context"
	"maps"
	"slices"

	"cellmend/internal/mysql/binlog"
	"cellmend/internal/mysql/server"
	"cellmend/internal/mysql/txlog"
)

// LostBranches returns the GTIDs of the XA transactions that a server's recovery has rolled back, though it counts them as prepared.
// MySQL does that to some when their XIDs have several formats, since it keeps them in a map whose order is then inconsistent.
// Once the server has forgotten those GTIDs, Attach has it prepare them again.
func LostBranches(ctx context.Context, process *server.Process, log *txlog.Log) ([]binlog.GTID, error) {
	has, err := process.Prepared(ctx)
	if err != nil || len(has) >= process.BranchesFound(ctx) {
		return nil, err
	}
	executed, err := process.Executed(ctx)
	if err != nil {
		return nil, err
	}
	state, due := log.State(), map[binlog.XID]binlog.GTID{}
	reached, _ := state.Reach(executed)
	err = log.Each(state.Start, reached, func(frames []byte) error {
		for entry := range txlog.Entries(frames) {
			xid, prepares, err := xaStep(entry.Transaction)
			if err != nil {
				return err
			}
			if delete(due, xid); prepares && !slices.Contains(has, xid) && executed.Has(state.GTIDAt(entry.Index)) {
				due[xid] = state.GTIDAt(entry.Index)
			}
		}
		return ctx.Err()
	})
	return slices.Collect(maps.Values(due)), err
}
