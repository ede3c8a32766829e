package postgres

import (
	"errors"
	"os"
	"slices"
	"strings"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"

	"cellmend/api"
	"cellmend/internal/engine"
	"cellmend/internal/postgres/supervisor"
	"cellmend/internal/postgres/wal"
	"cellmend/internal/sched"
)

func TestTrimmedLogAndCorruptDataAreReplacedByCopies(t *testing.T) {
	t.Parallel()
	a, b, stop := newPair(t)
	conn, early := a.connect(), a.state().End.Index
	eventually(t, "the log is trimmed", func() bool {
		for _, sql := range []string{"delete from t", "insert into t values ('v')", "select pg_switch_wal()", "checkpoint", "update t set v = v"} {
			query(t, conn, sql)
		}
		sched.Rest(t.Context(), upkeepEvery)
		return errors.Is(a.do(func() error { _, err := a.engine.Read(early, 1); return err }), engine.ErrNeedsCopy)
	})
	stop()
	b.copyFrom(a)
	stop = replicate(a, b)
	b.shows("v")

	// A server that can't start gets new data, and its log acknowledges meanwhile.
	pid := postmaster(t, b)
	must(t, syscall.Kill(pid, syscall.SIGSTOP))
	must(t, b.engine.home.Remove(currentData+"/global/pg_control"))
	must(t, syscall.Kill(pid, syscall.SIGKILL))
	eventually(t, "the exit shows", func() bool { return slices.Contains(b.state().Settings.GetDrifted(), string(supervisor.Exited)) })
	query(t, conn, "insert into t values ('w')")
	stop()
	b.reseed(a)
	replicate(a, b)
	b.shows("v w")
}

func TestWhatOnlyAPersonCanPutRightIsAnAlertUntilItIs(t *testing.T) {
	t.Parallel()
	a, _, _ := newPair(t)
	conn := a.connect()
	query(t, conn, "create role hasty")
	a.used.Store(roomy - leastFree) // on which a slot may hold one segment
	for _, test := range []struct {
		cause       []string
		alert, cure string
	}{
		{
			[]string{"select pg_create_physical_replication_slot('forgotten', true)", "select pg_switch_wal()", "create table u ()", "select pg_switch_wal()"},
			"advance or drop forgotten", "select pg_drop_replication_slot('forgotten')",
		},
		{[]string{"alter role hasty set synchronous_commit = off"}, "synchronous_commit=off for role hasty in database all", "alter role hasty reset all"},
		{[]string{"alter database postgres set synchronous_commit = 'LOCAL'"}, "for role all in database postgres", "alter database postgres reset all"},
		{[]string{"alter role all set log_min_messages = error"}, "log_min_messages=error", "alter role all reset all"},
	} {
		for _, sql := range test.cause {
			query(t, conn, sql)
		}
		eventually(t, "an alert says "+test.alert, func() bool { return strings.Contains(strings.Join(a.state().Alerts, ""), test.alert) })
		query(t, conn, test.cure)
		eventually(t, "it ends", func() bool { return len(a.state().Alerts) == 0 })
	}
	a.used.Add(1)
	eventually(t, "the disk is full", func() bool { return a.state().Disk == api.Disk_DISK_FULL })
	a.used.Store(0)
	eventually(t, "it is not", func() bool { return a.state().Disk == api.Disk_DISK_OK })
}

func TestPrimaryRefillsFromItsServerWhatAPowerLossTookFromItsLog(t *testing.T) {
	t.Parallel()
	a, b, stop := newPair(t)
	from, log := a.state().End.Index, a.engine.look().log
	query(t, a.connect(), "insert into t values (repeat('x', 1000))")
	stop()
	acknowledged := b.state().End
	a.stop()
	// A primary does not sync its log before it acknowledges, so any part of that may be missing.
	file, err := os.OpenFile(log.Path(wal.LSN(from)), os.O_WRONLY, 0)
	must(t, err)
	_, err = file.WriteAt(make([]byte, 64), int64(from%uint64(log.Size)))
	must(t, errors.Join(err, file.Close()))
	a.start()
	if end := a.state().End; end.Before(acknowledged) {
		t.Fatalf("the log ends at %v, and %v was acknowledged", end, acknowledged)
	}
	a.lead(2)
	replicate(a, b)
	b.shows("xxxxxxxxxx")
}

func TestLongRecordTravelsLikeAnyOther(t *testing.T) {
	t.Parallel()
	a, b, _ := newPair(t)
	query(t, a.connect(), "insert into t select 'long' from pg_logical_emit_message(true, 'test', repeat('x', 40 << 20))")
	b.shows("long")
}

// Version 0.1 numbers a timeline without regard to its term. Two promotions in one term do the same here.
func TestTwoTimelinesOfOneNumberAreNotConfused(t *testing.T) {
	t.Parallel()
	a, b, stop := newPair(t)
	c := a.newNode()
	query(t, a.connect(), "insert into t values ('kept')")
	stop()
	must(t, a.do(a.engine.Yield))
	c.copyFrom(a)
	b.catchUp(a)
	c.catchUp(a)
	parted := a.state().End.Index
	b.lead(2) // which no follower hears of
	b.apart("set synchronous_commit = local; insert into public.t values ('lost')")
	must(t, b.do(b.engine.Yield))
	c.lead(2)
	if one, other := b.engine.look().Eras[2], c.engine.look().Eras[2]; one.Timeline != other.Timeline || one.Begin != other.Begin {
		t.Fatalf("the promotions opened %v and %v", one, other)
	}
	must(t, b.do(func() error { return b.engine.Cut(parted) }))
	if b.engine.look().Data != lost {
		t.Error("the data is left for pg_rewind, which can't tell the two apart")
	}
	replicate(c, b)
	query(t, c.connect(), "insert into t values ('later')")
	b.shows("kept later")
}

func TestKeptLogGivesWayAsTheDiskFills(t *testing.T) {
	t.Parallel()
	a, _, _ := newPair(t)
	conn, early := a.connect(), a.state().End.Index
	a.engine.get(func() { a.engine.opts.KeepLog = DefaultKeepLog })
	trimmed := func() bool {
		for _, sql := range []string{"insert into t values ('v')", "select pg_switch_wal()", "checkpoint"} {
			query(t, conn, sql)
		}
		sched.Rest(t.Context(), upkeepEvery)
		return a.engine.look().log.Start() > wal.LSN(early)
	}
	eventually(t, "nothing else needs the early log", func() bool {
		if trimmed() {
			t.Fatal("the log was trimmed on a roomy disk")
		}
		return min(a.engine.files.Findings().LogNeeded, a.engine.look().Sealed) > wal.LSN(early)+2*wal.LSN(a.engine.look().SegmentSize)
	})
	a.used.Store(roomy - 200<<20)
	eventually(t, "the log is trimmed on a disk that it is about to fill", trimmed)
}

func TestRestartDoesNotSyncEachFileInTurn(t *testing.T) {
	t.Parallel()
	a, b, _ := newPair(t)
	b.shows("")
	watch, err := unix.InotifyInit1(unix.IN_NONBLOCK | unix.IN_CLOEXEC)
	must(t, err)
	defer unix.Close(watch)
	b.restart(a, func(string) {
		must(t, b.engine.home.Put(currentData+"/unused", nil))
		_, err := unix.InotifyAddWatch(watch, b.path("unused"), unix.IN_OPEN)
		must(t, err)
	})
	b.shows("")
	if n, _ := unix.Read(watch, make([]byte, 4096)); n > 0 {
		t.Error("the server opened a file that it has no use for")
	}
}
