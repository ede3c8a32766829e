package postgres

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"cellmend/internal/postgres/server"
	"cellmend/internal/postgres/wal"
)

// careful gives the command in docs/postgres-backups.md, which accepts a file that the archive has if it is the same.
func (a archiveFolder) careful(mode string) []string {
	command := "test ! -f DIR/down && if test -f DIR/%f; then cmp -s %p DIR/%f; else T=$(mktemp -p DIR) && cp %p $T && mv $T DIR/%f; fi"
	return []string{"archive_mode=" + mode, "archive_command=" + strings.ReplaceAll(command, "DIR", a.dir)}
}

// isArchiving reports whether the server's archiver has taken up a file.
func (n *node) isArchiving() bool {
	return n.inside("select count(*) from pg_stat_activity where wait_event = 'ArchiveCommand'") == "1"
}

func flip(t *testing.T, path string, offset int) {
	content, err := os.ReadFile(path)
	must(t, err)
	content[offset] ^= 1
	must(t, os.WriteFile(path, content, 0o600))
}

// queueEarly puts a file in the archiver's queue as a server does whose memory its guard may not read.
func (n *node) queueEarly(name string) {
	must(n.t, n.engine.archive.Queue.Add(name))
	eventually(n.t, "the archiver is woken", func() bool {
		pid, err := strconv.Atoi(n.inside("select max(pid) from pg_stat_activity where backend_type = 'archiver'"))
		return err == nil && syscall.Kill(pid, syscall.SIGUSR1) == nil
	})
}

func TestACommandThatUploadsAheadGetsNoSegmentUntilItHasAQuorum(t *testing.T) {
	t.Parallel()
	store := newArchive(t)
	command := "while test -f DIR/slow; do touch DIR/waits; sleep 0.05; done; for F in $(ls pg_wal/archive_status | sed -n s/.ready$//p); do cp pg_wal/$F DIR; done; touch DIR/%f.ended"
	a, b, stop := newPair(t, trustArchive, "archive_mode=on", "archive_command="+strings.ReplaceAll(command, "DIR", store.dir))
	awaitMark(t, a)
	hurry, conn := store.be("slow"), a.connect()
	confirmed := fillSegment(t, conn, "a")
	query(t, conn, "insert into t values ('b')")
	eventually(t, "the command runs", func() bool { return store.size("waits") == 0 })
	stop()
	a.apart("set synchronous_commit = local; insert into public.t values ('unconfirmed')")
	segment := a.apart("select pg_walfile_name(pg_switch_wal() - 1)")
	hurry()
	eventually(t, "the command has ended", func() bool { return store.size(confirmed+".ended") == 0 })
	if store.size(segment) >= 0 {
		t.Fatal("the archive has a write that no follower has")
	}
	stop = replicate(a, b)
	eventually(t, "it is archived", func() bool { return store.size(segment) > 0 })

	// What has no quorum when the primary is handed back is the plain server's to archive.
	eventually(t, "the mark is stored", func() bool { return a.engine.look().Archived.Kept() })
	stop()
	a.apart("set synchronous_commit = local; insert into public.t values ('last')")
	segment = a.apart("select pg_walfile_name(pg_switch_wal() - 1)")
	eventually(t, "the log has it", func() bool {
		v := a.engine.look()
		_, start, _ := v.SegmentSize.ParseName(segment)
		return v.end >= start+wal.LSN(v.SegmentSize)
	})
	a.stop()
	p := newPlain(t)
	_, err := handBack(t, a.dir, p.data)
	must(t, err)
	_, err = os.Stat(p.data + "/pg_wal/archive_status/" + segment + ".ready")
	must(t, err)
}

func TestTheArchiveGetsNoSegmentUntilItHasAQuorum(t *testing.T) {
	t.Parallel()
	store := newArchive(t)
	a, b, stop := newPair(t, store.careful("on")...)
	awaitMark(t, a)
	stop()
	a.apart("set synchronous_commit = local; insert into public.t values ('unconfirmed')")
	segment := a.apart("select pg_walfile_name(pg_switch_wal() - 1)")
	a.queueEarly(segment)
	eventually(t, "the archiver has taken it up", func() bool { return a.isArchiving() || store.size(segment) >= 0 })
	if time.Sleep(quiet); store.size(segment) >= 0 {
		t.Fatal("the archive has a write that no follower has")
	}
	replicate(a, b)
	eventually(t, "it is archived", func() bool { return store.size(segment) > 0 })
}

