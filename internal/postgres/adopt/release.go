package adopt

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"cellmend/api"
	"cellmend/internal/postgres/archive"
	"cellmend/internal/postgres/server"
	"cellmend/internal/postgres/stream"
	"cellmend/internal/postgres/wal"
	"cellmend/internal/shard"
)

// Release moves a stopped replica's data to PGData, as a plain data directory, and leaves the replica empty.
// It also undoes an adoption that was not finished.
type Release struct {
	Programs, ReplicaDir, PGData string
	// Replica is its name, and Record the newest that it knows of its shard, if any.
	Replica string
	Record  *api.Record
	// Reached is how far its witness says that its log had got, and LostData that its guard has found that to have gone back.
	Reached  shard.Position
	LostData bool
	// Open reads the replica's log. It gives fs.ErrNotExist if there is none.
	Open func(*server.Home) (Stopped, error)
	// PatroniConfig is a file for patronictl, which data that came from Patroni needs.
	PatroniConfig string
	// Promotion is nil unless the data is to become a primary's, whatever it is now.
	Promotion *Promotion
	// Abandoned says that the shard has gone on without this data, which is only to be read.
	Abandoned bool

	home *server.Home
}

// Stopped is what a stopped replica has stored beside its server's data.
type Stopped struct {
	// Log has no Files if they are Unreadable. A primary's data can do without them.
	Log        archive.Log
	Unreadable error
	// Damage reads the server's files, and says what is wrong with them, if anything.
	Damage func(context.Context) (string, error)
	// Position is that of the log's last record.
	Position shard.Position
	// Written is the same with the records that only a primary's server has, as after a loss of power.
	Written func(context.Context) (shard.Position, error)
	// Complete puts into a primary's pg_wal the records that only its log has.
	Complete func(context.Context) error
	// Term is the last that the data has been part of, or 0 if it has had none since it was made or adopted.
	Term   uint64
	Secret server.Secret
	// RestoreSlots gives the shard's logical slots to a standby's data that is to be promoted.
	// If that may lack writes which a consumer has read, it makes them invalid, and reports whether there were any.
	RestoreSlots func(lossy bool) (givenUp bool, _ error)
}

// Released says what a Release left in the data directory.
type Released struct {
	// Untouched says that an adoption was given up before it moved anything.
	Untouched bool
	// Primary says that it starts as one, and Promoted that it was checked against the other members. Term is as in Stopped.
	Primary, Promoted bool
	Term              uint64
	// DataDamage is Damage in Stopped.
	DataDamage string
	// SlotsGivenUp says that its logical slots have been made invalid.
	SlotsGivenUp bool
	// Position is a standby's, as Promotion takes it.
	Position string
	// Settings counts those that the replica gave the server, and that are now in its postgresql.auto.conf.
	Settings int
	// Role says that the cluster has the guard's role, which only its primary can drop. Powerless says that
	// the role can no longer log in, and Failure why a primary's still can.
	Role, Powerless bool
	Failure         error
	// Unpassed says why it may give a transaction ID or a sequence's value again, and Uninherited why it may lack the last primary's settings.
	Unpassed, Uninherited error
	// RoleRejectedIn is the pg_hba.conf that was given lines to keep the guard's role out, if one was.
	RoleRejectedIn string
	archive.Handback
	// Spares is a directory that has the queued files too, and Unarchived one of those that the archive has refused, if there are any.
	Spares, Unarchived string
}

// Run changes nothing if it refuses.
func (r *Release) Run(ctx context.Context) (_ Released, err error) {
	dir := filepath.Join(r.ReplicaDir, HomeDir)
	if _, err := os.Stat(dir); err != nil {
		return Released{}, fmt.Errorf("%s holds no PostgreSQL data: %w", r.ReplicaDir, err)
	}
	if r.home, err = server.OpenHome(dir, r.Programs); err != nil {
		return Released{}, err
	}
	defer r.home.Close()
	stopped, err := r.Open(r.home)
	if err == nil {
		if stopped.Unreadable == nil {
			defer stopped.Log.Files.Release()
		}
		return r.releaseCurrent(ctx, stopped)
	}
	plan, _ := ReadPlan(r.home, Adopted)
	if plan == nil || !errors.Is(err, fs.ErrNotExist) || r.Promotion != nil {
		return Released{}, fmt.Errorf("%s holds no PostgreSQL data that can be released: %w", r.ReplicaDir, err)
	}
	return r.giveUp(ctx, plan)
}

// giveUp undoes an adoption whose data has no log yet.
func (r *Release) giveUp(ctx context.Context, plan *Plan) (Released, error) {
	if _, err := r.home.Stat(adoptedData); errors.Is(err, fs.ErrNotExist) {
		return Released{Untouched: true, Role: plan.Secret != "" || plan.HadRole}, r.home.RemoveAll(Adopted)
	}
	if err := r.checkDestination(); err != nil {
		return Released{}, err
	}
	released := Released{Primary: !plan.Standby, Role: true}
	if err := errors.Join(r.home.Give(adoptedData), r.home.Carry(adoptedData, plan.Settings)); err != nil {
		return released, err
	}
	if err := r.retireRole(ctx, adoptedData, plan.Secret, &released); err != nil {
		return released, err
	}
	return released, r.moveOut(Adopted)
}

