package postgres

import (
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"cellmend/api"
	"cellmend/internal/postgres/server"
	"cellmend/internal/postgres/settings"
	"cellmend/internal/postgres/wal"
)

const commitsGated = settings.CommitWaitSetting + "=guard"

// newGatedPair is newPair with commits that wait in the guard, and a server that seldom flushes by itself.
func newGatedPair(t *testing.T, more ...string) (a, b *node, stop func()) {
	a, b, stop = newPair(t, append(more, commitsGated, "wal_writer_delay=10s")...)
	eventually(t, "the buffers are found", func() bool { reads, _ := a.engine.commits.ReadsMemory(); return reads })
	if !a.engine.commits.MayPull() {
		t.Fatal("the locks for inserting WAL were not found")
	}
	return a, b, stop
}

// commitUnwritten commits rows until the last of them has been acknowledged, and the server has yet to write it. It returns how many.
func commitUnwritten(n *node, row string) (count int) {
	conn := n.connect()
	eventually(n.t, "a commit is only in the log", func() bool {
		query(n.t, conn, row)
		count++
		written, err := wal.ParseLSN(n.inside("select pg_current_wal_lsn()"))
		must(n.t, err)
		return uint64(written) < n.state().Durable.Index
	})
	return count
}

const countRows = "select count(*) from t"

func TestGatedCommitsThatOnlyTheLogHasOutlastACrash(t *testing.T) {
	t.Parallel()
	a, b, stop := newGatedPair(t)
	rows := 0
	for term, row := range []string{
		insert("short"),
		// The server has written the first pages of this one's records, so pg_wal ends within a record.
		"insert into t select string_agg(md5(n::text), '') from generate_series(1, 600) n",
	} {
		rows += commitUnwritten(a, row)
		stop()
		a.stop()
		a.start()
		a.lead(uint64(term + 2))
		if stop = replicate(a, b); a.run(countRows) != fmt.Sprint(rows) {
			t.Fatalf("the primary came back with %s of %d rows", a.run(countRows), rows)
		}
		eventually(t, "the buffers are found", func() bool { reads, _ := a.engine.commits.ReadsMemory(); return reads })
	}
	rows += commitUnwritten(a, insert("last"))
	stop()
	a.stop()
	a.start()
	b.catchUp(a)
	b.lead(9)
	replicate(b, a)
	query(t, b.connect(), insert("next"))
	for _, n := range []*node{a, b} {
		eventually(t, "both have every row", func() bool { return n.run(countRows) == fmt.Sprint(rows+1) })
	}
}

func TestGatedCommitThatNoFollowerHasIsCutFromALogThatIsAheadOfItsServer(t *testing.T) {
	t.Parallel()
	a, b, stop := newGatedPair(t)
	rows := commitUnwritten(a, insert("kept"))
	conn := a.connect()
	stop()
	end := a.state().End.Index
	heard := begin(t, conn, insert("lost"))
	eventually(t, "the log has it", func() bool { return a.state().Durable.Index > end })
	a.stop()
	if answer := <-heard; answer != "error" {
		t.Fatalf("the client heard %q", answer)
	}
	a.start()
	end = b.state().End.Index
	b.lead(2)
	a.follow(b)
	must(t, a.do(func() error { return a.engine.Cut(end) }))
	replicate(b, a)
	query(t, b.connect(), insert("next"))
	a.shows(strings.Repeat("kept ", rows) + "next")
}

func TestGatedCommitsThatOnlyTheLogHasLeaveWithAReleasedPrimary(t *testing.T) {
	t.Parallel()
	a, _, stop := newGatedPair(t)
	rows := commitUnwritten(a, insert("a"))
	// The log then has a segment that the server has not begun.
	a.run("select pg_switch_wal()")
	rows += commitUnwritten(a, insert("b"))
	stop()
	a.stop()
	p := newPlain(t)
	if released, err := handBack(t, a.dir, p.data); err != nil || !released.Primary || released.Failure != nil {
		t.Fatalf("released %+v, %v", released, err)
	}
	p.start()
	if got := query(t, p.connect(), countRows); got != fmt.Sprint(rows) {
		t.Errorf("%s of %d rows were handed back", got, rows)
	}
}

