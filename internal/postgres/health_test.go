package postgres

import (
	"fmt"
	"os"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"github.com/jackc/pgx/v5/pgconn"
	"golang.org/x/sys/unix"

	"cellmend/api"
	"cellmend/internal/engine"
	"cellmend/internal/postgres/server"
	"cellmend/internal/postgres/supervisor"
)

// mend is a repair of a primary.
func (n *node) mend() {
	n.t.Helper()
	must(n.t, n.do(func() error { return n.engine.Configure(&api.Settings{Fetch: true, Apply: true, Ack: true}) }))
}

// freeze stops the server's process that a condition on pg_stat_activity picks.
func (n *node) freeze(which string) (thaw func()) {
	n.t.Helper()
	pid, err := strconv.Atoi(n.inside("select pid from pg_stat_activity where " + which))
	must(n.t, err)
	must(n.t, syscall.Kill(pid, syscall.SIGSTOP))
	return func() { must(n.t, syscall.Kill(pid, syscall.SIGCONT)) }
}

// restartWith gives a standby more settings, and restarts its server.
func (n *node) restartWith(primary *node, settings string) {
	n.shows(primary.inside(listRows))
	n.restart(primary, func(string) { must(n.t, n.engine.home.Put(currentData+"/postgresql.auto.conf", []byte(settings+"\n"))) })
	n.shows(primary.inside(listRows))
}

func TestPrimaryWhoseServerDiesSaysSoInItsWords(t *testing.T) {
	t.Parallel()
	a, _, _ := newPair(t)
	backend, err := strconv.Atoi(query(t, a.connect(), "select pg_backend_pid()"))
	must(t, err)
	must(t, syscall.Kill(backend, syscall.SIGKILL))
	eventually(t, "the exit shows", a.exited)
	if s := a.state(); !strings.Contains(s.Why(engine.Unusable), "signal 9") || !strings.Contains(s.Why(engine.Stopped), "signal 9") {
		t.Errorf("its state is %+v", s)
	}
}

func TestPrimaryWhoseCommitsOrLoginsStopIsUnusable(t *testing.T) {
	t.Parallel()
	a, _, _ := newPair(t)
	conn := a.connect()
	thaw := a.freeze("backend_type = 'walsender'")
	written := begin(t, conn, "insert into t values ('v')")
	a.unusable("WAL sender")
	thaw()
	<-written
	eventually(t, "it is usable", func() bool { return a.state().Why(engine.Unusable) == "" })

	// A smart shutdown refuses logins and lets the guard's session go on, so the guard completes it.
	must(t, syscall.Kill(postmaster(t, a), syscall.SIGTERM))
	eventually(t, "it is unusable, and its server has exited", func() bool { return a.state().Why(engine.Unusable) != "" && a.exited() })
}

func TestPrimaryIsUnusableWhileAFrozenProcessHoldsUpItsWAL(t *testing.T) {
	t.Parallel()
	a, _, _ := newPair(t)
	a.freezeAsItWrites()
	a.unusable("writes no WAL")
}

func TestStandbyWithAFrozenProcessIsUnusable(t *testing.T) {
	t.Parallel()
	a, b, _ := newPair(t)
	b.shows("")
	b.freeze("backend_type = 'checkpointer'")
	a.freeze("backend_type = 'background writer'")
	b.unusable("checkpointer")
	eventually(t, "the primary reports one that stops nothing", func() bool { return a.alerts("background writer") })
	staysUsable(t, supervisor.ProbeEvery, a)
}

func TestLockOnACatalogIsNoFault(t *testing.T) {
	t.Parallel()
	for _, catalog := range []string{"pg_authid", "pg_class"} {
		t.Run(catalog, func(t *testing.T) {
			t.Parallel()
			a, b, _ := newPair(t)
			b.shows("")
			conn := a.connect()
			query(t, conn, "begin; lock "+catalog)
			staysUsable(t, supervisor.ProbeTimeout, a, b)
			a.engine.session.Close() // so that it must log in again
			staysUsable(t, 3*supervisor.ProbeTimeout, a, b)
			query(t, conn, "commit; insert into t values ('since')")
			b.shows("since")
		})
	}
}

// fill takes every connection of a server, for as long as the test runs.
func (n *node) fill() {
	var pool []*pgconn.PgConn
	eventually(n.t, "the server is full", func() bool {
		conn, err := n.dial(server.Superuser, "")
		pool = append(pool, conn)
		return server.Full(err)
	})
}

