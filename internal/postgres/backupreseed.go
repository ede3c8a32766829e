package postgres

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"time"

	"cellmend/api"
	"cellmend/internal/backupplan"
	"cellmend/internal/engine"
	"cellmend/internal/postgres/restore"
	"cellmend/internal/postgres/slots"
	"cellmend/internal/shard"
)

// A reseed looks at its recovery every reseedPoll. It turns to a peer if the repository has given no answer
// after listPatience, or a later step stands still for stepPatience.
const reseedPoll, listPatience, stepPatience = 50 * time.Millisecond, 10 * time.Second, 2 * time.Minute

// Outline implements engine.BackupKeeper. Slots and refused segments need files that only a whole copy has.
func (k *backupKeeper) Outline() (*api.Outline, error) {
	v := k.e.look()
	switch {
	case v.ledger == nil || !v.archived.Kept():
		return nil, errors.New("the primary has no archive")
	case len(v.slots.Set.Names()) > 0:
		return nil, errors.New("the shard has logical slots")
	case v.archived.Aside != "":
		return nil, errors.New("the archive has refused a file")
	}
	book := *v.ledger
	book.Measured, book.HasLosses = false, false
	book.Eras, book.Sealed, book.Archived, book.Stored = v.erasUpTo(v.end), v.end, v.archived, slots.Stored{Slots: v.slots.Set}
	return &api.Outline{Terms: book.encode(), Archived: uint64(v.archived.Bound(v.end))}, nil
}

// FromBackup implements engine.BackupKeeper. The recovery outlasts a reseed that is overtaken, so that the next one can use it.
func (k *backupKeeper) FromBackup(reseed engine.Reseed) (end shard.Position, finish func() error, err error) {
	if plan, err := backupplan.In(k.Settings()); plan == nil || !plan.Reseed {
		return end, nil, err
	}
	// This first question spares the work if the primary would refuse in the end.
	if _, err := reseed.Outline(); err != nil {
		return end, nil, err
	}
	prepared, err := k.recoverLatest(reseed)
	if err != nil {
		return end, nil, err
	}
	outline, err := reseed.Outline()
	if err != nil {
		return end, nil, err
	}
	book, err := continuedLedger(outline, k.reseeder.Result())
	if err != nil {
		return end, nil, err
	}
	return book.position(book.Sealed), func() error { return k.takeRecovered(prepared, book) }, nil
}

// recoverLatest returns once a backup has been replayed to the end of the archive. It needs the turn.
func (k *backupKeeper) recoverLatest(reseed engine.Reseed) (*api.Prepared, error) {
	step := func(step api.RestoreStep) (said *api.Preparation, err error) {
		// What the archive lacks comes from the primary's log.
		request := &api.RestoreStepRequest{Step: step, Id: rand.Uint64(), Point: &api.RestorePoint{StopsAtGap: true}}
		k.e.opts.Sched.Outside(func() { said, err = k.reseeder.Step(k.e.life, request) })
		return said, err
	}
	said, err := step(api.RestoreStep_RESTORE_STEP_ASK)
	if said.GetWork() == nil {
		said, err = step(api.RestoreStep_RESTORE_STEP_PREPARE)
	}
	moves, deadline := said.GetWork().GetMoves(), time.Now().Add(listPatience)
	for ; said.GetWork() != nil; said, err = step(api.RestoreStep_RESTORE_STEP_ASK) {
		work := said.GetWork()
		if work.GetMoves() != moves {
			moves, deadline = work.GetMoves(), time.Now().Add(stepPatience)
			k.e.advance()
		}
		if time.Now().After(deadline) {
			_, err := step(api.RestoreStep_RESTORE_STEP_CANCEL)
			return nil, errors.Join(fmt.Errorf("it stood still while %s", work.GetStep()), err)
		}
		if !reseed.GoesOn(&api.CopyProgress{Backup: work}) {
			return nil, errors.New("the reseed was overtaken")
		}
		k.e.opts.Sched.Sleep(reseedPoll)
	}
	if err == nil && said.GetPrepared() == nil {
		err = fmt.Errorf("no data was recovered: %s", said.GetFailure())
	}
	return said.GetPrepared(), err
}

// continuedLedger gives recovered data the terms of the primary's log, if it is a beginning of that.
func continuedLedger(outline *api.Outline, result *restore.Result) (*ledger, error) {
	book, err := decodeLedger(outline.GetTerms())
	if err != nil {
		return nil, err
	}
	within := book.Eras[0].Begin <= result.Branches[0].Begin && result.End <= book.Sealed
	if book.System != result.Cluster.System || !within || book.TimelineAt(result.End) != result.Timeline() {
		return nil, errors.New("the backup is not on the shard's present history")
	}
	book.Eras, book.Sealed = book.erasUpTo(result.End), result.End
	book.LastRun = lastRun{}
	book.Led, book.Unsignalled, book.Data, book.Followed = false, false, sound, min(book.Followed, book.eraAt(result.End).Begin)
	return book, nil
}

func (k *backupKeeper) takeRecovered(prepared *api.Prepared, book *ledger) error {
	e := k.e
	return e.change("putting the backup in place", func() error {
		return k.reseeder.Take(prepared, func(_ *restore.Result, dir string) error {
			if err := e.home.Put(filepath.Join(dir, ledgerFile), book.encode()); err != nil {
				return err
			}
			e.opts.Log.Info("the data is taken from a backup", "position", book.position(book.Sealed))
			return e.replaceData(func() error { return e.home.Replace(dir, current) })
		})
	})
}
