package postgres

import (
	"fmt"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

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

// noteCommits makes each row of t say how the session that wrote it commits.
const noteCommits = `create function note() returns trigger language plpgsql as
	$$ begin new.v = left(new.v, 6) || '=' || current_setting('synchronous_commit'); return new; end $$;
	create trigger note before insert on t for each row execute function note(); alter table t enable always trigger note`

func TestSubscriptionCommitsSynchronouslyFromItsFirstRow(t *testing.T) {
	t.Parallel()
	publisher, subscribe := newPublisher(t)
	a, b, _ := newPair(t)
	conn := a.connect()
	query(t, conn, noteCommits)
	// No probe or audit can come to the rescue before the workers start.
	var sleeping sync.Mutex
	eventually(t, "the guard's session is busy", func() bool {
		if sleeping.TryLock() { // on a busy machine, a whole sleep may pass between two looks
			go func() { defer sleeping.Unlock(); a.inside("select pg_sleep(1)") }()
		}
		return query(t, conn, "select count(*) from pg_stat_activity where wait_event = 'PgSleep'") == "1"
	})
	query(t, conn, subscribe)
	b.shows("copied=on")

	query(t, conn, "alter subscription s set (synchronous_commit = off)")
	eventually(t, "it is put right", func() bool { return query(t, conn, "select subsynccommit from pg_subscription") == "on" })
	query(t, publisher.connect(), "insert into t values ('stream')")
	b.shows("copied=on stream=on")
	query(t, conn, "drop subscription s")
}

func TestWorkersAreHeldUntilANewSubscriptionHasAQuorum(t *testing.T) {
	t.Parallel()
	a, b, stop := newPair(t)
	conn := a.connect()
	const holders = "select count(*) from pg_locks where relation = 'pg_replication_origin'::regclass and mode = 'AccessExclusiveLock' and granted"
	stop()
	// In a subtransaction, the row's transaction is not the one in the commit record.
	created := begin(t, conn, "begin; savepoint a; create subscription s connection '' publication p with (connect = false); release a; commit")
	eventually(t, "the workers are held", func() bool { return a.inside(holders) == "1" })
	replicate(a, b)
	<-created
	eventually(t, "they are let go", func() bool { return a.inside(holders) == "0" })
	if setting := a.inside("select subsynccommit from pg_subscription"); setting != "on" {
		t.Errorf("the subscription has synchronous_commit=%s", setting)
	}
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

func TestDropOfANewSubscriptionNeitherHangsNorFails(t *testing.T) {
	t.Parallel()
	a, _, _ := newPair(t)
	conn := a.connect()
	// The guard's shared session is kept busy, so that the DROP locks the row before the guard can change it.
	var sleeping sync.WaitGroup
	defer sleeping.Wait()
	sleeping.Go(func() { a.inside("select pg_sleep(0.5)") })
	// The later rounds race with the guard's change.
	for range 20 {
		query(t, conn, "create subscription s connection '' publication p with (connect = false, slot_name = none)")
		query(t, conn, "drop subscription s")
	}
}
