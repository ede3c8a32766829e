package upgrade

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"cellmend/api"
	"cellmend/internal/postgres/archive"
	"cellmend/internal/postgres/restore"
	"cellmend/internal/postgres/server"
	"cellmend/internal/postgres/wal"
)

const (
	// homeDir is the Upgrader's own home within the replica's. It has the staged copy, and a result that is laid out as current data is.
	homeDir    = "upgrading"
	stagedData = "staged"
	resultDir  = "result"
	resultData = resultDir + "/data"
	resultLog  = resultDir + "/log"

	// lapse is how long a copy is kept for an operator who has stopped asking about it.
	lapse = 30 * time.Second
)

var (
	errLapsed    = fmt.Errorf("nobody asked about the staged copy for %v, so it was deleted", lapse)
	errNotStaged = errors.New("this replica has no copy staged for that upgrade")
)

// Replica is what an Upgrader asks of the engine.
type Replica interface {
	Cluster() restore.Cluster
	// Settings returns the operator's, each as name=value.
	Settings() []string
	Log() archive.Log
	// HoldLog keeps the log from being trimmed.
	HoldLog() (release func())
	// Objection says what an upgrade would lose that is not in the log, if anything.
	Objection(ctx context.Context) error
	// Verify comes after the files have been copied. It fails if they are damaged, and returns once the log has all that they reflect.
	Verify(ctx context.Context) error
	// Archive is as in restore.Replica, and Mark says how far the archive has got.
	Archive(ctx context.Context) error
	Mark() archive.Mark
	// KeepLogins stores those of the present data with it, for the way back.
	KeepLogins(logins server.Logins) error
	// NoteRead gives the segments of the upgraded data that its promotion need not read.
	NoteRead(segments []wal.Page)
}

// Options configure an Upgrader.
type Options struct {
	Replica Replica
	// Home is the replica's, and Data the name of its server's data directory there. Programs is as for server.OpenHome.
	Home           *server.Home
	Data, Programs string
	FreeSpace      func(dir string) (uint64, error)
	Log            *slog.Logger
}

// Upgrader takes the steps of an upgrade that leave a replica's present data as it is.
type Upgrader struct {
	opts Options
	// stepping guards the rest, and is held to take the result.
	stepping                    sync.Mutex
	copying, closing, analyzing *restore.Job
	// attempt is what copying does, or nil.
	attempt *attempt
}

// Open deletes what an earlier run has left, and ends its servers.
func Open(life context.Context, opts Options) *Upgrader {
	u := &Upgrader{opts: opts}
	if left, _ := opts.Home.Exists(homeDir); left { // the next attempt deletes it too
		u.copying = restore.Begin(life, nil, "deleting an unfinished upgrade", func(context.Context, *restore.Job) error { return opts.discard() })
	}
	return u
}

// discard opens the home first, since that ends any server which pg_upgrade has left running.
func (o Options) discard() error {
	home, err := server.OpenHome(o.Home.Path(homeDir), o.Programs)
	if err != nil {
		return err
	}
	return errors.Join(home.Close(), o.Home.RemoveAll(homeDir))
}

// Close waits for the jobs.
func (u *Upgrader) Close() {
	u.stepping.Lock()
	defer u.stepping.Unlock()
	u.copying.Stop()
	u.closing.Stop()
	u.analyzing.Stop()
}

