package postgres

import (
	"fmt"
	"os"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"cellmend/internal/engine"
	"cellmend/internal/postgres/server"
	"cellmend/internal/postgres/supervisor"

	"golang.org/x/sys/unix"
)

// freezeAsItWrites stops a client's backend while it holds the lock on the WAL.
func (n *node) freezeAsItWrites() {
	t, busy := n.t, n.connect()
	pid, err := strconv.Atoi(query(t, busy, "select pg_backend_pid()"))
	must(t, err)
	begin(t, busy, "do $$ begin loop insert into t values (''); commit; end loop; end $$")
	writing := fmt.Sprintf(`select count(*) from pg_stat_activity
		where pid = %d and wait_event ~* '^wal(sync|write)$' and wait_event_type = 'IO'`, pid)
	eventually(t, "it is frozen as it writes", func() bool {
		must(t, syscall.Kill(pid, syscall.SIGSTOP))
		time.Sleep(10 * time.Millisecond)
		// Frozen anywhere else, it may hold a lock that every query needs, and the server would rightly be ended as hung.
		thaw := time.AfterFunc(supervisor.ProbeTimeout/2, func() { _ = syscall.Kill(pid, syscall.SIGCONT) }) // the next signal reports a failure
		if writes := n.inside(writing) == "1"; thaw.Stop() && writes {
			return true
		}
		must(t, syscall.Kill(pid, syscall.SIGCONT))
		return false
	})
}

// stallPulse takes a lease on the pulse's file, so that the guard waits as it opens that.
func (n *node) stallPulse() (resume func()) {
	var file *os.File
	eventually(n.t, "there has been a pulse", func() bool { file, _ = os.Open(n.engine.home.Path(pulseFile)); return file != nil })
	resume = func() { _ = file.Close() } // it may be closed already
	n.t.Cleanup(resume)
	eventually(n.t, "the lease is taken", func() bool { _, err := unix.FcntlInt(file.Fd(), unix.F_SETLEASE, unix.F_RDLCK); return err == nil })
	return resume
}

func TestCommitsThatWaitOnAStalledDiskAreNotHeldAgainstTheServer(t *testing.T) {
	t.Parallel()
	a, _, _ := newPair(t)
	a.freezeAsItWrites()
	resume := a.stallPulse()
	staysUsable(t, 2*supervisor.CommitLimit, a)
	resume()
	a.unusable("writes no WAL")
}

func TestServerIsNotHungWhileOtherWorkHoldsTheGuardsSession(t *testing.T) {
	t.Parallel()
	a, _, _ := newPair(t)
	a.inside(fmt.Sprintf("select pg_sleep(%f)", (4 * supervisor.ProbeTimeout).Seconds()))
	staysUsable(t, supervisor.ProbeEvery, a)
}

func TestPrimaryWhoseLoginsAllWaitForALockIsShutOutAndNotMoved(t *testing.T) {
	t.Parallel()
	a, _, _ := newPair(t)
	conn := a.connect()
	query(t, conn, "create database shop")
	holder := query(t, conn, "select pg_backend_pid()")
	query(t, conn, "begin; lock pg_authid")
	eventually(t, "the holder is named", func() bool { return strings.Contains(a.state().Why(engine.ShutOut), "process "+holder) })
	staysUsable(t, supervisor.ProbeEvery, a)
	query(t, conn, "commit")
	eventually(t, "clients get in", func() bool { return a.state().Why(engine.ShutOut) == "" })
}

func TestALoginOfTheGuardsDoesNotHoldUpAStandbysReplay(t *testing.T) {
	t.Parallel()
	a, b, _ := newPair(t, "max_standby_streaming_delay=-1", "autovacuum=off")
	a.run("create database shop")
	deleter, locker := a.enter("shop"), a.enter("shop")
	query(t, deleter, "create table doomed as select 1")
	cache := b.engine.home.Path(currentData + "/base/" + a.run("select oid from pg_database where datname = 'shop'") + "/pg_internal.init")
	b.connect()
	query(t, deleter, "begin; delete from doomed")
	query(t, locker, "begin; lock pg_ts_parser; select pg_switch_wal()")
	awaitLock := func(granted, title string) {
		b.onceOpen("a lock is "+granted, func() bool {
			pids := b.inside("select string_agg(pid::text, ' ') from pg_locks where relation = 'pg_ts_parser'::regclass and " + granted)
			return slices.ContainsFunc(strings.Fields(pids), func(pid string) bool {
				shown, _ := os.ReadFile("/proc/" + pid + "/cmdline") // it may have ended
				return strings.Contains(string(shown), title)
			})
		})
	}
	awaitLock("granted and mode = 'AccessExclusiveLock'", "startup")
	refused := make(chan error, 1)
	go func() {
		// A login opens that catalog only if the database has no cache file, and any login of the guard's may have written one.
		for {
			_ = os.Remove(cache) // there may be none
			conn, err := b.engine.home.Connect(t.Context(), server.Local+" dbname=shop"+server.AsSender)
			if err != nil {
				refused <- err
				return
			}
			_ = conn.Close(t.Context())
		}
	}()
	awaitLock("not granted", "walsender") // that tells it from the logins that the guard makes by itself
	query(t, deleter, "commit")
	// Replay waits for the login's snapshot once the row is removed. A snapshot of the primary's guard can put that off.
	eventually(t, "the row is removed", func() bool {
		query(t, deleter, "vacuum (truncate off) doomed")
		return query(t, deleter, "select relallvisible from pg_class where oid = 'doomed'::regclass") == "1"
	})
	a.run(insert("later"))
	b.shows("later")
	eventually(t, "the login has ended", func() bool { return len(refused) > 0 })
	if err := <-refused; !server.Blocked(err) {
		t.Errorf("the login was told %v", err)
	}
}
