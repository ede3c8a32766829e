package postgres

import (
	"context"

	"github.com/jackc/pgx/v5/pgconn"

	"cellmend/internal/postgres/server"
)

// promoted is a server that has been promoted, as a sequences.Server.
type promoted struct {
	home    *server.Home
	session *server.Session
}

// Ask turns to another database if a catalog is locked in the usual one.
func (p promoted) Ask(ctx context.Context, query string) ([]string, error) {
	row, err := p.session.Row(ctx, server.Briefly+query)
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

func (p promoted) Connect(ctx context.Context, database string) (*pgconn.PgConn, error) {
	return p.home.Connect(ctx, server.Local+" application_name=cellmend"+server.InDatabase(database))
}
