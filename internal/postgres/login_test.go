package postgres

import (
	"context"
	"testing"

	"cellmend/internal/postgres/supervisor"

	"github.com/jackc/pgx/v5/pgconn"
)

// alterUsualDatabase returns a primary, and the session in another database that has run a statement which needs postgres to itself.
func alterUsualDatabase(t *testing.T, statement string) (*node, *pgconn.PgConn) {
	a, _, _ := newPair(t)
	conn := a.connect()
	query(t, conn, "create role admin superuser login password '"+password+"'")
	query(t, conn, "create database app")
	must(t, conn.Close(t.Context()))
	conn = a.app()
	eventually(t, "the statement succeeds", func() bool {
		query(t, conn, "select pg_terminate_backend(pid) from pg_stat_activity where usename = 'postgres' and backend_type = 'client backend'")
		_, err := conn.Exec(t.Context(), statement).ReadAll()
		if err != nil {
			query(t, conn, "rollback")
		}
		return err == nil
	})
	return a, conn
}

func (n *node) guardIsIn(database string) {
	n.t.Helper()
	eventually(n.t, "the guard's session is in "+database, func() bool {
		ctx, cancel := context.WithTimeout(n.t.Context(), supervisor.ProbeTimeout)
		defer cancel()
		row, err := n.engine.session.Row(ctx, "select current_database()")
		return err == nil && row[0] == database
	})
}

func TestTheGuardKeepsNobodyFromDroppingTheDatabasePostgres(t *testing.T) {
	t.Parallel()
	a, conn := alterUsualDatabase(t, "drop database postgres")
	query(t, conn, "create database postgres template template0")
	query(t, a.connect(), "create table t (v text)")
}

func TestTheGuardKeepsNobodyFromCloningTemplate1(t *testing.T) {
	t.Parallel()
	a, conn := alterUsualDatabase(t, "drop database postgres")
	a.guardIsIn("template1")
	eventually(t, "it is made again", func() bool {
		_, err := conn.Exec(t.Context(), "create database postgres").ReadAll()
		return err == nil
	})
	a.guardIsIn("postgres")
}

func TestOpenRenameOfTheDatabasePostgresHoldsNoOtherClient(t *testing.T) {
	t.Parallel()
	a, conn := alterUsualDatabase(t, "begin; alter database postgres rename to renamed")
	a.guardIsIn("template1")
	other := a.app()
	query(t, other, "create sequence s")
	if got := query(t, other, "select nextval('s')"); got != "1" {
		t.Errorf("drew %s", got)
	}
	query(t, conn, "rollback")
	a.guardIsIn("postgres")
}
