package main

import (
	"context"
	"errors"
	"os"
	"path/filepath"

	"github.com/jackc/pgx/v5/pgconn"
)

// quoteKeywords puts one line at a time at the top of a primary's pg_hba.conf, above those that let everyone in.
func (f *fleet) quoteKeywords(ctx context.Context) (err error) {
	primary, db, err := f.connectPrimary(ctx, "s0001")
	if err != nil {
		return err
	}
	defer db.close()
	if _, err := db.conn.Exec(ctx, "CREATE ROLE ops; CREATE ROLE guest LOGIN PASSWORD 'guest' IN ROLE ops"); err != nil {
		return err
	}
	guest, err := pgconn.ParseConfig(db.url)
	if err != nil {
		return err
	}
	guest.User, guest.Password = "guest", "guest"
	data := filepath.Join(primary.DataDir, "postgres/current/data")
	path := filepath.Join(data, "pg_hba.conf")
	original, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, os.WriteFile(path, original, 0o600)) }()
	if err := os.WriteFile(filepath.Join(data, "listed"), []byte("all\n"), 0o644); err != nil {
		return err
	}
	for _, c := range []struct {
		names string
		letIn bool
	}{
		{`all guest`, true}, {`"all" guest`, false},
		{`"postgres" "guest"`, true}, {`all "all"`, false},
		{`all +ops`, true}, {`all "+ops"`, false},
		{`"all" somebody`, true}, {`@listed guest`, false},
	} {
		if err := os.WriteFile(path, append([]byte("host "+c.names+" all scram-sha-256\n"), original...), 0o600); err != nil {
			return err
		}
		conn, err := pgconn.ConnectConfig(ctx, guest)
		if err == nil {
			hangUp(conn)
		}
		_, refusal := errors.AsType[*pgconn.PgError](err)
		f.verdict.expect(quotesRefuse, c.letIn && err == nil || !c.letIn && refusal, "host %s: %v", c.names, err)
	}
	return nil
}
