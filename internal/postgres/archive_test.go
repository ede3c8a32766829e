package postgres

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"cellmend/internal/archivecmd"
	"cellmend/internal/postgres/archive"
	"cellmend/internal/postgres/wal"
)

const (
	trustArchive = archivecmd.Trust + "=on"
	statusDir    = serverWALDir + "/archive_status"
)

func unarchivedPath(name string) string { return archive.AsideDir + "/" + name }

// archiveFolder is a directory that is filled by the command in PostgreSQL's manual, which never overwrites.
type archiveFolder struct {
	t   *testing.T
	dir string
}

func newArchive(t *testing.T) archiveFolder {
	dir := t.TempDir()
	must(t, os.Chmod(filepath.Dir(dir), 0o755))
	must(t, os.Chmod(dir, 0o777))
	return archiveFolder{t, dir}
}

// settings give a command that fails while the archive has a file named down, and
// that waits with an empty copy while it has one named slow.
func (a archiveFolder) settings(mode string) []string {
	command := "test ! -f DIR/down && test ! -f DIR/%f && touch DIR/%f && while test -f DIR/slow; do sleep 0.05; done && cp %p DIR/%f"
	if mode == "always" { // every replica then offers every file
		command = "test ! -f DIR/down && cmp -s %p DIR/%f || { " + command + "; }"
	}
	return []string{trustArchive, "archive_mode=" + mode, "archive_command=" + strings.ReplaceAll(command, "DIR", a.dir)}
}

func (a archiveFolder) be(state string) (end func()) {
	must(a.t, os.WriteFile(filepath.Join(a.dir, state), nil, 0o644))
	return func() { must(a.t, os.Remove(filepath.Join(a.dir, state))) }
}

func (a archiveFolder) size(name string) int64 {
	if info, err := os.Stat(filepath.Join(a.dir, name)); err == nil {
		return info.Size()
	}
	return -1
}

// backUp takes a base backup as docs/postgres-backups.md says.
func (a archiveFolder) backUp(n *node) *plain {
	p := newPlain(a.t)
	host, port, _ := strings.Cut(n.addr, ":")
	must(a.t, p.home.MakeData("data"))
	must(a.t, p.home.Run(a.t.Context(), nil, "pg_basebackup", "-D", p.data, "-c", "fast", "-N",
		"-d", fmt.Sprintf("host=%s port=%s user=postgres password='%s'", host, port, password)))
	must(a.t, p.home.RemoveAll("data/"+standbyFile))
	must(a.t, p.home.Put("data/recovery.signal", nil))
	p.options = " -c archive_mode=off -c max_connections=100 -c max_prepared_transactions=2 -c restore_command='cp " + a.dir + "/%f %p'"
	return p
}

func (a archiveFolder) restores(backup *plain, rows string) {
	a.t.Helper()
	backup.start()
	backup.endsRecoveryWith(rows)
}

// fillSegment writes a row in a segment, and returns that segment's name.
func fillSegment(t *testing.T, conn *pgconn.PgConn, row string) string {
	query(t, conn, "insert into t values ('"+row+"')")
	return query(t, conn, "select pg_walfile_name(pg_switch_wal() - 1)")
}

// awaitMark keeps the archiver busy until the mark has passed all that the primary had written, and leaves it idle.
func awaitMark(t *testing.T, n *node) {
	conn := n.connect()
	// The end of a segment is no commit, so the client hears of it before the log has it, and before its file is queued.
	written, err := wal.ParseLSN(query(t, conn, "select pg_current_wal_flush_lsn()"))
	must(t, err)
	v := n.engine.look()
	eventually(t, "the archive has it all", func() bool {
		if query(t, conn, "select count(*) from pg_ls_archive_statusdir() where name like '%.ready'") != "0" {
			return false
		}
		if mark := n.engine.look().archived; mark.Segment >= v.SegmentSize.Floor(max(v.end, written)) && mark.Timeline == v.eraAt(v.end).Timeline {
			return true
		}
		query(t, conn, "select pg_logical_emit_message(true, 'test', ''), pg_switch_wal()")
		return false
	})
	// The last of those segments may have yet to join the queue.
	written, err = wal.ParseLSN(query(t, conn, "select pg_current_wal_flush_lsn()"))
	must(t, err)
	eventually(t, "the archiver is idle", func() bool { return n.engine.archive.Mark().Segment >= v.SegmentSize.Floor(written) })
}

