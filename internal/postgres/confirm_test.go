package postgres

import (
	"context"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"

	"cellmend/internal/readgate"
)

// depose leaves a primary as a pause with stopped clocks would: it has its lease, and no follower confirms or acknowledges anything.
func (n *node) depose(stopReplicating func()) {
	query(n.t, n.connect(), "select 1") // so that no draw lacks a write quorum
	stopReplicating()
	n.deposed.Store(true)
}

// reinstate ends that. A commit that the server made by itself meanwhile holds every answer until the follower has it.
func (n *node) reinstate(follower *node) {
	n.deposed.Store(false)
	replicate(n, follower)
}

func (n *node) chooseReads(onLease bool) {
	n.readsOnLease.Store(onLease)
	leases := n.leases.Load()
	eventually(n.t, "it has a lease in that mode", func() bool { return n.leases.Load() > leases+2 })
}

func TestPrimaryAnswersNoRequestOnItsLeaseAlone(t *testing.T) {
	t.Parallel()
	a, b, stop := newPair(t)
	reader := a.connect()
	a.deposed.Store(true)
	deleter := a.connect() // a login reads nothing
	a.deposed.Store(false)
	a.depose(stop)
	read, deleted := begin(t, reader, "select count(*) from t"), begin(t, deleter, "delete from t")
	select {
	case <-read:
		t.Fatal("a read was answered with no confirmation")
	case <-deleted:
		t.Fatal("a DELETE that found nothing was answered with no confirmation")
	case <-time.After(quiet):
	}
	a.reinstate(b)
	if rows, outcome := <-read, <-deleted; rows != "0" || outcome != "" {
		t.Errorf("once the term was confirmed, they gave %q and %q", rows, outcome)
	}
}

// The commit's record could hold other sessions' answers, so this is not among the cases of the test below.
func TestADeposedPrimaryAcknowledgesNoWriteToATemporaryTable(t *testing.T) {
	t.Parallel()
	a, b, stop := newPair(t)
	a.chooseReads(true) // so that a mere read would be answered
	conn := a.connect()
	query(t, conn, "create temporary table own (n int)")
	a.depose(stop)
	inserted := begin(t, conn, "insert into own values (1)")
	select {
	case <-inserted:
		t.Fatal("it was answered with no confirmation")
	case <-time.After(quiet):
	}
	a.reinstate(b)
	if outcome := <-inserted; outcome != "" {
		t.Errorf("once the term was confirmed, it gave %q", outcome)
	}
}

type messages = []pgproto3.FrontendMessage

func simply(queries ...string) (all messages) {
	for _, sql := range queries {
		all = append(all, &pgproto3.Query{String: sql})
	}
	return all
}

// pipelined runs statements by the extended protocol, and ends with a Sync or a Flush.
func pipelined(end pgproto3.FrontendMessage, statements ...string) (all messages) {
	for _, sql := range statements {
		all = append(all, &pgproto3.Parse{Query: sql}, &pgproto3.Bind{}, &pgproto3.Describe{ObjectType: 'P'}, &pgproto3.Execute{})
	}
	return append(all, end)
}

// overhear sends messages, and returns a function that gives all the bytes that have come back so far.
func overhear(t *testing.T, conn *pgconn.PgConn, sent messages) (heard func() string) {
	for _, message := range sent {
		conn.Frontend().Send(message)
	}
	must(t, conn.Frontend().Flush())
	var mu sync.Mutex
	var all []byte
	var reading task
	reading.start(context.Background(), func(ctx context.Context) {
		context.AfterFunc(ctx, func() { _ = conn.Conn().Close() })
		for buffer := make([]byte, 1024); ; {
			n, err := conn.Conn().Read(buffer)
			if err != nil {
				return
			}
			mu.Lock()
			all = append(all, buffer[:n]...)
			mu.Unlock()
		}
	})
	t.Cleanup(reading.stop)
	return func() string {
		mu.Lock()
		defer mu.Unlock()
		return string(all)
	}
}

