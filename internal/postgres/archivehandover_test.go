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

	"cellmend/internal/postgres/adopt"
	"cellmend/internal/postgres/server"
	"cellmend/internal/postgres/survey"
)

func TestAdoptionRefusesALateArchiveAndNeitherWaitsForNorDropsAFreshBacklog(t *testing.T) {
	t.Parallel()
	store := newArchive(t)
	_, command, _ := strings.Cut(store.careful("on")[1], "=")
	// The old server's command hangs, and then fails.
	p, _ := newDebian(t, "restore_command = false\narchive_mode = on\narchive_command = 'if test -f "+store.dir+"/slow; then while test -f "+store.dir+"/slow; do sleep 0.1; done; exit 1; fi; "+command+"'\n")
	p.group = []string{trustArchive}
	hurry, repair := store.be("slow"), store.be("down")
	backlog := []string{fillSegment(t, p.connect(), "a"), fillSegment(t, p.connect(), "b")}
	queuedAt := func(at time.Time) {
		queued, _ := filepath.Glob(p.data + "/pg_wal/archive_status/*.ready")
		for _, status := range queued {
			must(t, os.Chtimes(status, at, at))
		}
	}
	queuedAt(time.Now().Add(-time.Minute))
	if findings := p.look().Judge(survey.Consent{}); findings.Err() == nil || !strings.Contains(findings.Err().Error(), "WAL archive has lacked") {
		t.Errorf("with a late archive it found %v", findings.Err())
	}
	queuedAt(time.Now().Add(time.Hour))
	n := p.adopt()
	hurry()
	if left := slices.DeleteFunc(slices.Clone(backlog), func(name string) bool { return slices.Contains(n.engine.archive.Aside.Names(), name) }); len(left) > 0 {
		t.Fatalf("%v are not set aside", left)
	}
	eventually(t, "an alert says so", func() bool { return n.alerts("the WAL archive refuses") })
	follower := n.newNode()
	follower.copyFrom(n)
	repair()
	follower.lead(1)
	replicate(follower, n)
	eventually(t, "another primary archives them", func() bool {
		return !slices.ContainsFunc(backlog, func(name string) bool { return store.size(name) <= 0 })
	})
}

func TestAnAdoptedStandbyKeepsWhatTheArchiveLackedAtTheCutOver(t *testing.T) {
	t.Parallel()
	primary, standby := plainPair(t)
	a, b, creds := t.TempDir(), t.TempDir(), hostCreds(t)
	backlog := map[string][]byte{}
	segment := fillSegment(t, primary.connect(), "a")
	whole, err := primary.home.ReadFile("data/pg_wal/" + segment)
	must(t, err)
	backlog[segment], backlog[segment+".00000028.backup"] = whole, []byte("a note")
	primary.offer(a)
	standby.offer(b)
	first, second := startNode(t, a, creds), startNode(t, b, creds)
	must(t, first.do(func() error { return first.engine.Seed(1) }))
	must(t, first.engine.archive.Aside.TakeBacklog(backlog, first.engine.look().SegmentSize))
	must(t, second.pull(first))
	for name, want := range backlog {
		if got, err := second.engine.home.ReadFile(unarchivedPath(name)); err != nil || !bytes.Equal(got, want) {
			t.Errorf("of %s the standby has %d bytes that are not the primary's: %v", name, len(got), err)
		}
	}
}

