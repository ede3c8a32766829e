package integrity

import (
	"context"
	"errors"
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"cellmend/internal/need"
	"cellmend/internal/postgres/server"
	"cellmend/internal/postgres/wal"
	"cellmend/internal/sched"
)

// still is a replica whose server has caught up, and does nothing more.
type still struct {
	Replica
	advances atomic.Uint64
}

func (r *still) Snapshot() Snapshot {
	return Snapshot{Sound: true, Up: true, CaughtUp: true, Progress: r.advances.Load()}
}

func (r *still) Await(ctx context.Context, done func(Snapshot) bool) error {
	for !done(r.Snapshot()) {
		if !sched.Rest(ctx, time.Millisecond) {
			return ctx.Err()
		}
	}
	return nil
}

func (r *still) NoteLosses(bool) error { return nil }

func (r *still) Wake()        {}
func (r *still) DropClients() {}
func (r *still) Advance()     { r.advances.Add(1) }

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// startServer returns the Checker of a new cluster whose commits wait for no standby.
func startServer(t *testing.T) *Checker {
	_, err := server.FindPrograms()
	need.Postgres.Require(t, err)
	dir, secret := t.TempDir(), server.NewSecret()
	must(t, os.Chmod(filepath.Dir(dir), 0o755))
	home, err := server.OpenHome(filepath.Join(dir, "home"), "")
	must(t, err)
	t.Cleanup(func() { must(t, home.Close()) })
	home.UseSecret(secret)
	must(t, home.Init(t.Context(), "data", "a secret", secret))
	process, err := home.Start(t.Context(), "data", []string{"shared_buffers=16MB"}, io.Discard, nil)
	must(t, err)
	t.Cleanup(func() { must(t, process.Kill()) })
	session := home.NewSession()
	t.Cleanup(session.Close)
	for _, err := session.Row(t.Context(), "select"); err != nil; _, err = session.Row(t.Context(), "select") {
		select {
		case <-process.Exited():
			t.Fatal(process.LastWords())
		case <-time.After(10 * time.Millisecond):
		}
	}
	return New(Options{Replica: new(still), Home: home, Session: session, Data: "data", Log: slog.New(slog.DiscardHandler)})
}

func TestACloneThatTookItsTemplatesNameIsNotAskedAboutTheTemplatesFiles(t *testing.T) {
	t.Parallel()
	c := startServer(t)
	within := func(database, sql string) string {
		conn, err := c.opts.Home.Connect(t.Context(), server.Local+server.InDatabase(database))
		must(t, err)
		defer conn.Close(t.Context())
		_, err = server.Row(t.Context(), conn, "set synchronous_commit = local")
		must(t, err)
		row, err := server.Row(t.Context(), conn, sql)
		must(t, err)
		return append(row, "")[0]
	}
	within("postgres", "create database blue")
	within("blue", "create table public.t (i int)")
	within("postgres", "create database green template blue")
	name := within("blue", "select pg_relation_filepath('public.t')")
	file, _ := server.ParseFile(name)
	within("blue", "truncate public.t")

	// This is how a look finds things if the names are swapped just after it has listed the databases.
	green := server.Database{OID: file.Database, Name: "green", Open: true, Usual: true}
	err := c.newCheck().search(t.Context(), green, []Loss{lostFile(file, name)})
	if losses := c.Findings().Losses; err == nil || !losses.Empty() {
		t.Errorf("the search ended with %v, and the losses are %+v", err, losses)
	}
}

func TestATemplateIsNotSearchedWhileItsCloneMayBeReplayed(t *testing.T) {
	t.Parallel()
	k := startServer(t).newCheck()
	template := server.Database{OID: 1, Name: "template1", Open: true}
	k.Templates.cloned = map[uint32]wal.LSN{template.OID: 100}
	if err := k.search(t.Context(), template, nil); !errors.Is(err, context.DeadlineExceeded) || !k.counted[template.OID].IsZero() {
		t.Errorf("a search of the template ended with %v", err)
	}
}

func TestMeasuringIsProgressOnlyUntilANewMeasurementHasEnded(t *testing.T) {
	t.Parallel()
	c := New(Options{Replica: new(still)})
	position := c.progress()
	for ended, moves := range []bool{true, true, false} {
		was := position()
		if c.steps++; (position() != was) != moves {
			t.Errorf("after %d measurements, a step took it from %d to %d", ended, was, position())
		}
		c.measurements++
	}
}
