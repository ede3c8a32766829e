package mysql

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"cellmend/internal/child"
	"cellmend/internal/cpu"
	"cellmend/internal/mysql/compare"
	"cellmend/internal/mysql/home"
	"cellmend/internal/mysql/pages"
	"cellmend/internal/mysql/port"
	"cellmend/internal/mysql/replay"
	"cellmend/internal/mysql/screen"
	"cellmend/internal/mysql/server"
	"cellmend/internal/mysql/stream"
	"cellmend/internal/mysql/txlog"
	"cellmend/internal/sched"
)

// bell wakes one goroutine. Rings that come before it looks count as one.
type bell chan struct{}

func newBell() bell { return make(bell, 1) }

func (b bell) ring() { sched.Nudge(b) }

// await reports whether it rang before ctx ended.
func (b bell) await(ctx context.Context) bool {
	select {
	case <-b:
		return true
	case <-ctx.Done():
		return false
	}
}

// run is one run of the server, from its first answer. It begins as a follower, and may be promoted once.
type run struct {
	e       *Engine
	log     *txlog.Log
	process *server.Process
	marks   *pages.Keeper
	source  *stream.Source
	screen  *screen.Screen
	writer  *server.Writer
	checker *compare.Checker
	crowd   *child.Crowd
	spills  child.Spills
	// counters are those that it is to go on from, if it is promoted.
	counters server.Counters
	// branches are those that are stored. Once it follows, only its trimming uses them.
	branches replay.Branches
	// checked is as home.Dir.TakeChecked had it before the start.
	checked bool
	// ctx ends with the run, for the cause that is given to end. The helpers are waited for.
	ctx     context.Context
	end     context.CancelCauseFunc
	helpers sync.WaitGroup
	// These wake its watcher, its trimming, its marking of pages, its search for what to alert about, and its reading of definitions.
	wake, trimDue, marksDue, auditDue, surveyDue bell
	// carried counts the bytes that have gone into its binlog since it was last trimmed.
	carried atomic.Int64
	// checking counts the claims that are being tested, for which its applier waits.
	checking atomic.Int32
	// cloning is held during a clone, since a server makes one at a time.
	cloning chan struct{}

	// The engine's mu guards the rest.
	reading
	// reached is the index of the last transaction that it is known to have committed, and fed that of the last entry that it was given.
	reached, fed uint64
	// feeding counts the stretches that it is being given. What it computes from one is checked only at the end, which a promotion awaits.
	feeding int
	// resumeAt is as far as an earlier run may have got.
	resumeAt uint64
	// promoted is set as its promotion begins, and intake once its binlog is being read.
	promoted bool
	intake   *intake
	// service is nil until a client comes, and again once stopService has been called.
	service     *port.Service
	stopService context.CancelFunc
	// handing is that of the latest planned move, unless that has been given up.
	handing *handing
	// writable says that its promotion is complete.
	writable bool
	// mendOrdered says that its watcher is to put its settings right.
	mendOrdered bool
	alerts      []string
}

func newRun(ctx context.Context, e *Engine, log *txlog.Log, process *server.Process, marks *pages.Keeper) *run {
	r := &run{e: e, log: log, process: process, marks: marks, cloning: make(chan struct{}, 1)}
	r.wake, r.trimDue, r.marksDue, r.auditDue, r.surveyDue = newBell(), newBell(), newBell(), newBell(), newBell()
	r.crowd = child.NewCrowd(process)
	r.crowd.Weigh = cpu.WeighThread
	r.ctx, r.end = context.WithCancelCause(ctx)
	return r
}

// serve returns why the run has ended, once the server and all that worked with it have gone.
func (r *run) serve() error {
	defer r.process.Close()
	r.end(r.followAndWatch())
	why := context.Cause(r.ctx)
	r.e.set(func() { r.e.run = nil })
	// A connection breaks a moment before the exit that broke it is known, and the server's own words say more.
	const exitShows = 5 * time.Millisecond
	if !errors.Is(why, errYielded) && !errors.Is(why, server.ErrDamaged) {
		select {
		case <-r.process.Exited():
			why = r.process.LastWords()
		case <-time.After(exitShows):
		}
	}
	r.process.Kill()
	r.helpers.Wait()
	if r.screen != nil {
		r.screen.Close()
	}
	if r.writer != nil {
		r.writer.Close()
	}
	if r.checker != nil {
		r.checker.Close()
	}
	return why
}