func TestGatedPrimaryThatHasLostItsLogIsReleasedOnlyIfItsServerHasItAll(t *testing.T) {
	t.Parallel()
	a, _, stop := newGatedPair(t)
	commitUnwritten(a, insert("a"))
	stop()
	v, reached := a.engine.look(), a.state().Durable
	files := a.engine.serverWAL(v.eraAt(v.end).Timeline)
	a.stop()
	must(t, os.RemoveAll(v.log.Dir))
	written, err := files.Walk(v.eraAt(v.end).Begin, func([]byte) error { return nil })
	must(t, err)
	r := newRelease(t, a.dir, newPlain(t).data)
	r.Reached = reached
	if _, err := r.Run(t.Context()); strings.Contains(fmt.Sprint(err), "may have lost acknowledged writes") != (uint64(written) < reached.Index) {
		t.Errorf("with its WAL at %d and its witness at %d, it gave %v", written, reached.Index, err)
	}
}

// The stream compares every byte that was read from memory with what the server later wrote.
func TestGatedCommitsAreReadWholeWhileBackendsRaceRoundASmallRing(t *testing.T) {
	t.Parallel()
	a, b, _ := newGatedPair(t, "wal_buffers=64kB")
	const writers, each = 8, 150
	var writing sync.WaitGroup
	for range writers {
		conn := a.connect()
		writing.Go(func() {
			for range each {
				sql := fmt.Sprintf("insert into t select string_agg(md5(random()::text), '') from generate_series(0, %d)", rand.N(1<<rand.N(13)))
				if _, err := server.Row(t.Context(), conn, sql); err != nil {
					t.Error(err)
					return
				}
			}
		})
	}
	writing.Wait()
	must(t, a.engine.commits.AwaitWritten(t.Context()))
	var synced wal.LSN
	if a.engine.get(func() { synced = a.engine.relaying.synced }); synced == 0 || a.state().Disk != api.Disk_DISK_OK {
		t.Fatalf("the gate has synced up to %s, and the disk is %v", synced, a.state().Disk)
	}
	const digest = "select count(*) || ' ' || md5(string_agg(md5(v), '' order by md5(v))) from t"
	want := a.run(digest)
	if !strings.HasPrefix(want, fmt.Sprint(writers*each, " ")) {
		t.Errorf("the primary has %s", want)
	}
	eventually(t, "the standby has the same rows", func() bool { return b.run(digest) == want })
}

func TestGatedCommitIsHeardOfNowhereUntilItHasAQuorum(t *testing.T) {
	t.Parallel()
	remote, _ := newPublisher(t)
	a, b, stop := newGatedPair(t)
	a.run("create extension dblink", "create sequence s", "create table other ()", "select pg_create_logical_replication_slot('slot', 'pgoutput')", "create publication p for table t")
	there := remote.connect()
	for i, story := range []struct{ name, before, asks string }{
		{"a reader", "select", countRows},
		{"a write that finds no row", "select", "delete from other"},
		{"a sequence", "select", "select nextval('s')"},
		{"a transaction that is prepared", "begin; " + insert("p"), "prepare transaction 'p'"},
		{"one that is committed", "select", "commit prepared 'p'"},
		{"a session that waits in the server", "set synchronous_commit = on", insert("on")},
		{"decoding", "select", "select count(*) from pg_logical_slot_peek_binary_changes('slot', null, null, 'proto_version', '1', 'publication_names', 'p')"},
		{"a backup", "select pg_backup_start('b', true)", "select lsn from pg_backup_stop(false)"},
		{"another server", "select dblink_connect(" + quoted(remote.conninfo()) + ")", "select dblink_exec(format('insert into t values (%L)', (select max(v) from t)))"},
	} {
		writer, asker, listener := a.connect(), a.connect(), a.connect()
		query(t, listener, "listen news")
		query(t, asker, story.before)
		stop()
		row := fmt.Sprint("row", i)
		written := begin(t, writer, insert(row)+"; notify news")
		eventually(t, "the server shows the row", func() bool { return strings.Contains(a.inside(listRows), row) })
		heard, notified := begin(t, asker, story.asks), make(chan error, 1)
		ctx, cancel := context.WithTimeout(t.Context(), patience)
		go func() { notified <- listener.WaitForNotification(ctx) }()
		if time.Sleep(quiet); len(written)+len(heard)+len(notified) > 0 || query(t, there, listRows) != "copied" {
			t.Errorf("with %s and no quorum, the writer had %d answers, the asker %d and the listener %d", story.name, len(written), len(heard), len(notified))
		}
		if stop = replicate(a, b); <-written == "error" || <-heard == "error" || <-notified != nil {
			t.Errorf("with %s and a quorum, one of them failed", story.name)
		}
		cancel()
	}
}

