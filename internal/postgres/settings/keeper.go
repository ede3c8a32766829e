package settings

import (
	"context"
	"errors"
	"io/fs"
	"log/slog"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"cellmend/api"
	"cellmend/internal/postgres/server"
)

// askTimeout bounds a few questions to a server that is well.
const askTimeout = 5 * time.Second

// Snapshot is the state of a replica at one moment.
type Snapshot struct {
	// Process is nil while no server runs. Up says that it has answered a query.
	Process *server.Process
	Up      bool
	// Leading says that the replica is a primary, Serving that it also has a write quorum, and Standby that its server is an open standby.
	Leading, Serving, Standby bool
	// HasData is false while the replica is empty or damaged. Otherwise Secret is its shard's.
	HasData bool
	Secret  string
}

// Replica is what a Keeper asks of the engine.
type Replica interface {
	Snapshot() Snapshot
	// Changed is told that Declared, Fallback or Alerts has a new answer.
	Changed()
	// AwaitQuorum waits until all the WAL that the server has flushed has a write quorum.
	AwaitQuorum(ctx context.Context) error
	// TryLogin says why a new client would get no session.
	TryLogin(ctx context.Context, process *server.Process) error
	// CompareLibraries is given those of the primary's machine and of this one, whenever either may have changed, and once a second while they differ.
	CompareLibraries(ctx context.Context, primary, own Libraries)
}

// Rules is the keeper of the access rules, which the fleet file may declare too.
type Rules interface {
	// Enforce makes a text the replica's pg_hba.conf.
	Enforce(text string) error
	// Objection says what is wrong with the present rules.
	Objection(ctx context.Context) error
}

// UnloggedTables is their keeper, since the consent to them is a setting.
type UnloggedTables interface {
	// Find describes one that the server has, if it has any.
	Find(ctx context.Context) (string, error)
	// UsesConsent says that a primary has the consent, and may have such a table. It does not wait.
	UsesConsent() bool
}

// Options configure a Keeper.
type Options struct {
	Replica  Replica
	Rules    Rules
	Unlogged UnloggedTables
	Home     *server.Home
	// Session is for questions that take no time.
	Session *server.Session
	// Data is the name of the server's data directory in the home.
	Data string
	// Author tells this replica's file of overrides from the others', and from the one that it had before a restore.
	Author func() string
	// Given has the settings from the replica's command line, as name=value.
	Given []string
	// LibraryColumns is SQL for two columns: the fields of this machine's Libraries.
	LibraryColumns string
	Log            *slog.Logger
}

// Keeper looks after the settings of one replica's server.
type Keeper struct {
	opts Options
	home *server.Home
	// overrides is the name of the file that ALTER SYSTEM writes.
	overrides string

	// acknowledging is held to change acknowledgedFile. It is never held across a question to the server.
	acknowledging sync.Mutex
	// inTerm says that this process has begun a term and not ended it. acknowledging guards it.
	inTerm bool

	// writing is held to change the server's files, to compare them with the declaration, and to start a server on them.
	writing sync.Mutex
	// unloaded means that the files have changed since the server last read them, and failure is why they could not be written.
	// writing guards both, and the latest attempt.
	unloaded bool
	failure  error
	attempt  attempt

	// noting holds a value while the note is compared with the overrides, or written. It guards owed.
	noting chan struct{}
	owed   *inheritance
	// Debt says what owed means for clients.
	Debt Debt

	// These hold values that are replaced, and never modified.
	declaration atomic.Pointer[declaration]
	checked     atomic.Pointer[checkedSettings]
	report      atomic.Pointer[api.Declared]
	latest      atomic.Pointer[run]
	leftOut     atomic.Pointer[[]string]
	// unarchived is as in the last note that this replica wrote.
	unarchived atomic.Bool
}

// Open returns a Keeper with the declaration that an earlier run stored.
func Open(opts Options) (*Keeper, error) {
	stored, err := readDeclaration(opts.Home)
	if err != nil {
		return nil, err
	}
	k := &Keeper{opts: opts, home: opts.Home, overrides: filepath.Join(opts.Data, server.OverridesFile), noting: make(chan struct{}, 1)}
	k.Debt.keeper = k
	k.declaration.Store(stored)
	k.report.Store(&api.Declared{Revision: stored.Revision})
	k.latest.Store(new(run))
	return k, nil
}

// Run does the work that no request waits for, until ctx ends.
func (k *Keeper) Run(ctx context.Context) {
	var watchers sync.WaitGroup
	for _, watch := range []func(context.Context){k.watchDrift, k.watchNote, k.watchFiles} {
		watchers.Go(func() { watch(ctx) })
	}
	watchers.Wait()
}

// read takes a file that is missing for an empty one.
func (k *Keeper) read(name string) ([]byte, error) {
	content, err := k.home.ReadFile(name)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	return content, err
}