// starting runs a step of the start. None waits for a client or a quorum, so only a server that hangs stands still for so long.
func (r *run) starting(step func(ctx context.Context, advanced func()) error) error {
	ctx, cancel := context.WithCancelCause(r.ctx)
	defer cancel(nil)
	limit := time.AfterFunc(r.e.t.Start(), func() { cancel(context.DeadlineExceeded) })
	defer limit.Stop()
	err := step(ctx, func() { limit.Reset(r.e.t.Start()); r.e.steps.Add(1) })
	if errors.Is(err, context.Canceled) {
		err = errors.Join(err, context.Cause(ctx))
	}
	return err
}

func (r *run) follow(ctx context.Context, advanced func()) (err error) {
	openFiles, err := r.process.OpenFiles(ctx)
	if err != nil {
		return err
	}
	if err := r.marks.Recovered(pages.Server{PID: r.process.PID(), OpenFiles: openFiles}); err != nil {
		return err
	}
	if r.screen, err = screen.Open(ctx, r.process.Session); err != nil {
		return err
	}
	if r.writer, err = r.process.NewWriter(); err != nil {
		return err
	}
	if r.checker, err = compare.NewChecker(r.process.Session); err != nil {
		return err
	}
	if r.branches, err = replay.LoadBranches(r.e.note(home.CurrentBranches), r.log); err != nil {
		return err
	}
	if err := r.forgetLostBranches(ctx, advanced); err != nil {
		return err
	}
	_ = r.e.home.SetChecked() // Without it the next start only takes longer.
	if r.reached, r.source, err = replay.Attach(ctx, r.process, r.log, r.branches); err != nil {
		return err
	}
	if err = r.passOver(ctx); err != nil {
		r.source.Close()
	}
	return err
}

func (r *run) followAndWatch() error {
	r.helpers.Go(func() {
		if err := r.process.ServeDoor(r.ctx); err != nil {
			r.e.opts.Log.Warn("root can't log in as the guard until the server's next start", "error", err)
		}
	})
	if err := r.starting(r.follow); err != nil {
		return err
	}
	r.resumeAt = r.log.State().End.Index
	r.helpers.Go(func() { r.source.Serve(r.ctx, r.feed) })
	r.helpers.Go(func() { r.crowd.Run(r.ctx) })
	r.helpers.Go(r.keepTrimming)
	r.helpers.Go(r.keepAuditing)
	r.helpers.Go(r.keepSurveying)
	r.helpers.Go(r.keepMarking)
	r.helpers.Go(r.keepVerifying)
	r.helpers.Go(r.keepScrubbing)
	r.helpers.Go(r.keepSpillsInBounds)
	r.marksDue.ring()
	r.trimDue.ring()
	return (&watcher{run: r}).watch()
}

func (r *run) forgetLostBranches(ctx context.Context, advanced func()) error {
	lost, err := r.branches.Lost(ctx, r.process, r.log, r.checked, advanced)
	if err != nil || len(lost) == 0 {
		return err
	}
	r.e.opts.Log.Warn("the server's recovery has rolled back prepared XA transactions, which are prepared again", "gtids", lost)
	// The mark stays if the guard is killed halfway.
	unfinished := fmt.Errorf("%w: it was stopped while its GTIDs were being corrected", server.ErrDamaged)
	if err := r.e.home.SetDamage(unfinished.Error()); err != nil {
		return errors.Join(err, r.e.home.SetDamage(""))
	}
	if err := r.process.Forget(ctx, lost); err != nil {
		return fmt.Errorf("%w: %w", unfinished, err)
	}
	return r.e.home.SetDamage("")
}

// carry notes that some bytes have gone into the server's binlog.
func (r *run) carry(bytes int) {
	r.e.steps.Add(1)
	r.marksDue.ring()
	if r.carried.Add(int64(bytes)) >= r.e.opts.SegmentBytes {
		r.carried.Store(0)
		r.trimDue.ring()
	}
}

// applied is the index up to which the server has nothing left to apply. The caller holds mu.
func (r *run) applied() uint64 { return r.log.State().PastMarkers(r.reached) }
