package postgres

import (
	"encoding/binary"
	"errors"
	"hash/crc32"
	"os"
	"strconv"
	"syscall"
	"testing"
	"time"

	"cellmend/api"
	"cellmend/internal/postgres/wal"
)

// stallSender stops the process that streams a primary's WAL, so that a commit
// is in pg_wal with nothing to say that it is synced.
func stallSender(t *testing.T, n *node) (signal func(syscall.Signal)) {
	pid, err := strconv.Atoi(n.inside("select pid from pg_stat_replication"))
	must(t, err)
	signal = func(signal syscall.Signal) { must(t, syscall.Kill(pid, signal)) }
	signal(syscall.SIGSTOP)
	return signal
}

func TestEarlyCommitReachesFollowersButWaitsForThePrimarysSync(t *testing.T) {
	t.Parallel()
	a, b, _ := newPair(t)
	conn := a.connect()
	signal := stallSender(t, a)
	written := begin(t, conn, "insert into t values ('v') returning v")
	eventually(t, "the follower has the commit", func() bool { return a.state().Durable.Before(b.state().End) })
	time.Sleep(quiet)
	if state := a.state(); len(written) > 0 || state.Applied >= state.End.Index {
		t.Fatalf("it was committed with only the follower's sync: %+v", state)
	}
	// A new stream takes up where the old one stopped, behind the end of the log.
	signal(syscall.SIGTERM)
	signal(syscall.SIGCONT)
	if answer := <-written; answer != "v" {
		t.Fatalf("the writer heard %q", answer)
	}
	b.shows("v")
}

func TestEarlyRecordThatTheStreamContradictsIsDamage(t *testing.T) {
	t.Parallel()
	n := startNode(t, t.TempDir(), hostCreds(t))
	in := &intake{e: n.engine, early: []byte("as read")}
	if err := in.takeFlushed(t.Context(), []byte("as sent"), 0); !errors.Is(err, wal.ErrInvalid) || n.state().Disk != api.Disk_DISK_DAMAGED {
		t.Fatalf("got %v, and a disk that is %v", err, n.state().Disk)
	}
}

func TestRecycledPageThatAPowerLossLeftInPgWalDoesNotContinueTheLog(t *testing.T) {
	t.Parallel()
	a, b, stop := newPair(t)
	conn, v := a.connect(), a.engine.look()
	query(t, conn, "insert into t values ('kept')")
	stop()
	stallSender(t, a)
	begin(t, conn, "select pg_logical_emit_message(true, 'test', repeat('x', 20000))")
	eventually(t, "the log is pages ahead of the stream", func() bool { s := a.state(); return s.End.Index > s.Durable.Index+20000 })
	written := wal.Files{Dir: a.engine.home.Path(currentData + "/pg_wal"), Size: v.SegmentSize, Timeline: v.Eras[len(v.Eras)-1].Timeline}
	a.stop()

	// The log's last page reached the disk. The server's is as it was a segment ago,
	// when a record began at the same offset.
	end := v.log.End()
	start, page, record := end&^(wal.PageSize-1), make([]byte, wal.PageSize), make([]byte, 24)
	binary.LittleEndian.PutUint64(page[8:], uint64(start)-uint64(v.SegmentSize))
	binary.LittleEndian.PutUint32(record, uint32(len(record)))
	binary.LittleEndian.PutUint64(record[8:], uint64(end)-uint64(v.SegmentSize)-uint64(len(record)))
	binary.LittleEndian.PutUint32(record[20:], crc32.Checksum(record[:20], crc32.MakeTable(crc32.Castagnoli)))
	copy(page[end-start:], record)
	file, err := os.OpenFile(written.Path(start), os.O_WRONLY, 0)
	must(t, err)
	_, err = file.WriteAt(page, int64(start-v.SegmentSize.Floor(start)))
	must(t, errors.Join(err, file.Close()))

	a.start()
	if got := wal.LSN(a.state().End.Index); got != end {
		t.Errorf("the log ended at %s, and now ends at %s", end, got)
	}
	for b.state().End != a.state().End {
		must(t, b.pull(a))
	}
	b.lead(2)
	if rows := b.inside(listRows); rows != "kept" {
		t.Errorf("the next primary has %q", rows)
	}
}
