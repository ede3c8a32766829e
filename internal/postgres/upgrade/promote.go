package upgrade

import (
	"context"
	"sync"

	"github.com/jackc/pgx/v5/pgconn"

	"cellmend/internal/postgres/commitgate"
	"cellmend/internal/postgres/sequences"
	"cellmend/internal/postgres/server"
	"cellmend/internal/postgres/wal"
)

// passOver does for the staged copy what a promotion does for a standby, by the same code. The copy knows only the log, and clients
// may have heard of transaction IDs and of sequences' values that the log lacks. pg_upgrade would give those out again, or commit them.
func (a *attempt) passOver(ctx context.Context, session *server.Session, databases []server.Database) error {
	if err := commitgate.PassOverTransactions(ctx, session, func() { a.progress.Reach(0) }); err != nil {
		return err
	}
	pass := sequences.NewPass(promotedCopy{a.home, session}, a.opts.Log)
	passing, stop := context.WithCancel(ctx)
	var running sync.WaitGroup
	defer running.Wait()
	defer stop()
	running.Go(func() { pass.Run(passing) })
	for _, d := range databases {
		if err := pass.Admit(ctx, server.Entrant{Database: d.OID}); err != nil {
			return err
		}
	}
	return nil
}

// promotedCopy is the staged copy's server, as a sequences.Server.
type promotedCopy struct {
	home    *server.Home
	session *server.Session
}

func (p promotedCopy) Ask(ctx context.Context, query string) ([]string, error) {
	return p.session.Row(ctx, query)
}

// Prepare has nothing to do, since the files were verified as they were copied.
func (promotedCopy) Prepare(context.Context, uint32) error { return nil }

func (p promotedCopy) Connect(ctx context.Context, database string) (*pgconn.PgConn, error) {
	return p.home.Connect(ctx, server.Local+server.InDatabase(database))
}

// FirstPagesThat is sure of none, so every sequence is looked at.
func (promotedCopy) FirstPagesThat(context.Context, map[wal.File]bool, func([]byte) bool) []wal.File {
	return nil
}
