package restore

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"cellmend/api"
	"cellmend/internal/backupplan"
	"cellmend/internal/postgres/pgbackrest"
	"cellmend/internal/postgres/sealed"
	"cellmend/internal/postgres/server"
	"cellmend/internal/postgres/wal"
)

const (
	// Within a Preparer's home, resultDir is laid out as a replica's current data is. resultFile describes it, and is written last.
	resultDir  = "result"
	resultData = resultDir + "/data"
	resultLog  = resultDir + "/log"
	resultFile = "prepared"
)

// Result describes prepared data, as it is stored.
type Result struct {
	// Point and LastCommit are in microseconds of Unix time, as in api.Prepared.
	Point       int64           `json:"point"`
	LastCommit  int64           `json:"last_commit"`
	Cluster     Cluster         `json:"cluster"`
	SegmentSize wal.SegmentSize `json:"segment_size"`
	// The log has these Branches up to End. Ancestry is the history file of the first.
	Branches []Branch `json:"branches"`
	End      wal.LSN  `json:"end"`
	Ancestry string   `json:"ancestry"`
	// ArchiveEnd is known for data that was prepared up to there.
	ArchiveEnd archiveEnd `json:"archive_end,omitzero"`
	// Logins are those that the data admits, or nil if that is not known.
	Logins server.Logins `json:"roles,omitempty"`
	// Upgrade is set for data that an upgrade has converted, and BeforeUpgrade is the term of one that kept the data. Neither is ever stored.
	Upgrade       *Upgrade `json:"-"`
	BeforeUpgrade uint64   `json:"-"`

	// revoked is guarded by the Preparer's mu.
	revoked Revoked
}

// Timeline is the one on which the log ends.
func (r *Result) Timeline() uint32 { return r.Branches[len(r.Branches)-1].Timeline }

// Message describes it for an agent. That of nil is nil.
func (r *Result) Message() *api.Prepared {
	if r == nil {
		return nil
	}
	return &api.Prepared{
		Point: &api.RestorePoint{UnixMicros: r.Point, BeforeUpgrade: r.BeforeUpgrade}, Upgraded: r.Upgrade != nil,
		Index: uint64(r.End), LastCommitUnixMicros: r.LastCommit, LastRestore: Last(r.Cluster.Lineage.Restores).Term,
		Branch: fmt.Sprintf("timeline %d of cluster %d", r.Timeline(), r.Cluster.System),
	}
}

// Replica is what a Preparer asks of the engine.
type Replica interface {
	Cluster() Cluster
	// Line returns the timelines of its log, oldest first.
	Line() []Branch
	// Breaks returns those of the newest record that it knows.
	Breaks() []*api.Break
	// Promotion returns where its log has the promotion of a term, if it has that.
	Promotion(term uint64) (at wal.LSN, found bool)
	// TermsBefore returns the terms in which a timeline of its log may have been cut off from its parent, if it has both.
	TermsBefore(timeline uint32) (first, last uint64, found bool)
	// Settings returns the operator's, each as name=value.
	Settings() []string
	// Archive returns once the archive has a transaction that is later than the call. It fails unless the replica leads.
	Archive(ctx context.Context) error
	// Accept makes data in the replica's home a standby that takes all its WAL from a log.
	Accept(ctx context.Context, data string, system uint64, log *wal.Log) error
}

// Options configure a Preparer.
type Options struct {
	Replica Replica
	// Home is the replica's, and Programs the directory of PostgreSQL's programs, if one is named.
	Home     *server.Home
	Programs string
	// Dir is the Preparer's own home within that, so that neither's server is taken for a leftover of the other's.
	Dir string
	// ReadsLogins has a result list its logins, if the replica has data to compare them with.
	ReadsLogins bool
	// TurnFile is shared by the host's replicas. With none, the work waits for no turn.
	TurnFile  string
	FreeSpace func(dir string) (uint64, error)
	Log       *slog.Logger
}

