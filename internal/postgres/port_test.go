package postgres

import (
	"context"
	"errors"
	"fmt"
	"net"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"

	"cellmend/internal/postgres/rebuild"
	"cellmend/internal/postgres/server"
)

// quiet is long enough for an answer that is not held back.
const quiet = 300 * time.Millisecond

func TestAbandonedCommitIsNotHeardOfUntilItHasAQuorum(t *testing.T) {
	t.Parallel()
	a, b, stop := newPair(t)
	const insert = "insert into t values ('v')"
	signal := func(function string) func(*pgconn.PgConn) {
		return func(*pgconn.PgConn) { a.inside("select " + function + "(pid) from (" + waitingPids + ") waiting") }
	}
	for i, story := range []struct {
		name, before, commit string
		abandon              func(writer *pgconn.PgConn)
		writerHears          string
	}{
		{"cancelled by the client", "", insert, func(writer *pgconn.PgConn) { must(t, writer.CancelRequest(t.Context())) }, ""},
		{"pg_cancel_backend", "", insert, signal("pg_cancel_backend"), ""},
		{"pg_terminate_backend", "", insert, signal("pg_terminate_backend"), "error"},
		{"statement_timeout in a procedure", "set statement_timeout = 500", "do $$ begin " + insert + "; commit; end $$", nil, ""},
		{"a prepared transaction", "begin; " + insert + "; prepare transaction 'p'", "commit prepared 'p'", signal("pg_cancel_backend"), ""},
	} {
		writer, reader, rows := a.connect(), a.connect(), fmt.Sprint(i+1)
		query(t, writer, "set client_min_messages = error") // which hides the server's warning
		query(t, writer, story.before)
		stop()
		written := begin(t, writer, story.commit)
		if story.abandon != nil {
			eventually(t, "the commit waits", func() bool { return a.inside(waitingPids) != "" })
			story.abandon(writer)
		}
		const count = "select count(*) from public.t"
		eventually(t, "the server shows the row", func() bool { return a.inside(count) == rows })
		read := begin(t, reader, count)
		select {
		case answer := <-read:
			t.Errorf("%s: a reader saw %s rows with no quorum", story.name, answer)
			stop = replicate(a, b)
			continue
		case <-time.After(quiet):
		}
		if story.writerHears != "error" && len(written) > 0 {
			t.Fatalf("%s: the writer heard %q with no quorum", story.name, <-written)
		}
		stop = replicate(a, b)
		if wrote, saw := <-written, <-read; wrote != story.writerHears || saw != rows {
			t.Fatalf("%s: the writer heard %q, and the reader %q", story.name, wrote, saw)
		}
	}
}

func TestCommitOfAClientThatLeftStaysHidden(t *testing.T) {
	t.Parallel()
	a, b, stop := newPair(t)
	writer, reader := a.connect(), a.connect()
	stop()
	writer.Frontend().Send(&pgproto3.Query{String: "insert into t values ('v')"})
	must(t, writer.Frontend().Flush())
	eventually(t, "the commit waits", func() bool { return a.inside(waitingPids) != "" })
	must(t, writer.Conn().Close())
	time.Sleep(time.Second + quiet) // past client_connection_check_interval
	if rows := query(t, reader, listRows); rows != "" {
		t.Fatalf("a reader saw %q with no quorum", rows)
	}
	replicate(a, b)
	b.shows("v")
}

func TestCommitThatOutlivesItsPostmasterIsNotHeardOf(t *testing.T) {
	t.Parallel()
	a, _, stop := newPair(t)
	writer := a.connect()
	stop()
	begin(t, writer, "insert into t values ('v')")
	eventually(t, "the commit waits", func() bool { return a.inside(waitingPids) != "" })
	// A backend that is busy does not notice the postmaster's death.
	read := begin(t, a.connect(), "do $$ begin while not exists (select from t) loop end loop; end $$")
	eventually(t, "the reader runs", func() bool {
		return a.inside("select 1 from pg_stat_activity where query like 'do %' and state = 'active'") != ""
	})
	must(t, syscall.Kill(postmaster(t, a), syscall.SIGKILL))
	if <-read != "error" {
		t.Fatal("a reader saw the row with no quorum")
	}
}

func (n *node) dial(user, options string) (*pgconn.PgConn, error) {
	host, port, _ := net.SplitHostPort(n.addr)
	conn, err := pgconn.Connect(n.t.Context(), fmt.Sprintf("host=%s port=%s user=%s password='%s' dbname=postgres %s", host, port, user, password, options))
	if err == nil {
		n.t.Cleanup(func() { _ = conn.Close(context.Background()) })
	}
	return conn, err
}

func TestLogicalDecodingStreamsOnlyWhatHasAQuorum(t *testing.T) {
	t.Parallel()
	a, b, stop := newPair(t)
	decoder := a.subscribe("")
	streamed := func(within time.Duration) bool {
		ctx, cancel := context.WithTimeout(t.Context(), within)
		defer cancel()
		for {
			message, err := decoder.ReceiveMessage(ctx)
			if data, ok := message.(*pgproto3.CopyData); err != nil || ok && strings.Contains(string(data.Data), "needle") {
				return err == nil
			}
		}
	}
	writer := a.connect()
	stop()
	begin(t, writer, "insert into t values ('needle')")
	eventually(t, "the commit waits", func() bool { return a.inside(waitingPids) != "" })
	if streamed(quiet) {
		t.Fatal("a change was streamed with no quorum")
	}
	replicate(a, b)
	if !streamed(patience) {
		t.Fatal("the change was never streamed")
	}
}