func TestCutOverWaitsWhileTheBacklogIsTooLongToSend(t *testing.T) {
	t.Parallel()
	store := newArchive(t)
	p, _ := newDebian(t, "fsync = off\nrestore_command = false\narchive_mode = on\narchive_command = 'while test -f "+store.dir+"/slow; do sleep 0.05; done'\n")
	p.group = []string{trustArchive}
	a, vouched := p.adoption(t.TempDir()), adopt.Request{Settings: p.group}
	must(t, a.Prepare(t.Context()))
	hurry := store.be("slow")
	query(t, p.connect(), "select count(pg_logical_emit_message(false, 'test', repeat('x', 1 << 20))) from generate_series(1, 130); select pg_switch_wal()")
	queued, _ := filepath.Glob(p.data + "/pg_wal/archive_status/*.ready")
	for _, status := range queued {
		must(t, os.Chtimes(status, time.Time{}, time.Now().Add(time.Hour)))
	}
	if err := a.Stop(t.Context(), vouched); err == nil || !strings.Contains(err.Error(), "128 MiB behind") {
		t.Fatalf("stopping gave %v", err)
	}
	hurry()
	eventually(t, "it is stopped", func() bool { return a.Stop(t.Context(), vouched) == nil })
}

func TestAdoptionRefusesAnArchiveThatHasALaterTimeline(t *testing.T) {
	t.Parallel()
	store := newArchive(t)
	_, command, _ := strings.Cut(store.careful("on")[1], "=")
	p, _ := newDebian(t, "archive_mode = on\narchive_command = '"+command+"'\n")
	segment := fillSegment(t, p.connect(), "a")
	eventually(t, "it is archived", func() bool { return store.size(segment) > 0 })
	moveOut := store.be("00000002.history")
	var said strings.Builder
	a := p.adoption(t.TempDir())
	if a.Progress = &said; a.Prepare(t.Context()) == nil || !strings.Contains(said.String(), "BLOCKS: its WAL archive has 00000002.history") {
		t.Errorf("it said:\n%s", &said)
	}
	moveOut()
	store.be("20270105.tar")
	must(t, p.adoption(t.TempDir()).Prepare(t.Context()))
}

func TestAReleasedStandbyKeepsItsArchiveQueueThroughACheckpoint(t *testing.T) {
	t.Parallel()
	store := newArchive(t)
	a, b, stop := newPair(t, store.careful("on")...)
	backup := store.backUp(a)
	awaitMark(t, a)
	repair, conn := store.be("down"), a.connect()
	for _, row := range []string{"a", "b"} {
		fillSegment(t, conn, row)
	}
	eventually(t, "its mark is stored", func() bool { return b.engine.look().Archived.Kept() })
	query(t, conn, "checkpoint")
	query(t, conn, "insert into t values ('c')")
	stop()
	b.stop()
	p := newPlain(t)
	_, err := handBack(t, b.dir, p.data)
	must(t, err)
	repair()
	p.options = " -c max_connections=100 -c max_prepared_transactions=2"
	p.start()
	conn = p.connect()
	eventually(t, "it has replayed all", func() bool { return query(t, conn, listRows) == "a b c" })
	query(t, conn, "checkpoint")
	eventually(t, "it is promoted", func() bool { return query(t, conn, "select not pg_is_in_recovery() or pg_promote()") == "t" })
	last := fillSegment(t, conn, "d")
	eventually(t, "the archive has caught up", func() bool { return store.size(last) > 0 })
	store.restores(backup, "a b c d")
}

func TestAStandbyWhoseServerHasYetToMakeItsQueueIsReleased(t *testing.T) {
	t.Parallel()
	store := newArchive(t)
	a, b, stop := newPair(t, store.careful("on")...)
	awaitMark(t, a)
	store.be("down")
	lacked := fillSegment(t, a.connect(), "a")
	query(t, a.connect(), "insert into t values ('b')")
	eventually(t, "its mark is stored", func() bool { return b.engine.look().Archived.Kept() })
	stop()
	b.stop()
	must(t, os.Rename(filepath.Join(b.dir, homeDir, statusDir), filepath.Join(t.TempDir(), "gone"))) // as a rewind leaves it
	p := newPlain(t)
	_, err := handBack(t, b.dir, p.data)
	must(t, err)
	_, err = os.Stat(p.data + "/pg_wal/archive_status/" + lacked + ".ready")
	must(t, err)
}

