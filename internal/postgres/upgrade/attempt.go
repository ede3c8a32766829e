package upgrade

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"cellmend/api"
	"cellmend/internal/postgres/archive"
	"cellmend/internal/postgres/pgbackrest"
	"cellmend/internal/postgres/restore"
	"cellmend/internal/postgres/server"
	"cellmend/internal/sched"
)

// An attempt looks every poll at what it waits for, and every watchPoll at whether it may go on.
const poll, watchPoll = 5 * time.Millisecond, 250 * time.Millisecond

var errMoved = errors.New("the shard's primary changed meanwhile")

// attempt is one copy's way from the present data to the upgraded.
type attempt struct {
	opts      Options
	from, to  int
	rehearsal bool

	// run fills in the next five, before the copy is staged.
	home     *server.Home
	progress *pgbackrest.Progress
	// first is the log as it was at the start.
	first archive.Log
	// superuser is the role that the cluster was made with.
	superuser string
	originals originals

	// files is held to use the attempt's files from another goroutine, and to delete them.
	files sync.Mutex
	// mu guards the state, and is never held across I/O.
	mu    sync.Mutex
	state state
}

// state is what an attempt shares with those who ask about it.
type state struct {
	asked time.Time
	// staged says that the copy has caught up with the log, and waits for an order. That is zero until it comes.
	staged bool
	order  Order
	// closed is nil until this replica, as the primary, has completed the archive.
	closed *closure
	// catalogBytes is the size of the catalog's file so far, and catalogWhole says that there is no more.
	catalogBytes uint64
	catalogWhole bool
	result       *restore.Result
	// oldLogins are those of the data that the result was made from.
	oldLogins server.Logins
	read      readBack
	took      time.Duration
	notes     []string
}

func newAttempt(opts Options, request *api.RestoreStepRequest) *attempt {
	return &attempt{
		opts: opts, from: opts.Home.Version(opts.Data), to: int(request.GetVersion()),
		rehearsal: request.GetStep() == api.RestoreStep_RESTORE_STEP_REHEARSE, state: state{asked: time.Now()},
	}
}

func (a *attempt) update(change func(*state)) {
	a.mu.Lock()
	defer a.mu.Unlock()
	change(&a.state)
}

func (a *attempt) look() (now state) {
	a.update(func(s *state) { now = *s })
	return now
}

// note tells the operator something, once.
func (a *attempt) note(text string) {
	a.update(func(s *state) { s.notes = slices.Compact(append(slices.Clone(s.notes), text)) })
}

// give reports whether the order is the attempt's first, or a repeat of that.
func (a *attempt) give(order Order) (taken bool) {
	a.update(func(s *state) {
		s.order = cmp.Or(s.order, order)
		taken = s.order == order
	})
	return taken
}

// awaited reports whether the attempt has an order, and the shard has not gone on without it.
func (a *attempt) awaited() bool {
	order := a.look().order
	return order.Term != 0 && order.End == a.opts.Replica.Log().End
}

// describe adds to the report of its job.
func (a *attempt) describe(report *api.Preparation) {
	a.update(func(s *state) {
		s.asked = time.Now()
		report.Version, report.Notes, report.ConvertMs = uint32(a.from), s.notes, uint64(s.took.Milliseconds())
		if waits := s.staged && s.order == (Order{}); waits || s.result != nil {
			report.Work, report.Prepared = nil, s.result.Message()
		}
	})
	cluster := a.opts.Replica.Cluster()
	report.NowUnixMicros = time.Now().UnixMicro()
	report.Lineage = restore.Bequest{Lineage: cluster.Lineage, Secret: cluster.Secret}.Encode()
}

// log returns the replica's, as long as that goes on from the one that the copy follows, on the same timeline.
func (a *attempt) log() (archive.Log, error) {
	now := a.opts.Replica.Log()
	if now.Files == nil || now.Rewrites != a.first.Rewrites || now.TimelineAt(now.End) != a.first.TimelineAt(a.first.End) {
		return now, errMoved
	}
	return now, nil
}

