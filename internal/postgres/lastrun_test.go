package postgres

import (
	"errors"
	"fmt"
	"os"
	"strings"
	"testing"

	"cellmend/internal/engine"
	"cellmend/internal/postgres/server"
	"cellmend/internal/postgres/wal"
)

// holed is a primary whose pg_wal is about to lose its end, and its follower, which has the log up to parted.
type holed struct {
	a, b   *node
	parted wal.LSN
}

// newHoled runs a statement of which the follower hears nothing, and has the server write the pages. With unlogged, the log takes none of it either.
func newHoled(t *testing.T, statement string, unlogged bool) holed {
	a, b, stop := newPair(t, "autovacuum=off", "shared_buffers=1MB")
	a.run("create extension pg_prewarm", "create table filler as select repeat('x', 900) from generate_series(1, 3000)", insert("old"))
	eventually(t, "the guard's checkpoint has begun", func() bool { return a.checkpoints.Load() > 0 })
	a.apart("vacuum freeze") // so that no hint takes a catalog's page beyond the log
	a.checkpoint()
	b.hasReplayed(a)
	stop()
	if unlogged {
		a.failAppends()
	}
	b.catchUp(a)
	a.apart(atOnce + statement)
	a.apart(evict)
	a.apart(flush)
	return holed{a, b, wal.LSN(b.state().End.Index)}
}

// zeroWAL leaves no trace in pg_wal of what the follower lacks.
func (h holed) zeroWAL(written wal.Files) {
	offset := h.parted - written.Size.Floor(h.parted)
	must(h.a.t, overwrite(written.Path(h.parted), int64(offset), make([]byte, wal.LSN(written.Size)-offset)))
}

func (h holed) written() wal.Files { return stoppedWAL(h.a.engine.home, h.a.engine.look()) }

func TestAHoleInPgWALIsNotTakenForItsEnd(t *testing.T) {
	t.Parallel()
	const update = "update public.t set v = 'new'"
	t.Run("at a restart", func(t *testing.T) {
		t.Parallel()
		h := newHoled(t, update, true)
		a, flushed := h.a, h.a.apart("select pg_current_wal_flush_lsn()")
		eventually(t, "a probe has seen the WAL", func() (seen bool) {
			to, _ := wal.ParseLSN(flushed)
			a.engine.get(func() { seen = a.engine.relaying.probed.To >= to })
			return seen
		})
		a.crash()
		must(t, os.Remove(h.written().Path(h.parted)))
		err := a.do(func() error { return restarter{a.engine}.RestartServer(1) })
		if state := a.state(); err == nil || state.Restartable || !strings.Contains(state.Why(engine.Damaged), "pg_wal has lost") {
			t.Errorf("the restart gave %v, and left the state %+v", err, state)
		}
	})
	t.Run("that only the pages show", func(t *testing.T) {
		t.Parallel()
		h := newHoled(t, update, true)
		written := h.written()
		h.a.stop()
		h.zeroWAL(written)
		if _, err := newRelease(t, h.a.dir, newPlain(t).data).Run(t.Context()); !strings.Contains(fmt.Sprint(err), "ahead of the log") {
			t.Fatalf("a release gave %v", err)
		}
		h.b.lead(2)
		h.a.start()
		replicate(h.b, h.a)
		h.a.damaged("ahead of the log")
	})
	for name, older := range map[string]bool{"that only pg_xact shows": false, "that ends a transaction older than the checkpoint": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			a, b, stop := newPair(t, "autovacuum=off")
			eventually(t, "the guard's checkpoint has begun", func() bool { return a.checkpoints.Load() > 0 })
			a.checkpoint() // so that no redo point follows the change
			// The port closes before the server stops, so a client's transaction could be aborted.
			conn := a.connectInside()
			defer conn.Close(t.Context())
			id := int64(server.ParseOID(query(t, conn, "begin; insert into public.t values ('begun'); select xid(pg_current_xact_id())")))
			if older {
				a.checkpoint()
			}
			b.hasReplayed(a)
			stop()
			statuses := a.path("pg_xact/0000")
			a.stop()
			// The commit is in the hole, and a checkpoint that had only begun has stored it.
			content, err := os.ReadFile(statuses)
			must(t, errors.Join(err, overwrite(statuses, id/4, []byte{content[id/4] | 1<<(id%4*2)})))
			a.start()
			a.damaged("ahead of the log, in the file pg_xact")
		})
	}
	t.Run("in a tail that is rewound", func(t *testing.T) {
		t.Parallel()
		h := newHoled(t, update, false)
		written := h.written()
		must(t, h.a.do(h.a.engine.Yield))
		h.a.stop()
		h.zeroWAL(written)
		h.b.lead(2)
		h.a.start()
		h.a.cutForRewind(uint64(h.parted))
		replicate(h.b, h.a)
		h.a.hasReplayed(h.b)
		if row := h.a.run("select concat(v, ' ', xmax) from t"); row != "old 0" {
			t.Errorf("its row and that row's deleter are %q", row)
		}
	})
}

