package postgres

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"cellmend/internal/archivecmd"
	"cellmend/internal/postgres/archive"
)

func (n *node) awaitAlertWith(words string) {
	n.t.Helper()
	eventually(n.t, "an alert says that "+words, func() bool { return strings.Contains(strings.Join(n.state().Alerts, "\n"), words) })
}

// awaitArchiverEnd returns once the server's archiver has ended, as it does when it may not start its command.
func (n *node) awaitArchiverEnd() {
	n.t.Helper()
	eventually(n.t, "the archiver is refused", func() bool {
		return n.inside("select count(*) from pg_stat_activity where backend_type = 'archiver'") == "0"
	})
}

// set changes a setting of one server, and returns once that has read it.
func (n *node) set(name, value string) {
	n.t.Helper()
	n.apart("alter system set " + name + " = " + quoted(value))
	n.apart("select pg_reload_conf()")
	eventually(n.t, "the server has the setting", func() bool { return n.inside("show "+name) == value })
}

func (a archiveFolder) command() string {
	_, command, _ := strings.Cut(a.careful("on")[1], "=")
	return command
}

// script gives a command that writes in place, where no guard can tell.
func (a archiveFolder) script() string {
	must(a.t, os.WriteFile(a.dir+"/script", []byte("cp $1 "+a.dir+"/$2"), 0o644))
	return "sh " + a.dir + "/script %p %f"
}

func TestACommandThatIsNotUnderstoodIsNeverRunAndLeavesNoGap(t *testing.T) {
	t.Parallel()
	store, other := newArchive(t), newArchive(t)
	a, b, _ := newPair(t, store.careful("on")...)
	backup := store.backUp(a)
	awaitMark(t, a)
	b.set("archive_command", other.script())
	b.awaitAlertWith("would archive nothing if it led: this archive_command may leave half a file")
	a.set("archive_command", other.script())
	segment := fillSegment(t, a.connect(), "a")
	a.awaitAlertWith("nothing is archived, and every replica keeps the WAL: this archive_command may leave half a file")
	if a.awaitArchiverEnd(); other.size(segment) >= 0 {
		t.Fatal("the script was run")
	}
	a.set("archive_command", store.command())
	awaitMark(t, a)
	a.awaitNoAlert()
	store.restores(backup, "a")
}

func TestAScriptThatRanUnderTheLastVersionGoesOnRunning(t *testing.T) {
	t.Parallel()
	store := newArchive(t)
	a, b, stop := newPair(t, trustArchive, "archive_mode=on", "archive_command="+store.script())
	backup := store.backUp(a)
	awaitMark(t, a)
	fillSegment(t, a.connect(), "a")
	stop()
	must(t, a.do(a.engine.Yield))
	b.catchUp(a)
	for _, n := range []*node{a, b} {
		n.stop()
		n.settings = n.settings[1:]
		n.start()
	}
	mark := a.engine.archive.Mark()
	b.engine.archive.SetMark(archive.Mark{Segment: mark.Segment, Timeline: max(mark.Timeline, 1)}) // as version 0.3 sends it
	b.lead(2)
	stop = replicate(b, a)
	fillSegment(t, b.connect(), "b")
	awaitMark(t, b)
	stop()
	switchTo(t, b, a, 3)
	fillSegment(t, a.connect(), "c")
	awaitMark(t, a)
	a.awaitNoAlert()
	store.restores(backup, "a b c")
	a.set("archive_command", newArchive(t).script())
	a.awaitAlertWith("may leave half a file")
}

func TestNoPrimaryArchivesIntoAFolderThatIsNotTheShards(t *testing.T) {
	t.Parallel()
	store, unshared := newArchive(t), newArchive(t)
	a, b, stop := newPair(t, store.careful("on")...)
	backup := store.backUp(a)
	stop()
	b.stop()
	b.settings = unshared.careful("on")
	b.start()
	stop = replicate(a, b)
	fillSegment(t, a.connect(), "a")
	awaitMark(t, a)
	b.awaitAlertWith("if it led: " + unshared.dir + " is not the folder that the shard has archived to")
	stop()
	must(t, a.do(a.engine.Yield))
	b.catchUp(a)
	b.lead(2)
	replicate(b, a)
	fillSegment(t, b.connect(), "b")
	b.awaitAlertWith("keeps the WAL: " + unshared.dir + " is not the folder")
	b.awaitArchiverEnd()
	if files, _ := os.ReadDir(unshared.dir); len(files) > 0 {
		t.Fatalf("the other folder has %v", files)
	}
	// The shared folder is mounted in its place.
	must(t, os.Remove(unshared.dir))
	must(t, os.Symlink(store.dir, unshared.dir))
	awaitMark(t, b)
	store.restores(backup, "a b")
}

func TestAPrimaryMovesItsArchiveButNotIntoAnotherClusters(t *testing.T) {
	t.Parallel()
	store, next := newArchive(t), newArchive(t)
	a, _, _ := newPair(t, store.careful("on")...)
	awaitMark(t, a)
	vacate := next.be("cellmend-cluster-1")
	a.set("archive_command", next.command())
	a.awaitAlertWith("is another cluster's archive")
	vacate()
	a.awaitNoAlert()
	segment := fillSegment(t, a.connect(), "a")
	eventually(t, "the new folder has it", func() bool { return next.size(segment) > 0 })
	if next.size(fmt.Sprint("cellmend-cluster-", a.engine.look().System)) < 0 {
		t.Error("the new folder has no marker")
	}
}

