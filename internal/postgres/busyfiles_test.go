package postgres

import (
	"errors"
	"fmt"
	"os"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"cellmend/internal/postgres/integrity"
	"cellmend/internal/postgres/server"
)

// The large table has more pages than a promotion reads with no limit of time, of the files that replay has been writing.
const smallPages, largePages = 100, 4500

// newPairWithWideTable also returns the standby's file of it.
func newPairWithWideTable(t *testing.T, pages int, settings ...string) (a, b *node, stop func(), file string) {
	a, b, stop = newPair(t, append(settings, "autovacuum=off")...)
	file = b.path(a.run("create table wide (n int, v text) with (fillfactor = 10)",
		fmt.Sprintf("insert into wide select 0, repeat('x', 700) from generate_series(1, %d)", pages), "select pg_relation_filepath('wide')"))
	b.settle(a, a.connect())
	b.storesExtents()
	must(t, b.engine.files.VerifyAfterCopy(t.Context()))
	return a, b, stop, file
}

// zeroAPage takes one of that table's which the log won't write again.
func zeroAPage(t *testing.T, file string) {
	must(t, overwrite(file, 3*server.PageSize, make([]byte, server.PageSize)))
}

// keepBusy has the standby replay a change to the table.
func keepBusy(a, b *node) {
	a.run("update wide set n = n + 1 where ctid = '(50,1)'")
	b.hasReplayed(a)
}

// overflowBuffers has it change more pages than its buffers hold, so that its background writer has work too.
func overflowBuffers(a, b *node) {
	a.run("update wide set n = n + 1 where ctid between '(10,0)' and '(3000,0)'")
	b.hasReplayed(a)
}

const sparedWords = "files that only the server has written"

// hasSpared reports whether a promotion did without a busy file. Its glance at the others often reads one of this size all the same.
func (n *node) hasSpared() bool {
	return strings.Contains(n.guardLog.String(), sparedWords)
}

func (n *node) refusesToLeadUnspared(says string) {
	n.t.Helper()
	if n.refusesToLead(2, says); n.hasSpared() {
		n.t.Error("the promotion had meant to leave the file unread")
	}
}

// newPairWithSparedTable returns once a promotion would leave some of the table unread, though the standby keeps writing it.
//
// A process that writes a page out to free a buffer may close the file before the guard has seen it open.
// The guard then has to read it again, within rest.
// Crowded cores make that likelier and each try slower, so the tries are counted. An idle machine makes as many within patience.
func newPairWithSparedTable(t *testing.T, rest time.Duration, settings ...string) (a, b *node, stop func(), file string) {
	const tries = 10
	a, b, stop, file = newPairWithWideTable(t, largePages, settings...)
	for try := 0; !b.hasSpared(); try++ {
		if try == tries {
			t.Fatalf("none of %d promotions would have spared the table", tries)
		}
		time.Sleep(aRest) // the routine readings pause after each try
		for range 2 {
			overflowBuffers(a, b)
			b.settle(a, a.connect())
		}
		if overflowBuffers(a, b); rest > 0 {
			time.Sleep(rest)
			overflowBuffers(a, b)
		}
		must(t, b.engine.files.VerifyForPromotion(t.Context()))
		t.Logf("try %d is over", try+1)
	}
	return a, b, stop, file
}

const aRest = 8 * integrity.LookEvery

// The buffers hold the whole table, so only replay and restartpoints open its file, and the guard must see each of those openings.
// The routine readings are held, so none can make up for one that it has missed.
func TestAPromotionSparesALargeFileThatOnlyItsServerHasWritten(t *testing.T) {
	t.Parallel()
	a, b, _, _ := newPairWithSparedTable(t, 0, "shared_buffers=128MB")
	defer b.holdLoop(server.ScrubLoop)()
	for round := range 3 {
		before := strings.Count(b.guardLog.String(), sparedWords)
		overflowBuffers(a, b)
		b.settle(a, a.connect())
		overflowBuffers(a, b)
		if must(t, b.engine.files.VerifyForPromotion(t.Context())); strings.Count(b.guardLog.String(), sparedWords) == before {
			t.Fatalf("after %d restartpoints a promotion would not have spared the table", round+1)
		}
	}
	must(t, b.engine.files.VerifyAfterCopy(t.Context()))
}

