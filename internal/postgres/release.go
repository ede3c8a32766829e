package postgres

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"path/filepath"

	"cellmend/internal/postgres/adopt"
	"cellmend/internal/postgres/archive"
	"cellmend/internal/postgres/integrity"
	"cellmend/internal/postgres/server"
	"cellmend/internal/postgres/slots"
	"cellmend/internal/postgres/wal"
	"cellmend/internal/shard"
)

// OpenStopped reads the ledger and the log of a replica that is not running, for an adopt.Release.
func OpenStopped(home *server.Home) (adopt.Stopped, error) {
	book, err := readLedger(home, current)
	if err != nil {
		return adopt.Stopped{}, err
	}
	v, stopped, eras := view{ledger: book}, adopt.Stopped{Secret: book.Secret}, book.Eras
	v.log, stopped.Unreadable = wal.Open(home.Path(filepath.Join(current, logDir)), book.SegmentSize, book.Sealed)
	if stopped.Unreadable == nil {
		v.end = v.log.End()
	}
	// A primary's server may have opened a timeline of which its log has no record yet.
	if !book.Led {
		eras = book.erasUpTo(v.end)
	}
	if len(eras) > 1 {
		stopped.Term = eras[len(eras)-1].Term
	}
	stopped.Log, stopped.Position = v.forArchive(), book.position(v.end)
	stopped.RestoreSlots = func(lossy bool) (bool, error) {
		return lossy && v.Slots.AnyValid(), restoreStoppedSlots(home, v, lossy)
	}
	stopped.Damage = func(ctx context.Context) (string, error) { return stoppedDamage(ctx, home, v) }
	stopped.Written = func(ctx context.Context) (shard.Position, error) {
		_, end, err := stoppedTail(ctx, home, v)
		return book.position(end), err
	}
	stopped.Complete = func(ctx context.Context) error { return completeStopped(ctx, home, v) }
	return stopped, nil
}

// stoppedTail returns a stopped primary's own WAL, and where that ends.
func stoppedTail(ctx context.Context, home *server.Home, v view) (*wal.Files, wal.LSN, error) {
	tail, goOn := stoppedWAL(home, v), func([]byte) error { return ctx.Err() }
	if v.log != nil {
		end, err := v.log.WalkBeyond(tail, goOn)
		return &tail, end, err
	}
	from, err := ownRedo(ctx, home, v)
	if err != nil {
		return nil, 0, err
	}
	end, err := tail.Walk(from, goOn)
	return &tail, end, err
}

func stoppedWAL(home *server.Home, v view) wal.Files {
	return wal.Files{Dir: home.Path(serverWALDir), Size: v.SegmentSize, Timeline: v.Eras[len(v.Eras)-1].Timeline}
}

// ownRedo is where a stopped primary's recovery would begin to read its own timeline.
func ownRedo(ctx context.Context, home *server.Home, v view) (wal.LSN, error) {
	start, err := home.ReadStart(ctx, currentData)
	opened := v.opened()
	return max(start.Redo, opened[len(opened)-1].Begin), err
}

// completeStopped gives a stopped primary's server the commits that were acknowledged before it had written them.
func completeStopped(ctx context.Context, home *server.Home, v view) error {
	written := stoppedWAL(home, v)
	at, err := ownRedo(ctx, home, v)
	if err != nil || at >= v.end {
		return err
	}
	// A server reads nothing from a segment that has lost its header.
	if begun, err := written.HasPage(written.Size.Floor(at)); err == nil && !begun {
		head, err := v.log.Read(written.Size.Floor(at), at)
		if err := errors.Join(err, walDir{home.Dir}.complete(written, head, written.Size.Floor(at))); err != nil {
			return err
		}
	}
	_, err = v.log.Walk(at, func(records []byte) error {
		at += wal.LSN(len(records))
		return walDir{home.Dir}.complete(written, records, at-wal.LSN(len(records)))
	})
	// Where the log is damaged, the server's own WAL must have the rest.
	if err == nil && at < v.end {
		at, err = written.Walk(at, func([]byte) error { return ctx.Err() })
	}
	if err == nil && at < v.end {
		return fmt.Errorf("neither it nor the log has a sound record at %s", at)
	}
	return err
}

func stoppedDamage(ctx context.Context, home *server.Home, v view) (string, error) {
	if why, err := stoppedAhead(ctx, home, v); why != "" || err != nil {
		return why, err
	}
	now := integrity.Snapshot{Log: v.log, End: v.end, Eras: v.ledger, Sound: v.Data == sound, Measured: v.Measured, HasLosses: v.HasLosses}
	if v.Led && v.log != nil {
		tail, end, err := stoppedTail(ctx, home, v)
		if err != nil {
			return "", err
		}
		now.Tail, now.TailFrom, now.End = tail, v.end, end
	}
	return integrity.StoppedDamage(ctx, home, currentData, now)
}

// restoreStoppedSlots does for a replica with no engine what restoreSlots does before a promotion.
func restoreStoppedSlots(home *server.Home, v view, lossy bool) error {
	if v.Slots == nil {
		return nil
	}
	keeper := slots.NewKeeper(slots.Options{Replica: stoppedSlots{home: home, v: v}, Home: home, Data: currentData, Log: slog.Default()})
	if keeper.Reset(v.Slots); lossy {
		if err := keeper.GiveUp(); err != nil {
			return err
		}
	}
	// What the archive lacks is in pg_wal already, so a segment that is restored now needs no archiving.
	queue := archive.Queue{Home: home, Data: currentData}
	if err := v.restoreSlotWAL(home, v.Slots, v.end, queue.Withdraw); err != nil {
		return err
	}
	return keeper.Restore(v.soundRecords(home), func() {})
}

// stoppedSlots is as much of a slots.Replica as restoring the slots needs.
type stoppedSlots struct {
	slots.Replica
	home *server.Home
	v    view
}

func (s stoppedSlots) View() slots.View { return s.v.forSlots() }

// Amend stores only which slots the data may have. A release may be cut short, and neither its next run nor the replica
// may then take those for the standby's own. That the slots were given up holds only for data that does leave.
func (s stoppedSlots) Amend(change func(*slots.Stored)) error {
	change(&s.v.Stored)
	book, err := readLedger(s.home, current)
	if err != nil {
		return err
	}
	book.LocalSlots = s.v.LocalSlots
	return s.home.Put(filepath.Join(current, ledgerFile), book.encode())
}
