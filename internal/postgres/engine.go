package postgres

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"cellmend/api"
	"cellmend/internal/child"
	"cellmend/internal/disk"
	"cellmend/internal/engine"
	"cellmend/internal/freshness"
	"cellmend/internal/pki"
	"cellmend/internal/postgres/access"
	"cellmend/internal/postgres/adopt"
	"cellmend/internal/postgres/archive"
	"cellmend/internal/postgres/collation"
	"cellmend/internal/postgres/commitgate"
	"cellmend/internal/postgres/enclosure"
	"cellmend/internal/postgres/integrity"
	"cellmend/internal/postgres/objects"
	"cellmend/internal/postgres/port"
	"cellmend/internal/postgres/rebuild"
	"cellmend/internal/postgres/room"
	"cellmend/internal/postgres/sealed"
	"cellmend/internal/postgres/sequences"
	"cellmend/internal/postgres/server"
	"cellmend/internal/postgres/settings"
	"cellmend/internal/postgres/slots"
	"cellmend/internal/postgres/supervisor"
	"cellmend/internal/postgres/unlogged"
	"cellmend/internal/postgres/wal"
	"cellmend/internal/sched"
	"cellmend/internal/timing"
)

// The layout of the home. A replica's data is one directory, so that a whole
// copy can take its place in one rename.
const (
	homeDir  = adopt.HomeDir
	current  = adopt.Current
	incoming = "incoming"
	adopted  = adopt.Adopted
	// Within each of those three:
	ledgerFile = "ledger"
	logDir     = "log"
	dataDir    = adopt.DataDir

	currentData  = current + "/" + dataDir
	serverWALDir = currentData + "/pg_wal"
	standbyFile  = "standby.signal"
)

// DefaultKeepLog is how much log is kept for followers that fall behind.
const DefaultKeepLog = 1 << 30

// maxBacklog is as much WAL as a server replays in a few tenths of a second.
const maxBacklog = 64 << 20

// Options configure an Engine.
type Options struct {
	Sched *sched.Real
	// Stepper is nil, unless a test is to hold and step the routine checks.
	Stepper *sched.Stepper
	// Dir is the replica's data directory.
	Dir string
	// HostDir is shared by the replicas of the host. It is Dir if it is empty.
	HostDir string
	// AbandonedDir, if set, is an earlier Dir. A whole copy takes from it the blocks that match its source's, and changes nothing there.
	AbandonedDir string
	// Shard names the fleet and the shard. Data that another has opened is not taken up.
	Shard string
	// Disk holds Dir, and FreeSpace says how much room is left in a directory of it.
	Disk      disk.FS
	FreeSpace func(dir string) (uint64, error)
	// Programs is the directory of PostgreSQL's programs.
	Programs string
	// FoundPrograms is what server.FindPrograms gave, if Programs is empty and it has been called.
	FoundPrograms string
	// Keeper is as in server.Hooks.
	Keeper []string
	// Walls, if set, confine the server.
	Walls *enclosure.Planner
	// PasswordFile is as in server.Hooks.
	PasswordFile string
	// Password is given to a new cluster's superuser.
	Password string
	// Settings are the operator's, each name=value.
	Settings []string
	// Timing is the default policy if it is zero.
	Timing timing.Policy
	// KeepLog is in bytes.
	KeepLog uint64
	// Creds are the host's.
	Creds *pki.Credentials
	Log   *slog.Logger
	// ServerLog takes the server's own log.
	ServerLog io.Writer
	// Logins may be nil.
	Logins port.LoginWatcher
}