func TestAStandbyThatIsPromotedByHandArchivesNothing(t *testing.T) {
	t.Parallel()
	for _, mode := range []string{"on", "always"} {
		t.Run(mode, func(t *testing.T) {
			t.Parallel()
			store := newArchive(t)
			a, b, _ := newPair(t, store.careful(mode)...)
			awaitMark(t, a)
			b.shows("")
			conn, err := b.engine.home.Connect(t.Context(), server.Local)
			must(t, err)
			defer conn.Close(t.Context())
			// The guard can't record what it finds, so it does not stop the server before its archiver has had its turn.
			b.engine.saving.Lock()
			defer b.engine.saving.Unlock()
			must(t, b.engine.home.RemoveBars(currentData))
			query(t, conn, "select pg_promote()")
			const stray = "00000003.history"
			b.queueEarly(stray)
			eventually(t, "the archiver has taken up its file", func() bool {
				return store.size(stray) >= 0 || query(t, conn, "select count(*) from pg_stat_activity where wait_event = 'ArchiveCommand'") == "1"
			})
			time.Sleep(quiet)
			if files, _ := filepath.Glob(store.dir + "/00000003*"); len(files) > 0 {
				t.Errorf("the archive has %v", files)
			}
		})
	}
}

func TestAStandbysArchiverGetsPastTheEndOfAnOldTimeline(t *testing.T) {
	t.Parallel()
	store := newArchive(t)
	a, b, stop := newPair(t, store.careful("always")...)
	c := a.newNode()
	c.copyFrom(a)
	stopOther := replicate(a, c)
	awaitMark(t, a)
	query(t, a.connect(), "insert into t values ('a')")
	c.shows("a")
	last := a.inside("select pg_walfile_name(pg_current_wal_lsn())")
	stop()
	stopOther()
	must(t, a.do(a.engine.Yield))
	b.catchUp(a)
	// Another replica's file has other bytes after the timeline's end, as a recycled one does.
	must(t, os.WriteFile(filepath.Join(store.dir, last), bytes.Repeat([]byte{1}, int(a.engine.look().SegmentSize)), 0o644))
	b.lead(2)
	replicate(b, c)
	next := fillSegment(t, b.connect(), "b")
	eventually(t, "the standby has archived a later segment", func() bool {
		return c.inside(fmt.Sprintf("select last_archived_wal ~ '^[0-9A-F]{24}$' and last_archived_wal >= '%s' from pg_stat_archiver", next)) == "t"
	})
}

func TestNoDamagedSegmentIsArchived(t *testing.T) {
	t.Parallel()
	store := newArchive(t)
	a, b, stop := newPair(t, store.careful("on")...)
	backup := store.backUp(a)
	awaitMark(t, a)
	repair, conn := store.be("down"), a.connect()
	var starts []wal.LSN
	for _, row := range []string{"a", "b", "c"} {
		_, start, _ := a.engine.look().SegmentSize.ParseName(fillSegment(t, conn, row))
		starts = append(starts, start)
	}
	query(t, conn, "insert into t values ('d')")
	b.shows("a b c d")
	// A standby does not lead if a record goes bad before the check of its files has read it.
	eventually(t, "its files are checked", func() bool {
		return b.engine.files.VerifyForPromotion(t.Context()) == nil && !b.engine.files.Owed()
	})
	const inFirstRecord = 50
	flip(t, b.engine.look().log.Path(starts[0]), inFirstRecord)
	flip(t, b.engine.look().log.Path(starts[1]), inFirstRecord)
	flip(t, b.engine.serverWAL(2).Path(starts[1]), inFirstRecord)
	stop()
	must(t, a.do(a.engine.Yield))
	b.catchUp(a)
	b.lead(2)
	stop = replicate(b, a)
	repair()
	eventually(t, "the rest is archived, and an alert names the segment", func() bool {
		name := b.engine.serverWAL(2).Name
		return store.size(name(starts[0])) > 0 && store.size(name(starts[2])) > 0 &&
			strings.Contains(strings.Join(b.state().Alerts, " "), name(starts[1])+", which is damaged here")
	})

	// The next primary has that one whole. One of its own goes bad in pg_wal while it waits.
	stop()
	must(t, b.do(b.engine.Yield))
	a.catchUp(b)
	repair = store.be("down")
	a.lead(3)
	replicate(a, b)
	flip(t, a.engine.home.Path(serverWALDir+"/"+func() string { defer fillSegment(t, a.connect(), "f"); return fillSegment(t, a.connect(), "e") }()), inFirstRecord)
	repair()
	awaitMark(t, a)
	store.restores(backup, "a b c d e f")
}

