package postgres

import (
	"context"
	"fmt"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"cellmend/internal/postgres/server"
	"cellmend/internal/postgres/subscriptions"
)

// newPublisher returns the statement that subscribes to a plain server's table t, which has one row.
func newPublisher(t *testing.T) (publisher *plain, subscribe string) {
	publisher = newPlain(t)
	publisher.options = " -c wal_level=logical -c dynamic_shared_memory_type=mmap"
	must(t, publisher.home.Init(t.Context(), "data", password, server.NewSecret()))
	publisher.start()
	query(t, publisher.connect(), "create table t as select 'copied' as v; create publication p for table t")
	return publisher, "create subscription s connection " + quoted(publisher.conninfo()) + " publication p"
}

// newSubscriber returns a pair that has copied its publisher's table, and a session at that publisher.
func newSubscriber(t *testing.T, settings ...string) (a, b *node, stop func(), source *pgconn.PgConn) {
	publisher, subscribe := newPublisher(t)
	a, b, stop = newPair(t, settings...)
	a.run(subscribe)
	eventually(t, "the copy is done", func() bool { return a.inside("select srsubstate from pg_subscription_rel") == "r" })
	b.shows("copied")
	return a, b, stop, publisher.connect()
}

var noOtherFlushes = []string{"bgwriter_lru_maxpages=0", "autovacuum=off"}

// stopFlushing stills a primary's WAL writer, and waits until all the WAL so far has a write quorum.
func (n *node) stopFlushing() (resume func()) {
	t := n.t
	// Any of these would flush in its place. A subscription's next report would then rightly wait for a write quorum, and hold its worker up.
	eventually(t, "the checkpoint that follows the promotion has ended", n.engine.sequences.Load().HasCheckpointed)
	eventually(t, "the worker that copied has ended", func() bool {
		return n.inside("select count(*) from pg_stat_subscription where relid is not null") == "0"
	})
	eventually(t, "the gate reads the server's memory", func() bool { reads, _ := n.engine.commits.ReadsMemory(); return reads })
	flusher, err := strconv.Atoi(n.inside("select pid from pg_stat_activity where backend_type = 'walwriter'"))
	must(t, err)
	// It holds no lock while it waits for work, and it may have been given some just before it stopped.
	eventually(t, "the WAL writer stands still", func() bool {
		must(t, syscall.Kill(flusher, syscall.SIGCONT))
		time.Sleep(10 * time.Millisecond)
		must(t, syscall.Kill(flusher, syscall.SIGSTOP))
		return n.inside(fmt.Sprint("select wait_event from pg_stat_activity where pid = ", flusher)) == "WalWriterMain"
	})
	resume = func() { _ = syscall.Kill(flusher, syscall.SIGCONT) } // it may have ended
	t.Cleanup(resume)
	must(t, n.engine.commits.AwaitWritten(t.Context()))
	return resume
}

// confirmsAll returns a query for whether the subscriber has confirmed all that its publisher has by now.
func confirmsAll(t *testing.T, source *pgconn.PgConn) string {
	return "select confirmed_flush_lsn >= '" + query(t, source, "select pg_current_wal_flush_lsn()") + "' from pg_replication_slots where slot_name = 's'"
}

// The worker goes on while the server flushes nothing, which is what lets it keep up.
func TestSubscriptionAppliesABatchThatNobodyHearsOfWithoutAQuorum(t *testing.T) {
	t.Parallel()
	a, b, stop, source := newSubscriber(t, noOtherFlushes...)
	reader := a.connect()
	resume := a.stopFlushing()
	stop()
	for _, row := range []string{"1", "2", "3"} {
		query(t, source, insert(row))
		eventually(t, "the worker applies a row with no quorum", func() bool { return a.inside("select v from public.t where v = '"+row+"'") != "" })
	}
	confirmed := confirmsAll(t, source)
	resume()
	read := begin(t, reader, "select count(*) from t")
	if time.Sleep(3 * quiet); len(read) > 0 || query(t, source, confirmed) != "f" {
		t.Fatal("a reader or the publisher has heard of rows with no quorum")
	}
	if replicate(a, b); <-read != "4" {
		t.Error("the reader did not get the rows")
	}
	eventually(t, "the publisher hears of them", func() bool { return query(t, source, confirmed) == "t" })
}

