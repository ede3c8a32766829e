package postgres

import (
	"fmt"
	"path/filepath"
	"strconv"
	"syscall"
	"testing"

	"github.com/jackc/pgx/v5/pgconn"

	"cellmend/internal/engine"
	"cellmend/internal/postgres/server"
	"cellmend/internal/postgres/wal"
)

// crash kills one backend of a primary, which ends its whole server.
func (n *node) crash() {
	n.t.Helper()
	pid, err := strconv.Atoi(n.inside("select pg_backend_pid()"))
	must(n.t, err)
	must(n.t, syscall.Kill(pid, syscall.SIGKILL))
	eventually(n.t, "it can be restarted", func() bool { return n.state().Restartable })
}

func (n *node) restartInPlace() {
	n.t.Helper()
	must(n.t, n.do(func() error { return restarter{n.engine}.RestartServer(n.state().End.Term) }))
}

func (n *node) awaitRestarted() {
	n.t.Helper()
	eventually(n.t, "it takes writes again", func() bool { s := n.state(); return s.Opened == s.End.Term && s.Applied > 0 })
}

func TestCrashedPrimaryGoesOnInItsTermWithCommitsThatOnlyTheLogHad(t *testing.T) {
	t.Parallel()
	a, b, _ := newGatedPair(t)
	term, rows := a.state().End.Term, 0
	for _, row := range []string{
		insert("short"),
		// The server has written the first pages of this one's records, so pg_wal ends within a record.
		"insert into t select string_agg(md5(n::text), '') from generate_series(1, 600) n",
	} {
		rows += commitUnwritten(a, row)
		a.crash()
		a.restartInPlace()
		if a.awaitRestarted(); a.run(countRows) != fmt.Sprint(rows) {
			t.Fatalf("the primary came back with %s of %d rows", a.run(countRows), rows)
		}
		eventually(t, "the buffers are found", func() bool { reads, _ := a.engine.commits.ReadsMemory(); return reads })
	}
	query(t, a.connect(), insert("next"))
	eventually(t, "the standby has every row", func() bool { return b.run(countRows) == fmt.Sprint(rows+1) })
	if now := b.state().End.Term; now != term {
		t.Errorf("the log went from term %d to %d", term, now)
	}
}

func TestPrimaryThatIsShutDownGoesOnInItsTermWithItsData(t *testing.T) {
	t.Parallel()
	a, b, _ := newPair(t)
	for i, signal := range []syscall.Signal{syscall.SIGINT, syscall.SIGTERM} {
		a.run(insert("kept"))
		must(t, syscall.Kill(postmaster(t, a), signal))
		eventually(t, "it can be restarted", func() bool { return a.state().Restartable })
		a.restartInPlace()
		eventually(t, "the restart has ended", func() (ended bool) {
			a.engine.get(func() { ended = a.engine.restart == notRestarting })
			return ended
		})
		if why := a.state().Why(engine.Unready); why != "" {
			t.Fatalf("after the signal %q, %s", signal, why)
		}
		if a.awaitRestarted(); a.run(countRows) != fmt.Sprint(i+1) {
			t.Fatalf("after the signal %q it has %s rows", signal, a.run(countRows))
		}
	}
	b.shows("kept kept")
}

func TestCrashedPrimaryShowsNothingUntilItsLogHasAWriteQuorum(t *testing.T) {
	t.Parallel()
	a, b, stop := newPair(t)
	conn := a.connect()
	stop()
	end := a.state().End.Index
	heard := begin(t, conn, insert("waiting"))
	eventually(t, "the log has it", func() bool { return a.state().Durable.Index > end })
	a.crash()
	if answer := <-heard; answer != "error" {
		t.Fatalf("the client heard %q", answer)
	}
	a.restartInPlace()
	// A follower's start takes about as long as the primary's would.
	b.restart(a, func(string) {})
	eventually(t, "the follower's server answers", func() bool { return b.state().Applied > 0 })
	var started bool
	if a.engine.get(func() { started = a.engine.server.process != nil }); started || a.state().Why(engine.Unusable) == "" {
		t.Fatal("the server was started on a commit that no follower has")
	}
	replicate(a, b)
	a.awaitRestarted()
	a.shows("waiting")
}

func TestCrashedPrimaryGivesOutNoIDOrSequenceValueTwice(t *testing.T) {
	t.Parallel()
	a, _, _ := newPair(t)
	query(t, a.connect(), "create sequence s; select nextval('s')")
	a.checkpoint()
	open := a.connect()
	query(t, open, "begin")
	value, id := query(t, open, "select nextval('s')"), query(t, open, "select pg_current_xact_id()")
	a.crash()
	a.restartInPlace()
	a.awaitRestarted()
	if fresh := a.run("select nextval('s') > " + value + " and pg_current_xact_id() > '" + id + "' and pg_xact_status('" + id + "') = 'aborted'"); fresh != "t" {
		t.Errorf("value %s or transaction %s was given out again", value, id)
	}
}