// takeOverFromOldVersion has a follower lead term 2, with the mark that a primary of version 0.3 would have left it.
func takeOverFromOldVersion(from, to *node, stopReplicating func()) (stop func()) {
	eventually(from.t, "the follower has a mark", func() bool { from.run("checkpoint"); return to.engine.archive.Mark().Kept() })
	stopReplicating()
	must(from.t, from.do(from.engine.Yield))
	to.catchUp(from)
	mark := to.engine.archive.Mark()
	mark.Checked = false
	to.engine.archive.SetMark(mark)
	to.lead(2)
	return replicate(to, from)
}

func TestHalfACopyThatADeadPrimaryLeftInTheArchiveIsCompleted(t *testing.T) {
	t.Parallel()
	for name, command := range map[string]string{
		"by a command that accepts it":  "if test -f DIR/down; then false; else test -f DIR/%f || cp %p DIR/%f; fi",
		"by a command that refuses it":  "test ! -f DIR/down && test ! -f DIR/%f && cp %p DIR/%f",
		"by a command from version 0.3": "A=DIR; test ! -f $A/down && { test -f $A/%f || cat %p > $A/%f; }",
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			store := newArchive(t)
			command := strings.ReplaceAll(command, "DIR", store.dir)
			a, b, stop := newPair(t, "archive_mode=on", "archive_command="+command)
			if archivecmd.Parse(command).Kind == archivecmd.Unknown {
				a, b, stop = b, a, takeOverFromOldVersion(a, b, stop)
			}
			backup := store.backUp(a)
			awaitMark(t, a)
			repair, conn := store.be("down"), a.connect()
			halves := map[string][]byte{}
			for row, cut := range []func([]byte) []byte{
				func([]byte) []byte { return nil },
				func(whole []byte) []byte { return whole[:50] },
				func(whole []byte) []byte { clear(whole[50:]); return whole },
			} {
				name := fillSegment(t, conn, string(rune('a'+row)))
				whole, err := a.engine.home.ReadFile(serverWALDir + "/" + name)
				must(t, err)
				halves[name] = cut(whole)
			}
			query(t, conn, "insert into t values ('d')")
			stop()
			must(t, a.do(a.engine.Yield))
			for name, half := range halves {
				must(t, os.WriteFile(filepath.Join(store.dir, name), half, 0o644))
			}
			repair()
			b.catchUp(a)
			b.lead(b.state().End.Term + 1)
			replicate(b, a)
			fillSegment(t, b.connect(), "e")
			awaitMark(t, b)
			if aside := b.engine.archive.Aside.Names(); len(aside) > 0 {
				t.Errorf("%v are set aside", aside)
			}
			store.restores(backup, "a b c d e")
		})
	}
}

func TestACopyThatHidesItsFailureLeavesNoGap(t *testing.T) {
	t.Parallel()
	store := newArchive(t)
	command := "test -f DIR/down || test -f DIR/%f || cp %p DIR/%f; sync DIR"
	a, _, _ := newPair(t, "archive_mode=on", "archive_command="+strings.ReplaceAll(command, "DIR", store.dir))
	backup := store.backUp(a)
	store.be("down")
	fillSegment(t, a.connect(), "a")
	awaitMark(t, a)
	store.restores(backup, "a")

	// A rule that deletes old files must not find the marker old.
	marker, old := fmt.Sprint(store.dir, "/cellmend-cluster-", a.engine.look().System), time.Now().Add(-time.Hour)
	must(t, os.Chtimes(marker, old, old))
	eventually(t, "the marker is renewed", func() bool {
		info, err := os.Stat(marker)
		return err == nil && info.ModTime().After(old.Add(time.Minute))
	})
}

// The stand-in does what WAL-G does with a folder: it stores the file in any that it is given.
func TestWALGArchivesIntoNoFolderThatIsNotTheShards(t *testing.T) {
	t.Parallel()
	store, unshared, programs := newArchive(t), newArchive(t), newArchive(t)
	const standIn = "#!/bin/sh\nmkdir -p $WALG_FILE_PREFIX/wal_005 && cp $2 $WALG_FILE_PREFIX/wal_005\n"
	must(t, os.WriteFile(programs.dir+"/wal-g", []byte(standIn), 0o755))
	into := func(folder archiveFolder) []string {
		return []string{"archive_mode=on", "archive_command=WALG_FILE_PREFIX=" + folder.dir + " " + programs.dir + "/wal-g wal-push %p"}
	}
	a, b, stop := newPair(t, into(store)...)
	segment := fillSegment(t, a.connect(), "a")
	eventually(t, "the shard's folder has it", func() bool { return store.size("wal_005/"+segment) > 0 })
	eventually(t, "the standby knows that folder", func() bool { return b.engine.look().archived.Folder == store.dir })
	stop()
	b.stop()
	b.settings = into(unshared)
	b.start()
	if known := b.engine.look().archived.Folder; known != store.dir {
		t.Fatalf("after its restart, the standby takes %q for the shard's folder", known)
	}
	must(t, a.do(a.engine.Yield))
	b.catchUp(a)
	b.lead(2)
	replicate(b, a)
	segment = fillSegment(t, b.connect(), "b")
	b.awaitAlertWith("keeps the WAL: " + unshared.dir + " is not the folder")
	b.awaitArchiverEnd()
	if files, _ := os.ReadDir(unshared.dir); len(files) > 0 {
		t.Fatalf("the other folder has %v", files)
	}
	must(t, os.Remove(unshared.dir))
	must(t, os.Symlink(store.dir, unshared.dir))
	eventually(t, "the archive goes on", func() bool { return store.size("wal_005/"+segment) > 0 })
}
