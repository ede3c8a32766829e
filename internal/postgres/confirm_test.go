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

func TestPrimaryAnswersNoRequestOnItsLeaseAlone(t *testing.T) {
	t.Parallel()
	a, _, stop := newPair(t)
	reader := a.connect()
	a.depose(stop)
	deleter := a.connect() // a login reads nothing
	read, deleted := begin(t, reader, "select count(*) from t"), begin(t, deleter, "delete from t")
	select {
	case <-read:
		t.Fatal("a read was answered with no confirmation")
	case <-deleted:
		t.Fatal("a DELETE that found nothing was answered with no confirmation")
	case <-time.After(quiet):
	}
	a.deposed.Store(false)
	if rows, outcome := <-read, <-deleted; rows != "0" || outcome != "" {
		t.Errorf("once the term was confirmed, they gave %q and %q", rows, outcome)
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
	cases := []struct {
		// before is run while the term still stands, and telling is the part of the answer that has the need.
		before  string
		sent    messages
		telling string
		need    readgate.Need
	}{
		{"", simply("begin"), inBlock, readgate.Provisional},
		{"begin", simply("set local work_mem = '5MB'; savepoint s; " + insert), inBlock, readgate.Provisional},
		{"", pipelined(sync, "begin", insert, "update t set v = 'y'"), inBlock, readgate.Provisional},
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
		{"create temporary table own (n int)", simply("insert into own values (1)"), "INSERT 0 1", readgate.Commit},
		{"", simply("do $$ begin " + miss + "; commit; raise notice 'it is done'; perform pg_sleep(600); end $$"), "it is done", readgate.Commit},
	}
	for mode, allowed := range map[string]readgate.Need{"confirmed": readgate.Provisional, "lease": readgate.Read} {
		t.Run(mode, func(t *testing.T) {
			t.Parallel()
			a, _, stop := newPair(t)
			var conns []*pgconn.PgConn
			for i, c := range cases {
				conns = append(conns, a.connect())
				query(t, conns[i], c.before)
			}
			a.readsOnLease.Store(mode == "lease")
			leases := a.leases.Load()
			eventually(t, "it has a lease in that mode", func() bool { query(t, a.connect(), "select 1"); return a.leases.Load() > leases+2 })
			a.depose(stop)
			var heard []func() string
			for i, c := range cases {
				heard = append(heard, overhear(t, conns[i], c.sent))
			}
			told := func(i int) bool { return strings.Contains(heard[i](), cases[i].telling) }
			awaitUpTo := func(need readgate.Need) {
				for i, c := range cases {
					eventually(t, "it has answered after "+c.before+" with "+c.telling, func() bool { return c.need > need || told(i) })
				}
			}
			awaitUpTo(allowed)
			time.Sleep(quiet)
			for i, c := range cases {
				if c.need > allowed && told(i) {
					t.Errorf("case %d was answered with no confirmation: %q", i, heard[i]())
				}
			}
			a.deposed.Store(false)
			awaitUpTo(readgate.Commit)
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