// run deletes all that it has made before it returns. Unless it is a rehearsal, that is once its result has been taken or given up.
func (a *attempt) run(ctx context.Context, j *restore.Job) (err error) {
	if a.progress, err = &j.Progress, a.opts.discard(); err != nil {
		return err
	}
	if a.home, err = server.OpenHome(a.opts.Home.Path(homeDir), a.opts.Programs); err != nil {
		return err
	}
	a.home.ConfineLike(a.opts.Home.Launcher)
	a.home.UseSecret(a.opts.Replica.Cluster().Secret)
	var watcher sync.WaitGroup
	watched, end := context.WithCancelCause(ctx)
	watcher.Go(func() { end(a.watch(watched)) })
	if err = a.upgrade(watched); err != nil && ctx.Err() == nil {
		err = cmp.Or(context.Cause(watched), err)
		a.opts.Log.Warn("a copy of the data was not upgraded", "to", a.to, "error", err)
	}
	end(nil)
	watcher.Wait()

	a.files.Lock()
	defer a.files.Unlock()
	a.progress.Begin("deleting the copy")
	a.update(func(s *state) { s.staged, s.result = false, nil })
	return errors.Join(err, a.home.Close(), a.opts.discard())
}

// watch returns why the attempt must end.
func (a *attempt) watch(ctx context.Context) (err error) {
	for err == nil && sched.Rest(ctx, watchPoll) {
		if err = a.checkRoom(0); time.Since(a.look().asked) > lapse {
			err = errLapsed
		}
	}
	return err
}

func (a *attempt) checkRoom(bytes uint64) error {
	return restore.CheckRoom(a.opts.FreeSpace, a.home, bytes)
}

func (a *attempt) upgrade(ctx context.Context) error {
	defer a.opts.Replica.HoldLog()()
	if err := a.check(ctx); err != nil {
		return err
	}
	start, err := a.copyData(ctx)
	if err != nil {
		return err
	}
	// Only the primary converts.
	if a.first.Leading || a.rehearsal {
		if a.originals, err = a.askOriginals(ctx); err != nil {
			return err
		}
	}
	var kept carried
	var oldLogins server.Logins
	var ordered time.Time
	replay := &replay{attempt: a, fed: a.first.Size.Floor(start)}
	err = a.withServer(ctx, stagedData, replay.hear, func(ctx context.Context) error {
		if err := replay.follow(ctx); err != nil {
			return err
		}
		ordered = time.Now()
		if err := replay.finish(ctx); err != nil {
			return err
		}
		session := a.home.NewSession()
		defer session.Close()
		if oldLogins, err = session.Logins(ctx); err == nil && a.look().order.Source {
			kept, err = a.readyOld(ctx, session)
		}
		return err
	})
	if err != nil {
		return err
	}
	replay.read.redate(replay.read.written(a.home, stagedData))
	if a.look().order.Source {
		err = a.convert(ctx, kept)
	} else {
		err = a.takeCatalog(ctx)
	}
	if err != nil {
		return err
	}
	result, err := a.seal(ctx)
	if a.update(func(s *state) { s.took = time.Since(ordered) }); err != nil || a.rehearsal {
		return err
	}
	a.update(func(s *state) { s.result, s.oldLogins, s.read = result, oldLogins, replay.read })
	<-ctx.Done()
	return ctx.Err()
}

// withServer runs a server on data for as long as use does, and then shuts it down. It passes each line of its log to hear.
func (a *attempt) withServer(ctx context.Context, data string, hear func(string), use func(context.Context) error) error {
	running, end := context.WithCancelCause(ctx)
	defer end(nil)
	ended := make(chan error, 1)
	go func() {
		err := a.home.RunInert(running, data, a.opts.Replica.Settings(), hear)
		end(err)
		ended <- err
	}()
	err := use(running)
	if err == nil {
		err = a.control(ctx, data, "stop")
	}
	if err != nil {
		end(err)
		return cmp.Or(context.Cause(running), <-ended)
	}
	return <-ended
}

// control gives a server an order, and does not wait for it.
func (a *attempt) control(ctx context.Context, data, order string) error {
	return a.home.Run(ctx, nil, "pg_ctl", order, "--no-wait", "--pgdata", a.home.Arg(data))
}

// until polls a test until it passes or fails.
func until(ctx context.Context, test func() (bool, error)) error {
	for {
		if done, err := test(); done || err != nil {
			return err
		}
		if !sched.Rest(ctx, poll) {
			return context.Cause(ctx)
		}
	}
}