func TestADeposedPrimaryGivesOnlyTheAnswersThatItsModeAllows(t *testing.T) {
	t.Parallel()
	const insert, miss, idle, inBlock = "insert into t values ('x')", "delete from t where false", "Z\x00\x00\x00\x05I", "Z\x00\x00\x00\x05T"
	sync, flush := &pgproto3.Sync{}, &pgproto3.Flush{}
	// None of these writes a commit record, which could hold the other answers for a reason of its own.
	cases := []struct {
		// before is run while the term still stands, and telling is the part of the answer that has the need.
		before  string
		sent    messages
		telling string
		need    readgate.Need
	}{
		{"", simply("begin"), inBlock, readgate.Provisional},
		{"begin", simply("set local work_mem = '5MB'; savepoint s"), inBlock, readgate.Provisional},
		{"begin", simply(insert), "INSERT 0 1", readgate.Read},
		{"", pipelined(sync, "begin", insert, "update t set v = 'y'"), "UPDATE 1", readgate.Read},
		{"", simply("select 'stale'"), "stale", readgate.Read},
		{"", simply("begin; select 1; commit"), "COMMIT", readgate.Read},
		{"begin", simply("select from t"), "SELECT 0", readgate.Read},
		{"begin", simply(miss), "DELETE 0", readgate.Read},
		{"begin", simply(insert + " returning 'stale'"), "stale", readgate.Read},
		{"begin", simply("insert into newer values (1)"), "42P01", readgate.Read},
		{"begin", simply(insert, miss, insert), "DELETE 0", readgate.Read},
		{"begin", pipelined(flush, miss, insert), "DELETE 0", readgate.Read},
		{"begin", messages{&pgproto3.Parse{Query: "table t"}, sync}, inBlock, readgate.Read},
		{"begin", messages{&pgproto3.Parse{Query: "table t"}, flush}, "1", readgate.Read},
		{"begin", simply("set application_name = 'stale'"), "stale", readgate.Read},
		{"begin", simply("rollback"), "ROLLBACK", readgate.Read},
		{"begin; " + insert, simply("rollback"), idle, readgate.Commit},
		{"", simply(miss), "DELETE 0", readgate.Commit},
		{"", pipelined(flush, miss), "DELETE 0", readgate.Commit},
		{"", simply("create table if not exists t ()"), idle, readgate.Commit},
		{"begin; " + miss, simply("commit"), "COMMIT", readgate.Commit},
		{"begin; " + miss, simply("commit and chain"), "COMMIT", readgate.Commit},
		{"begin; " + miss + "; savepoint s", simply("rollback to s", "commit; begin"), "COMMIT", readgate.Commit},
		{"", pipelined(sync, "begin", miss, "commit", "begin", insert), "COMMIT", readgate.Commit},
		{"", simply("do $$ begin " + miss + "; commit; raise notice 'it is done'; perform pg_sleep(600); end $$"), "it is done", readgate.Commit},
	}
	for mode, allowed := range map[string]readgate.Need{"confirmed": readgate.Provisional, "lease": readgate.Read} {
		t.Run(mode, func(t *testing.T) {
			t.Parallel()
			a, b, stop := newPair(t)
			a.chooseReads(mode == "lease")
			prepare := func(before string) *pgconn.PgConn {
				conn := a.connect()
				query(t, conn, before)
				must(t, conn.SyncConn(t.Context())) // after a slow write, pgx has a reader that would take what is to be overheard
				return conn
			}
			held := map[int]*pgconn.PgConn{}
			for i, c := range cases {
				if c.need > allowed {
					held[i] = prepare(c.before)
					continue
				}
				// No round succeeds. The follower stays, for the server's own commits, so a try that one of those confirmed does not count.
				eventually(t, "it has answered with no confirmation after "+c.before+" with "+c.telling, func() bool {
					conn := prepare(c.before)
					a.deposed.Store(true)
					defer a.deposed.Store(false)
					end, heard := a.state().End.Index, overhear(t, conn, c.sent)
					eventually(t, "it has answered with "+c.telling, func() bool { return strings.Contains(heard(), c.telling) })
					return a.state().Applied <= end
				})
			}
			a.depose(stop)
			heard := map[int]func() string{}
			for i, conn := range held {
				heard[i] = overhear(t, conn, cases[i].sent)
			}
			told := func(i int) bool { return strings.Contains(heard[i](), cases[i].telling) }
			time.Sleep(quiet)
			for i := range held {
				if told(i) {
					t.Errorf("case %d was answered with no confirmation: %q", i, heard[i]())
				}
			}
			a.reinstate(b)
			for i := range held {
				eventually(t, "it has answered with "+cases[i].telling, func() bool { return told(i) })
			}
		})
	}
}

func TestACommitConfirmsTheRequestsThatCameBeforeItsEntry(t *testing.T) {
	t.Parallel()
	a, _, stop := newPair(t)
	conn := a.connect()
	a.deposed.Store(true) // no round succeeds
	query(t, conn, "insert into t values ('x')")
	query(t, conn, "insert into t values ('y') returning v")
	stop()
	select {
	case <-begin(t, conn, "delete from t where false"):
		t.Error("an earlier commit confirmed a later request")
	case <-time.After(quiet):
	}
}

func TestACommitThatWaitsForNoFollowerIsConfirmedUnderReadsOnLease(t *testing.T) {
	t.Parallel()
	a, b, stop := newPair(t)
	conn := a.connect()
	query(t, conn, "create temporary table own (n int)")
	a.chooseReads(true)
	a.depose(stop)
	inserted := begin(t, conn, "insert into own values (1)")
	select {
	case <-inserted:
		t.Fatal("it was acknowledged with no confirmation")
	case <-time.After(quiet):
	}
	a.reinstate(b)
	eventually(t, "it is acknowledged", func() bool { return len(inserted) > 0 })
}
