package script

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
	"golang.org/x/sync/errgroup"

	"cellmend/api"
	"cellmend/internal/sched"
	"cellmend/internal/timing"
)

const (
	retryEvery = 200 * time.Millisecond
	// watchEvery is how often a session's shard is asked whether it has another primary.
	watchEvery = time.Second
	// maxSessions bounds the times that a script is begun on a shard, since it may be what brings the primary down.
	maxSessions = 3
)

// Fleet says where and how widely a script runs.
type Fleet struct {
	Shards []string
	// Record returns a shard's present one, and Connect logs in at a record's primary.
	Record  func(ctx context.Context, shard string) (*api.Record, error)
	Connect func(context.Context, *api.Record) (*pgconn.PgConn, error)
	// Patience is how long a shard may take no session.
	Patience time.Duration
	// LockPatience is how long a script is tried again on a shard where it meets a lock. Waiting is told the first time that it does.
	LockPatience time.Duration
	Waiting      func(shard string)
	AtOnce       int
	// KeepGoing has a named script go on to other shards after one has failed.
	KeepGoing bool
	// Progress is given each result as it comes, one at a time.
	Progress func(Result)
}

// Run returns a result for each shard, in their order. A named script is first tried on one shard alone.
func (f *Fleet) Run(ctx context.Context, s *Script) []Result {
	var (
		running errgroup.Group
		mu      sync.Mutex
		stopped bool
	)
	running.SetLimit(f.AtOnce)
	results, proven := make([]Result, len(f.Shards)), s.Name == ""
	for i, shard := range f.Shards {
		results[i] = Result{Shard: shard, Outcome: NotTried}
		running.Go(func() error {
			mu.Lock()
			skip := stopped || ctx.Err() != nil
			if mu.Unlock(); skip {
				return nil
			}
			results[i] = f.runOnShard(ctx, s, shard)
			mu.Lock()
			defer mu.Unlock()
			stopped = stopped || results[i].Outcome == Failed && s.Name != "" && !f.KeepGoing
			f.Progress(results[i])
			return nil
		})
		if !proven {
			_ = running.Wait() // failures are in the results
			proven = results[i].Outcome == Done
		}
	}
	_ = running.Wait()
	return results
}

// runOnShard follows the shard's primary through a move or a failover.
func (f *Fleet) runOnShard(ctx context.Context, s *Script, shard string) (result Result) {
	run := &shardRun{Script: s, shard: shard}
	var firstLock time.Time
	for sessions, locks, reached := 0, 0, time.Now(); ; {
		var conn *pgconn.PgConn
		record, err := f.Record(ctx, shard)
		if err == nil {
			conn, err = f.Connect(ctx, record)
		}
		if err == nil {
			result, err = f.runAtPrimary(ctx, run, record, conn)
			sessions, reached = sessions+1, time.Now()
		}
		if result.Shard = shard; err == nil {
			return result
		}
		if lockedOut(err) && run.repeatable && conn != nil {
			if locks == 0 {
				firstLock = time.Now()
				f.Waiting(shard)
			}
			limit := max(s.LockTimeout, retryEvery)
			if time.Since(firstLock) < f.LockPatience && sched.Rest(ctx, timing.Backoff(limit, locks, longestPause*limit)) {
				sessions, locks, reached = sessions-1, locks+1, time.Now()
				continue
			}
			err = fmt.Errorf("%w, at each of %d tries: end the transaction that has the lock, which pg_locks shows", err, locks+1)
		}
		if spent := sessions >= maxSessions || time.Since(reached) > f.Patience; spent || lasting(err) || !sched.Rest(ctx, retryEvery) {
			return Result{Shard: shard, Outcome: Failed, Error: err.Error() + run.caveat}
		}
	}
}

var errDeposed = errors.New("its primary was replaced")

// runAtPrimary gives the session up once the shard has another primary, since one that has frozen would never end it.
func (f *Fleet) runAtPrimary(ctx context.Context, run *shardRun, record *api.Record, conn *pgconn.PgConn) (Result, error) {
	var watching sync.WaitGroup
	defer watching.Wait()
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	watching.Go(func() {
		for sched.Rest(ctx, watchEvery) {
			now, err := f.Record(ctx, record.GetShard())
			if err == nil && now.GetTerm() > record.GetTerm() && now.GetPrimary() != record.GetPrimary() {
				cancel(errDeposed)
			}
		}
	})
	in := &session{ctx: ctx, conn: conn, locks: lockWatch{limit: run.LockTimeout}}
	if run.limitsLockWaits() {
		in.locks.prepare(in)
		watching.Go(func() { in.locks.run(ctx, func() (*pgconn.PgConn, error) { return f.Connect(ctx, record) }) })
	}
	result, err := run.runOn(in)
	_ = conn.Close(ctx) // its outcome is known, or is found by the next session
	if errors.Is(err, context.Canceled) {
		err = context.Cause(ctx)
	}
	return result, err
}

// lasting reports whether an error is anything but the loss of a session or of a primary.
func lasting(err error) bool {
	const shutdown, crash, notNow = "57P01", "57P02", "57P03"
	said, fromServer := errors.AsType[*pgconn.PgError](err)
	return errors.As(err, new(refusal)) || fromServer && !slices.Contains([]string{shutdown, crash, notNow}, said.Code)
}