func TestAdoptionRefusesAnArchiveThatHasJustFailed(t *testing.T) {
	t.Parallel()
	p, _ := newDebian(t, "archive_mode = on\narchive_command = 'false'\n")
	conn, later := p.connect(), time.Now().Add(time.Hour)
	must(t, os.Chtimes(p.data+"/pg_wal/archive_status/"+fillSegment(t, conn, "a")+".ready", later, later))
	eventually(t, "the command has failed", func() bool { return query(t, conn, "select failed_count from pg_stat_archiver") != "0" })
	s := p.look()
	s.Archiver = 0 // a command that is not found ends that process, for 10 s at a time
	if findings := s.Judge(survey.Consent{}); findings.Err() == nil || !strings.Contains(findings.Err().Error(), "WAL archive has lacked") {
		t.Errorf("it found %v", findings.Err())
	}
}

func TestAReleasedPrimaryArchivesASegmentThatItsLogLacked(t *testing.T) {
	t.Parallel()
	store := newArchive(t)
	a, _, stop := newPair(t, store.careful("on")...)
	awaitMark(t, a)
	eventually(t, "its mark is stored", func() bool { return a.engine.look().Archived.Kept() })
	stop()
	a.engine.leadership.stop() // the log takes no more
	a.apart("select pg_logical_emit_message(false, 'test', '')")
	last := a.apart("select pg_walfile_name(pg_switch_wal() - 1)")
	a.stop()
	p := newPlain(t)
	released, err := handBack(t, a.dir, p.data)
	must(t, err)
	if _, err := os.Stat(filepath.Join(p.data, "pg_wal/archive_status", last+".ready")); err != nil {
		t.Error(err)
	}
	if _, err := os.Stat(filepath.Join(released.Spares, last)); err != nil {
		t.Error(err)
	}
}

func TestAReleasedPrimaryKeepsWhatItHasNotArchivedThroughCheckpoints(t *testing.T) {
	t.Parallel()
	for _, backlog := range [][]string{nil, {"a", "b"}} {
		t.Run(fmt.Sprint(backlog), func(t *testing.T) {
			t.Parallel()
			store := newArchive(t)
			a, _, stop := newPair(t, store.careful("on")...)
			backup := store.backUp(a)
			awaitMark(t, a)
			repair := store.be("down")
			for _, row := range backlog {
				fillSegment(t, a.connect(), row)
			}
			a.run(insert("c"))
			eventually(t, "its mark is stored", func() bool { return a.engine.look().Archived.Kept() })
			stop()
			a.stop()
			p := newPlain(t)
			released, err := handBack(t, a.dir, p.data)
			if spares, _ := os.ReadDir(released.Spares); err != nil || released.Queued < len(backlog) || len(spares) != released.Queued {
				t.Errorf("released %+v with %d spares, %v", released, len(spares), err)
			}
			repair()
			p.options = " -c archive_mode=off"
			p.start()
			query(t, p.connect(), "checkpoint")
			p.stop("fast")
			p.options = ""
			p.start()
			last := fillSegment(t, p.connect(), "d")
			eventually(t, "the archive has caught up", func() bool { return store.size(last) > 0 })
			store.restores(backup, strings.Join(slices.Concat(backlog, []string{"c", "d"}), " "))
		})
	}
}

