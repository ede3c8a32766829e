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

func (p promoted) Ask(ctx context.Context, query string) ([]string, error) {
	return p.session.Row(ctx, server.Briefly+query)
}

func (p promoted) Connect(ctx context.Context, database string) (*pgconn.PgConn, error) {
	return p.home.Connect(ctx, server.Local+" application_name=cellmend"+server.InDatabase(database))
}
