package postgres

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"strings"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"cellmend/internal/postgres/pgwire"
	"cellmend/internal/postgres/server"
	"cellmend/internal/sched"
)

const promoteByHand = "select pg_promote(false)"

// ErrNoSession means that Misconfigure sent no statement.
var ErrNoSession = errors.New("no session could be opened")

// Dial connects to a replica's database port as the superuser.
func Dial(ctx context.Context, addr, password string) (*pgconn.PgConn, error) {
	conninfo, err := server.Remote(addr, "cellmend_tool")
	if err != nil {
		return nil, err
	}
	config, err := pgconn.ParseConfig(conninfo)
	if err != nil {
		return nil, err
	}
	config.Password = password
	return pgconn.ConnectConfig(ctx, config)
}

// Misconfigure changes one of a replica's settings over SQL, as a careless
// administrator would. The settings and values are those of the replica API.
func Misconfigure(ctx context.Context, addr, password, setting, value string) error {
	return MisconfigureAfter(ctx, addr, password, setting, value, func() {})
}

// MisconfigureAfter is Misconfigure, and calls loggedIn before it sends its first statement.
func MisconfigureAfter(ctx context.Context, addr, password, setting, value string, loggedIn func()) error {
	statements, err := misconfiguration(setting, value)
	if err != nil {
		return err
	}
	conn, err := Dial(ctx, addr, password)
	for starting(err) && sched.Rest(ctx, 20*time.Millisecond) {
		conn, err = Dial(ctx, addr, password)
	}
	if err != nil {
		return fmt.Errorf("%w: %w", ErrNoSession, err)
	}
	defer conn.Close(ctx)
	loggedIn()
	for _, statement := range statements {
		// The guard hangs up on a promoted standby, at times before its answer is out.
		if _, err := server.Row(ctx, conn, statement); err != nil && (statement != promoteByHand || !errors.Is(err, io.ErrUnexpectedEOF)) {
			return err
		}
	}
	return nil
}

// starting reports whether a refusal is one that passes by itself.
func starting(err error) bool {
	refusal, ok := errors.AsType[*pgconn.PgError](err)
	return ok && refusal.Code == pgwire.CannotConnectNow
}

func misconfiguration(setting, value string) ([]string, error) {
	alter := func(change string) []string { return []string{"alter system " + change, "select pg_reload_conf()"} }
	switch setting + " " + value {
	case "fetch no", "source none":
		return alter("set primary_conninfo = ''"), nil
	case "fetch yes":
		return alter("reset primary_conninfo"), nil
	case "apply no":
		return []string{"select pg_wal_replay_pause()"}, nil
	case "apply yes":
		return []string{"select pg_wal_replay_resume()"}, nil
	case "read-only yes":
		return alter("set default_transaction_read_only = on"), nil
	case "read-only no": // the only way to make a standby writable
		return []string{promoteByHand}, nil
	}
	if host, port, err := net.SplitHostPort(value); setting == "source" && err == nil && !strings.ContainsAny(value, `'\ `) {
		return alter(fmt.Sprintf("set primary_conninfo = 'host=%s port=%s'", host, port)), nil
	}
	return nil, fmt.Errorf("PostgreSQL has no counterpart of %s=%s: use fetch, apply or read-only with yes or no, or source with an address or none", setting, value)
}