func TestEveryByteThatARecoveryReadsIsChecked(t *testing.T) {
	t.Parallel()
	a, _, _ := newPair(t)
	conn := a.connect()
	// Records cross both ends of the second segment, and span all of a later one.
	query(t, conn, "select count(pg_logical_emit_message(true, 'test', repeat('x', 5000))) from generate_series(1, 7000)")
	query(t, conn, "select pg_logical_emit_message(true, 'test', repeat('x', 34 << 20))")
	fillSegment(t, conn, "a")
	query(t, conn, "insert into t values ('b')")
	defer a.engine.holdLog()()
	v := a.engine.look()
	size := wal.LSN(v.SegmentSize)
	for start := v.log.Start(); start+size <= v.end; start += size {
		content, err := v.log.Read(start, start+size)
		must(t, err)
		must(t, v.forArchive().CheckSegment(start, content))
		if start != v.log.Start()+size {
			continue
		}
		// The version, flags, timeline, address, remainder and cluster in the headers, and then the records at either end.
		for _, offset := range []wal.LSN{0, 2, 4, 8, 16, 24, wal.PageSize, wal.PageSize + 2, wal.PageSize + 4, wal.PageSize + 16, 40, size - 1} {
			if content[offset] ^= 1; v.forArchive().CheckSegment(start, content) == nil {
				t.Errorf("a wrong bit at %d passed", offset)
			}
			content[offset] ^= 1
		}
	}
}

func TestBackupStopAndRestorePointsWaitForAQuorum(t *testing.T) {
	t.Parallel()
	for name, statement := range map[string]string{"backup": "select lsn from pg_backup_stop(false)", "restore point": "select pg_create_restore_point('here')"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			a, b, stop := newPair(t)
			conn := a.connect()
			query(t, conn, "select pg_backup_start('test', true)")
			stop()
			answer := begin(t, conn, statement)
			eventually(t, "the server has answered", func() bool {
				return a.inside("select count(*) from pg_stat_activity where state = 'idle' and query = "+quoted(statement)) == "1"
			})
			select {
			case said := <-answer:
				t.Fatalf("it answered %q with no quorum", said)
			case <-time.After(quiet):
			}
			replicate(a, b)
			if <-answer == "error" {
				t.Error("it failed with a quorum")
			}
		})
	}
}

func TestAWholeCopyTakesNoDamagedSegmentWhereThereIsASoundOne(t *testing.T) {
	t.Parallel()
	store := newArchive(t)
	a, b, stop := newPair(t, store.careful("on")...)
	awaitMark(t, a)
	store.be("down")
	var starts []wal.LSN
	for _, row := range []string{"a", "b"} {
		_, start, _ := a.engine.look().SegmentSize.ParseName(fillSegment(t, a.connect(), row))
		starts = append(starts, start)
	}
	a.run("checkpoint")
	a.run(insert("c"))
	stop()
	eventually(t, "the mark is stored", func() bool { return a.engine.look().Archived.Kept() })
	const inFirstRecord = 50
	flip(t, a.engine.look().log.Path(starts[0]), inFirstRecord)
	c := a.newNode()
	c.copyFrom(a)
	// With that the source has no sound copy of this one, and only the replica that is reseeded has.
	must(t, a.do(a.engine.Yield))
	eventually(t, "its server has started again", func() bool { return a.state().Applied > 0 })
	flip(t, a.engine.look().log.Path(starts[1]), inFirstRecord)
	must(t, a.engine.home.RemoveAll(serverWALDir+"/"+a.engine.serverWAL(2).Name(starts[1])))
	b.copyFrom(a)
	for i, n := range []*node{c, b} {
		v := n.engine.look()
		content, err := v.log.Read(starts[i], starts[i]+wal.LSN(v.SegmentSize))
		if err := errors.Join(err, v.forArchive().CheckSegment(starts[i], content)); err != nil {
			t.Errorf("after copy %d: %v", i, err)
		}
	}
}

func TestAnArchiveLibraryGetsNoSegmentUntilItHasAQuorum(t *testing.T) {
	t.Parallel()
	store := newArchive(t)
	a, b, stop := newPair(t, "archive_mode=on", "archive_library=basic_archive", "basic_archive.archive_directory="+store.dir)
	backup := store.backUp(a)
	awaitMark(t, a)
	stop()
	a.apart("set synchronous_commit = local; insert into public.t values ('late')")
	segment := a.apart("select pg_walfile_name(pg_switch_wal() - 1)")
	a.queueEarly(segment)
	archiver := "/proc/" + a.inside("select pid from pg_stat_activity where backend_type = 'archiver'") + "/cmdline"
	eventually(t, "the archiver has taken it up", func() bool {
		title, _ := os.ReadFile(archiver)
		return strings.Contains(string(title), segment)
	})
	if time.Sleep(quiet); store.size(segment) >= 0 {
		t.Fatal("the archive has a write that no follower has")
	}
	stop = replicate(a, b)
	eventually(t, "it is archived", func() bool { return store.size(segment) > 0 })
	stop()
	switchTo(t, a, b, 2)
	fillSegment(t, b.connect(), "next")
	awaitMark(t, b)
	store.restores(backup, "late next")
}
