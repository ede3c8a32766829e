package postgres

import (
	"syscall"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

func TestCopiedSlotThatAClientHasHeardOfOutlastsAFailover(t *testing.T) {
	t.Parallel()
	a, b, stop := newPair(t)
	a.run("create publication p for table t", "select pg_create_logical_replication_slot('first', 'pgoutput')", insert("one"))
	query(t, a.connect(), "select pg_copy_logical_replication_slot('first', 'changes')")
	stop()
	failOver(a, b, 2)
	b.offers("one")
}

func TestSlotThatWasSlowToBeSavedOutlastsAFailover(t *testing.T) {
	t.Parallel()
	const slowSave = 2500 * time.Millisecond
	a, b, stop := newPair(t)
	maker, other := a.connect(), a.connect()
	query(t, other, "create publication p for table t")
	query(t, other, "begin; select pg_current_xact_id()")
	made := begin(t, maker, createSlot)
	eventually(t, "the slot waits for the older transaction", func() bool {
		return a.inside("select 1 from pg_locks where locktype = 'transactionid' and not granted") != ""
	})
	backend := int(maker.PID())
	stopAtNextFile(t, backend, a.path("pg_replslot/changes"))
	query(t, other, "commit")
	eventually(t, "the backend is saving the slot", func() bool {
		process, err := procfs.NewProc(backend)
		must(t, err)
		stat, err := process.Stat()
		return err == nil && stat.State == "T"
	})
	for began := time.Now(); time.Since(began) < slowSave; {
		query(t, other, "select pg_sleep(0.05)")
	}
	must(t, syscall.Kill(backend, syscall.SIGCONT))
	if <-made == "error" {
		t.Fatal("the slot was not made")
	}
	stop()
	failOver(a, b, 2)
	b.run(insert("one"))
	b.offers("one")
}

// stopAtNextFile has the kernel stop a process in the very call that next creates a file in a directory.
func stopAtNextFile(t *testing.T, pid int, dir string) {
	watch, err := unix.InotifyInit1(unix.IN_CLOEXEC)
	must(t, err)
	t.Cleanup(func() { _ = unix.Close(watch) })
	for _, step := range [][2]int{{unix.F_SETOWN, pid}, {unix.F_SETSIG, int(unix.SIGSTOP)}, {unix.F_SETFL, unix.O_ASYNC}} {
		_, err = unix.FcntlInt(uintptr(watch), step[0], step[1])
		must(t, err)
	}
	_, err = unix.InotifyAddWatch(watch, dir, unix.IN_CREATE|unix.IN_ONESHOT)
	must(t, err)
}