func TestTheOperatorsAccessRulesAreHonoured(t *testing.T) {
	t.Parallel()
	a, _, _ := newPair(t)
	query(t, a.connect(), fmt.Sprintf("create role staff; create role app login password '%s' in role staff", password))
	for _, test := range []struct{ rules, user, options, refusal string }{
		{"host all all 127.0.0.0/8 scram-sha-256", "app", "", ""},
		{"host all all 10.0.0.0/8 scram-sha-256\nhost all all ::/0 md5\nlocal all all trust", "app", "", "no pg_hba.conf entry"},
		{"host all app 127.0.0.1 255.255.255.255 reject\r\nhost all all all md5", "app", "", "rejects"},
		{"host all app samehost reject\nhost all all all md5", "postgres", "", ""},
		{"host other,replication all all md5", "app", "", "no pg_hba.conf entry"},
		{"host sameuser all all md5", "postgres", "", ""},
		{"host all +staff all md5", "app", "", ""},
		{"host all +staff all md5", "postgres", "", "no pg_hba.conf entry"},
		{"hostssl all all all md5", "app", "sslmode=require", ""},
		{"hostssl all all all md5", "app", "sslmode=disable", "no pg_hba.conf entry"},
		{"host all all all md5", "postgres", "replication=true application_name=pg_basebackup", "no pg_hba.conf entry"},
		{"# ours\nhostssl all all all cert", "app", "sslmode=require", "line 2 may apply"},
		{"host all all db.example reject\nhost all all all md5", "app", "", "host name"},
		{"host all all all rubbish", "app", "", "host name"}, // the last good rules stay
	} {
		must(t, a.engine.home.Put(currentData+"/"+server.RulesFile, []byte(test.rules+"\n")))
		_, err := a.dial(test.user, test.options)
		refusal, _ := errors.AsType[*pgconn.PgError](err)
		if test.refusal == "" && err != nil || test.refusal != "" && (refusal == nil || refusal.Code != "28000" || !strings.Contains(refusal.Message, test.refusal)) {
			t.Errorf("%q gave %s %s: %v", test.rules, test.user, test.options, err)
		}
	}
}

func TestAnEditOfAFileThatTheAccessRulesNameIsHonoured(t *testing.T) {
	t.Parallel()
	a, _, _ := newPair(t)
	must(t, a.engine.home.Put(currentData+"/admins", []byte(server.Superuser+"\n")))
	must(t, a.engine.home.Put(currentData+"/"+server.RulesFile, []byte("host all @admins all md5\n")))
	_, err := a.dial(server.Superuser, "")
	must(t, err)
	must(t, a.engine.home.Put(currentData+"/admins", []byte("another\n")))
	if _, err := a.dial(server.Superuser, ""); err == nil || !strings.Contains(err.Error(), "no pg_hba.conf entry") {
		t.Errorf("a user who was taken off the list got %v", err)
	}
}

func TestRebuildTalksOnlyToAHostOfItsFleet(t *testing.T) {
	t.Parallel()
	a, b, _ := newPair(t)
	stranger := startNode(t, t.TempDir(), hostCreds(t))
	if _, err := b.engine.rebuilder.OpenSource(t.Context(), stranger.addr); err == nil || !strings.Contains(err.Error(), "unknown authority") {
		t.Errorf("a source with another authority's certificate gave %v", err)
	}
	// The password and a rebuilder's name do not get a client past a primary with no quorum.
	a.unconfirmed.Store(true)
	eventually(t, "clients are refused", func() bool {
		conn, err := a.dial(server.Superuser, "application_name="+rebuild.Application(1))
		if err == nil {
			_ = conn.Close(t.Context()) // the primary may be dropping it
		}
		return starting(err)
	})
}

func TestStalledServerLogDoesNotHoldUpADrop(t *testing.T) {
	t.Parallel()
	a, _, _ := newPair(t)
	conn := a.connect()
	a.logging.Lock()
	defer a.logging.Unlock()
	// The first line stalls the log's reader, and the second is left in the pipe.
	begin(t, conn, "do $$ begin raise log 'one'; perform pg_sleep(0.05); raise log 'two'; end $$")
	time.Sleep(2 * quiet)
	dropped := make(chan struct{})
	go func() { a.engine.front.Drop(); close(dropped) }()
	select {
	case <-dropped:
	case <-time.After(patience / 6):
		t.Error("the drop waits for the log")
	}
}

// A follower that is being rebuilt keeps trying its primary's port, also when that is back with an empty disk.
func TestReplicaWithNoDataRefusesARebuilder(t *testing.T) {
	t.Parallel()
	empty := startNode(t, t.TempDir(), hostCreds(t))
	if _, err := (portReplica{e: empty.engine}).admitRebuilder(t.Context(), rebuild.Application(1), false); err == nil {
		t.Error("it was let in")
	}
}
