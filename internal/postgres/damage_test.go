package postgres

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"syscall"
	"testing"

	"cellmend/api"
	"cellmend/internal/postgres/wal"
)

// failSyncs puts a device that takes writes and refuses syncs in the place of a file, until the result is called.
func failSyncs(t *testing.T, path string) (mend func()) {
	must(t, os.Symlink(os.DevNull, path+".link"))
	must(t, os.Link(path, path+".kept"))
	must(t, os.Rename(path+".link", path))
	return func() { must(t, os.Rename(path+".kept", path)) }
}

func TestFailedSyncIsDamageUntilACopyReplacesTheData(t *testing.T) {
	t.Parallel()
	a, b, stop := newPair(t)
	damaged := func(n *node) func() bool { return func() bool { return n.state().Disk == api.Disk_DISK_DAMAGED } }
	conn := a.connect()
	stop()
	written := begin(t, conn, "insert into t values ('v') returning v")
	eventually(t, "the commit waits, and the log has more for the follower", func() bool {
		return a.inside(waitingPids) != "" && a.state().End.Index > b.state().End.Index
	})
	log := b.engine.look().log
	mend := failSyncs(t, log.Path(log.End()))
	log.Release()
	if err := b.pull(a); !errors.Is(err, wal.ErrUnsynced) || !damaged(b)() {
		t.Fatalf("a follower's failed sync gave %v, and a disk that is %v", err, b.state().Disk)
	}
	mend()
	if err := b.pull(a); err == nil {
		t.Fatal("a later sync was believed")
	}
	b.stop()
	if b.start(); !damaged(b)() {
		t.Fatal("a restart forgot the damage")
	}
	b.copyFrom(a)
	replicate(a, b)
	if answer := <-written; answer != "v" || damaged(b)() {
		t.Fatalf("after a copy the writer heard %q, and the disk is %v", answer, b.state().Disk)
	}

	eventually(t, "the primary has a pulse", func() bool { _, err := a.engine.home.Stat(pulseFile); return err == nil })
	failSyncs(t, a.engine.home.Path(pulseFile))
	eventually(t, "a failed pulse is damage", damaged(a))
}

func TestFailedSyncOfAPrimarysLogIsDamage(t *testing.T) {
	t.Parallel()
	a, _, stop := newPair(t)
	conn, log := a.connect(), a.engine.look().log
	stop()
	failSyncs(t, log.Path(log.End()))
	log.Release()
	begin(t, conn, "insert into t values ('v')")
	eventually(t, "it is damaged", func() bool { return a.state().Disk == api.Disk_DISK_DAMAGED })
}

func TestOnlyAFailedSyncLosesWrites(t *testing.T) {
	failure := func(op string, cause error) error { return &fs.PathError{Op: op, Path: "ledger", Err: cause} }
	for err, want := range map[error]bool{
		fmt.Errorf("saving: %w", errors.Join(failure("chown", syscall.EPERM), failure("sync", syscall.EIO))): true,
		fmt.Errorf("%w: %w", wal.ErrUnsynced, syscall.ENOSPC):                                                true,
		failure("sync", syscall.ENOSPC):                                                                      false,
		failure("open", syscall.EMFILE):                                                                      false,
	} {
		if lostWrites(err) != want {
			t.Errorf("%v: want %t", err, want)
		}
	}
}
