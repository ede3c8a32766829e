package sequences

import (
	"context"
	"errors"
	"log/slog"
	"sync"

	"github.com/jackc/pgx/v5/pgconn"

	"cellmend/internal/postgres/commitgate"
	"cellmend/internal/postgres/server"
	"cellmend/internal/postgres/wal"
)

// PassPrivately does what a promotion does, by the same code, for a server that no client can reach and that is to outlive its replica.
// Clients may have heard of transaction IDs and of sequences' values that its WAL lacks, and it would give those out again.
// It passes over the sequences of every open database. It calls step as it gets on.
func PassPrivately(ctx context.Context, home *server.Home, session *server.Session, step func(), log *slog.Logger) error {
	if err := commitgate.PassOverTransactions(ctx, session, step); err != nil {
		return err
	}
	databases, err := session.Databases(ctx)
	if err != nil {
		return err
	}
	pass := NewPass(private{home, session}, log)
	passing, stop := context.WithCancel(ctx)
	var running sync.WaitGroup
	defer running.Wait()
	defer stop()
	running.Go(func() { pass.Run(passing) })
	for _, d := range databases {
		if d.Open {
			// Nobody could end what holds a visit up here, so it is not waited for.
			_, failed := pass.await(ctx, d.OID, func(v *visit) error { return errors.New("in the database " + d.Name + ", " + v.holdsUp()) })
			err = errors.Join(err, failed)
		}
	}
	return err
}

// private is such a server, as a Server.
type private struct {
	home    *server.Home
	session *server.Session
}

func (p private) Ask(ctx context.Context, query string) ([]string, error) {
	return p.session.Row(ctx, query)
}

// Prepare has nothing to do, since its owner has verified the files.
func (private) Prepare(context.Context, uint32) error { return nil }

func (p private) Connect(ctx context.Context, database string) (*pgconn.PgConn, error) {
	return p.home.Connect(ctx, server.Local+server.InDatabase(database))
}

// FirstPagesThat is sure of none, so every sequence is looked at.
func (private) FirstPagesThat(context.Context, map[wal.File]bool, func([]byte) bool) []wal.File {
	return nil
}
