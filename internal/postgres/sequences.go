package postgres

import (
	"context"

	"github.com/jackc/pgx/v5/pgconn"

	"cellmend/internal/postgres/server"
	"cellmend/internal/postgres/wal"
)

// promoted is a server that has been promoted, as a sequences.Server.
type promoted struct{ e *Engine }

func (p promoted) Prepare(ctx context.Context, database uint32) error {
	e := p.e
	// A database must not stay closed for its unlogged sequences.
	limited, cancel := context.WithTimeout(ctx, e.t.Lead()/2)
	defer cancel()
	if err := e.unlogged.ResetSequences(limited, database); err != nil && ctx.Err() == nil {
		e.opts.Log.Warn("a new unlogged sequence may give no value until the primary next moves or restarts", "error", err)
	}
	return e.files.VerifyDatabase(ctx, database)
}

// Ask turns to another database if a catalog is locked in the usual one.
func (p promoted) Ask(ctx context.Context, query string) ([]string, error) {
	row, err := p.e.session.Row(ctx, server.Briefly+query)
	if !server.Blocked(err) {
		return row, err
	}
	conn, err := p.Connect(ctx, "template1")
	if err != nil {
		return nil, err
	}
	defer conn.Close(ctx)
	return server.Row(ctx, conn, server.Briefly+query)
}

func (p promoted) FirstPagesThat(ctx context.Context, files map[wal.File]bool, passes func(page []byte) bool) []wal.File {
	return p.e.files.FirstPagesThat(ctx, files, passes)
}

func (p promoted) Connect(ctx context.Context, database string) (*pgconn.PgConn, error) {
	return p.e.home.Connect(ctx, server.Local+" application_name=cellmend"+server.InDatabase(database))
}
