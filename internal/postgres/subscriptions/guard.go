package subscriptions

import (
	"context"
	"fmt"
	"log/slog"
	"strings"
	"sync"
	"time"

	"cellmend/internal/postgres/server"
	"cellmend/internal/postgres/wal"
	"cellmend/internal/sched"
)

const (
	// FileQuery is SQL for the number of pg_subscription's file, which VACUUM FULL changes.
	FileQuery = "pg_relation_filenode(6100)"

	holdWorkers = "begin read write; set local lock_timeout = 200; lock table pg_replication_origin"
	unguarded   = "a new subscription may commit asynchronously until the next probe"

	askTimeout, retryEvery = 1250 * time.Millisecond, 100 * time.Millisecond
	// lockPatience is how long the workers stay held while a lock of the user's is in the way. Its owner may be waiting for
	// the guard's lock, as DROP SUBSCRIPTION does, and the server sees no deadlock, since the guard has two sessions.
	lockPatience = 250 * time.Millisecond
)

// Guard watches one run of a server for new and altered subscriptions.
type Guard struct {
	home    *server.Home
	session *server.Session
	log     *slog.Logger
	// writers belongs to the caller of Inspect.
	writers wal.Writers

	mu sync.Mutex
	// held says that a session holds the workers back, until the transactions in awaited show.
	held    bool
	awaited []uint32
}

// NewGuard returns a Guard that makes its changes on a session which it shares with others.
func NewGuard(home *server.Home, session *server.Session, log *slog.Logger) *Guard {
	return &Guard{home: home, session: session, log: log}
}

// Inspect takes a primary's records, which begin at the boundary at, before they can be acknowledged. File is the answer to FileQuery.
// The work that it starts ends with ctx, or with the server.
func (g *Guard) Inspect(ctx context.Context, size wal.SegmentSize, records []byte, at wal.LSN, file uint32) {
	committed := g.writers.Committed(size, records, at, file)
	if len(committed) == 0 || !g.await(committed) {
		return
	}
	limited, cancel := context.WithTimeout(ctx, askTimeout)
	defer cancel()
	holder := g.home.NewSession()
	if _, err := holder.Row(limited, holdWorkers); err != nil {
		g.log.Warn(unguarded, "error", err)
		holder.Close()
		g.next(true)
		return
	}
	go g.releaseWorkers(ctx, holder)
}

// await adds transactions to those that must show, and reports whether the workers are yet to be held.
func (g *Guard) await(committed []uint32) (first bool) {
	g.mu.Lock()
	defer g.mu.Unlock()
	first, g.held, g.awaited = !g.held, true, append(g.awaited, committed...)
	return first
}

// next takes the transactions that must show. With none, or after a failure, the workers no longer count as held.
func (g *Guard) next(failed bool) (awaited []uint32) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if awaited, g.awaited = g.awaited, nil; failed {
		awaited = nil
	}
	g.held = len(awaited) > 0
	return awaited
}

// releaseWorkers puts the rows right once the awaited transactions show, and ends the session that holds the workers.
func (g *Guard) releaseWorkers(ctx context.Context, holder *server.Session) {
	defer holder.Close()
	var err error
	for awaited := g.next(false); len(awaited) > 0; awaited = g.next(err != nil) {
		// Another session commits the change, so that a transaction which ends meanwhile still finds the workers held.
		if err = awaitShown(ctx, holder, awaited); err != nil {
			continue
		}
		for began := time.Now(); ; {
			err = MakeSynchronous(ctx, g.session, g.log)
			if !server.Blocked(err) || time.Since(began) > lockPatience || !sched.Rest(ctx, retryEvery) {
				break
			}
		}
	}
	if err != nil {
		g.log.Warn(unguarded, "error", err)
	}
}

// awaitShown waits until other sessions can see what the transactions did. That takes a write quorum.
func awaitShown(ctx context.Context, session *server.Session, transactions []uint32) error {
	var ids []string
	for _, id := range transactions {
		// The WAL has only an id's low half. The whole is within 2^31 of the session's own.
		ids = append(ids, fmt.Sprintf("own + ((%d - own + 2147483648) & 4294967295) - 2147483648", id))
	}
	running := "select count(*) from (select pg_current_xact_id()::text::bigint own) n, unnest(array[" + strings.Join(ids, ", ") +
		"]) id where pg_xact_status(id::text::xid8) = 'in progress'"
	for pause := time.Millisecond; ; pause = min(2*pause, retryEvery) {
		row, err := session.Row(ctx, running)
		if err != nil || row[0] == "0" {
			return err
		}
		if !sched.Rest(ctx, pause) {
			return ctx.Err()
		}
	}
}

// MakeSynchronous gives every subscription synchronous_commit=on.
func MakeSynchronous(ctx context.Context, session *server.Session, log *slog.Logger) error {
	ctx, cancel := context.WithTimeout(ctx, askTimeout)
	defer cancel()
	row, err := session.Row(ctx, server.SynchronousSubscriptions)
	if err == nil && row[0] != "" {
		log.Info("subscriptions were given synchronous_commit=on, so that a failover loses none of their rows", "subscriptions", row[0])
	}
	return err
}
