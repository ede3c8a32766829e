package postgres

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"testing"

	"cellmend/internal/disk"
	"cellmend/internal/engine"
	"cellmend/internal/engine/enginetest"
	"cellmend/internal/postgres/server"
	"cellmend/internal/postgres/servertest"
	"cellmend/internal/sched"
)

func TestTheEngineKeepsItsContract(t *testing.T) {
	t.Parallel()
	creds := hostCreds(t)
	enginetest.Run(t, func(t *testing.T, s *sched.Real, dir string, gate engine.Gate) enginetest.Replica {
		opts := Options{
			Sched: s, Dir: dir, Shard: "fleet/shard", Programs: programs(t), Password: password, Creds: creds,
			Disk: disk.NewOS(s), FreeSpace: func(string) (uint64, error) { return roomy, nil }, Settings: []string{"shared_buffers=16MB"},
			Log: slog.New(slog.NewTextHandler(t.Output(), nil)), ServerLog: io.Discard,
		}
		var e *Engine
		var err error
		must(t, s.Enter(func() { e, err = Open(opts, gate) }))
		must(t, err)
		addr := fmt.Sprint("127.0.0.1:", servertest.ReservePort(t))
		listener, err := net.Listen("tcp", addr)
		must(t, err)
		ctx, stop := context.WithCancel(context.Background())
		ended := make(chan error, 1)
		go func() { ended <- errors.Join(e.Serve(ctx, listener), e.Close()) }()
		ask := func(ctx context.Context, sql string) ([]string, error) {
			conn, err := Dial(ctx, addr, password)
			if err != nil {
				return nil, err
			}
			defer conn.Close(ctx)
			return server.Row(ctx, conn, sql)
		}
		return enginetest.Replica{
			Engine: e, Addr: addr,
			Write: func(ctx context.Context, word string) error {
				_, err := ask(ctx, "create table if not exists public."+word+" ()")
				return err
			},
			Has: func(ctx context.Context, word string) (bool, error) {
				row, err := ask(ctx, "select 1 from pg_class where relname = '"+word+"'")
				return len(row) > 0, err
			},
			Close: func() {
				stop()
				if err := <-ended; err != nil {
					t.Error(err)
				}
			},
		}
	})
}
