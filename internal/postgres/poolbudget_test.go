package postgres

import (
	"fmt"
	"os"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
)

const countAppsBackends = "select count(*) from pg_stat_activity where usename = 'app'"

// fewPlaces leaves ordinary roles 21 of the 100 connections.
const fewPlaces = "superuser_reserved_connections=79"

// burst has each of so many clients in a transaction at once, and then leaves them idle.
func (n *node) burst(clients int, options, sql string) {
	var conns []*pgconn.PgConn
	for range clients {
		conn := n.pooled(options)
		query(n.t, conn, "begin; "+sql)
		conns = append(conns, conn)
	}
	for _, conn := range conns {
		query(n.t, conn, "commit")
	}
}

func TestIdlePooledBackendsMakeWayForAnyClient(t *testing.T) {
	t.Parallel()
	a, _, admin, _ := newPooledPair(t, "cellmend.pool_size=12", fewPlaces, "cellmend.pool_wait=20s")
	query(t, admin, "create role lone login password 'secret'")
	for _, database := range []string{"one", "two", "three"} {
		query(t, admin, "create database "+database)
		a.burst(10, "dbname="+database, "select")
	}
	for n := range 8 {
		conn, err := a.dialPooled("user=lone")
		if err != nil {
			t.Fatalf("client %d, which is not pooled, was told: %v", n, err)
		}
		defer conn.Close(t.Context())
	}
}

func TestASuperusersPoolsLeaveTheOperatorsPlaces(t *testing.T) {
	t.Parallel()
	a, _, admin, _ := newPooledPair(t, "cellmend.pool_size=30", fewPlaces)
	query(t, admin, "alter role app superuser; select pg_advisory_lock(1)")
	var conns []*pgconn.PgConn
	for range 30 {
		conns = append(conns, a.pooled(""))
	}
	var answers []<-chan string
	for _, conn := range conns {
		answers = append(answers, begin(t, conn, "select 'served' from pg_advisory_xact_lock_shared(1)"))
	}
	eventually(t, "each client has a backend or waits", func() bool { s := a.poolStats(); return s.Busy >= 12 && s.Busy+s.Waiting == len(conns) })
	time.Sleep(time.Second) // a pool with no bound would go on opening backends
	if got := query(t, a.connect(), "select ("+countAppsBackends+") <= 21"); got != "t" {
		t.Error("the pool has taken the reserved places")
	}
	query(t, admin, "select pg_advisory_unlock(1)")
	for _, answer := range answers {
		if got := <-answer; got != "served" {
			t.Errorf("a client got %q", got)
		}
	}
}

func TestAnIdleBackendMakesWayAtItsRolesLimit(t *testing.T) {
	t.Parallel()
	a, _, admin, _ := newPooledPair(t, "cellmend.pool_size=8", "cellmend.pool_wait=20s")
	query(t, admin, "alter role app connection limit 2")
	a.burst(2, "", "set local app.tenant = 1")
	if got := outcome(t, a.pooled(""), "select 'served'"); got != "served" {
		t.Errorf("a client that no idle backend fits got %q", got)
	}
}

func TestPinnedSessionsLeaveThePoolItsShare(t *testing.T) {
	t.Parallel()
	a, _, admin, _ := newPooledPair(t, fewPlaces, "cellmend.pool_wait=20s")
	query(t, admin, `create function audit() returns trigger language plpgsql as $$ begin execute 'select'; return null; end $$;
		create trigger audit after insert on t execute function audit()`)
	reader, written := a.pooled(""), 0
	for n := range 25 {
		conn := a.pooled("")
		err := conn.ExecParams(t.Context(), "insert into t values ('row')", nil, nil, nil, nil).Read().Err
		if err == nil {
			written++
			query(t, conn, "select") // the count of pinned sessions follows the answer
		} else if firstOr(nil, err) != "53300" || !strings.Contains(err.Error(), "EXECUTE in PL/pgSQL") {
			t.Fatalf("writer %d was told: %v", n, err)
		}
	}
	if got := outcome(t, reader, "select count(*) from t"); got != fmt.Sprint(written) || written < 10 {
		t.Errorf("after %d writes, a reader got %q", written, got)
	}
	eventually(t, "SQL shows why they are pinned", func() bool {
		return outcome(t, admin, "select pg_read_file('../../pool-clients') like '%in the function audit%'") == "t"
	})
}

// stopBackend pauses the only pooled backend, and returns its handle.
func stopBackend(t *testing.T, admin *pgconn.PgConn) *os.Process {
	pid, err := strconv.Atoi(query(t, admin, "select pid from pg_stat_activity where usename = 'app'"))
	must(t, err)
	process, err := os.FindProcess(pid)
	must(t, err)
	must(t, process.Signal(syscall.SIGSTOP))
	t.Cleanup(func() { _ = process.Signal(syscall.SIGCONT) }) // it may have ended
	return process
}

func TestAClosedBackendCountsUntilItHasGone(t *testing.T) {
	t.Parallel()
	a, _, admin, _ := newPooledPair(t, "cellmend.pool_wait=500ms")
	leaver, waiter := a.pooled(""), a.pooled("")
	query(t, leaver, "begin")
	process := stopBackend(t, admin)
	must(t, leaver.Conn().Close())
	if got := outcome(t, waiter, countAppsBackends); got != "53300" {
		t.Errorf("while the only backend had yet to end, a client got %q", got)
	}
	must(t, process.Signal(syscall.SIGCONT))
	eventually(t, "its place is free", func() bool { return outcome(t, a.pooled(""), countAppsBackends) == "1" })
}

func TestABackendThatEndsAsItIsLentCostsNoSession(t *testing.T) {
	t.Parallel()
	a, _, admin, _ := newPooledPair(t)
	conn := a.pooled("")
	query(t, conn, "select 1")
	process := stopBackend(t, admin)
	must(t, process.Signal(syscall.SIGTERM))
	borrows := a.poolStats().Borrows
	answer := begin(t, conn, "insert into t values ('once') returning v")
	eventually(t, "it is lent", func() bool { return a.poolStats().Borrows > borrows })
	must(t, process.Signal(syscall.SIGCONT))
	if got := <-answer + " " + query(t, admin, listRows); got != "once once" {
		t.Errorf("the answer and the rows are %q", got)
	}
}

func TestAPreparedTransactionEndsThoughAllBackendsWaitForIt(t *testing.T) {
	t.Parallel()
	a, _, admin, _ := newPooledPair(t, "max_prepared_transactions=1", "cellmend.pool_wait=20s")
	payer, other := a.pooled(""), a.pooled("")
	for _, ending := range []string{"commit", "rollback"} {
		query(t, payer, "begin; lock t; prepare transaction 'pay'")
		answer := begin(t, other, "select count(*) from t")
		eventually(t, "the backend waits", func() bool { return query(t, admin, "select count(*) from pg_locks where not granted") == "1" })
		if got := outcome(t, payer, fmt.Sprint(ending, " prepared 'pay'")); got != "" {
			t.Fatalf("its %s got %s", ending, got)
		}
		<-answer
	}
}