// Engine implements engine.Engine.
type Engine struct {
	t              timing.Engine
	opts           Options
	gate           engine.Gate
	home           *server.Home
	front          *port.Port
	session        *server.Session
	files          *integrity.Checker
	rebuilder      *rebuild.Rebuilder
	archive        *archive.Archive
	backups        *backupKeeper
	objects        *objects.Keeper
	access         *access.Keeper
	settings       *settings.Keeper
	commitDefaults *settings.CommitDefaults
	unlogged       *unlogged.Keeper
	slots          *slots.Keeper
	room           room.Keeper
	spills         room.Spills
	freshness      *freshness.Judge
	commits        *commitgate.Gate
	collation      *collation.Checker
	// sequences is the pass of the latest promotion, or nil.
	sequences atomic.Pointer[sequences.Pass]
	logins    *loginSteps
	pulse     child.Pulse
	// appendTold is when the guard last looked at the state after an append. The turn guards it.
	appendTold time.Time
	// guarded is set by Serve. Until then the guard is still opening.
	guarded atomic.Bool
	// life ends at Close.
	life  context.Context
	close context.CancelFunc

	// changing is held to start or stop the server, or to change its role.
	changing    sync.Mutex
	supervision task
	leadership  task
	// recovery restarts a primary's server. It starts the other two without that lock, so whoever stops them stops it first.
	recovery task
	// saving is held to change the ledger or the start of the log.
	saving sync.Mutex

	// mu guards the rest, and is never held across I/O.
	mu      sync.Mutex
	waiters sched.Waiters
	// ledger and log are nil while the replica is empty or damaged.
	ledger *ledger
	log    *wal.Log
	// adoption is set while an empty replica is to start from a server's data. It changes only under changing.
	adoption *adopt.Plan
	// adoptedPrimary says that the present data was a plain primary's until it was adopted.
	adoptedPrimary bool
	// end is the last record in the log. Only a primary's can be past what is durable.
	end, commit wal.LSN
	terms       knownTerms
	// replayLimit bounds what the server's data may reflect. It is fed no further.
	replayLimit wal.LSN
	readers     readers
	// rewrites counts the cuts and copies, which void a read that they overlap.
	rewrites int
	// holds counts the copies and cuts under way, during which nothing is sealed or trimmed.
	holds int
	disk  api.Disk
	// busySince is when an append to the log began.
	busySince time.Time
	dataBytes uint64
	alerts    []string
	starts    supervisor.Starts
	// steps is the count that recovered returns.
	steps  uint64
	wanted *api.Settings
	// leading runs from the start of Lead to Yield.
	leading bool
	stage   termStage
	restart restartState
	// opened is that of engine.State.
	opened   uint64
	relaying relaying
	server   serverState
	news     news
}

// Open opens the data in opts.Dir, and starts its server as a standby whatever
// it was before. It needs the turn.
func Open(opts Options, gate engine.Gate) (*Engine, error) {
	e := &Engine{opts: opts, t: cmp.Or(opts.Timing, timing.Default()).Engine(), gate: gate, wanted: &api.Settings{Fetch: true, Apply: true, Ack: true, ReadOnly: true}}
	e.readers.period = e.t.Reader()
	e.freshness = freshness.NewJudge(standby{e})
	e.logins = newLoginSteps(e)
	e.front = port.New(timedPort{portReplica{e: e}}, portTLS(opts.Creds, func() bool { return e.home.AsksForCertificates() }))
	e.front.MayAskNoPassword = func() bool { return e.home.MayAskNoPassword() }
	e.front.WatchLogins = e.logins.counting(newsroom{e}.watchLogin)
	e.front.OnRevoked = opts.Creds.OnRevoked
	e.front.Door = portReplica{e: e}.newDoor()
	e.front.Pools.ShowHolders, e.front.Pools.Log = e.showHolders, opts.Log
	e.front.Pools.AwaitChanges = func(ctx context.Context) error { return e.commits.LogChanges(ctx) }
	e.front.Usher, e.front.Moves.Log = moves{e}, opts.Log
	e.life, e.close = context.WithCancel(context.Background())
	var err error
	opts.Sched.Outside(func() {
		if e.home, err = server.OpenHome(filepath.Join(opts.Dir, homeDir), opts.Programs); err != nil {
			return
		}
		e.home.Lull.Stepper = opts.Stepper
		e.home.BeginWith(opts.FoundPrograms)
		if err = e.confine(); err != nil {
			return
		}
		e.home.DiskStalled, e.home.PasswordFile = e.pulse.Overdue, opts.PasswordFile
		e.session, e.home.AllowsPolls = e.home.NewSession(), e.allowsPolls
		e.files, e.access, e.slots = newChecker(e), newAccessKeeper(e), newSlotKeeper(e)
		e.commits, e.collation = newCommitGate(e), collation.NewChecker(e.home, e.session)
		e.archive = archive.New(archivedReplica{e}, e.home, currentData, e.session, opts.Log)
		e.home.QueueForArchive, e.home.ClearArchiving, e.home.Keeper = e.archive.Enqueue, e.archive.Clear, opts.Keeper
		e.changing.Lock()
		defer e.changing.Unlock()
		if err = e.openSettings(); err == nil {
			e.rebuilder, e.backups = newRebuilder(e), newBackupKeeper(e)
			err = e.load(func() error { return nil })
		}
		if err != nil {
			err = errors.Join(err, e.home.Close())
		}
	})
	if err != nil {
		return nil, err
	}
	return e, nil
}