func (r *Release) releaseCurrent(ctx context.Context, stopped Stopped) (Released, error) {
	damage, promoted, err := r.look(ctx, stopped)
	if err == nil {
		err = r.check(ctx, stopped, damage)
	}
	if err != nil {
		return Released{}, err
	}
	log, queue := stopped.Log, archive.Queue{Home: r.home, Data: currentData}
	// An adoption's plan stays beside the data that it brought. Until a first promotion, the old primary's is still the primary's.
	plan, _ := ReadPlan(r.home, Current)
	oldPrimary := stopped.Term == 0 && plan != nil && !plan.Standby
	released := Released{Primary: log.Led || oldPrimary, Promoted: r.Promotion != nil, Term: stopped.Term, Role: true, DataDamage: damage}
	if !log.Led && !promoted {
		if err := r.feedWholeLog(ctx, log); err != nil {
			return Released{}, fmt.Errorf("its log can't be put in pg_wal, so make this standby with pg_basebackup instead: %w", err)
		}
	}
	if log.Led && log.Files != nil {
		if err := stopped.Complete(ctx); err != nil {
			return Released{}, fmt.Errorf("its last commits can't be put in pg_wal: %w", err)
		}
	}
	// A server that was adopted here may find its old files again. A copy of it can't.
	adoptedHere, err := r.home.Exists(outsideRulesFile)
	if err == nil {
		released.Settings, err = r.home.KeepSettings(currentData, adoptedHere)
	}
	if err != nil {
		return Released{}, fmt.Errorf("its settings can't be written into its data: %w", err)
	}
	if r.Abandoned {
		err := r.releaseAbandoned(ctx, stopped, &released)
		return released, err
	}
	if log.Stored.Kept() {
		released.Spares = r.home.Path(filepath.Join(releasedDir, archive.AsideDir))
		if err := released.QueueArrears(ctx, queue, log); err != nil {
			return Released{}, fmt.Errorf("the WAL that the archive lacks can't be put in pg_wal: %w", err)
		}
	}
	if archive.HasAside(r.home) {
		released.Unarchived = r.home.Path(archive.AsideDir)
	}
	// The slots come first, since a primary without them removes catalog rows that they need.
	promotes := released.Promoted && !released.Primary
	if lossy := r.Promotion.mayLackWrites(r.Record); lossy || promotes {
		if released.SlotsGivenUp, err = stopped.RestoreSlots(lossy); err != nil {
			return Released{}, fmt.Errorf("its data can't be given the shard's logical slots: %w", err)
		}
		released.Primary = true
	}
	if promotes && !promoted {
		if err := r.promoteAlone(ctx, log, damage); err != nil {
			return Released{}, fmt.Errorf("its data can't be promoted: %w", err)
		}
	}
	if !released.Primary {
		released.Position = formatPosition(r.Replica, stopped.Position)
	} else if log.Led || !oldPrimary {
		if err := r.succeed(ctx, stopped, adoptedHere, &released); err != nil {
			return Released{}, err
		}
	}
	if err := r.retireRole(ctx, currentData, stopped.Secret, &released); err != nil {
		return released, err
	}
	if log.Led && log.Stored.Kept() {
		if err := released.QueueTail(ctx, queue, log); err != nil {
			return released, fmt.Errorf("its last WAL can't be queued for the archive: %w", err)
		}
	}
	return released, r.moveOut(Current)
}

// isolation keeps a server from acting for a shard that has gone on without it. Its WAL would contradict the archive's,
// its subscriptions would take changes that are meant for the shard, and a standby must end where its own log does.
const isolation = "\narchive_mode = off\nmax_logical_replication_workers = 0\nrestore_command = ''\nprimary_conninfo = ''\n"

func (r *Release) releaseAbandoned(ctx context.Context, stopped Stopped, released *Released) error {
	overrides := filepath.Join(currentData, server.OverridesFile)
	settings, err := r.home.ReadFile(overrides)
	if err != nil {
		return err
	}
	if err := r.home.Put(overrides, append(settings, isolation...)); err != nil {
		return err
	}
	if err := r.retireRole(ctx, currentData, stopped.Secret, released); err != nil {
		return err
	}
	return r.moveOut(Current)
}

// checkNotGoneBack refuses a primary whose disk has gone back in time, since its own files then agree with each other.
// A promotion compares it with the other members instead.
func (r *Release) checkNotGoneBack(ctx context.Context, stopped Stopped) (err error) {
	if !stopped.Log.Led || r.Promotion != nil || r.Abandoned {
		return nil
	}
	end := stopped.Position
	if end.Before(r.Reached) || stopped.Log.Files == nil {
		end, err = stopped.Written(ctx)
	}
	if err == nil && (r.LostData && stopped.Log.Files != nil || end.Before(r.Reached)) {
		return fmt.Errorf("its log ends at %s, and may have lost acknowledged writes: "+
			"start the replicas and end the hold, so that the shard repairs itself, or use --promote", end)
	}
	return err
}

