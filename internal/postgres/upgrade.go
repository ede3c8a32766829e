package postgres

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"cellmend/api"
	"cellmend/internal/engine"
	"cellmend/internal/postgres/archive"
	"cellmend/internal/postgres/restore"
	"cellmend/internal/postgres/sealed"
	"cellmend/internal/postgres/server"
	"cellmend/internal/postgres/upgrade"
	"cellmend/internal/postgres/wal"
)

// convertPoll is the pause between two looks at a conversion.
const convertPoll = 10 * time.Millisecond

// oldLoginsFile lists the logins of the data that an upgrade has replaced, so that the way back admits none that was revoked since.
const oldLoginsFile = "logins"

var _ engine.Converter = (*backupKeeper)(nil)

// Convert implements engine.Converter.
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

// Catalog implements engine.Converter.
func (k *backupKeeper) Catalog(request *api.CatalogRequest) (piece *api.CatalogPiece, err error) {
	k.e.opts.Sched.Outside(func() { piece, err = k.upgrader.Piece(request) })
	return piece, err
}

// takePrepared passes use the data that is wanted, from wherever this replica has it.
func (k *backupKeeper) takePrepared(term uint64, wanted *api.Prepared, use func(result *restore.Result, dir string) error) error {
	switch {
	case wanted.GetUpgraded():
		return k.upgrader.Take(term, wanted, use)
	case wanted.GetPoint().GetBeforeUpgrade() == 0:
		return k.preparer.Take(wanted, use)
	}
	result, dir, err := k.keptAtUpgrade(wanted.GetPoint())
	if err != nil || !result.Message().Same(wanted) {
		return cmp.Or(err, restore.NotPrepared())
	}
	return use(result, dir)
}

// noteUpgrade completes the note of a restore whose data is another cluster's, as it is in an upgrade and on the way back.
func (k *backupKeeper) noteUpgrade(made *restore.Made, result *restore.Result) {
	if own := k.Cluster().System; own != result.Cluster.System {
		made.FormerSystem = own
	}
	if result.Upgrade != nil {
		made.Upgrade = *result.Upgrade
		k.e.opts.Log.Warn("upgraded data takes the place of the present data", "from", made.Upgrade.From, "to", made.Upgrade.To)
	}
}

// lastLoss returns the term of the last restore that gave up writes, which an upgrade does not, or 0. The ledger may be nil.
func (l *ledger) lastLoss() uint64 {
	if l == nil {
		return 0
	}
	return restore.Last(slices.DeleteFunc(slices.Clone(l.Restores), func(m restore.Made) bool { return m.Upgrade != restore.Upgrade{} })).Term
}

// offerWayBack reports on the data that the last upgrade replaced, as a Preparer does on its own.
func (k *backupKeeper) offerWayBack(point *api.RestorePoint) *api.Preparation {
	result, dir, err := k.keptAtUpgrade(point)
	if err == nil {
		err = k.upgrader.TryOld(k.e.life, filepath.Join(dir, filepath.Base(currentData)))
	}
	if err != nil {
		return &api.Preparation{Failure: strings.ToValidUTF8(err.Error(), "?")}
	}
	report := &api.Preparation{Prepared: result.Message(), NowUnixMicros: time.Now().UnixMicro()}
	k.preparer.NoteRevoked(result, nil, report)
	k.compareLogins(result, report)
	return report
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
	result := &restore.Result{
		Point: made.At, Cluster: restore.Cluster{System: book.System, Secret: book.Secret},
		SegmentSize: book.SegmentSize, End: log.End(), Ancestry: book.Ancestry, BeforeUpgrade: made.Term,
	}
	for _, era := range book.upTo(log.End()).opened() {
		result.Branches = append(result.Branches, restore.Branch{Timeline: era.Timeline, Begin: era.Begin})
	}
	logins, err := k.e.home.ReadFile(filepath.Join(dir, oldLoginsFile))
	if err == nil {
		err = sealed.Decode("the logins from before the upgrade", logins, &result.Logins)
	}
	return result, dir, err
}

// upgradedReplica is the engine as package upgrade sees it.
type upgradedReplica struct{ *backupKeeper }

func (r upgradedReplica) Log() archive.Log { return archivedReplica{r.e}.Log() }

func (r upgradedReplica) Mark() archive.Mark { return r.e.archive.Mark() }

func (r upgradedReplica) KeepLogins(logins server.Logins) error {
	return r.e.home.Put(filepath.Join(current, oldLoginsFile), sealed.Encode(logins))
}

func (r upgradedReplica) NoteRead(segments []wal.Page) { r.e.files.NoteRead(segments) }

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