// The worker writes nothing for an update whose row is gone, and so has no commit of its own to wait for.
func TestSubscriptionConfirmsNoUpdateThatItSkippedForADeleteWithNoQuorum(t *testing.T) {
	t.Parallel()
	a, b, stop, source := newSubscriber(t, noOtherFlushes...)
	const identity = "alter table t replica identity full"
	query(t, source, identity)
	deleter := a.connect()
	query(t, deleter, identity+"; set synchronous_commit = off")
	resume := a.stopFlushing()
	stop()
	// The guard flushes a commit once its answer is due.
	begin(t, deleter, "do $$ begin delete from t; commit; perform pg_sleep(3600); end $$")
	eventually(t, "the row is gone", func() bool { return a.inside("select count(*) from public.t") == "0" })
	query(t, source, "update t set v = 'updated'")
	confirmed := confirmsAll(t, source)
	if time.Sleep(3 * quiet); query(t, source, confirmed) != "f" {
		t.Error("the update is confirmed")
	}
	resume()
	failOver(a, b, 2)
	query(t, source, insert("later"))
	eventually(t, "the subscription goes on", func() bool { return strings.Contains(b.inside(listRows), "later") })
	if rows := b.inside(listRows); rows != "later updated" {
		t.Errorf("the shard has the rows %q", rows)
	}
}

// A signal makes a process repeat the call in which it waits.
func TestSignalledNewWorkerConfirmsNoneOfItsPredecessorsRowsWithoutAQuorum(t *testing.T) {
	t.Parallel()
	a, _, stop, source := newSubscriber(t, noOtherFlushes...)
	apart := a.engine.home.NewSession()
	defer apart.Close()
	ask := func(sql string) string {
		row, err := apart.Row(t.Context(), sql)
		must(t, err)
		return append(row, "")[0]
	}
	ask("select pg_advisory_lock(1)")
	a.stopFlushing()
	stop()
	query(t, source, insert("second"))
	confirmed := confirmsAll(t, source)
	eventually(t, "the worker has committed", func() bool { return ask(listRows) == "copied second" })
	// The flush that the new worker waits for is held up.
	var busy task
	busy.start(t.Context(), func(context.Context) { a.inside("select pg_advisory_xact_lock(1)") })
	defer busy.stop()
	eventually(t, "the guard's session is busy", func() bool { return ask("select pid from pg_locks where not granted") != "" })
	const worker = "select pid from pg_stat_subscription where relid is null"
	ask("select pg_terminate_backend((" + worker + "), 10000)")
	eventually(t, "there is a new worker", func() bool { return ask(worker) != "" })
	for range 10 {
		time.Sleep(quiet / 5)
		ask("select pg_reload_conf()")
	}
	if query(t, source, confirmed) != "f" {
		t.Error("the publisher has heard of a row with no quorum")
	}
	ask("select pg_advisory_unlock(1)")
}

// Only what goes to the publisher has the shorter wait.
func TestSubscriptionsTriggerTellsAnotherServerNothingThatLacksAQuorum(t *testing.T) {
	t.Parallel()
	remote, _ := newPublisher(t)
	a, b, stop, source := newSubscriber(t, "wal_writer_delay=10s")
	a.run("create extension dblink", `create function tell() returns trigger language plpgsql as $$ begin
		if public.dblink_get_connections() is null then perform public.dblink_connect('there', `+quoted(remote.conninfo())+`); end if;
		if new.v = 'tell' then perform public.dblink_exec('there', format('insert into t values (%L)', (select count(*) from public.t))); end if;
		return new; end $$`, "create trigger tell before insert on t for each row execute function tell()", "alter table t enable always trigger tell")
	query(t, source, insert("open"))
	eventually(t, "the trigger has connected", func() bool { return a.run(listRows) == "copied open" })
	b.shows("copied open")
	stop()
	query(t, source, "begin; "+insert("secret")+"; commit; "+insert("tell"))
	there := remote.connect()
	if time.Sleep(3 * quiet); query(t, there, listRows) != "copied" {
		t.Fatal("the other server has heard of a row with no quorum")
	}
	replicate(a, b)
	eventually(t, "it is told", func() bool { return query(t, there, "select count(*) from t where v = '3'") == "1" })
}

func TestDecodingInSQLReturnsOnlyWhatHasAQuorum(t *testing.T) {
	t.Parallel()
	a, b, stop := newPair(t)
	reader := a.connect()
	query(t, reader, "create publication p for table t")
	query(t, reader, "select pg_create_logical_replication_slot('changes', 'pgoutput')")
	writer := a.connect()
	stop()
	begin(t, writer, "insert into t values ('v')")
	eventually(t, "the commit waits", func() bool { return a.inside(waitingPids) != "" })
	decoded := begin(t, reader, `select count(*) from pg_logical_slot_peek_binary_changes('changes', null, null,
		'proto_version', '1', 'publication_names', 'p') where get_byte(data, 0) = ascii('I')`)
	if time.Sleep(quiet); len(decoded) > 0 {
		t.Fatalf("the reader heard of %s inserts with no quorum", <-decoded)
	}
	if replicate(a, b); <-decoded != "1" {
		t.Error("the insert was not decoded")
	}
}

