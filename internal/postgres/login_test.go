package postgres

import "testing"

func TestTheGuardKeepsNobodyFromDroppingTheDatabasePostgres(t *testing.T) {
	t.Parallel()
	a, _, _ := newPair(t)
	conn := a.connect()
	query(t, conn, "create role admin superuser login password '"+password+"'")
	query(t, conn, "create database app")
	must(t, conn.Close(t.Context()))
	conn = a.app()
	eventually(t, "it is dropped", func() bool {
		query(t, conn, "select pg_terminate_backend(pid) from pg_stat_activity where usename = 'postgres' and backend_type = 'client backend'")
		_, err := conn.Exec(t.Context(), "drop database postgres").ReadAll()
		return err == nil
	})
	query(t, conn, "create database postgres template template0")
	query(t, a.connect(), "create table t (v text)")
}
