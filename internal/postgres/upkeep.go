package postgres

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"cellmend/api"
	"cellmend/internal/postgres/server"
	"cellmend/internal/postgres/wal"
)

// The log is tended every upkeepEvery, or every idleUpkeepEvery while it stands still. After a change among the data's files,
// the directory is looked for every changedUpkeepEvery, since it may have been taken away.
const changedUpkeepEvery, upkeepEvery, idleUpkeepEvery = 100 * time.Millisecond, 500 * time.Millisecond, 2 * time.Second

// housekeeper does the work that no request waits for: it trims the log, tries the disk, and looks for what an operator must be told.
type housekeeper struct{ e *Engine }

// keepHouse runs until ctx ends.
func (h housekeeper) keepHouse(ctx context.Context) error {
	e := h.e
	var watchers task
	watchers.start(ctx, (&auditor{e: e}).run, h.keepPulse, h.freeDeadLocks, e.slots.Run, e.settings.Run, e.backups.run,
		func(ctx context.Context) { e.access.Run(ctx, &e.home.Lull) })
	defer watchers.stop()
	var tended time.Time
	var tendedEnd wal.LSN
	rounds := e.home.Lull.Rounds(server.UpkeepLoop, server.FilesChanged)
	for longest := upkeepEvery; rounds.Doze(ctx, changedUpkeepEvery, longest, true); {
		if e.home.Moved() {
			return fmt.Errorf("%s was removed or replaced", e.home.Name())
		}
		if time.Since(tended) < upkeepEvery-changedUpkeepEvery/2 && !rounds.Hurried() {
			continue
		}
		end := e.look().end
		if longest = upkeepEvery; end == tendedEnd {
			longest = idleUpkeepEvery
		}
		tended, tendedEnd = time.Now(), end
		if err := e.checkSync(h.tendLog()); err != nil {
			e.opts.Log.Warn("upkeep of the log failed", "error", err)
		}
	}
	return nil
}

// holdLog stops the log being sealed or trimmed until the result is called.
func (e *Engine) holdLog() (release func()) {
	e.saving.Lock() // waits for a trim that is under way
	defer e.saving.Unlock()
	e.get(func() { e.holds++ })
	return func() { e.get(func() { e.holds-- }) }
}

// checkLog takes the disk for damaged if the log has lost any of what the server's recovery would need.
// Earlier segments serve only a late follower, the archive or a slot, and each of those deals with a loss when it reads them.
func (h housekeeper) checkLog(v view) error {
	e, from := h.e, v.Sealed
	e.get(func() { from = cmp.Or(e.server.Redo, from) })
	err := v.log.CheckPresent(from, v.end)
	if !errors.Is(err, wal.ErrLost) {
		return err
	}
	defer e.announce(func() {})
	e.saving.Lock() // waits for a copy that is taking the log's place
	defer e.saving.Unlock()
	e.get(func() {
		if e.rewrites != v.rewrites {
			err = nil
		} else {
			e.disk = api.Disk_DISK_DAMAGED
		}
	})
	return err
}

// tendLog bounds the scan at the next start, and trims what neither the server's
// recovery, nor the archive, nor a logical slot, nor a late follower needs.
func (h housekeeper) tendLog() error {
	e := h.e
	var v view
	var damaged bool
	if e.get(func() { v, damaged = e.view(), e.disk == api.Disk_DISK_DAMAGED }); v.ledger == nil || damaged {
		return nil
	}
	if err := errors.Join(v.log.PrepareIfDue(), v.log.Sync(), h.checkLog(v)); err != nil {
		return err
	}
	free := func() bool { return e.holds == 0 && e.rewrites == v.rewrites }
	if v.end > v.Sealed+wal.LSN(v.SegmentSize) || v.archived != v.Archived {
		// The log is kept from the stored mark, so that waits until what it passes has been set aside.
		followed, unfollowed := e.archive.FollowAside(v.forArchive(), v.archived)
		revoked := e.backups.reviewNotes(v)
		err := e.amend(func(l *ledger) {
			if e.rewrites == v.rewrites && l.lastRestore() == v.lastRestore() && l.Revoked.HasNotes() {
				l.Revoked, l.Reviewed = revoked, v.end
			}
			if free() {
				l.Sealed = max(l.Sealed, v.end)
			}
			if free() && followed {
				l.Archived = v.archived
			}
		})
		if err := errors.Join(err, unfollowed); err != nil {
			return err
		}
	}
	from, spare := h.logToKeep()
	e.saving.Lock()
	defer e.saving.Unlock()
	var keep wal.LSN
	e.get(func() {
		if free() && e.ledger.Data != diverged {
			keep = min(e.ledger.Sealed-1, e.readers.bound(min(from, e.commit), spare))
		}
		keep = e.ledger.Archived.Bound(keep)
		keep = e.view().boundBySlots(keep)
		if e.ledger.Data == sound {
			keep = min(keep, e.server.Redo, e.files.Findings().LogNeeded)
		}
	})
	return v.log.Trim(keep)
}