func TestFullServerIsNoFaultAndRebuildsAStandby(t *testing.T) {
	t.Parallel()
	a, b, stop := newPair(t)
	c := a.newNode()
	c.copyFrom(a)
	stop()
	replicate(a, c)
	a.engine.session.Close()
	a.fill()
	a.inside("select pg_terminate_backend(pg_backend_pid())")
	a.fill()
	b.stop()
	must(t, os.Remove(b.path(standbyFile)))
	b.start()
	replicate(a, b)
	staysUsable(t, 35*supervisor.ProbeEvery, a)
	b.shows("")
}

func TestPrimarysSettingsArePutRightInPlace(t *testing.T) {
	t.Parallel()
	a, _, _ := newPair(t)
	conn := a.connect()
	const synchronous = "select current_setting('synchronous_commit') || current_setting('synchronous_standby_names')"
	before := query(t, conn, synchronous)
	for _, setting := range []string{"synchronous_commit = off", "synchronous_standby_names = ''", "default_transaction_read_only = on"} {
		query(t, conn, "alter system set "+setting)
	}
	query(t, conn, "select pg_reload_conf()")
	eventually(t, "it shows", func() bool { return a.state().Settings.GetReadOnly() })
	a.mend()
	if s := a.state(); s.Settings.GetReadOnly() || len(s.Settings.GetDrifted()) > 0 {
		t.Errorf("its state is %+v", s)
	}
	eventually(t, "the same session writes", func() bool { return <-begin(t, conn, "insert into t values ('v') returning v") == "v" })
	if now := query(t, conn, synchronous); now != before {
		t.Errorf("its synchronous settings went from %s to %s", before, now)
	}
}

func TestUsersSettingsStopNoStandbyFromStartingLeadingOrRewinding(t *testing.T) {
	t.Parallel()
	const settings = `recovery_target_time = '2020-02-02 00:00:00+00'
		recovery_target_name = other
		recovery_target_action = shutdown
		recovery_end_command = 'sleep 100'
		archive_cleanup_command = 'sleep 100'
		archive_mode = always
		archive_command = 'sleep 100'
		wal_receiver_create_temp_slot = on
		max_replication_slots = 0
		max_standby_streaming_delay = -1
		client_connection_check_interval = 0
		unix_socket_permissions = 0`
	a, b, stop := newPair(t)
	c := a.newNode()
	c.copyFrom(a)
	b.restartWith(a, settings)
	// A reader holds up replay, and so would the promotion.
	begin(t, b.connect(), "select count(*), pg_sleep(100) from t")
	eventually(t, "it reads", func() bool {
		return b.inside("select count(*) from pg_stat_activity where wait_event = 'PgSleep'") == "1"
	})
	query(t, a.connect(), "truncate t; insert into t values ('kept')")
	stop()
	stop = switchTo(t, a, b, 2)
	query(t, b.connect(), "select pg_switch_wal()")
	// A copy does not wait for the archive.
	c.copyFrom(b)
	stop()
	cut := a.state().End.Index
	begin(t, b.connect(), "insert into t values ('cut')")
	eventually(t, "only the primary has it", func() bool { return b.inside(waitingPids) != "" && b.state().Durable.Index > cut })
	must(t, b.do(b.engine.Yield))
	eventually(t, "it has recovered", func() bool { return b.state().Applied > cut })
	a.lead(3)
	b.cutForRewind(cut)
	replicate(a, b)
	b.shows("kept")
}

func TestKilledServerLeavesNoSharedMemoryAndItsRecoveryShows(t *testing.T) {
	t.Parallel()
	a, b, _ := newPair(t)
	b.shows("")
	pid := postmaster(t, b)
	maps, err := os.ReadFile(fmt.Sprintf("/proc/%d/maps", pid))
	must(t, err)
	lock, err := os.ReadFile(b.path("postmaster.pid"))
	must(t, err)
	var key, id int
	_, err = fmt.Sscan(strings.Split(string(lock), "\n")[6], &key, &id)
	must(t, err)
	must(t, syscall.Kill(pid, syscall.SIGKILL))
	eventually(t, "the exit shows", b.exited)
	if _, err := unix.SysvShmCtl(id, unix.IPC_STAT, new(unix.SysvShmDesc)); err == nil || strings.Contains(string(maps), "/dev/shm/PostgreSQL.") {
		t.Errorf("its System V segment gives %v, and it had mapped:\n%s", err, maps)
	}
	before := b.state().Recovered
	b.follow(a)
	if b.shows(""); b.state().Recovered == before {
		t.Error("its recovery did not show")
	}
}
