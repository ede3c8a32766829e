package postgres

import (
	"encoding/binary"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"

	"cellmend/internal/postgres/server"
	"cellmend/internal/postgres/wal"
)

// subscribe streams a new slot's changes, in a session that has first run a statement.
func (n *node) subscribe(first string) *pgconn.PgConn {
	conn, err := n.dial(server.Superuser, "replication=database")
	must(n.t, err)
	query(n.t, conn, first)
	query(n.t, conn, "create publication everything for all tables")
	query(n.t, conn, "CREATE_REPLICATION_SLOT changes LOGICAL pgoutput")
	conn.Frontend().Send(&pgproto3.Query{String: "START_REPLICATION SLOT changes LOGICAL 0/0 (proto_version '1', publication_names 'everything')"})
	must(n.t, conn.Frontend().Flush())
	return conn
}

// acknowledge tells the server that a subscriber has all the WAL up to end.
func acknowledge(t *testing.T, subscriber *pgconn.PgConn, end wal.LSN) {
	status := []byte{'r'}
	for range 3 { // written, flushed, applied
		status = binary.BigEndian.AppendUint64(status, uint64(end))
	}
	subscriber.Frontend().Send(&pgproto3.CopyData{Data: append(status, make([]byte, 9)...)})
	must(t, subscriber.Frontend().Flush())
}

func TestSubscriberWithAnEarlierRelaysNameCompletesNoCommit(t *testing.T) {
	t.Parallel()
	a, b, stop := newPair(t)
	name := a.inside("show synchronous_standby_names")
	stop()
	must(t, a.do(a.engine.Yield))
	a.lead(2)
	stop = replicate(a, b)
	writer := a.connect()
	subscriber := a.subscribe("set application_name = " + name)
	stop()
	written := begin(t, writer, "insert into t values ('v') returning v")
	eventually(t, "the commit waits", func() bool { return a.inside(waitingPids) != "" })
	// Of two standbys with one name, the server heeds the second only while the first is away.
	a.inside("select pg_terminate_backend(pid) from pg_stat_replication where usename = current_user")
	for began := time.Now(); time.Since(began) < quiet; time.Sleep(time.Millisecond) {
		acknowledge(t, subscriber, a.engine.look().end)
	}
	if len(written) > 0 {
		t.Fatalf("the writer heard %q with no quorum", <-written)
	}
	if alerts := a.state().Alerts; len(alerts) > 0 {
		t.Error(alerts)
	}
}

func TestSubscriberThatCopiesTheRelaysNameIsReported(t *testing.T) {
	t.Parallel()
	a, _, _ := newPair(t)
	subscriber := a.subscribe("select set_config('application_name', current_setting('synchronous_standby_names'), false)")
	acknowledge(t, subscriber, a.engine.look().end)
	eventually(t, "it is reported", func() bool { return a.alerts("taken the guard's application_name") })
	must(t, subscriber.Conn().Close())
	eventually(t, "the report ends", func() bool { return len(a.state().Alerts) == 0 })
}

func TestSlotThatAnotherPrimaryKnewNothingOfSkipsNoChange(t *testing.T) {
	t.Parallel()
	a, b, stop := newPair(t)
	// inserts counts those that the slot has for its subscriber.
	inserts := func() string {
		return <-begin(t, a.connect(), `select count(*) from pg_logical_slot_peek_binary_changes('changes', null, null,
			'proto_version', '1', 'publication_names', 'p') where get_byte(data, 0) = ascii('I')`)
	}
	const create, insert = "select pg_create_logical_replication_slot('changes', 'pgoutput')", "insert into t values ('v')"
	query(t, a.connect(), "create publication p for table t")
	query(t, a.connect(), create)
	query(t, a.connect(), insert)
	stop()
	stop = switchTo(t, a, b, 2)
	eventually(t, "it is reported", func() bool { return a.alerts("did not follow the primary") })
	// The slot needs a row of the catalog that this removes.
	for _, sql := range []string{"alter publication p drop table t", "alter publication p add table t", "vacuum pg_publication_rel", insert} {
		query(t, b.connect(), sql)
	}
	stop()
	stop = switchTo(t, b, a, 3)
	if count := inserts(); count != "error" {
		t.Fatalf("the slot gave %s inserts of 2", count)
	}

	// A new slot outlasts any number of term changes that keep the primary.
	a.inside("select pg_drop_replication_slot('changes')") // from version 16 it is only invalid
	query(t, a.connect(), create)
	query(t, a.connect(), insert)
	for _, term := range []uint64{4, 5} {
		stop()
		must(t, a.do(a.engine.Yield))
		a.lead(term)
		stop = replicate(a, b)
	}
	if count := inserts(); count != "1" {
		t.Errorf("the new slot gave %s inserts of 1", count)
	}
	eventually(t, "the report ends", func() bool { return len(a.state().Alerts) == 0 })
}

func TestSlotThatAPrimaryLeftBehindIsDroppedBeforeItFillsTheDisk(t *testing.T) {
	t.Parallel()
	a, b, stop := newPair(t)
	query(t, a.connect(), "select pg_create_logical_replication_slot('changes', 'pgoutput')")
	stop()
	switchTo(t, a, b, 2)
	conn := b.connect()
	for range 3 {
		fillSegment(t, conn, "v")
	}
	a.shows("v v v")
	eventually(t, "it is reported", func() bool { return a.alerts("did not follow the primary") })
	a.used.Store(roomy - leastFree)
	eventually(t, "it is dropped", func() bool { return a.inside("select count(*) from pg_replication_slots") == "0" })
}
