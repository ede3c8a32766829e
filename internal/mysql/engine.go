package mysql

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"cellmend/api"
	"cellmend/internal/child"
	"cellmend/internal/disk"
	"cellmend/internal/engine"
	"cellmend/internal/mysql/brake"
	"cellmend/internal/mysql/home"
	"cellmend/internal/mysql/pages"
	"cellmend/internal/mysql/port"
	"cellmend/internal/mysql/server"
	"cellmend/internal/mysql/settings"
	"cellmend/internal/mysql/txlog"
	"cellmend/internal/password"
	"cellmend/internal/readgate"
	"cellmend/internal/sched"
	"cellmend/internal/timing"
)

// DefaultKeepLog is how much log is kept for followers that fall behind.
const DefaultKeepLog = 1 << 30

const defaultClaimDelay = 20 * time.Millisecond

// Options configure an Engine.
type Options struct {
	Sched *sched.Real
	// Dir is the replica's data directory, and Disk holds it.
	Dir  string
	Disk disk.FS
	// AbandonedDir, if set, is an earlier Dir. A whole copy takes from it the blocks that match its source's, and changes nothing there.
	AbandonedDir string
	// Shard names the fleet and the shard. Data that another has opened is not taken up.
	Shard   string
	Program server.Program
	// Password is given to a new database's administrator.
	Password password.SHA2
	// Settings are the operator's, each name=value.
	Settings []string
	// KeepLog and SegmentBytes are sizes of the log. The second has a default.
	KeepLog      uint64
	SegmentBytes int64
	// MaxStaleness is how old the rows that a follower shows may be, or 0 for no bound.
	MaxStaleness time.Duration
	// ClaimDelay is how long a primary lets DDL gather before it describes the tables to its followers. It has a default.
	ClaimDelay time.Duration
	// Booted says when the machine was started. It has a default.
	Booted func() time.Time
	// FreeSpace says how much room a directory's disk has for temporary files. It has a default.
	FreeSpace func(dir string) (uint64, error)
	// TLS is that of the database port.
	TLS *tls.Config
	Log *slog.Logger
}

// Engine implements engine.Engine.
type Engine struct {
	members  engine.Members
	t        timing.Engine
	opts     Options
	gate     engine.Gate
	home     home.Dir
	settings *settings.Keeper
	reads    *readgate.Gate
	door     *port.Port
	pulse    child.Pulse
	brake    brake.Brake
	pacer    brake.Pacer
	// guarded is set by Serve. Until then the guard is still opening.
	guarded atomic.Bool
	// life ends at Close, which waits for the goroutines of copies.
	life   context.Context
	close  context.CancelFunc
	copies sync.WaitGroup

	// changing is held to replace the log, or to start or stop the supervision of the server.
	changing        sync.Mutex
	stopSupervision func()

	// mu guards the rest, and is never held across I/O.
	mu    sync.Mutex
	moved sync.Cond
	// log is nil while the replica is empty or damaged.
	log    *txlog.Log
	commit uint64
	disk   api.Disk
	files  files
	wanted *api.Settings
	term   term
	// run is nil while no server answers. Stop is then why, unless one is starting.
	run  *run
	stop stop
	// steps rises while the server gets on with work that Applied does not show.
	steps atomic.Uint64
}

// files is what is known of the server's data directory.
type files struct {
	bytes uint64
	// flushed is an index up to which InnoDB has everything on disk. The log is never trimmed above it.
	flushed uint64
	// damage is why only a whole copy can put them right, or "".
	damage string
	// accepted says that an operator wants them used, whatever the server logs about them.
	accepted bool
	// waived lets them pass over entries that they can't apply, and passedOver says that they have. Both last until a promotion.
	waived, passedOver bool
	// copying counts the copies that need the log from flushed on, and reading those that need no server to start.
	copying, reading int
}

// Open opens the data in opts.Dir, and starts its server as a follower whatever it was before. It needs the turn.
func Open(opts Options, gate engine.Gate) (*Engine, error) {
	opts.SegmentBytes = cmp.Or(opts.SegmentBytes, txlog.DefaultSegmentBytes)
	opts.ClaimDelay = cmp.Or(opts.ClaimDelay, defaultClaimDelay)
	if opts.FreeSpace == nil {
		opts.FreeSpace = disk.FreeSpace
	}
	if opts.Booted == nil {
		opts.Booted = pages.Booted
	}
	e := &Engine{opts: opts, t: timing.Default().Engine(), gate: gate, home: home.In(opts.Dir), stopSupervision: func() {}}
	e.wanted, e.moved.L = &api.Settings{Fetch: true, Apply: true, Ack: true, ReadOnly: true}, &e.mu
	e.reads, e.door = e.newReadGate(), port.New(opts.TLS, e.admit)
	var err error
	e.life, e.close = context.WithCancel(context.Background())
	opts.Sched.Outside(func() {
		e.settings, err = settings.Open(e.note(home.Declaration), opts.Settings)
		if err = errors.Join(err, e.home.Prepare()); err == nil {
			err = e.load()
		}
	})
	if err != nil {
		e.close()
		return nil, err
	}
	return e, nil
}

