package rebuild

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"cellmend/internal/postgres/server"
	"cellmend/internal/postgres/wal"
	"cellmend/internal/sched"
)

// WholeLook is the startup parameter by which a replica has its answers held until the primary has looked at all of its files.
const WholeLook = "cellmend.whole_look"

// Application is the application_name of a replica that must reach the primary of a term, and no other.
func Application(term uint64) string { return fmt.Sprint("cellmend_rebuild_", term) }

// errNoBarrier marks a failure that says nothing against the data that was taken.
var errNoBarrier = errors.New("the log did not catch up with the data")

// Source is a session on the primary of the last term in this replica's log, and the way to more.
type Source struct {
	r    *Rebuilder
	term uint64
	// conninfo leads there through the tunnel.
	conninfo    string
	conn        *pgconn.PgConn
	closeTunnel func()
}

// OpenSource connects to the replica at an address, which refuses unless it leads that term. The Source works until ctx ends, and must be closed.
func (r *Rebuilder) OpenSource(ctx context.Context, addr string) (*Source, error) {
	// The programs would say only that their connection was closed.
	trial, err := r.opts.Tunnel.dial(ctx, addr)
	if err != nil {
		return nil, err
	}
	_ = trial.Close()
	version, err := r.opts.Home.ProgramsVersion(ctx) // this replica may have no data to tell it by
	if err != nil {
		return nil, err
	}
	listener, err := r.opts.Home.Listen(server.TunnelPort)
	if err != nil {
		return nil, err
	}
	open, cancel := context.WithCancel(ctx)
	var tunnel sync.WaitGroup
	tunnel.Go(func() { r.opts.Tunnel.Serve(open, listener, addr) })
	now := r.opts.Replica.Snapshot()
	s := &Source{r: r, term: now.TermAt(now.End), closeTunnel: func() { cancel(); tunnel.Wait() }}
	s.conninfo = server.Tunnelled(Application(s.term), version)
	// A session that is a WAL sender leaves the last of the clients' connections to pg_rewind.
	if s.conn, err = s.connect(ctx, server.AsSender); server.Full(err) {
		s.conn, err = s.connect(ctx, "")
	}
	if err != nil {
		s.closeTunnel()
		return nil, err
	}
	return s, nil
}

// Close ends the session, and all others that lead there.
func (s *Source) Close(ctx context.Context) {
	_ = s.conn.Close(ctx) // the primary may be gone
	s.closeTunnel()
}

// connect opens another session, with more parameters.
func (s *Source) connect(ctx context.Context, more string) (*pgconn.PgConn, error) {
	return s.r.opts.Home.Connect(ctx, s.conninfo+more)
}

// ask is server.Row, for as long as the source works.
func (s *Source) ask(ctx context.Context, sql string) ([]string, error) {
	ctx, cancel := s.whileWorking(ctx)
	defer cancel()
	row, err := server.Row(ctx, s.conn, sql)
	if err != nil {
		err = cmp.Or(context.Cause(ctx), err)
	}
	return row, err
}

// whileWorking returns a context that ends once nothing has arrived for long. The primary sends
// nothing during a checkpoint, which may be long, so another session asks about that. Its own guard judges one that hangs.
func (s *Source) whileWorking(ctx context.Context) (context.Context, context.CancelFunc) {
	var arrived, excuses uint64
	heard, patience := time.Now(), s.r.opts.Timing.Transfer(0)
	asking, stopAsking := context.WithCancel(ctx)
	ctx, stop := sched.WhileAdvancing(ctx, patience, func() uint64 {
		if count := s.r.progress(); count != arrived {
			arrived, heard = count, time.Now()
		} else if time.Since(heard) > patience/3 {
			if heard = time.Now(); s.r.isCheckpointing(asking, s.conninfo, patience/3) {
				excuses++
			}
		}
		return arrived + excuses
	})
	return ctx, func() { stopAsking(); stop() }
}

// checkpointing says whether a server is at work on a checkpoint, and not just resting within one.
const checkpointing = `select exists (select from pg_stat_get_activity(null)
	where backend_type = 'checkpointer' and coalesce(wait_event, '') !~ '^Checkpoint(erMain|WriteDelay)')`

func (r *Rebuilder) isCheckpointing(ctx context.Context, conninfo string, timeout time.Duration) bool {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	conn, err := r.opts.Home.Connect(ctx, conninfo)
	if err != nil {
		return server.Full(err) // it can't be told
	}
	defer conn.Close(ctx)
	row, err := server.Row(ctx, conn, checkpointing)
	return err == nil && row[0] == "t"
}

// Conclude finishes the taking of data from the source, by having the source commit a record: the barrier. The data's pages may
// hold changes that have no write quorum, but none after the barrier. Conclude returns once the replica's log has the barrier,
// which makes those pages as sound as if the server had replayed the log that far.
func (s *Source) Conclude(ctx context.Context) (barrier wal.LSN, err error) {
	// A file that the primary lost meanwhile was passed over. Its port looks at its files before each login, and so before the server can be full.
	if again, err := s.connect(ctx, " connect_timeout=0 "+WholeLook+"=on"); err == nil {
		_ = again.Close(ctx) // it has shown what it had to
	} else if !server.Full(err) {
		return 0, err
	}
	row, err := server.WriteRecord(ctx, s.ask, "select pg_catalog.pg_logical_emit_message(true, 'cellmend', 'rebuilt')")
	if err == nil {
		barrier, err = wal.ParseLSN(row[0])
	}
	if err == nil {
		err = s.awaitLog(ctx, barrier)
	}
	if err != nil {
		return 0, fmt.Errorf("%w: %w", errNoBarrier, err)
	}
	return barrier, nil
}

// awaitLog polls, since a follower's appends wake nobody.
func (s *Source) awaitLog(ctx context.Context, barrier wal.LSN) error {
	const poll = 2 * time.Millisecond
	replica := s.r.opts.Replica
	ctx, cancel := sched.WhileAdvancing(ctx, s.r.opts.Timing.Gain(), func() uint64 { return uint64(replica.Snapshot().End) })
	defer cancel()
	for {
		switch now := replica.Snapshot(); {
		case now.TermAt(min(barrier, now.End)) != s.term:
			return errors.New("the term changed meanwhile")
		case now.End >= barrier:
			return nil
		case !sched.Rest(ctx, poll):
			return context.Cause(ctx)
		}
	}
}
