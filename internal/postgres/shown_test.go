package postgres

import (
	"encoding/binary"
	"fmt"
	"math"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"
)

func TestAsynchronousCommitIsHeardOfByOtherSessionsOnlyWithAQuorum(t *testing.T) {
	withAndWithoutBuffers(t, func(t *testing.T, a, b *node, stop func()) {
		hasty, reader := a.connect(), a.connect()
		query(t, hasty, "set synchronous_commit = off")
		for _, story := range []struct{ name, before, write, rows, read, want string }{
			{"a row", "", insert("v"), "v", listRows, "v"},
			{"no row", "", "delete from t", "", "select from t", ""},
			{"a subtransaction's", "", "begin; savepoint s; " + insert("w") + "; commit", "w", "insert into t select 'x' where not exists (table t)", ""},
			{"a prepared transaction's", "begin; delete from t; prepare transaction 'p'", "commit prepared 'p'", "", "delete from t", ""},
		} {
			query(t, reader, story.before)
			stop()
			written := begin(t, hasty, story.write)
			eventually(t, story.name+": the server shows it", func() bool { return a.inside(listRows) == story.rows })
			read := begin(t, reader, story.read)
			if time.Sleep(quiet); len(read) > 0 {
				t.Errorf("%s: an ordinary session was answered with no quorum", story.name)
			}
			stop = replicate(a, b)
			if wrote, got := <-written, <-read; wrote != "" || got != story.want {
				t.Errorf("%s: the writer heard %q, and the reader %q", story.name, wrote, got)
			}
		}
	})
}

// With the stream stopped, an answer that waited for a quorum would never come.
func TestNoAnswerWaitsForAHiddenCommitOrOneThatLoggedNothing(t *testing.T) {
	withAndWithoutBuffers(t, func(t *testing.T, a, _ *node, stop func()) {
		writer, reader := a.connect(), a.connect()
		query(t, reader, "create unlogged table scratch (n int)")
		// A first insert may log a page of the catalog, and the server itself then waits.
		query(t, reader, "insert into scratch values (1)")
		stop()
		query(t, reader, "insert into scratch values (2)")
		begin(t, writer, insert("v"))
		eventually(t, "the commit waits", func() bool { return a.inside(waitingPids) != "" })
		if got := query(t, reader, "select count(*) || '/' || (select count(*) from t) from scratch"); got != "2/0" {
			t.Errorf("the reader saw %s", got)
		}
	})
}

// acknowledgeAll has a client stream under the guard's name, and acknowledge WAL that it was never sent.
func acknowledgeAll(t *testing.T, a *node) {
	conn, err := a.dial("postgres", "replication=database application_name="+a.inside("select application_name from pg_stat_replication where sync_priority > 0"))
	must(t, err)
	status := []byte{'r'}
	for range 3 {
		status = binary.BigEndian.AppendUint64(status, math.MaxInt64)
	}
	conn.Frontend().Send(&pgproto3.Query{String: fmt.Sprint("START_REPLICATION PHYSICAL ", a.inside("select pg_current_wal_flush_lsn()"))})
	// The server prefers the guard's own stream, so that is ended. The guard logs this before it connects again.
	a.warning.Lock()
	defer a.warning.Unlock()
	a.inside("select pg_terminate_backend(pid) from pg_stat_replication where usename <> 'postgres'")
	must(t, conn.Frontend().Flush())
	const chosen = "select 1 from pg_stat_replication where usename = 'postgres' and sync_state in ('sync', 'quorum')"
	acknowledge := func(number byte) {
		status[1+8+7] = number // the last byte of the flushed position
		conn.Frontend().Send(&pgproto3.CopyData{Data: append(status, make([]byte, 9)...)})
		must(t, conn.Frontend().Flush())
	}
	acknowledge(1)
	eventually(t, "the server chooses that stream", func() bool { return a.inside(chosen+" and state = 'streaming'") != "" })
	acknowledge(2)
	eventually(t, "the server takes its word", func() bool { return a.inside(chosen+" and flush_lsn = '7FFFFFFF/FFFFFF02'") != "" })
}