// load takes up the current data, once replace has put that in place or failed to. The caller holds changing, and no server runs.
func (e *Engine) load(replace func() error) error {
	// The old data's ledger and losses must not be written over the new one's.
	release := e.files.HoldLosses()
	e.saving.Lock()
	unreplaced := replace()
	err := e.takeUp()
	e.saving.Unlock()
	release()
	if book := e.look().ledger; err == nil && book != nil {
		e.home.UseSecret(book.Secret)
		e.slots.Review()
		if book.Shard != e.opts.Shard {
			_ = e.amend(func(l *ledger) { l.Shard = e.opts.Shard }) // the next start tries again
		}
		if err = e.checkSync(e.standBy()); lostWrites(err) {
			err = nil // damage is no error: it shows in State
		}
	}
	return errors.Join(unreplaced, err)
}

// takeUp reads the current ledger and log. The caller holds saving.
func (e *Engine) takeUp() error {
	book, log, err := e.read(current)
	err = e.checkSync(err)
	disk := api.Disk_DISK_OK
	switch _, missing := e.home.Stat(current); {
	case missing != nil:
		if err := (founder{e}).expectAdoption(); err != nil {
			return err
		}
	case errors.Is(err, sealed.ErrDamaged) || errors.Is(err, errMarkedDamaged) || errors.Is(err, errForeign) || lostWrites(err) ||
		errors.Is(err, wal.ErrInvalid) || errors.Is(err, os.ErrNotExist):
		e.opts.Log.Error("the log is damaged", "error", err)
		disk = api.Disk_DISK_DAMAGED
	case err != nil:
		return err
	}
	if err := e.files.Load(book != nil && book.HasLosses); err != nil && book != nil {
		log.Release()
		return err
	}
	plan, _ := adopt.ReadPlan(e.home, current) // a damaged plan must not keep sound data from starting
	e.releaseLog()
	e.set(func() {
		e.adoptedPrimary = book != nil && plan != nil && !plan.Standby
		e.ledger, e.log, e.disk, e.end, e.commit = book, log, disk, 0, 0
		e.relaying = relaying{}
		e.slots.Reset(nil)
		e.rewrites, e.starts.Failed = e.rewrites+1, 0
		e.rebuilder.ForgetFailure()
		if book != nil {
			e.slots.Reset(book.Slots)
			e.end, e.adoption = log.End(), nil
			e.archive.SetMark(book.Archived)
		}
		e.replayLimit = e.end // how much an earlier run was fed is not recorded
	})
	return nil
}

func (e *Engine) releaseLog() {
	if log := e.look().log; log != nil {
		log.Release()
	}
}

