package postgres

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"cellmend/internal/postgres/archive"
	"cellmend/internal/postgres/server"
)

func (n *node) awaitAlert(alert string) {
	n.t.Helper()
	eventually(n.t, "the replica says that "+alert, func() bool { return slices.Contains(n.state().Alerts, alert) })
}

func (n *node) awaitNoAlert() {
	n.t.Helper()
	eventually(n.t, "the replica has no alert", func() bool { return len(n.state().Alerts) == 0 })
}

func TestAnArchiveThatTakesNothingIsReportedWhateverItsCommandDoes(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct{ mode, command string }{
		"the command is not installed": {"on", "no-such-program %p"},
		"it hangs":                     {"on", "while test -f DIR/down; do sleep 0.1; done"},
		"it fails on a standby too":    {"always", "false"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			store := newArchive(t)
			repair := store.be("down")
			a, b, _ := newPair(t, trustArchive, "archive_mode="+test.mode, "archive_command=if test -f "+store.dir+"/down; then "+strings.ReplaceAll(test.command, "DIR", store.dir)+"; fi")
			conn := a.connect()
			fillSegment(t, conn, "a")
			a.awaitAlert(archive.AlertLate)
			if strings.HasPrefix(test.command, "no-such-program") {
				eventually(t, "the shell's own error is reported", func() bool { return strings.Contains(a.state().Complaint, "no-such-program: ") })
			}
			if test.mode == "always" {
				b.awaitAlert(archive.AlertLate)
				// Left to itself, an archiver makes three tries a minute.
				goal := a.inside("select failed_count + 4 from pg_stat_archiver")
				eventually(t, "the primary keeps trying", func() bool { return a.inside("select failed_count > "+goal+" from pg_stat_archiver") == "t" })
			}
			repair()
			fillSegment(t, conn, "b")
			a.awaitNoAlert()
			b.awaitNoAlert()
		})
	}
}

func TestAPrimaryThatDoesNotArchiveIsReportedAndLeavesNoGap(t *testing.T) {
	t.Parallel()
	store := newArchive(t)
	a, b, stop := newPair(t, store.settings("on")...)
	backup := store.backUp(a)
	handOver := func(from, to *node, term uint64) {
		stop()
		must(t, from.do(from.engine.Yield))
		to.catchUp(from)
		to.lead(term)
		stop = replicate(to, from)
	}
	stop()
	b.stop()
	b.settings = []string{"archive_mode=off"}
	b.start()
	stop = replicate(a, b)
	fillSegment(t, a.connect(), "a")
	eventually(t, "the follower has the mark", func() bool { return b.engine.look().archived.Kept() })
	time.Sleep(time.Second) // a file's age is known to the second, and its setting is to be an old one

	handOver(a, b, 2)
	b.awaitAlert(archive.AlertEnded)
	for _, row := range []string{"b", "c"} {
		fillSegment(t, b.connect(), row)
	}
	handOver(b, a, 3)
	fillSegment(t, a.connect(), "d")
	awaitMark(t, a)
	store.restores(backup, "a b c d")
	// This command refuses what the archive has already. Every replica keeps such a file, with an alert, until the primary's is deleted.
	eventually(t, "none is left", func() bool {
		for _, name := range a.engine.archive.Aside.Names() {
			must(t, a.engine.home.RemoveAll(unarchivedPath(name)))
		}
		listed, v := a.engine.look().archived.Aside, b.engine.look()
		return listed == "" && v.archived.Aside == "" && v.Archived == v.archived && len(b.engine.archive.Aside.Names()) == 0
	})

	// The archive is given up on a primary that does not archive, or else beforehand, on one that does.
	ends := func() {
		eventually(t, "no log is kept", func() bool { return !a.engine.look().archived.Kept() && !b.engine.look().archived.Kept() })
		b.awaitNoAlert()
	}
	handOver(a, b, 4)
	b.awaitAlert(archive.AlertEnded)
	query(t, b.connect(), "alter system set archive_mode = off")
	ends()
	handOver(b, a, 5)
	query(t, a.connect(), "alter system set archive_mode = off")
	eventually(t, "the follower knows", func() bool { return b.engine.look().archived.Ending })
	handOver(a, b, 6)
	ends()
}