func TestArchiveRestoresEveryWriteAcrossTermChanges(t *testing.T) {
	t.Parallel()
	for _, mode := range []string{"on", "always"} {
		t.Run(mode, func(t *testing.T) {
			if testing.Short() && mode == "always" {
				t.Skip("slow")
			}
			t.Parallel()
			store := newArchive(t)
			a, b, stop := newPair(t, store.settings(mode)...)
			backup, conn := store.backUp(a), a.connect()
			awaitMark(t, a)

			// A switchover comes in the middle of one file, with another behind it.
			hurry := store.be("slow")
			begun := fillSegment(t, conn, "a")
			eventually(t, "the copy has begun", func() bool { return store.size(begun) == 0 })
			fillSegment(t, conn, "b")
			query(t, conn, "insert into t values ('c')")
			stop()
			must(t, a.do(a.engine.Yield))
			hurry()
			eventually(t, "the copy outlasts its server", func() bool { return store.size(begun) > 0 })

			// A primary that no follower hears of puts a dead branch in the archive, as an archive_library or version 0.2 does.
			b.catchUp(a)
			parted := b.state().End.Index
			a.lead(2)
			a.apart("set synchronous_commit = local; insert into public.t values ('lost')")
			dead := a.apart("select pg_walfile_name(pg_switch_wal() - 1)")
			for _, name := range []string{dead[:8] + ".history", dead} {
				content, err := a.engine.home.ReadFile(serverWALDir + "/" + name)
				must(t, err)
				must(t, os.WriteFile(filepath.Join(store.dir, name), content, 0o644))
			}
			must(t, a.do(a.engine.Yield))
			must(t, a.do(func() error { return a.engine.Cut(parted) }))

			// Term 3 is abandoned, and the archive is down for all of term 4. The primary after that has only a whole copy.
			repair := store.be("down")
			b.lead(4)
			stop = replicate(b, a)
			conn = b.connect()
			for _, row := range []string{"d", "e"} {
				fillSegment(t, conn, row)
			}
			stop()
			must(t, b.do(b.engine.Yield))
			c := a.newNode()
			c.copyFrom(b)
			c.catchUp(b)
			repair()
			c.lead(5)
			replicate(c, b)
			fillSegment(t, c.connect(), "f")
			awaitMark(t, c)
			store.restores(backup, "a b c d e f")
			if partial, _ := filepath.Glob(store.dir + "/*.partial"); len(partial) > 0 {
				t.Errorf("the archive has %v", partial)
			}
		})
	}
}

func TestFollowerKeepsItsLogUntilTheArchiveHasIt(t *testing.T) {
	t.Parallel()
	store := newArchive(t)
	a, b, _ := newPair(t, store.settings("on")...)
	awaitMark(t, a)
	repair, conn, first := store.be("down"), a.connect(), a.engine.look().end
	recycle := func() {
		fillSegment(t, conn, "v")
		query(t, conn, "checkpoint")
		query(t, conn, "delete from t")
		b.shows("")
		b.checkpoint()
	}
	for range 3 {
		recycle()
	}
	eventually(t, "its server no longer needs that WAL", func() (past bool) {
		recycle()
		b.engine.get(func() { past = b.engine.server.Redo > first+2<<24 })
		return past
	})
	time.Sleep(2 * upkeepEvery)
	if start := b.engine.look().log.Start(); start > first {
		t.Fatalf("the log starts at %s, and the archive lacks %s", start, first)
	}
	repair()
	awaitMark(t, a)
	query(t, conn, "insert into t values ('w')")
	eventually(t, "it is trimmed", func() bool { return b.engine.look().log.Start() > first })
}