// Preparer takes the steps of a restore that leave a replica's present data as it is.
type Preparer struct {
	opts Options
	// stepping guards the jobs, and is held to take the result.
	stepping             sync.Mutex
	archiving, preparing *Job

	// mu guards the result, and is never held across I/O.
	mu     sync.Mutex
	result *Result
}

// Open takes up what an earlier run prepared, and deletes what one left unfinished.
func Open(life context.Context, opts Options) *Preparer {
	p := &Preparer{opts: opts, result: new(Result)}
	content, err := opts.Home.ReadFile(filepath.Join(opts.Dir, resultFile))
	if err != nil || sealed.Decode("the prepared restore", content, p.result) != nil {
		p.result = nil
	}
	if left, _ := opts.Home.Exists(opts.Dir); left && p.result == nil {
		p.preparing = Begin(life, nil, "deleting an unfinished restore", func(context.Context, *Job) error { return p.discard() })
	}
	return p
}

// Close waits for the jobs, and keeps any result.
func (p *Preparer) Close() {
	p.stepping.Lock()
	defer p.stepping.Unlock()
	p.archiving.Stop()
	p.preparing.Stop()
}

func (p *Preparer) locked(use func()) {
	p.mu.Lock()
	defer p.mu.Unlock()
	use()
}

// Result describes the prepared data, or is nil if there is none. It does not wait.
func (p *Preparer) Result() (result *Result) {
	p.locked(func() { result = p.result })
	return result
}

// Step begins what a request asks for, unless that has been begun, and says how it stands. The work lasts no longer than life.
func (p *Preparer) Step(life context.Context, request *api.RestoreStepRequest) (_ *api.Preparation, err error) {
	p.stepping.Lock()
	defer p.stepping.Unlock()
	switch request.GetStep() {
	case api.RestoreStep_RESTORE_STEP_ASK:
	case api.RestoreStep_RESTORE_STEP_ARCHIVE:
		if _, err := p.plan(request); err != nil {
			return nil, err
		}
		if !p.archiving.Serves(request.GetId()) {
			p.archiving.Stop()
			archive := func(ctx context.Context, _ *Job) error { return p.opts.Replica.Archive(ctx) }
			p.archiving = Begin(life, request, "archiving its last WAL", archive)
		}
		return p.report(p.archiving), nil
	case api.RestoreStep_RESTORE_STEP_PREPARE:
		err = p.prepare(life, request)
	case api.RestoreStep_RESTORE_STEP_CANCEL:
		p.preparing.Stop()
		p.preparing, err = nil, p.discard()
	default:
		err = api.Refuse(api.Code_CODE_INVALID, "this replica does not know that step of a restore")
	}
	return p.report(p.preparing), err
}

func (p *Preparer) plan(request *api.RestoreStepRequest) (*backupplan.Shard, error) {
	plan, err := backupplan.Needed(slices.Concat(p.opts.Replica.Settings(), request.GetDeclaration().GetSettings()))
	if err != nil {
		return nil, api.Refuse(api.Code_CODE_INVALID, "%v", err)
	}
	return plan, nil
}

func (p *Preparer) report(j *Job) *api.Preparation {
	report := j.Report()
	if report.GetWork() != nil {
		return report
	}
	result := p.Result()
	report.Prepared, report.Lineage, report.NowUnixMicros = result.Message(), p.bequest(result).Encode(), time.Now().UnixMicro()
	return report
}