func TestAMoveThatFollowsAtOnceHearsThatTheArchiveIsGivenUp(t *testing.T) {
	t.Parallel()
	a, b, stop := newPair(t, newArchive(t).settings("on")...)
	awaitMark(t, a)
	query(t, a.connect(), "alter system set archive_mode = off")
	must(t, a.do(func() error { a.engine.Unshared(); return nil }))
	stop()
	must(t, a.do(a.engine.Yield))
	if b.catchUp(a); !b.engine.look().archived.Ending {
		t.Error("the follower does not know")
	}
}

func TestABackupWaitsForEverySegmentThatTheArchiveRefuses(t *testing.T) {
	t.Parallel()
	store := newArchive(t)
	a, _, _ := newPair(t, "archive_mode=always", "archive_command=test ! -f "+store.dir+"/no-%f")
	conn := a.connect()
	awaitMark(t, a)
	query(t, conn, "select pg_backup_start('test', true)")
	query(t, conn, "insert into t values ('a')")
	middle := query(t, conn, "select pg_switch_wal(); insert into t values ('b')")
	middle = query(t, conn, "select pg_walfile_name('"+middle+"'::pg_lsn + 16777216)")
	accept := store.be("no-" + middle)
	fillSegment(t, conn, "c")
	stopped := begin(t, conn, "select lsn from pg_backup_stop(true)")
	eventually(t, "the archive has refused the segment again and again", func() bool {
		return a.inside(fmt.Sprintf("select failed_count >= 3 and last_failed_wal = '%s' from pg_stat_archiver", middle)) == "t"
	})
	select {
	case answer := <-stopped:
		t.Fatalf("the backup ended with %q, though the archive lacks %s", answer, middle)
	case <-time.After(2 * time.Second): // it looks once a second
	}
	accept()
	fillSegment(t, a.connect(), "d")
	if answer := <-stopped; answer == "error" {
		t.Error("the backup failed")
	}
}

func TestEveryStopOfAServerSparesItsArchiveCommand(t *testing.T) {
	t.Parallel()
	store := newArchive(t)
	a, _, stop := newPair(t, store.settings("on")...)
	awaitMark(t, a)
	hurry := store.be("slow")
	begun := fillSegment(t, a.connect(), "a")
	eventually(t, "the copy has begun", func() bool { return store.size(begun) == 0 })
	stop()
	var process *server.Process
	a.engine.get(func() { process = a.engine.server.process })
	must(t, process.Shutdown(t.Context()))
	hurry()
	eventually(t, "the copy is whole", func() bool { return store.size(begun) == int64(a.engine.look().SegmentSize) })
}

func TestABackupEndsOnlyOnceItsCommitsHaveAQuorum(t *testing.T) {
	t.Parallel()
	a, b, stop := newPair(t)
	writer, copied := a.connect(), newPlain(t)
	must(t, copied.home.MakeData("data"))
	host, port, _ := strings.Cut(a.addr, ":")
	ended := make(chan error, 1)
	go func() {
		ended <- copied.home.Run(t.Context(), nil, "pg_basebackup", "-D", copied.data, "-c", "fast", "-N", "-X", "fetch", "--max-rate", "16M",
			"-d", fmt.Sprintf("host=%s port=%s user=postgres password='%s'", host, port, password))
	}()
	const copying = "select count(*) from pg_stat_progress_basebackup"
	eventually(t, "the copy is under way", func() bool { _, err := copied.home.Stat("data/backup_label"); return err == nil })
	stop()
	begin(t, writer, "insert into t values ('a')")
	eventually(t, "the server has sent it all", func() bool { return a.inside(copying) == "0" })
	select {
	case err := <-ended:
		t.Fatalf("the backup ended with no quorum: %v", err)
	case <-time.After(quiet):
	}
	replicate(a, b)
	must(t, <-ended)
}
