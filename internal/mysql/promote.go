package mysql

import (
	"cmp"
	"context"

	"github.com/google/uuid"

	"cellmend/internal/mysql/binlog"
	"cellmend/internal/mysql/compare"
	"cellmend/internal/mysql/server"
)

// promote makes writable a server that has applied the whole log. If it fails halfway it is called again.
func (w *watcher) promote() error {
	if err := w.timed(w.allowWrites); err != nil {
		return err
	}
	if err := w.timed(w.process.LimitRows); err != nil {
		return err
	}
	if err := w.raiseCounters(); err != nil {
		return err
	}
	e := w.e
	e.announce(func() {
		// A replica that was away may have applied what this one has passed over.
		if w.writable, w.heldUp = true, false; e.files.passedOver {
			w.intake.witness.OweAll()
		}
		e.files.waived, e.files.passedOver = false, false
	})
	w.auditDue.ring()
	// The source gives nothing more, so clients need not wait for this.
	return w.timed(w.process.Unfollow)
}

func (w *watcher) allowWrites(ctx context.Context) error {
	var reads bool
	w.e.get(func() { reads = w.intake != nil })
	if !reads {
		if err := w.beginIntake(ctx); err != nil {
			return err
		}
	}
	// Every commit waits for the guard before any write is allowed.
	seen, err := w.process.Compare(ctx, server.RoleSettings(true))
	for i := 0; err == nil && i < len(seen.Lacking); i++ {
		err = w.process.Set(ctx, seen.Lacking[i])
	}
	return err
}

func (w *watcher) beginIntake(ctx context.Context) error {
	in := &intake{run: w.run, permit: make(chan uint64, 1), unsynced: newBell(), prepared: map[binlog.XID]bool{}}
	name, err := w.process.Show(ctx, "server_uuid")
	if err != nil {
		return err
	}
	if in.uuid, err = uuid.Parse(name); err != nil {
		return err
	}
	if in.acknowledged, err = w.process.BinlogEnd(ctx); err != nil {
		return err
	}
	inherited, err := w.process.Prepared(ctx)
	if err != nil {
		return err
	}
	for _, xid := range inherited {
		in.prepared[xid] = true
	}
	// A follower that had been made writable may have taken a write since its last probe.
	seen, err := w.process.Compare(ctx, server.RoleSettings(false))
	if _, known := w.log.State().Reach(seen.Executed); err != nil || !known {
		return cmp.Or(err, stray(seen))
	}
	in.taken, in.witness = in.acknowledged, compare.NewWitness(w.process.Session, w.screen, w.log, w.e.opts.Log)
	in.resume(w.log.State().End.Term)
	w.e.set(func() {
		if err = w.ctx.Err(); err == nil {
			w.intake, w.e.term.intake = in, in
		}
	})
	if err != nil {
		return err
	}
	w.helpers.Go(in.keepReading)
	w.helpers.Go(in.keepSyncing)
	w.helpers.Go(in.keepClaiming)
	w.helpers.Go(in.storeAuthorship)
	w.helpers.Go(func() { w.e.reads.Run(w.ctx) })
	return nil
}
