package postgres

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"cellmend/api"
	"cellmend/internal/engine"
	"cellmend/internal/postgres/archive"
	"cellmend/internal/postgres/restore"
	"cellmend/internal/postgres/upgrade"
	"cellmend/internal/postgres/wal"
)

// convertPoll is the pause between two looks at a conversion.
const convertPoll = 10 * time.Millisecond

// Convert implements engine.BackupKeeper.
func (k *backupKeeper) Convert(request *api.ConvertRequest, fetch engine.CatalogSource) (said *api.Preparation, err error) {
	s, term := k.e.opts.Sched, request.GetChange().GetToken().GetTerm()
	order := upgrade.Order{Term: term, End: wal.LSN(request.GetUntil().GetIndex()), Source: fetch == nil}
	for deadline := time.Now().Add(time.Duration(request.GetWaitMs()) * time.Millisecond); err == nil; {
		var offset uint64
		var wanted bool
		s.Outside(func() {
			said = k.upgrader.Convert(request.GetId(), order)
			offset, wanted = k.upgrader.WantedPiece(term)
		})
		if said.GetWork() == nil || time.Now().After(deadline) {
			break
		}
		var piece *api.CatalogPiece
		if wanted {
			piece, err = fetch(offset)
		}
		if err == nil && len(piece.GetData()) > 0 {
			s.Outside(func() { err = k.upgrader.TakePiece(term, offset, piece) })
		} else {
			s.Sleep(convertPoll)
		}
	}
	return said, err
}

// Catalog implements engine.BackupKeeper.
func (k *backupKeeper) Catalog(request *api.CatalogRequest) (piece *api.CatalogPiece, err error) {
	k.e.opts.Sched.Outside(func() { piece, err = k.upgrader.Piece(request) })
	return piece, err
}

// keptAtUpgrade describes the data that the shard's last upgrade replaced, as if a restore had prepared it, and returns its directory.
func (k *backupKeeper) keptAtUpgrade(point *api.RestorePoint) (*restore.Result, string, error) {
	made := restore.LastUpgrade(k.Cluster().Lineage.Restores)
	if made.Term != point.GetBeforeUpgrade() {
		return nil, "", errors.New("its data is not that of the upgrade")
	}
	dir := k.old.Before(made.Term)
	book, log, err := k.e.read(dir)
	if err != nil {
		return nil, "", fmt.Errorf("it no longer has the data from before the upgrade: %w", err)
	}
	defer log.Release()
	if book.Data != sound || book.Led || log.End() != made.Upgrade.OldEnd {
		return nil, "", errors.New("it missed the upgrade, so its old data is not as the shard's was then")
	}
	if _, err := k.e.home.ProgramsOf(k.e.life, made.Upgrade.From); err != nil {
		return nil, "", err
	}
	result := &restore.Result{
		Point: made.At, Cluster: restore.Cluster{System: book.System, Secret: book.Secret},
		SegmentSize: book.SegmentSize, End: log.End(), Ancestry: book.Ancestry, BeforeUpgrade: made.Term,
	}
	for _, era := range book.upTo(log.End()).opened() {
		result.Branches = append(result.Branches, restore.Branch{Timeline: era.Timeline, Begin: era.Begin})
	}
	return result, dir, nil
}

// upgradedReplica is the engine as package upgrade sees it.
type upgradedReplica struct{ *backupKeeper }

func (r upgradedReplica) Log() archive.Log { return archivedReplica{r.e}.Log() }

func (r upgradedReplica) HoldLog() (release func()) { return r.e.holdLog() }

func (r upgradedReplica) Objection(ctx context.Context) error {
	e := r.e
	var names []string
	e.get(func() { names = slices.Clone(e.slots.Usable()) })
	slots, _, err := e.home.LogicalSlots(currentData)
	for _, slot := range slots {
		names = append(names, slot.Name())
	}
	if len(names) > 0 {
		return fmt.Errorf("the logical slot %s would be lost: let its consumer finish, drop it, and make it again afterwards", names[0])
	}
	if err == nil && r.Log().Leading {
		if loss := e.unlogged.Objection(ctx); loss != "" {
			return errors.New(loss)
		}
	}
	return err
}

func (r upgradedReplica) Verify(ctx context.Context) error {
	err := r.e.files.Verify(ctx)
	if err == nil && r.Log().Led {
		_, err = r.e.commits.Drain(ctx)
	}
	return err
}