func TestAPromotionSparesALargeFileThatHasOverflowedTheBuffers(t *testing.T) {
	t.Parallel()
	_, b, _, _ := newPairWithSparedTable(t, aRest)
	must(t, b.engine.files.VerifyAfterCopy(t.Context()))
}

// With no rest, the guard must have seen each of the server's openings.
func TestAPromotionSparesALargeFileJustAfterRestartpoints(t *testing.T) {
	t.Parallel()
	_, b, _, _ := newPairWithSparedTable(t, 0)
	must(t, b.engine.files.VerifyAfterCopy(t.Context()))
}

// The watch hears nothing of a write through the server's own descriptor, as it hears nothing of a disk.
func TestAPromotionReadsWhatHasLeftThePageCacheOfALargeBusyFile(t *testing.T) {
	t.Parallel()
	var system unix.Statfs_t
	if must(t, unix.Statfs(os.TempDir(), &system)); system.Type == unix.TMPFS_MAGIC || errors.Is(unix.Cachestat(0, nil, nil, 0), unix.ENOSYS) {
		t.Skip("it needs a disk, and Linux 6.5")
	}
	a, b, stop, file := newPairWithSparedTable(t, aRest)
	overflowBuffers(a, b)
	stop()
	before, servers := b.guardLog.String(), replaysDescriptor(t, b, file)
	_, err := servers.WriteAt(make([]byte, server.PageSize), 3*server.PageSize)
	must(t, errors.Join(err, servers.Sync(), unix.Fadvise(int(servers.Fd()), 0, 0, unix.FADV_DONTNEED)))
	if b.refusesToLead(2, "block 3 is invalid"); strings.Contains(strings.TrimPrefix(b.guardLog.String(), before), sparedWords) {
		t.Error("the promotion had meant to leave the file unread")
	}
}

func TestAPromotionReadsALargeFileThatChangedWithNoCause(t *testing.T) {
	t.Parallel()
	_, b, stop, file := newPairWithWideTable(t, largePages)
	stop()
	zeroAPage(t, file)
	b.refusesToLead(2, "block 3 is invalid")
}

func TestAPromotionReadsASmallBusyFile(t *testing.T) {
	t.Parallel()
	a, b, stop, file := newPairWithWideTable(t, smallPages)
	keepBusy(a, b)
	stop()
	zeroAPage(t, file)
	b.refusesToLead(2, "block 3 is invalid")
}

func TestAPromotionReadsALargeBusyFileThatItsServerHasJustStartedOn(t *testing.T) {
	t.Parallel()
	a, b, stop, file := newPairWithWideTable(t, largePages)
	keepBusy(a, b)
	stop()
	b.stop()
	zeroAPage(t, file)
	b.start()
	b.refusesToLead(2, "block 3 is invalid")
}

func TestAPromotionReadsALargeBusyFileThatAStrangerHasWritten(t *testing.T) {
	t.Parallel()
	a, b, stop, file := newPairWithWideTable(t, largePages)
	keepBusy(a, b)
	stop()
	zeroAPage(t, file)
	b.refusesToLead(2, "block 3 is invalid")
}