func TestAHoleInPgWALThatHarmsNoTableCostsNoData(t *testing.T) {
	t.Parallel()
	t.Run("the log has it all", func(t *testing.T) {
		t.Parallel()
		a, b, _ := newPair(t, "autovacuum=off")
		a.run(insert("kept"), "checkpoint")
		a.crash()
		a.engine.leadership.stop() // so that only this test adds to the log
		v := a.engine.look()
		must(t, errors.Join(v.log.Refill(stoppedWAL(a.engine.home, v)), os.Remove(stoppedWAL(a.engine.home, v).Path(v.end))))
		a.restartInPlace()
		a.awaitRestarted()
		a.run(insert("next"))
		b.shows("kept next")
	})
	t.Run("a commit has waited for its quorum since before the checkpoint", func(t *testing.T) {
		t.Parallel()
		a, b, stop := newPair(t, "autovacuum=off")
		eventually(t, "the guard's checkpoint has begun", func() bool { return a.checkpoints.Load() > 0 })
		stop()
		conn := a.connectInside()
		defer conn.Close(t.Context())
		conn.Exec(t.Context(), "set synchronous_commit = on; insert into public.t values ('waited')")
		eventually(t, "the commit waits", func() bool {
			return a.apart("select count(*) from pg_stat_activity where wait_event = 'SyncRep' and query like 'set%waited%'") == "1"
		})
		a.apart("select pg_switch_wal()")
		a.apart("checkpoint")
		a.stop()
		a.start()
		b.catchUp(a)
		b.lead(2)
		replicate(b, a)
		a.shows("waited")
		if why := a.engine.files.Findings().Losses.Why; why != "" {
			t.Error(why)
		}
	})
	// The build of an index writes an inner page after later ones, so the new primary's file has a gap there.
	t.Run("a rewind leaves a page that its source has never written", func(t *testing.T) {
		t.Parallel()
		h := newHoled(t, "insert into public.filler values (repeat('y', 900))", false)
		file, written := h.a.apart("select pg_relation_filepath('public.filler')"), h.written()
		longer, err := os.Stat(h.a.path(file))
		must(t, err)
		must(t, h.a.do(h.a.engine.Yield))
		h.a.stop()
		h.zeroWAL(written)
		h.b.lead(2)
		must(t, os.Truncate(h.b.path(file), longer.Size()))
		h.a.start()
		h.a.cutForRewind(uint64(h.parted))
		replicate(h.b, h.a)
		h.a.hasReplayed(h.b)
		if rows := h.a.run("select count(*) from filler"); rows != "3000" || strings.Contains(h.a.guardLog.String(), "pg_rewind has missed") {
			t.Errorf("it has %s rows, or its rewind failed", rows)
		}
		last := fmt.Sprintf("select btrim(pg_read_binary_file('%s', -%d, %[2]d), '\\x00') = ''", file, server.PageSize)
		if h.a.apart(last) != "t" {
			t.Error("it has kept the page")
		}
	})
	// So it is after any crash amid the build of an index, whose pages wait for no record.
	t.Run("only a stray file is ahead", func(t *testing.T) {
		t.Parallel()
		h := newHoled(t, "begin; create table public.unfinished as select 1; "+evict+"; rollback", true)
		written := h.written()
		h.a.stop()
		h.zeroWAL(written)
		h.b.lead(2)
		h.a.start()
		replicate(h.b, h.a)
		h.a.shows("old")
	})
}