// check has every refusal of data that has a log.
func (r *Release) check(ctx context.Context, stopped Stopped, damage string) error {
	log := stopped.Log
	if !log.Sound {
		return errors.New("this replica's data is being rebuilt: make its standby with pg_basebackup instead")
	}
	if needed := !log.Led || log.Stored.Kept() || r.Promotion != nil; needed && stopped.Unreadable != nil {
		return fmt.Errorf("its log can't be read, so release another replica, and copy that with pg_basebackup: %w", stopped.Unreadable)
	}
	if err := errors.Join(r.checkDestination(), checkOutsideRules(r.home)); err != nil {
		return err
	}
	if err := checkInheritedRules(r.home); err != nil && !r.Abandoned {
		return err
	}
	if err := r.checkNotGoneBack(ctx, stopped); err != nil {
		return err
	}
	if damage != "" && !r.Abandoned && !r.Promotion.leavesOnly(r.Record, r.Replica) {
		return fmt.Errorf("%s. Release a sound replica instead, and copy that with pg_basebackup. To promote one, give it --against %s=%s. "+
			"If none is left, use --promote here, with every other member as %[3]s", damage, r.Replica, lostMember)
	}
	if r.Promotion != nil {
		if err := r.Promotion.check(r.Record, r.Replica, stopped.Position); err != nil {
			return err
		}
	}
	// Until the shard has had a term, Patroni's state is still true.
	if stopped.Term == 0 && r.Record == nil || r.Abandoned {
		return nil
	}
	return r.checkPatroni(ctx)
}

func (r *Release) checkDestination() error {
	if _, err := os.Lstat(r.PGData); !errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("%s exists already", r.PGData)
	}
	if _, err := os.Stat(filepath.Dir(r.PGData)); err != nil {
		return err
	}
	if err := checkRename(filepath.Dir(r.PGData), r.home); err != nil {
		return fmt.Errorf("the data must stay on the same file system: %w", err)
	}
	return nil
}

// feedWholeLog gives a standby's server all that its replica has acknowledged.
func (r *Release) feedWholeLog(ctx context.Context, log archive.Log) error {
	start, err := r.home.ReadStart(ctx, currentData)
	if err != nil {
		return err
	}
	from := start.Redo
	if !start.Copied {
		from = max(from, start.Reached)
	}
	if reached, err := log.Files.Walk(from, func([]byte) error { return nil }); err != nil || reached != log.End {
		return errors.Join(fmt.Errorf("it does not lead from %s to %s", from, log.End), err)
	}
	put := func(name string, content []byte) error {
		return r.home.Put(filepath.Join(currentData, "pg_wal", name), content)
	}
	size := wal.LSN(log.Size)
	for at := log.Size.Floor(from); at < log.End; at += size {
		content, err := log.Files.Read(at, at+size)
		if err == nil {
			err = put(wal.Files{Size: log.Size, Timeline: log.TimelineAt(min(at+size, log.End))}.Name(at), content)
		}
		if err != nil {
			return err
		}
	}
	for timeline := max(log.TimelineAt(from), 2); timeline <= log.TimelineAt(log.End); timeline++ {
		if err := put(stream.HistoryName(timeline), log.HistoryFile(timeline)); err != nil {
			return err
		}
	}
	return nil
}

// retireRole leaves no way to log in as the guard's superuser. A standby's role loses its powers as it replays its primary's change.
func (r *Release) retireRole(ctx context.Context, data string, secret server.Secret, released *Released) (err error) {
	if released.Primary {
		if err := r.home.RemoveAll(filepath.Join(data, "standby.signal")); err != nil {
			return err
		}
		released.Failure = r.home.DisarmRole(ctx, data, secret)
		if released.Powerless = released.Failure == nil; released.Powerless {
			return nil
		}
	}
	if released.RoleRejectedIn, err = r.rejectRole(data); err != nil {
		return fmt.Errorf("the guard's superuser can't be kept from logging in: %w", err)
	}
	return nil
}

// moveOut makes the data in Current or Adopted a plain server's.
func (r *Release) moveOut(from string) error {
	home, data := r.home, filepath.Join(from, DataDir)
	if err := errors.Join(home.RemoveBars(data), home.Disown(data)); err != nil {
		return err
	}
	if err := os.Rename(home.Path(data), r.PGData); err != nil {
		return errors.Join(err, home.Give(data))
	}
	return errors.Join(wal.SyncPath(filepath.Dir(r.PGData)),
		home.RemoveAll(releasedDir), home.Rename(from, releasedDir), home.RemoveAll(outsideRulesFile), home.Sync("."))
}
