package postgres

import (
	"errors"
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
	if err := in.takeFlushed([]byte("as sent"), 0); !errors.Is(err, wal.ErrInvalid) || n.state().Disk != api.Disk_DISK_DAMAGED {
		t.Fatalf("got %v, and a disk that is %v", err, n.state().Disk)
	}
}