func TestGatedCommitsNeedNeitherTheServersWriterNorItsSender(t *testing.T) {
	t.Parallel()
	a, _, _ := newGatedPair(t)
	conn := a.connect()
	query(t, conn, insert("a"))
	var sender int
	_, err := fmt.Sscan(a.inside("select pid from pg_stat_replication"), &sender)
	must(t, err)
	must(t, syscall.Kill(sender, syscall.SIGSTOP))
	defer func() { must(t, syscall.Kill(sender, syscall.SIGCONT)) }()
	if query(t, conn, insert("b")); query(t, conn, listRows) != "a b" {
		t.Error("the row is missing")
	}
}

func TestGatedSessionsAreThoseWhoseRoleAsksForNothingMore(t *testing.T) {
	t.Parallel()
	a, _, _ := newGatedPair(t)
	for _, step := range []struct{ change, want string }{
		{"select", "off"},
		{"alter role postgres set synchronous_commit = on", "on"},
		{"alter role postgres set synchronous_commit = remote_apply", "remote_apply"},
	} {
		if a.run(step.change); a.run("show synchronous_commit") != step.want {
			t.Errorf("after %q, a session has %s", step.change, a.run("show synchronous_commit"))
		}
	}
}

func TestGatedCommitsWaitForRoom(t *testing.T) {
	t.Parallel()
	a, _, _ := newGatedPair(t)
	a.run("select pg_create_physical_replication_slot('forgotten', true)")
	conn := a.connect()
	for range 5 {
		fillSegment(t, conn, "a")
	}
	fillPrimary(a, nil)
	eventually(t, "commits are to wait", a.engine.room.Holds)
	written := begin(t, conn, insert("b"))
	eventually(t, "reads go on", func() bool { return a.run(listRows) == "a a a a a b" })
	if time.Sleep(quiet); len(written) > 0 {
		t.Fatal("a commit returned")
	}
	if a.run("select pg_drop_replication_slot('forgotten')"); <-written == "error" {
		t.Error("it failed")
	}
}

func TestGatedCommitsAreChosenAndGivenUpOnARunningPrimary(t *testing.T) {
	t.Parallel()
	a, _, _ := newPair(t)
	gated := func() (gated bool) { a.engine.get(func() { gated = a.engine.relaying.gated }); return gated }
	const mode = "show synchronous_commit"
	before := a.connect()
	a.declare(1, commitsGated)
	during := a.connect()
	a.declare(2)
	after := a.connect()
	for conn, want := range map[*pgconn.PgConn]string{before: "on", during: "off", after: "on"} {
		if query(t, conn, insert(want)); query(t, conn, mode) != want || !gated() {
			t.Errorf("a session has %s, not %s, and the gate reads commits: %t", query(t, conn, mode), want, gated())
		}
	}
	must(t, during.Close(t.Context()))
	eventually(t, "the gate leaves commits to the server again", func() bool { return !gated() })
	if query(t, after, insert("last")); query(t, before, listRows) != "last off on on" {
		t.Errorf("the rows are %q", query(t, before, listRows))
	}
}

func TestGatedCommitBetweenTwoTermsStaysOutOfTheLogUntilTheNextHasBegun(t *testing.T) {
	t.Parallel()
	a, b, stop := newGatedPair(t)
	rows, writer := commitUnwritten(a, insert("a")), a.connect()
	stop()
	must(t, a.do(a.engine.Suspend))
	must(t, b.do(b.engine.Yield))
	fenced := a.state()
	written := begin(t, writer, insert("between"))
	eventually(t, "the server shows the row", func() bool { return strings.Contains(a.inside(listRows), "between") })
	if time.Sleep(quiet); len(written) > 0 || a.state().End != fenced.End || fenced.Durable != fenced.End {
		t.Fatalf("it was fenced at %v with %v on disk, is at %v, and has given %d answers", fenced.End, fenced.Durable, a.state().End, len(written))
	}
	b.catchUp(a)
	a.lead(2)
	if replicate(a, b); <-written == "error" {
		t.Fatal("the commit failed")
	}
	rows += 1 + commitUnwritten(a, insert("b"))
	eventually(t, "the standby has every row", func() bool { return b.run(countRows) == fmt.Sprint(rows) })
}

func TestGatedCommitHoldsUpNoBegin(t *testing.T) {
	t.Parallel()
	a, _, stop := newGatedPair(t)
	writer, other := a.connect(), a.connect()
	stop()
	begin(t, writer, insert("a"))
	eventually(t, "the server shows the row", func() bool { return a.inside(listRows) == "a" })
	query(t, other, "begin")
	heard := begin(t, other, "delete from t where v = 'b'")
	if time.Sleep(quiet); len(heard) > 0 {
		t.Error("the next statement was answered with no quorum")
	}
}