// The check of its files then has a file to explain, and no server to ask.
func TestCrashedPrimaryThatHasJustShortenedATableIsRestarted(t *testing.T) {
	t.Parallel()
	a, _, _ := newPair(t)
	a.run("create table big as select generate_series(1, 20000)", "create table side as select 1", "checkpoint")
	a.crash()
	a.restartInPlace()
	a.awaitRestarted()
	a.run("delete from big", "vacuum big", "drop table side", insert("kept"))
	a.crash()
	a.restartInPlace()
	a.awaitRestarted()
	a.shows("kept")
}

func TestPrimaryThatYieldsAmidItsRestartFollowsTheNext(t *testing.T) {
	t.Parallel()
	a, b, stop := newPair(t)
	query(t, a.connect(), insert("kept"))
	a.crash()
	a.restartInPlace()
	eventually(t, "its server has been started", func() (started bool) {
		a.engine.get(func() { started = a.engine.server.process != nil })
		return started
	})
	must(t, a.do(a.engine.Yield))
	stop()
	b.catchUp(a)
	b.lead(2)
	replicate(b, a)
	query(t, b.connect(), insert("next"))
	eventually(t, "the old primary has both rows", func() bool { return a.run(countRows) == "2" })
}

func TestPrimaryThatCrashedInARecordOfSeveralSegmentsIsRestarted(t *testing.T) {
	t.Parallel()
	store := newArchive(t)
	a, b, _ := newPair(t, store.settings("on")...)
	backup := store.backUp(a)
	fillSegment(t, a.connect(), "a")
	awaitMark(t, a) // this archive's command would fail for good on a copy that the crash had cut short
	query(t, a.connect(), insert("b"))
	a.signalProcess("walsender", syscall.SIGSTOP)
	v := a.engine.look()
	written, size := stoppedWAL(a.engine.home, v), wal.LSN(v.SegmentSize)
	// No commit follows the record, so the log can't take it early. Its tail is then removed, as if that had yet to be written.
	tail := v.SegmentSize.Floor(v.end) + 2*size
	a.apart(fmt.Sprintf("select pg_logical_emit_message(false, 'test', repeat('x', %d))", 2*size+wal.PageSize))
	eventually(t, "the record fills two segments", func() bool { filled, _ := written.HasPage(tail - 1); return filled })
	a.crash()
	must(t, a.engine.home.RemoveAll(filepath.Join(serverWALDir, written.Name(tail))))
	a.restartInPlace()
	a.awaitRestarted()
	if end := wal.LSN(a.state().End.Index); end >= tail {
		t.Fatalf("the log ends at %s, so it has taken the record from %s to beyond %s", end, v.end, tail)
	}
	fillSegment(t, a.connect(), "c")
	fillSegment(t, a.connect(), "d")
	awaitMark(t, a)
	store.restores(backup, "a b c d")
	eventually(t, "the follower has every row", func() bool { return b.run(countRows) == "4" })
}

func TestCrashedPrimaryArchivesASegmentThatItHadYetToQueue(t *testing.T) {
	t.Parallel()
	store := newArchive(t)
	a, b, stop := newPair(t, store.settings("on")...)
	backup := store.backUp(a)
	awaitMark(t, a)
	stop()
	end, conn := a.state().End.Index, a.connect()
	begin(t, conn, insert("a"))
	eventually(t, "the log has the commit", func() bool { return a.state().Durable.Index > end })
	// The server can't queue this segment, since it has no write quorum.
	begin(t, a.connectInside(), "select pg_switch_wal()")
	eventually(t, "the server has finished the segment", func() bool {
		v := a.engine.look()
		written, _ := stoppedWAL(a.engine.home, v).Walk(wal.LSN(end), func([]byte) error { return nil }) // it is read again
		return written > v.SegmentSize.Floor(wal.LSN(end))+wal.LSN(v.SegmentSize)-1
	})
	must(t, syscall.Kill(postmaster(t, a), syscall.SIGKILL))
	eventually(t, "it can be restarted", func() bool { return a.state().Restartable })
	a.restartInPlace()
	replicate(a, b)
	a.awaitRestarted()
	fillSegment(t, a.connect(), "b")
	awaitMark(t, a)
	store.restores(backup, "a b")
}

// connectInside goes round the port, which takes no client without a write quorum.
func (n *node) connectInside() *pgconn.PgConn {
	n.t.Helper()
	conn, err := n.engine.home.Connect(n.t.Context(), server.Local)
	must(n.t, err)
	return conn
}
