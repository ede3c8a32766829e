package server

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"cellmend/internal/sched"
)

// slowLogin is how long a session's login may take before the guard looks what it waits for.
const slowLogin = 50 * time.Millisecond

// failedTransaction is the status of a session whose transaction block has been aborted.
const failedTransaction = 'E'

// ErrBlocked means that a session of the guard's waits for a lock that one of the user's holds or wants.
var ErrBlocked = errors.New("the guard's session waits for a lock")

// Briefly begins statements that must not queue behind a lock on a catalog.
const Briefly = "set local lock_timeout = 20; "

// Blocked reports whether a statement or a login failed only for a lock.
func Blocked(err error) bool { return errors.Is(err, ErrBlocked) || hasCode(err, lockNotAvailable) }

// Full reports whether a login failed only because clients have taken every connection.
func Full(err error) bool { return hasCode(err, tooManyConnections) }

// OutOfIDs reports whether a statement that only draws a transaction ID failed because the IDs are about to wrap around.
func OutOfIDs(err error) bool { return hasCode(err, limitExceeded) }

// LockedOut returns the server's refusal, if it denied the guard a login or a privilege.
func LockedOut(err error) error {
	const notAuthorized, wrongPassword = "28000", "28P01"
	if hasCode(err, notAuthorized, wrongPassword, noPrivilege) && !FileRefused(err) {
		return OwnWords(err)
	}
	return nil
}

// Refuses reports whether a login failed in the server, and not for a lock, a full server or a shutdown.
func Refuses(err error) bool {
	_, atLogin := errors.AsType[*pgconn.ConnectError](err)
	said, ok := errors.AsType[*pgconn.PgError](err)
	return atLogin && ok && !Blocked(err) && !strings.HasPrefix(said.Code, "53") && !strings.HasPrefix(said.Code, "57") && !strings.HasPrefix(said.Code, "28")
}

// Row runs statements, and returns as text the first row that any gives, if one does.
func Row(ctx context.Context, conn *pgconn.PgConn, sql string) (row []string, err error) {
	results, err := conn.Exec(ctx, sql).ReadAll()
	for _, result := range results {
		if err == nil && len(result.Rows) > 0 {
			for _, value := range result.Rows[0] {
				row = append(row, string(value))
			}
			break
		}
	}
	return row, err
}

// borrowRole has a session act as the cluster's first superuser, so that it can still put the guard's own role right once that has been demoted.
const borrowRole = Briefly + "select set_config('role', rolname, false) from pg_authid where oid = 10 and rolsuper"

// Session is one lasting connection to a home's server, for any number of
// callers. It holds its place when clients take all the others.
type Session struct {
	connector *Connector
	idle      chan *pgconn.PgConn // holds one, which is nil until it is connected
	// prepared has the name of each query that the connection has prepared. Whoever has the connection may use it.
	prepared map[string]string
	names    int
	backend  atomic.Uint32
}

// NewSession returns a Session that connects when it is first used.
func (c *Connector) NewSession() *Session {
	s := &Session{connector: c, idle: make(chan *pgconn.PgConn, 1)}
	s.idle <- nil
	return s
}

// Row is the function Row on this session. A transaction that fails is rolled back, since it would fail every later caller too.
func (s *Session) Row(ctx context.Context, sql string) (row []string, err error) {
	return s.use(ctx, func(conn *pgconn.PgConn) ([]string, error) { return Row(ctx, conn, sql) })
}

// Routine is Row for one of a few fixed queries that are asked again and again. The server plans it only once, and runs it Briefly.
// It is prepared in SQL, since a session that is a WAL sender takes only simple queries.
func (s *Session) Routine(ctx context.Context, query string) (row []string, err error) {
	return s.use(ctx, func(conn *pgconn.PgConn) ([]string, error) {
		name, known := s.prepared[query]
		if !known {
			s.names++
			name = fmt.Sprint("routine", s.names)
			if _, err := Row(ctx, conn, Briefly+"prepare "+name+" as "+query); err != nil {
				return nil, err
			}
			s.prepared[query] = name
		}
		return Row(ctx, conn, Briefly+"execute "+name)
	})
}

