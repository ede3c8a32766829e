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
	a.inside("select pg_terminate_backend(pid) from pg_stat_replication where usename = session_user")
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
