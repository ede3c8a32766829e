package postgres

import (
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"cellmend/api"
	"cellmend/internal/engine"
	"cellmend/internal/postgres/server"
	"cellmend/internal/postgres/supervisor"
	"cellmend/internal/postgres/wal"
)

// switchTo makes to the primary of a term, with from's whole log.
func switchTo(t *testing.T, from, to *node, term uint64) (stop func()) {
	must(t, from.do(from.engine.Yield))
	for to.state().End != from.state().End {
		must(t, to.pull(from))
	}
	to.lead(term)
	return replicate(to, from)
}

func TestStandbyThatDiedAsItTookANewTimelineStarts(t *testing.T) {
	t.Parallel()
	a, b, stop := newPair(t)
	c := a.newNode()
	c.copyFrom(a)
	query(t, a.connect(), "select pg_logical_emit_message(true, 'test', repeat('x', 100000))")
	stop()
	stop = switchTo(t, a, b, 2)
	query(t, b.connect(), "insert into t values ('two')")
	stop()
	stop = switchTo(t, b, a, 3)
	query(t, a.connect(), "insert into t values ('three')")
	stop()
	stop = replicate(a, c)
	c.shows("three two")
	stop()

	// A receiver takes a new timeline's first segment from its start.
	v := c.engine.look()
	last := v.eraAt(v.end)
	path := wal.Files{Dir: c.engine.home.Path(currentData + "/pg_wal"), Size: v.SegmentSize, Timeline: last.Timeline}.Path(last.Begin)
	c.stop()
	must(t, os.Truncate(path, 2*wal.PageSize))
	must(t, os.Truncate(path, int64(v.SegmentSize)))
	c.start()
	eventually(t, "its server has replayed the log, or exited", func() bool {
		return c.inside(listRows) == "three two" || len(c.state().Settings.GetDrifted()) > 0
	})
	if drifted := c.state().Settings.GetDrifted(); len(drifted) > 0 {
		t.Error(drifted)
	}
}

func TestPrimaryWhoseWALEndsWithinARecordAtASegmentsEndFollows(t *testing.T) {
	t.Parallel()
	a, b, stop := newPair(t)
	conn, v := a.connect(), a.engine.look()
	fill := func(commits bool, spare int) string {
		return fmt.Sprintf("select pg_logical_emit_message(%t, 'test', repeat('x', (16 << 20) - %d - "+
			"(pg_walfile_name_offset(pg_current_wal_insert_lsn())).file_offset))", commits, spare)
	}
	query(t, conn, fill(true, 2<<20))
	query(t, conn, fill(true, 1<<20))
	// The server writes a record that is not committed only up to its last whole page.
	query(t, conn, "begin; "+fill(false, 0))
	written := fmt.Sprintf("select pg_current_wal_flush_lsn() >= '%s'", v.SegmentSize.Floor(v.end-1)+wal.LSN(v.SegmentSize))
	eventually(t, "it has written the whole segment", func() bool { return a.inside(written) == "t" })
	stop()
	switchTo(t, a, b, 2)
	query(t, b.connect(), "insert into t values ('later')")
	a.shows("later")
}

func TestServerThatIsKilledAgainAndAgainKeepsItsData(t *testing.T) {
	t.Parallel()
	a, b, _ := newPair(t)
	b.shows("")
	kept := b.mark()
	for range supervisor.MaxFailedStarts + 1 {
		eventually(t, "its server answers", func() bool { return b.state().Applied > 0 })
		must(t, syscall.Kill(postmaster(t, b), syscall.SIGKILL))
		eventually(t, "the exit shows", b.exited)
		b.follow(a)
	}
	if b.shows(""); !kept() {
		t.Error("its data was replaced")
	}
}

// mark returns a test of whether the server still has the data that it has now.
func (n *node) mark() (kept func() bool) {
	name := currentData + "/mark" + rand.Text()
	must(n.t, n.engine.home.Put(name, nil))
	return func() bool { _, err := n.engine.home.Stat(name); return err == nil }
}

// restart starts the server again once change has been made to its stopped data.
func (n *node) restart(primary *node, change func(data string)) {
	must(n.t, syscall.Kill(postmaster(n.t, n), syscall.SIGQUIT))
	eventually(n.t, "the exit shows", n.exited)
	change(n.engine.home.Path(currentData))
	n.follow(primary)
}

// mendUntil plays the agents, which mend a standby whenever it has a fault.
func (n *node) mendUntil(primary *node, what string, done func() bool) {
	n.t.Helper()
	eventually(n.t, what, func() bool {
		if done() {
			return true
		}
		if len(n.state().Settings.GetDrifted()) > 0 {
			_ = n.do(func() error { // it fails if the server exits meanwhile
				return n.engine.Configure(&api.Settings{Fetch: true, Apply: true, Ack: true, ReadOnly: true, Source: primary.addr})
			})
		}
		return false
	})
}