// The watch hears nothing of a descriptor that is older than itself, as it hears nothing of a disk.
func TestAPromotionReadsALargeBusyFileThatOnlyItsServerSeemsToHaveWritten(t *testing.T) {
	t.Parallel()
	a, b, stop, file := newPairWithWideTable(t, largePages)
	stop()
	b.stop()
	held, err := os.OpenFile(file, os.O_WRONLY, 0)
	must(t, err)
	defer held.Close()
	b.start()
	stop = replicate(a, b)
	// The server opens the file, and the guard then has the time to read it and vouch for it.
	for range 3 {
		keepBusy(a, b)
		time.Sleep(3 * integrity.LookEvery)
	}
	keepBusy(a, b)
	stop()
	_, err = held.WriteAt(make([]byte, server.PageSize), 3*server.PageSize)
	must(t, err)
	b.refusesToLeadUnspared("block 3 is invalid")
}

func TestAPromotionFindsTheHarmedFileAmongMany(t *testing.T) {
	t.Parallel()
	a, b, stop, file := newPairWithWideTable(t, smallPages)
	a.run("create database one strategy file_copy", "create database two strategy file_copy")
	b.settle(a, a.connect())
	b.storesExtents()
	looks(t, b)
	stop()
	zeroAPage(t, file)
	b.refusesToLead(2, "block 3 is invalid")
}

// No event tells of a write through a mapping. The file's date does.
func TestAPromotionFindsAFileAmongManyThatWasWrittenThroughAMapping(t *testing.T) {
	t.Parallel()
	a, b, stop, file := newPairWithWideTable(t, smallPages)
	for n := range 5 {
		a.run(fmt.Sprintf("create database d%d strategy file_copy", n))
	}
	b.settle(a, a.connect())
	b.storesExtents()
	looks(t, b)
	time.Sleep(8 * integrity.LookEvery) // for the routine readings to catch up
	looks(t, b)
	stop()
	opened, err := os.OpenFile(file, os.O_RDWR, 0)
	must(t, err)
	defer opened.Close()
	mapped, err := syscall.Mmap(int(opened.Fd()), 3*server.PageSize, server.PageSize, syscall.PROT_WRITE, syscall.MAP_SHARED)
	must(t, err)
	clear(mapped)
	must(t, syscall.Munmap(mapped))
	b.refusesToLead(2, "block 3 is invalid")
}

// A cut by name needs no opening, and replay may fill the file up again before it is next measured.
func TestAPromotionReadsALargeBusyFileThatWasCutAndFilledAgain(t *testing.T) {
	t.Parallel()
	a, b, stop, file := newPairWithWideTable(t, largePages)
	// Measuring a file reads its last changed page, which must lie before the cut.
	keepBusy(a, b)
	b.settle(a, a.connect())
	b.storesExtents()
	for range 3 {
		keepBusy(a, b)
		time.Sleep(3 * integrity.LookEvery)
	}
	keepBusy(a, b)
	stop()
	servers := replaysDescriptor(t, b, file)
	const left = 4000
	must(t, os.Truncate(file, left*server.PageSize))
	_, err := servers.WriteAt(make([]byte, (largePages-left)*server.PageSize), left*server.PageSize)
	must(t, err)
	b.refusesToLeadUnspared("is invalid") // either part may be read first
}

// replaysDescriptor returns a copy of the one through which a standby's startup process writes a file.
func replaysDescriptor(t *testing.T, standby *node, file string) *os.File {
	pid, err := strconv.Atoi(standby.run("select pid from pg_stat_activity where backend_type = 'startup'"))
	must(t, err)
	process, err := unix.PidfdOpen(pid, 0)
	must(t, err)
	defer unix.Close(process)
	wanted, err := os.Stat(file)
	must(t, err)
	for theirs := range 1024 {
		if open, err := os.Stat(fmt.Sprintf("/proc/%d/fd/%d", pid, theirs)); err == nil && os.SameFile(open, wanted) {
			fd, err := unix.PidfdGetfd(process, theirs, 0)
			must(t, err)
			copied := os.NewFile(uintptr(fd), file)
			t.Cleanup(func() { must(t, copied.Close()) })
			return copied
		}
	}
	t.Fatal("replay does not have the file open")
	return nil
}