func (e *Engine) note(name string) home.Note {
	return home.Note{Sched: e.opts.Sched, Disk: e.opts.Disk, Path: e.home.Path(name)}
}

func (e *Engine) logOptions() txlog.Options {
	return txlog.Options{Owner: e.opts.Shard, SegmentBytes: e.opts.SegmentBytes}
}

// load takes up the current data, if there is any, and starts its server. The caller holds changing, and no server runs.
func (e *Engine) load() error {
	if _, err := os.Stat(e.home.Path(home.Current)); errors.Is(err, os.ErrNotExist) {
		adopted := server.Size(e.home.Path(home.Adopted))
		e.set(func() { e.files.bytes = adopted })
		return nil
	}
	log, err := txlog.Open(e.home.Path(home.CurrentLog), e.logOptions())
	damage, unread := e.home.Damage()
	if err = cmp.Or(err, unread); err != nil && !damagesLog(err) {
		return err
	}
	old, size := e.currentLog(), server.Size(e.home.Path(home.CurrentData))
	e.set(func() {
		e.log, e.commit, e.disk, e.stop = log, 0, api.Disk_DISK_OK, stop{}
		e.files = files{bytes: size, damage: damage, copying: e.files.copying, reading: e.files.reading}
	})
	if old != nil {
		old.Close()
	}
	if e.noteDisk(err) == nil {
		e.supervise(log)
	}
	return nil
}

func damagesLog(err error) bool {
	return errors.Is(err, txlog.ErrDamaged) || errors.Is(err, disk.ErrSyncFailed)
}

// noteDisk learns from an error whether the disk is full or the log damaged, and returns that error.
func (e *Engine) noteDisk(err error) error {
	switch {
	case damagesLog(err):
		var known bool
		if e.set(func() { known, e.disk = e.disk == api.Disk_DISK_DAMAGED, api.Disk_DISK_DAMAGED }); !known {
			e.opts.Log.Error("the log is damaged", "error", err)
		}
	case disk.IsFull(err):
		e.set(func() { e.disk = max(e.disk, api.Disk_DISK_FULL) })
	}
	return err
}

// Serve runs the database port until ctx ends, or the data directory is taken away.
func (e *Engine) Serve(ctx context.Context, listener net.Listener) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	e.guarded.Store(true)
	e.tellGuard()
	served := make(chan error, 1)
	go func() { served <- e.door.Serve(ctx, listener) }()
	var preparing sync.WaitGroup
	defer preparing.Wait()
	preparing.Go(func() {
		// A guard often starts amid a failover, which needs the processors more.
		if e.await(ctx, func() bool { return e.run != nil }) == nil {
			e.door.Prepare()
		}
	})
	err := e.keepPulse(ctx)
	cancel()
	return errors.Join(err, <-served)
}

// Close kills the server.
func (e *Engine) Close() {
	e.close()
	e.changing.Lock()
	defer e.changing.Unlock()
	e.stopSupervision()
	e.copies.Wait()
	if log := e.currentLog(); log != nil {
		log.Close()
	}
}

func (e *Engine) currentLog() (log *txlog.Log) {
	e.get(func() { log = e.log })
	return log
}

// get reads the fields under mu.
func (e *Engine) get(read func()) {
	e.mu.Lock()
	defer e.mu.Unlock()
	read()
}

// set changes the fields under mu, and wakes whatever waits on them.
func (e *Engine) set(change func()) {
	e.get(func() { change(); e.observe() })
	e.moved.Broadcast()
}

// announce is set, for a change that the guard did not ask for.
func (e *Engine) announce(change func()) {
	e.set(change)
	e.tellGuard()
}

func (e *Engine) tellGuard() {
	if e.guarded.Load() {
		_ = e.opts.Sched.Enter(e.gate.Changed) // A guard that has stopped needs no news.
	}
}

// await waits for a condition, which is tested under mu.
func (e *Engine) await(ctx context.Context, done func() bool) error {
	return sched.Await(ctx, &e.moved, done)
}

// outside does a guard's request without the turn.
func (e *Engine) outside(work func() error) (err error) {
	e.opts.Sched.Outside(func() { err = e.noteDisk(work()) })
	e.gate.Changed()
	return err
}

// change is outside, for work that needs changing.
func (e *Engine) change(what string, work func() error) error {
	err := e.outside(func() error {
		e.changing.Lock()
		defer e.changing.Unlock()
		if err := e.life.Err(); err != nil {
			return err
		}
		return work()
	})
	if err != nil {
		return fmt.Errorf("%s: %w", what, err)
	}
	return nil
}