func TestServerThatDoesNotStartForAnotherReasonKeepsItsDataAndSaysWhy(t *testing.T) {
	t.Parallel()
	a, b, _ := newPair(t)
	b.shows("")
	kept := b.mark()
	for _, test := range []struct{ file, content, says string }{
		{"postgresql.auto.conf", "work_mem = '8mb'", `"work_mem": "8mb"`},
		{"postgresql.auto.conf", "work_memory = 8MB", "work_memory"},
		{"postgresql.conf", "shared_preload_libraries = typo", `"typo"`},
		{"PG_VERSION", "14", "the data is of PostgreSQL 14"},
	} {
		name := currentData + "/" + test.file
		right, err := b.engine.home.ReadFile(name)
		must(t, err)
		b.hasProven()
		b.restart(a, func(data string) {
			// With a copy of its settings, it would start from that.
			must(t, errors.Join(os.Remove(data+"/"+server.CopiesFile), b.engine.home.Put(name, []byte(test.content+"\n"))))
		})
		b.mendUntil(a, "it has failed often", func() (often bool) {
			b.engine.get(func() { often = b.engine.starts.Failed > supervisor.MaxFailedStarts+1 && b.engine.server.fault != "" })
			return often
		})
		if s := b.state(); !kept() || !strings.Contains(s.Why(engine.Stopped), test.says) || s.Why(engine.Unready) != "" || s.Why(engine.Unusable) != "" {
			t.Errorf("with %s its data is kept: %t, and its state is %+v", test.content, kept(), s)
		}
		must(t, b.engine.home.Put(name, right))
		must(t, b.do(b.engine.Yield)) // a fence starts it too
		eventually(t, "it answers, with no error", func() bool { s := b.state(); return s.Applied > 0 && s.Why(engine.Stopped) == "" })
		b.engine.get(func() { b.engine.starts.Failed = 0 })
	}
}

func TestServerThatDoesNotStartOnItsDataIsDamaged(t *testing.T) {
	t.Parallel()
	for name, spoil := range map[string]func(data string) error{
		"control file": func(data string) error { return os.WriteFile(data+"/global/pg_control", make([]byte, 8192), 0) },
		"commit log":   func(data string) error { return os.Truncate(data+"/pg_xact/0000", 0) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			a, b, stop := newPair(t)
			query(t, a.connect(), "insert into t values ('kept')")
			b.shows("kept")
			kept := b.mark()
			b.restart(a, func(data string) { must(t, spoil(data)) })
			b.mendUntil(a, "it says that it is damaged", func() bool { return b.state().Why(engine.Damaged) != "" })
			if stop(); !kept() {
				t.Error("its data was replaced unasked")
			}
			b.reseed(a)
			replicate(a, b)
			b.shows("kept")
		})
	}
}

func TestStandbyThatLosesItsSourceAsItIsChosenIsPromoted(t *testing.T) {
	t.Parallel()
	a, b, stop := newPair(t)
	b.misconfigure("source", "none")
	eventually(t, "its receiver has stopped", func() bool { return b.inside("select count(*) from pg_stat_wal_receiver") == "0" })
	query(t, a.connect(), "insert into t values ('kept')")
	stop()
	must(t, b.do(func() error { return b.engine.Lead(2) }))
	if rows := b.inside(listRows); rows != "kept" {
		t.Errorf("it has %q", rows)
	}
}

func TestStandbyThatIsChosenAsItsServerStartsIsPromoted(t *testing.T) {
	t.Parallel()
	_, b, stop := newPair(t)
	b.shows("")
	// The engine warns of a raised limit after it starts the server, and before it notes the process.
	query(t, b.connect(), "alter system set max_connections = 20")
	stop()
	b.stop()
	b.warning.Lock()
	resume := sync.OnceFunc(b.warning.Unlock)
	defer resume()
	b.start()
	eventually(t, "its server answers", func() bool { return b.inside("select 1") == "1" })
	if b.state().Applied > 0 {
		t.Fatal("the engine was not held up")
	}
	time.AfterFunc(2*quiet, resume)
	b.lead(2)
}

func TestRepairedStandbyResumesWithinItsSegmentAndCanRecoverFromThat(t *testing.T) {
	t.Parallel()
	a, b, _ := newPair(t)
	conn := a.connect()
	query(t, conn, "create table wide as select generate_series(1, 10000); insert into t values ('before')")
	b.shows("before")
	v := b.engine.look()
	timeline, start := v.eraAt(v.end).Timeline, v.SegmentSize.Floor(v.end)
	eventually(t, "a new receiver would be spared its segment's start", func() bool { return (&source{e: b.engine}).Resume(timeline, start) > start })
	b.misconfigure("source", "none")
	eventually(t, "its receiver has stopped", func() bool { return b.inside("select count(*) from pg_stat_wal_receiver") == "0" })
	query(t, conn, "insert into t values ('since')")
	b.mendUntil(a, "it has the row", func() bool { return b.inside(listRows) == "before since" })
	b.restart(a, func(string) {})
	b.shows("before since")

	must(t, os.Remove(b.engine.serverWAL(timeline).Path(start)))
	if at := (&source{e: b.engine}).Resume(timeline, start); at != start {
		t.Errorf("with its segment gone, a receiver would begin at %s", at)
	}
}