func TestAReleasedPrimaryArchivesWhatItsPredecessorHadNot(t *testing.T) {
	t.Parallel()
	store := newArchive(t)
	a, b, stop := newPair(t, store.careful("on")...)
	backup := store.backUp(a)
	awaitMark(t, a)
	repair := store.be("down")
	for _, row := range []string{"a", "b"} {
		fillSegment(t, a.connect(), row)
	}
	a.run(insert("c"))
	stop()
	stop = switchTo(t, a, b, 2)
	last := fillSegment(t, b.connect(), "d")
	eventually(t, "its mark is stored", func() bool { return b.engine.look().Archived.Kept() })
	stop()
	b.stop()
	// A guard has only some of an earlier primary's files in the queue at any time, and here none.
	inherited, _ := filepath.Glob(b.dir + "/" + homeDir + "/" + statusDir + "/00000002*.ready")
	for _, status := range inherited {
		must(t, os.Rename(status, strings.TrimSuffix(status, ".ready")+".done"))
	}
	p := newPlain(t)
	released, err := handBack(t, b.dir, p.data)
	if spares, _ := os.ReadDir(released.Spares); err != nil || released.Queued < 2 || len(spares) != released.Queued {
		t.Fatalf("released %+v with %d spares, %v", released, len(spares), err)
	}
	repair()
	p.start()
	t.Cleanup(func() {
		if t.Failed() {
			log, _ := p.home.ReadFile("run/log") // there may be none
			queue, _ := filepath.Glob(p.data + "/pg_wal/archive_status/*")
			t.Logf("it waited for %s; the queue has %v\n%s", last, queue, log)
		}
	})
	eventually(t, "the archive has caught up", func() bool { return store.size(last) > 0 })
	store.restores(backup, "a b c d")
}

func TestABackupOfAClusterWithNoConfigurationInItsDataStarts(t *testing.T) {
	t.Parallel()
	p, _ := newDebian(t, "")
	must(t, p.home.Put("run/pg_hba.conf", []byte("host all,replication all all scram-sha-256\n")))
	n := p.adopt()
	follower := n.newNode()
	follower.copyFrom(n)
	n.lead(1)
	replicate(n, follower)
	n.connect()
	store := newArchive(t)
	store.restores(store.backUp(n), "before")
}

func TestTheTargetOfAnEarlierRestoreEndsNoLaterOne(t *testing.T) {
	t.Parallel()
	store := newArchive(t)
	p := newPlainPrimary(t)
	must(t, p.home.AddOverrides("data", []byte("recovery_target_time = '2020-02-02 00:00:00+00'\nrecovery_target_action = 'promote'\n")))
	main, err := p.home.ReadFile("data/" + server.MainFile)
	must(t, err)
	must(t, p.home.Put("data/"+server.MainFile, append(main, "  Recovery_Target_Timeline = current\ninclude 'site'\n"...)))
	must(t, p.home.MakeData("data/conf.d"))
	must(t, p.home.Put("data/site", []byte("recovery_target_time = '2020-02-02 00:00:00+00'\ninclude_dir 'conf.d'\n")))
	must(t, p.home.Put("data/conf.d/restored.conf", []byte("recovery_target_timeline = current\nrecovery_target_action = promote\n")))
	n := p.adopt()
	n.stop()
	n.settings = store.careful("on")
	n.start()
	follower := n.newNode()
	follower.copyFrom(n)
	n.lead(1)
	stop := replicate(n, follower)
	n.connect()
	backup := store.backUp(n)
	n.run(insert("first"))
	stop()
	switchTo(t, n, follower, 2)
	fillSegment(t, follower.connect(), "second")
	awaitMark(t, follower)
	store.restores(backup, "before first second")
}

func TestDamagedFilesGiveNoBaseBackup(t *testing.T) {
	t.Parallel()
	a, _, _ := newPair(t)
	a.run("create table lost (v text)")
	a.run("checkpoint")
	must(t, os.Remove(a.path(a.run("select pg_relation_filepath('lost')"))))
	host, port, _ := strings.Cut(a.addr, ":")
	// The first may begin before the guard has found the loss, and the second does not.
	for range 2 {
		p := newPlain(t)
		must(t, p.home.MakeData("data"))
		if p.home.Run(t.Context(), nil, "pg_basebackup", "-D", p.data, "-c", "fast", "-N", "-d", "host="+host+" port="+port+" user=postgres password='"+password+"'") == nil {
			t.Fatal("a backup succeeded")
		}
		a.damaged("public.lost")
	}
}