func (s *Session) use(ctx context.Context, ask func(*pgconn.PgConn) ([]string, error)) (row []string, err error) {
	var conn *pgconn.PgConn
	select {
	case conn = <-s.idle:
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	defer func() { s.idle <- conn }()
	if conn == nil || conn.IsClosed() {
		if conn, err = s.connector.loginAnywhere(ctx); err != nil {
			return nil, err
		}
		_, _ = Row(ctx, conn, borrowRole) // it can do without
		s.prepared = map[string]string{}
		s.backend.Store(conn.PID())
	}
	row, err = ask(conn)
	if conn.TxStatus() == failedTransaction {
		if _, stuck := Row(ctx, conn, "rollback"); stuck != nil {
			_ = conn.Close(ctx) // the next caller logs in again
		}
	}
	if hasCode(err, noPrivilege) {
		_, _ = Row(ctx, conn, "reset role") // before version 16, the borrowed role can be demoted too
		s.leaveRenamedRole(ctx, conn)
	}
	return row, err
}

// leaveRenamedRole closes a connection whose role has been renamed, once the guard's own is back. It would stay powerless for ever.
func (s *Session) leaveRenamedRole(ctx context.Context, conn *pgconn.PgConn) {
	if row, err := Row(ctx, conn, "select session_user"); err != nil || row[0] == GuardRole {
		return
	}
	if fresh, err := s.connector.loginAnywhere(ctx); err == nil {
		_, _ = fresh.Close(ctx), conn.Close(ctx) // the next caller logs in again
	}
}

// PID returns the server's process for the latest connection, or 0.
func (s *Session) PID() int { return int(s.backend.Load()) }

// Close ends the connection.
func (s *Session) Close() {
	if conn := <-s.idle; conn != nil {
		_ = conn.Close(context.Background()) // the server may be gone
	}
	s.idle <- nil
}

// Login is Connect, to the home's own server. A login that is given up while it waits for a lock
// keeps its place on the server, so no other is tried until that has gone.
func (c *Connector) Login(ctx context.Context, conninfo string) (*pgconn.PgConn, error) {
	if c.loginAbandoned.Load() {
		if p := c.running.Load(); p != nil && p.GuardWaitsForLock() {
			return nil, ErrBlocked
		}
		c.loginAbandoned.Store(false)
	}
	conn, err := c.Connect(ctx, conninfo)
	if err != nil && ctx.Err() != nil {
		c.loginAbandoned.Store(true)
	}
	return conn, err
}

// loginAnywhere turns to the spare database while the usual one is locked, as it is for a drop or a rename.
// No timeout of the server's applies to that wait. The login that is given up keeps its place, and so shows that the lock is still held.
func (c *Connector) loginAnywhere(ctx context.Context) (*pgconn.PgConn, error) {
	const conninfo = Local + " application_name=cellmend"
	waits := func(database string) bool {
		p := c.running.Load()
		return p != nil && p.loginWaits(database)
	}
	usual, giveUp := context.WithCancelCause(ctx)
	defer giveUp(nil)
	go func() {
		for sched.Rest(usual, slowLogin) {
			if waits(UsualDatabase) {
				giveUp(ErrBlocked)
			}
		}
	}()
	conn, err := c.Login(usual, conninfo)
	switch {
	case err == nil || !errors.Is(err, ErrBlocked) && !errors.Is(context.Cause(usual), ErrBlocked):
		return conn, err
	case !waits(UsualDatabase):
		return c.Login(ctx, conninfo) // the lock has just gone, or is another
	case waits(spareDatabase):
		return nil, ErrBlocked
	}
	if conn, err = c.Connect(ctx, conninfo+InDatabase(spareDatabase)); hasCode(err, databaseMissing, databaseClosed) {
		return nil, ErrBlocked
	}
	return conn, err
}