func TestCommitThatTheServerLetsGoEarlyIsNotHeardOfUntilItHasAQuorum(t *testing.T) {
	t.Parallel()
	for name, commit := range map[string]func(t *testing.T, a *node, writer *pgconn.PgConn, stop func()) <-chan string{
		"cancelled, with no word in the log": func(t *testing.T, a *node, writer *pgconn.PgConn, stop func()) <-chan string {
			query(t, writer, "set client_min_messages = error; set log_min_messages = panic")
			stop()
			written := begin(t, writer, insert("v"))
			eventually(t, "the commit waits", func() bool { return a.inside(waitingPids) != "" })
			must(t, writer.CancelRequest(t.Context()))
			return written
		},
		"through dblink, under a weak default": func(t *testing.T, _ *node, writer *pgconn.PgConn, stop func()) <-chan string {
			query(t, writer, "create extension dblink; alter role postgres set synchronous_commit = off")
			socket := query(t, writer, "select format('host=%s port=%s', current_setting('unix_socket_directories'), current_setting('port'))")
			query(t, writer, fmt.Sprintf("select dblink_connect($$%s user=postgres dbname=postgres password='%s'$$)", socket, password))
			stop()
			return begin(t, writer, "do $do$ begin perform dblink_exec($$"+insert("v")+"$$); end $do$")
		},
		"acknowledged by another stream": func(t *testing.T, a *node, writer *pgconn.PgConn, stop func()) <-chan string {
			acknowledgeAll(t, a)
			stop()
			return begin(t, writer, insert("v"))
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			a, b, stop := newPair(t)
			reader := a.connect()
			written := commit(t, a, a.connect(), stop)
			eventually(t, "the server shows the row", func() bool { return a.inside(listRows) == "v" })
			read := begin(t, reader, listRows)
			if time.Sleep(quiet); len(written)+len(read) > 0 {
				t.Fatalf("with no quorum, the writer had %d answers and the reader %d", len(written), len(read))
			}
			replicate(a, b)
			if wrote, saw := <-written, <-read; wrote != "" || saw != "v" {
				t.Errorf("the writer heard %q, and the reader %q", wrote, saw)
			}
		})
	}
}

func TestReadWaitsThoughItsSessionIsAsynchronousByTheTimeOfItsAnswer(t *testing.T) {
	t.Parallel()
	const off, on = "set synchronous_commit = off", "set local synchronous_commit = on"
	a, b, stop := newPair(t)
	hasty := a.connect()
	query(t, hasty, off)
	stories := map[string]struct{ first, then []string }{
		"a later statement":   {then: []string{listRows + "; " + off}},
		"a later function":    {then: []string{listRows + "; select set_config('synchronous_commit', 'off', false)"}},
		"a later request":     {then: []string{listRows + "", off}},
		"an ended SET LOCAL":  {first: []string{off}, then: []string{on + "; " + listRows}},
		"an earlier one":      {first: []string{off, "begin", on}, then: []string{listRows + "; commit"}},
		"a SET that's undone": {first: []string{off}, then: []string{"set synchronous_commit = on; select v::int from t"}},
	}
	readers := map[string]*pgconn.PgConn{}
	for name, story := range stories {
		readers[name] = a.connect()
		for _, sql := range story.first {
			query(t, readers[name], sql)
		}
	}
	stop()
	begin(t, hasty, insert("v"))
	eventually(t, "the server shows the row", func() bool { return a.inside(listRows) == "v" })
	answered := make(chan string, len(stories))
	for name, story := range stories {
		for _, sql := range story.then {
			readers[name].Frontend().Send(&pgproto3.Query{String: sql})
		}
		must(t, readers[name].Frontend().Flush())
		go func() { _, _ = readers[name].Frontend().Receive(); answered <- name }()
	}
	time.Sleep(quiet)
	early := len(answered)
	replicate(a, b)
	for i := range len(stories) {
		if name := <-answered; i < early {
			t.Errorf("%s: the read was answered with no quorum", name)
		}
	}
}

func TestMoveOfAReplicationOriginIsHeardOfOnlyWithAQuorum(t *testing.T) {
	withAndWithoutBuffers(t, func(t *testing.T, a, b *node, stop func()) {
		const progress = "select pg_replication_origin_progress('o', false)"
		mover := a.connect()
		query(t, mover, "select pg_replication_origin_create('o')")
		for _, story := range []struct{ before, move, want string }{
			{"", "select pg_replication_origin_advance('o', '0/10')", "0/10"},
			{"", "do $$ begin perform pg_replication_origin_advance('o', '0/20'); end $$", "0/20"},
			{"select pg_replication_origin_session_setup('o')", "select pg_replication_origin_xact_setup('0/30', now()), pg_current_xact_id()", "0/30"},
		} {
			query(t, mover, story.before)
			stop()
			moved := begin(t, mover, story.move)
			eventually(t, "the origin has moved", func() bool { return a.inside(progress) == story.want })
			if time.Sleep(quiet); len(moved) > 0 {
				t.Errorf("%q was answered with no quorum", story.move)
			}
			if stop = replicate(a, b); <-moved == "error" {
				t.Fatalf("%q failed", story.move)
			}
		}
	})
}