// prepare keeps the work of an earlier request for the same time, since the past does not change. The end of the archive does.
func (p *Preparer) prepare(life context.Context, request *api.RestoreStepRequest) error {
	point, last := request.GetPoint(), p.preparing
	underWay := last.Running() && last.point.GetUnixMicros() == point.GetUnixMicros()
	var ready bool
	p.locked(func() { ready = p.result != nil && p.result.Point == point.GetUnixMicros() })
	if last.Serves(request.GetId()) {
		return nil
	}
	if (underWay || ready) && !point.Latest() {
		if last != nil {
			last.id = request.GetId()
		}
		return nil
	}
	plan, err := p.plan(request)
	if err != nil {
		return err
	}
	last.Stop()
	var earlier *Result
	p.locked(func() { earlier, p.result = p.result, nil })
	p.preparing = Begin(life, request, "reading the repository", func(ctx context.Context, j *Job) error {
		if point.Latest() && earlier != nil && p.stillLatest(ctx, plan, j, earlier) {
			p.locked(func() { p.result = earlier })
			return nil
		}
		err := p.recover(ctx, plan, j)
		if err != nil {
			p.opts.Log.Warn("a restore could not be prepared", "to", point.Words(), "error", err)
			return errors.Join(err, p.discard())
		}
		p.opts.Log.Info("a restore is prepared", "to", point.Words())
		return nil
	})
	return nil
}

// newRecovery opens the Preparer's own home, which the caller closes.
func (p *Preparer) newRecovery(plan *backupplan.Shard, j *Job) (*recovery, error) {
	home, err := server.OpenHome(p.opts.Home.Path(p.opts.Dir), p.opts.Programs)
	if err != nil {
		return nil, err
	}
	home.ConfineLike(p.opts.Home.Launcher)
	repo := pgbackrest.Repository{Home: home, Plan: plan, Data: resultData, Progress: &j.Progress}
	breaks := locate(p.opts.Replica.Breaks(), p.opts.Replica.Promotion)
	return &recovery{opts: p.opts, home: home, repo: repo, point: j.point, breaks: breaks, past: j.past}, nil
}

// stillLatest reports whether data that was prepared up to the end of the archive is known to reach that still.
func (p *Preparer) stillLatest(ctx context.Context, plan *backupplan.Shard, j *Job, earlier *Result) bool {
	r, err := p.newRecovery(plan, j)
	if err != nil {
		return false
	}
	defer r.home.Close()
	return r.endsAsBefore(ctx, earlier)
}

func (p *Preparer) recover(ctx context.Context, plan *backupplan.Shard, j *Job) error {
	if err := p.discard(); err != nil {
		return err
	}
	r, err := p.newRecovery(plan, j)
	if err != nil {
		return err
	}
	defer r.home.Close()
	result, err := r.run(ctx)
	if err == nil {
		err = r.home.Put(resultFile, sealed.Encode(result))
	}
	if err == nil {
		p.locked(func() { p.result = result })
	}
	return err
}

// discard deletes the description first, so that a crash leaves none beside half the data.
func (p *Preparer) discard() error {
	if err := p.forget(); err != nil {
		return err
	}
	return p.opts.Home.RemoveAll(p.opts.Dir)
}

func (p *Preparer) forget() error {
	p.locked(func() { p.result = nil })
	name := filepath.Join(p.opts.Dir, resultFile)
	if described, err := p.opts.Home.Exists(name); !described {
		return err
	}
	return errors.Join(p.opts.Home.Remove(name), p.opts.Home.Sync(p.opts.Dir))
}

// NotPrepared refuses an order to put data in place.
func NotPrepared() error {
	return api.Refuse(api.Code_CODE_INVALID, "this replica has not prepared that data")
}

// Take passes use the prepared data and its name in the replica's home, if that is the data which is wanted. It is then prepared no longer.
func (p *Preparer) Take(wanted *api.Prepared, use func(result *Result, dir string) error) error {
	p.stepping.Lock()
	defer p.stepping.Unlock()
	result := p.Result()
	if result == nil || !result.Message().Same(wanted) {
		return NotPrepared()
	}
	p.preparing.Stop()
	p.preparing = nil
	if err := p.forget(); err != nil {
		return err
	}
	return errors.Join(use(result, filepath.Join(p.opts.Dir, resultDir)), p.discard())
}