func TestRolesAndDatabasesDefaultsWeakenNoCommit(t *testing.T) {
	t.Parallel()
	a, _, _ := newPair(t)
	query(t, a.connect(), "alter role postgres set synchronous_commit = off; alter database postgres set synchronous_commit = local")
	if setting := query(t, a.connect(), "show synchronous_commit"); setting != "on" {
		t.Errorf("a new session has synchronous_commit=%s", setting)
	}
}

func TestSilenceEndsASubscriptionsStreamsAndNotTheGuards(t *testing.T) {
	t.Parallel()
	publisher, subscribe := newPublisher(t)
	a, b, _ := newPair(t, "wal_receiver_timeout=2s", "wal_sender_timeout=2s")
	const guards = "select pid from pg_stat_replication where sync_priority > 0"
	query(t, a.connect(), subscribe)
	b.shows("copied")
	relay := a.inside(guards)

	// A consumer that says nothing does not keep its slot.
	consumer := fmt.Sprint("select count(*) from pg_stat_activity where pid = ", a.subscribe("").PID())

	const worker = "select pid from pg_stat_subscription where relid is null"
	var first string
	var sender int
	source := publisher.connect()
	eventually(t, "the subscription streams", func() bool {
		first = a.inside(worker)
		sender, _ = strconv.Atoi(query(t, source, "select pid from pg_stat_replication where application_name = 's' and state = 'streaming'"))
		return sender != 0
	})
	must(t, syscall.Kill(sender, syscall.SIGSTOP))
	defer func() { _ = syscall.Kill(sender, syscall.SIGCONT) }() // it may have ended
	eventually(t, "the worker gives up", func() bool { return a.inside(worker) != first })
	eventually(t, "the consumer is let go", func() bool { return a.inside(consumer) == "0" })
	if now := a.inside(guards); now != relay {
		t.Errorf("the relay's sender was %s, and is %s", relay, now)
	}
	// An idle standby's receiver asks for a sign of life.
	asked := b.inside("select now()")
	eventually(t, "the feed answers with no WAL", func() bool {
		return b.inside("select last_msg_receipt_time > greatest(latest_end_time, '"+asked+"') + interval '0.5 s' from pg_stat_wal_receiver") == "t"
	})
}

const copyFailures = "select sync_error_count from pg_stat_subscription_stats"

func namesSubscription(alerts []string) bool {
	return len(alerts) == 1 && strings.HasSuffix(alerts[0], ": s")
}

func TestFirstCopyThatKeepsFailingIsReported(t *testing.T) {
	t.Parallel()
	_, subscribe := newPublisher(t)
	a, _, _ := newPair(t)
	a.run("alter table t add check (v <> 'copied')", subscribe)
	var copies subscriptions.FailingCopies
	now := time.Now()
	pass := func() []string {
		now = now.Add(2 * time.Second)
		return copies.Alerts(t.Context(), a.engine.session, now)
	}
	eventually(t, "it is reported", func() bool {
		counts := a.inside(copyFailures)
		eventually(t, "the copy fails again", func() bool { return a.inside(copyFailures) != counts })
		return namesSubscription(pass())
	})
	a.run("alter table t drop constraint t_v_check")
	eventually(t, "the report ends", func() bool { return a.inside(listRows) == "copied" && pass() == nil })
}

func TestFirstCopyThatHasLostItsSlotIsReported(t *testing.T) {
	t.Parallel()
	_, subscribe := newPublisher(t)
	a, _, _ := newPair(t)
	a.run(subscribe)
	eventually(t, "the table is ready, and nothing fails", func() bool {
		return a.inside("select srsubstate from pg_subscription_rel") == "r" && a.inside(copyFailures) == "0" && a.inside("select count(*) from pg_replication_origin") == "1"
	})
	a.run("alter subscription s disable")
	eventually(t, "the workers end", func() bool { return a.inside("select count(pid) from pg_stat_subscription") == "0" })
	// This is what a worker leaves if it drops its slot and never hears the answer.
	a.run("update pg_subscription_rel set srsubstate = 'f', srsublsn = null",
		"insert into pg_replication_origin select 9, concat_ws('_', 'pg', srsubid, srrelid) from pg_subscription_rel", "alter subscription s enable")
	var copies subscriptions.FailingCopies
	now := time.Now()
	eventually(t, "it is reported", func() bool {
		now = now.Add(2 * time.Second)
		return namesSubscription(copies.Alerts(t.Context(), a.engine.session, now))
	})
}
