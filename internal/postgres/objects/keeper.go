// Package objects makes, on a primary, the roles, databases and extensions that its group declares.
//
// It only adds. What is taken out of the fleet file stays, and what someone drops is not made again until the declaration changes,
// since an empty database in the place of a dropped one would hide the loss. A digest of what was last made is kept in the catalog,
// so it travels with the data, and a promotion costs one query.
package objects

import (
	"context"
	"log/slog"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"cellmend/api"
	"cellmend/internal/postgres/server"
	"cellmend/internal/timing"
)

const (
	// These bound the pause before a failed try is repeated.
	firstRetry, longestRetry = 100 * time.Millisecond, 10 * time.Second
	// believeAfter is how many tries fail in a row before that is reported, and clients are let in all the same.
	believeAfter = 3
)

// Options are a Keeper's surroundings.
type Options struct {
	Home *server.Home
	// Session is the guard's lasting one.
	Session *server.Session
	// Wanted returns what is declared, or nil. The pointer changes only with the declaration. It must not wait.
	Wanted func() *api.Objects
	// NoneWanted reports whether there is a declaration, and it has no objects.
	NoneWanted func() bool
	// Revoked returns the last restore's changes to logins.
	Revoked func() map[server.RoleKey]server.LoginChange
	// AwaitQuorum returns once all that the server has committed has a write quorum.
	AwaitQuorum func(context.Context) error
	// Changed says that Ready or Report may give another answer. It is called with no lock held.
	Changed func()
	Log     *slog.Logger
}

// Keeper is safe for concurrent use.
type Keeper struct {
	opts     Options
	declared chan struct{}
	// replayedSince is the term of the last restore after which a standby has been seen to have all that is declared.
	replayedSince atomic.Uint64

	mu sync.Mutex
	// settled is what the present primary has made, or has failed to. It is nil until then.
	settled *api.Objects
	failure error
	// open says that this primary has let clients in, so that a later declaration does not hold them up.
	open bool
}

// New returns a Keeper that does nothing until it runs.
func New(opts Options) *Keeper { return &Keeper{opts: opts, declared: make(chan struct{}, 1)} }

// Redeclared says that Wanted may give another answer.
func (k *Keeper) Redeclared() {
	select {
	case k.declared <- struct{}{}:
	default:
	}
}

// Ready reports whether a primary may take clients. It does not wait.
func (k *Keeper) Ready() bool {
	k.mu.Lock()
	defer k.mu.Unlock()
	return k.open || k.opts.Wanted() == nil
}

// Report adds to a primary's account of its declaration. It does not wait.
func (k *Keeper) Report(report *api.Declared) *api.Declared {
	k.mu.Lock()
	defer k.mu.Unlock()
	wanted := k.opts.Wanted()
	if wanted == nil || report == nil || wanted == k.settled && k.failure == nil {
		return report
	}
	if report = report.CloneVT(); wanted != k.settled {
		report.Checked = false
	} else {
		report.Objections = slices.Insert(report.Objections, 0, strings.ToValidUTF8(k.failure.Error(), "?"))
	}
	return report
}

// Run lasts from a server's promotion until ctx ends.
func (k *Keeper) Run(ctx context.Context) {
	defer k.note(nil, nil, false)
	for failures := 0; ctx.Err() == nil; {
		var retry <-chan time.Time
		wanted := k.opts.Wanted()
		err := k.ensure(ctx, wanted)
		if err == nil {
			failures = 0
		} else {
			retry, failures = time.After(timing.Backoff(firstRetry, failures, longestRetry)), failures+1
		}
		if failures == believeAfter && ctx.Err() == nil {
			k.opts.Log.Warn("the declared roles and databases can't be made", "error", err)
		}
		if (err == nil || failures >= believeAfter) && ctx.Err() == nil {
			k.note(wanted, err, true)
			k.opts.Changed()
		}
		select {
		case <-k.declared:
			failures = 0
		case <-retry:
		case <-ctx.Done():
		}
	}
}

func (k *Keeper) note(settled *api.Objects, failure error, open bool) {
	k.mu.Lock()
	defer k.mu.Unlock()
	k.settled, k.failure, k.open = settled, failure, open
}