func (e *Engine) read(dir string) (*ledger, *wal.Log, error) {
	if _, err := e.home.Stat(filepath.Join(dir, damageFile)); err == nil {
		return nil, nil, errMarkedDamaged
	}
	book, err := readLedger(e.home, dir)
	if err != nil {
		return nil, nil, err
	}
	if book.Shard != "" && book.Shard != e.opts.Shard {
		return nil, nil, fmt.Errorf("the ledger names %s: %w", book.Shard, errForeign)
	}
	log, err := wal.Open(e.home.Path(filepath.Join(dir, logDir)), book.SegmentSize, book.Sealed)
	if err != nil {
		return nil, nil, err
	}
	return book, log, nil
}

// Serve runs the database port and the engine's upkeep until ctx ends, or the
// data directory is taken away.
func (e *Engine) Serve(ctx context.Context, listener net.Listener) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	if port, ok := listener.Addr().(*net.TCPAddr); ok {
		e.home.ServeAt(port)
	}
	e.guarded.Store(true)
	e.announce(func() {})
	var judging task
	judging.start(ctx, e.freshness.Run)
	defer judging.stop()
	served := make(chan error, 1)
	go func() { served <- e.front.Serve(ctx, listener) }()
	err := housekeeper{e}.keepHouse(ctx)
	cancel()
	return errors.Join(err, <-served)
}

// Close stops the server with no checkpoint, as a crash would, unless it is a primary with unlogged tables.
func (e *Engine) Close() error {
	e.saveUnlogged()
	e.close()
	e.changing.Lock()
	defer e.changing.Unlock()
	e.recovery.stop()
	e.leadership.stop()
	e.supervision.stop()
	e.backups.close()
	e.session.Close()
	e.releaseLog()
	return e.home.Close()
}

// set changes the fields under mu, tells the commit gate, and ends the waits that the change satisfies.
func (e *Engine) set(change func()) {
	e.mu.Lock()
	defer e.mu.Unlock()
	change()
	e.commits.Observe(gatedReplica{e}.gatedLog())
	newsroom{e}.observe()
	e.waiters.Review()
}

// get reads the fields under mu.
func (e *Engine) get(read func()) {
	e.mu.Lock()
	defer e.mu.Unlock()
	read()
}

// announce is set, for a change that the guard did not ask for.
func (e *Engine) announce(change func()) {
	e.set(change)
	if e.guarded.Load() {
		_ = e.opts.Sched.Enter(e.gate.Changed) // a guard that has stopped needs no news
	}
}

// await waits for a condition, which is tested under mu.
func (e *Engine) await(ctx context.Context, done func() bool) error {
	return e.waiters.Await(ctx, &e.mu, done)
}

// outside does a guard's request without the turn, and notes a full or damaged disk.
func (e *Engine) outside(work func() error) error {
	err := e.quietlyOutside(work)
	e.gate.Changed()
	return err
}

// quietlyOutside is outside, but leaves it to the caller to tell the guard.
func (e *Engine) quietlyOutside(work func() error) (err error) {
	e.opts.Sched.Outside(func() { err = e.checkSync(work()) })
	if errors.Is(err, syscall.ENOSPC) {
		e.set(func() { e.disk = max(e.disk, api.Disk_DISK_FULL) })
	}
	return err
}

// change is outside, for work that starts or stops the server.
func (e *Engine) change(what string, work func() error) error {
	return e.outside(func() error {
		e.changing.Lock()
		defer e.changing.Unlock()
		err := e.life.Err()
		if err == nil {
			err = work()
		}
		if err != nil {
			return fmt.Errorf("%s: %w", what, err)
		}
		return nil
	})
}

// task is a goroutine that its owner can stop and wait for.
type task struct {
	cancel context.CancelFunc
	done   sync.WaitGroup
}

func (t *task) start(ctx context.Context, runs ...func(context.Context)) {
	ctx, t.cancel = context.WithCancel(ctx)
	for _, run := range runs {
		t.done.Go(func() { run(ctx) })
	}
}

func (t *task) stop() {
	if t.cancel != nil {
		t.cancel()
	}
	t.done.Wait()
}
