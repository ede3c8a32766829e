package rebuild

import (
	"context"
	"errors"
	"net"

	"cellmend/internal/postgres/server"
)

// OnlyAsks is the startup parameter by which a replica says that it will take no files, so that the primary need not look at them first.
const OnlyAsks = "cellmend.only_asks"

// AskPrimary runs a query as the guard on the primary of the last term in this replica's log.
func (r *Rebuilder) AskPrimary(ctx context.Context, sql string) ([]string, error) {
	now, home := r.opts.Replica.Snapshot(), r.opts.Home
	if now.Eras == nil {
		return nil, errors.New("this replica has no data")
	}
	conninfo := server.Tunnelled(Application(now.TermAt(now.End)), home.Version(r.opts.Data)) + " " + OnlyAsks + "=on"
	conn, err := home.ConnectBy(ctx, conninfo, func(ctx context.Context, _ int) (net.Conn, error) {
		return r.opts.Tunnel.dial(ctx, now.Source)
	})
	if err != nil {
		return nil, err
	}
	defer conn.Close(ctx)
	return server.Row(ctx, conn, sql)
}