func TestNoRewindRewritesAFileThatAnArchiveCommandHasYetToRead(t *testing.T) {
	t.Parallel()
	store := newArchive(t)
	a, b, stop := newPair(t, store.settings("on")...)
	conn := a.connect()
	eventually(t, "a rewind is possible", func() bool { return a.inside("select timeline_id from pg_control_checkpoint()") == "2" })
	awaitMark(t, a)
	defer store.be("slow")()
	fillSegment(t, conn, "kept")
	eventually(t, "the command waits", func() bool {
		files, _ := os.ReadDir(store.dir)
		return slices.ContainsFunc(files, func(f os.DirEntry) bool { return f.Name() != "slow" && store.size(f.Name()) == 0 })
	})
	stop()
	b.catchUp(a)
	cut := b.state().End.Index
	begin(t, conn, "insert into t values ('cut')")
	eventually(t, "only the primary has it", func() bool { return a.inside(waitingPids) != "" && a.state().Durable.Index > cut })
	must(t, a.do(a.engine.Yield))
	eventually(t, "it has recovered", func() bool { return a.state().Applied > cut })
	b.lead(2)
	const marker = currentData + "/base/1/1259" // which a rewind leaves in place
	before, err := a.engine.home.Open(marker)
	must(t, err)
	defer before.Close()
	a.cutForRewind(cut)
	replicate(b, a)
	query(t, b.connect(), "insert into t values ('later')")
	a.shows("kept later")
	old, err := before.Stat()
	must(t, err)
	if now, err := a.engine.home.Stat(marker); err != nil || os.SameFile(old, now) {
		t.Errorf("the data was rewound under the command: %v", err)
	}
}

func TestAMarkPastTheLogsEndSkipsNoSegment(t *testing.T) {
	t.Parallel()
	store := newArchive(t)
	a, b, stop := newPair(t, store.careful("on")...)
	awaitMark(t, a)
	stop()
	must(t, a.do(a.engine.Yield))
	b.catchUp(a)
	// The survivor of a waiver has heard of a mark that is ahead of its own log.
	v := b.engine.look()
	b.engine.archive.SetMark(archive.Mark{Segment: v.SegmentSize.Floor(v.end) + 4<<24, Timeline: 2})
	store.be("down")
	b.lead(2)
	replicate(b, a)
	eventually(t, "the mark is back at the log's end", func() bool { return b.engine.look().archived.Segment <= v.end })
}

func TestEveryReplicaKeepsASegmentThatTheArchiveRefusesUntilItIsTaken(t *testing.T) {
	t.Parallel()
	store := newArchive(t)
	a, b, stop := newPair(t, store.settings("on")...)
	awaitMark(t, a)
	repair := store.be("down")
	half := fillSegment(t, a.connect(), "a")
	query(t, a.connect(), "insert into t values ('b')")
	stop()
	// So a command that compresses in place leaves it, if its machine dies.
	must(t, os.WriteFile(filepath.Join(store.dir, half), []byte("half"), 0o666))
	switchTo(t, a, b, 2)
	repair()
	conn := b.connect()
	eventually(t, "the primary has set it aside", func() bool {
		query(t, conn, "select pg_logical_emit_message(true, 'test', ''), pg_switch_wal(), pg_sleep(0.5)")
		return slices.Contains(b.engine.archive.Aside.Names(), half)
	})
	eventually(t, "the follower has too", func() bool {
		query(t, conn, "select pg_logical_emit_message(true, 'test', '')")
		return slices.Contains(a.engine.archive.Aside.Names(), half)
	})
	c := b.newNode()
	c.copyFrom(a)
	want, err := b.engine.home.ReadFile(unarchivedPath(half))
	must(t, err)
	for _, n := range []*node{a, c} {
		if got, err := n.engine.home.ReadFile(unarchivedPath(half)); err != nil || !bytes.Equal(got, want) {
			t.Fatalf("a replica has %d bytes that are not the primary's: %v", len(got), err)
		}
	}
	must(t, os.WriteFile(filepath.Join(store.dir, half), want, 0o666))
	eventually(t, "the follower's copy goes with the primary's", func() bool {
		must(t, b.engine.home.RemoveAll(unarchivedPath(half)))
		return !slices.Contains(a.engine.archive.Aside.Names(), half)
	})
}
