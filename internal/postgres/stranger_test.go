package postgres

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5/pgconn"

	"cellmend/api"
	"cellmend/internal/engine"
	"cellmend/internal/postgres/server"
	"cellmend/internal/postgres/supervisor"
	"cellmend/internal/postgres/wal"
	"cellmend/internal/sched"
)

// byHand runs a plain server on a home's data until it ends, or ctx does.
func byHand(ctx context.Context, home *server.Home) error {
	return home.Run(ctx, nil, "postgres", "-D", home.Arg(currentData), "--listen_addresses=", "--port=5440", "--hba_file="+home.Arg(currentData+"/cellmend_hba.conf"),
		"--unix_socket_directories=/proc/self/fd/3/./run", "--wal_level=logical", "--max_prepared_transactions=2")
}

func TestSecondServerDoesNotStartOnDataThatIsInUse(t *testing.T) {
	t.Parallel()
	a, _, _ := newPair(t)
	eventually(t, "its server is watched", func() bool { return a.state().Applied > 0 })
	must(t, os.Remove(a.path("postmaster.pid")))
	ctx, cancel := context.WithCancel(t.Context())
	var watcher task
	watcher.start(ctx, func(ctx context.Context) {
		for ctx.Err() == nil && !a.engine.home.RanByHand(currentData) {
			sched.Rest(ctx, supervisor.ProbeEvery)
		}
		cancel()
	})
	defer watcher.stop()
	if err := byHand(ctx, a.engine.home); err == nil || !strings.Contains(err.Error(), "is still in use") {
		t.Errorf("a second server gave %v", err)
	}
}

func TestReadFromWithinARecordAsksForACopyAndOnlyOwnDamageIsReported(t *testing.T) {
	t.Parallel()
	a, _, _ := newPair(t)
	a.run("select pg_logical_emit_message(true, 'test', repeat('x', 17 << 20))")
	boundary := a.state().End.Index
	a.run("insert into t values ('v')")
	v := a.engine.look()
	read := func(after uint64) error {
		return a.do(func() error { _, err := a.engine.Read(after, 1<<20); return err })
	}
	for _, after := range []uint64{8, uint64(v.Eras[0].Begin) + 8, uint64(v.SegmentSize.Floor(wal.LSN(boundary))), boundary - 8, boundary + 3, boundary + 8} {
		if err := read(after); !errors.Is(err, engine.ErrNeedsCopy) || a.state().Disk != api.Disk_DISK_OK {
			t.Fatalf("a read from %s gave %v, and the disk is %v", wal.LSN(after), err, a.state().Disk)
		}
	}
	file, err := os.OpenFile(v.log.Path(wal.LSN(boundary)), os.O_WRONLY, 0)
	must(t, err)
	_, err = file.WriteAt([]byte(strings.Repeat("rubbish!", 6)), int64(boundary%uint64(v.SegmentSize)))
	must(t, errors.Join(err, file.Close()))
	a.engine.set(func() { a.engine.relaying.recent = nil })
	if err := read(boundary); !errors.Is(err, wal.ErrInvalid) || a.state().Disk != api.Disk_DISK_DAMAGED {
		t.Errorf("a read of a damaged record gave %v, and the disk is %v", err, a.state().Disk)
	}
}

func TestLogThatWasCutWithinARecordAsksForACopy(t *testing.T) {
	t.Parallel()
	a, b, stop := newPair(t)
	other, _, _ := newPair(t)
	stop()
	// The other shard's log has a boundary where this one's has none.
	other.run("select pg_logical_emit_message(true, 'test', 'x')")
	at := other.state().End.Index
	other.run("insert into t values ('foreign')")
	a.apart("set synchronous_commit = local; select pg_logical_emit_message(true, 'test', repeat('x', 100000))")
	eventually(t, "the follower has passed it", func() bool { must(t, b.pull(a)); return b.state().End.Index > at })
	must(t, b.do(func() error { return b.engine.Cut(at) }))
	if err := b.pull(other); !errors.Is(err, engine.ErrNeedsCopy) {
		t.Errorf("records that follow another log's gave %v", err)
	}
}

func TestWALOfAServerThatWasStartedByHandNeverEntersTheLog(t *testing.T) {
	t.Parallel()
	a, b, stop := newPair(t)
	a.run(insert("kept"))
	stop()
	a.stop()
	home, err := server.OpenHome(filepath.Join(a.dir, homeDir), programs(t))
	must(t, err)
	defer home.Close()
	var plain task
	plain.start(t.Context(), func(ctx context.Context) { _ = byHand(ctx, home) }) // it is killed
	defer plain.stop()
	var conn *pgconn.PgConn
	home.UseSecret(a.engine.look().Secret)
	eventually(t, "it has recovered", func() bool {
		conn, _ = home.Connect(t.Context(), server.Local+" port=5440")
		return conn != nil
	})
	written, err := wal.ParseLSN(query(t, conn, "select pg_current_wal_flush_lsn()"))
	must(t, errors.Join(err, conn.Close(t.Context())))
	plain.stop()
	a.start()
	if state := a.state(); state.End.Index >= uint64(written) || state.Why(engine.Unready) == "" {
		t.Fatalf("its log ends at %v, the other server's WAL at %d, and its data is reported as %q", state.End, written, state.Why(engine.Unready))
	}
	b.catchUp(a)
	b.lead(2)
	replicate(b, a)
	a.shows("kept")
}

func TestAnotherShardsLogIsNotTakenUp(t *testing.T) {
	t.Parallel()
	a := startNode(t, t.TempDir(), hostCreds(t))
	must(t, a.do(func() error { return a.engine.Seed(1) }))
	a.stop()
	a.shard = "fleet/another"
	a.start()
	if state := a.state(); state.Disk != api.Disk_DISK_DAMAGED || state.End.Index != 0 {
		t.Errorf("it gave %+v", state)
	}
}