// Step begins what a request asks for, unless that has been begun, and says how it stands. The work lasts no longer than life.
func (u *Upgrader) Step(life context.Context, request *api.RestoreStepRequest) (*api.Preparation, error) {
	u.stepping.Lock()
	defer u.stepping.Unlock()
	switch request.GetStep() {
	case api.RestoreStep_RESTORE_STEP_ASK:
	case api.RestoreStep_RESTORE_STEP_REHEARSE, api.RestoreStep_RESTORE_STEP_STAGE:
		if err := u.begin(life, request); err != nil {
			return nil, err
		}
	case api.RestoreStep_RESTORE_STEP_UNSTAGE:
		if u.copying.Serves(request.GetId()) {
			u.closing.Stop()
			u.copying.Stop()
		}
		return new(api.Preparation), nil
	case api.RestoreStep_RESTORE_STEP_CLOSE:
		a := u.attempt
		if a == nil || !u.copying.Serves(request.GetId()) || !a.look().staged {
			return &api.Preparation{Failure: errNotStaged.Error()}, nil
		}
		if !u.closing.Serves(request.GetId()) {
			u.closing.Stop()
			u.closing = restore.Begin(life, request, "completing the archive", func(ctx context.Context, _ *restore.Job) error { return a.close(ctx) })
		}
		report := u.closing.Report()
		if report.GetWork() == nil {
			u.closing = nil // another term change with the same copy must close again
		}
		return report, nil
	case api.RestoreStep_RESTORE_STEP_ANALYZE:
		if !u.analyzing.Serves(request.GetId()) {
			u.analyzing.Stop()
			u.analyzing = restore.Begin(life, request, "gathering statistics", func(ctx context.Context, j *restore.Job) error {
				return u.opts.Home.Analyze(ctx, u.opts.Data, func() { j.Progress.Reach(0) })
			})
		}
		return u.analyzing.Report(), nil
	default:
		return nil, api.Refuse(api.Code_CODE_INVALID, "this replica does not know that step of an upgrade")
	}
	return u.report(request.GetId()), nil
}

// begin ends any other attempt, unless the shard is waiting behind its fence for that one.
func (u *Upgrader) begin(life context.Context, request *api.RestoreStepRequest) error {
	if u.copying.Serves(request.GetId()) {
		return nil
	}
	if u.attempt != nil && u.copying.Running() && u.attempt.awaited() {
		return api.Refuse(api.Code_CODE_BUSY, "it is being upgraded")
	}
	u.copying.Stop()
	a := newAttempt(u.opts, request)
	u.attempt, u.copying = a, restore.Begin(life, request, "looking for the new programs", a.run)
	return nil
}

// report also keeps the attempt from lapsing. The caller holds stepping.
func (u *Upgrader) report(id uint64) *api.Preparation {
	if u.attempt == nil || !u.copying.Serves(id) {
		return &api.Preparation{Failure: errNotStaged.Error(), Version: uint32(u.opts.Home.Version(u.opts.Data))}
	}
	report := u.copying.Report()
	u.attempt.describe(report)
	return report
}

// Order is what a fenced shard asks of a staged copy.
type Order struct {
	// Term is the one that is reserved for the upgrade, and End is that of the shard's log.
	Term uint64
	End  wal.LSN
	// Source says that this replica converts the catalog. Any other is given it by TakePiece.
	Source bool
}

// Convert passes an order to the attempt with that id, unless it has one, and says how it stands.
func (u *Upgrader) Convert(id uint64, order Order) *api.Preparation {
	u.stepping.Lock()
	defer u.stepping.Unlock()
	if u.attempt != nil && u.copying.Serves(id) && !u.attempt.give(order) {
		return &api.Preparation{Failure: "the staged copy has been used up by an earlier term"}
	}
	return u.report(id)
}

// Take passes use the upgraded data and its name in the replica's home. It fails unless that is the data
// which is wanted, and was made in that term from all of the present log.
func (u *Upgrader) Take(term uint64, wanted *api.Prepared, use func(result *restore.Result, dir string) error) error {
	return u.withFiles(term, func(a *attempt, now state) error {
		if !now.result.Message().Same(wanted) {
			return restore.NotPrepared()
		}
		if log, err := a.log(); err != nil || log.End != now.order.End {
			return errors.Join(errors.New("the log has moved since it was converted"), err)
		}
		defer u.copying.Cancel()
		if err := u.opts.Replica.KeepLogins(now.oldLogins); err != nil {
			return err
		}
		now.read.keep(now.read.written(a.home, resultData))
		if err := use(now.result, filepath.Join(homeDir, resultDir)); err != nil {
			return err
		}
		u.opts.Replica.NoteRead(slices.Collect(maps.Keys(now.read.dates)))
		return nil
	})
}

// TryOld fails if the data from before an upgrade would not start with the settings that the shard has now.
func (u *Upgrader) TryOld(ctx context.Context, data string) error {
	u.stepping.Lock()
	defer u.stepping.Unlock()
	if err := u.opts.Home.TrySettings(ctx, data, u.opts.Replica.Settings()); err != nil {
		return fmt.Errorf("PostgreSQL %d would not start with the present settings: %w", u.opts.Home.Version(data), err)
	}
	return nil
}
