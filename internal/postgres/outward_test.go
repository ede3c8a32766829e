package postgres

import (
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"
)

func TestPublisherHearsOfNoRowThatAFailoverLoses(t *testing.T) {
	t.Parallel()
	const worker = "select pid from pg_stat_subscription where relid is null"
	endings := map[string]func(a *node){
		"its postmaster dies": func(a *node) { must(a.t, syscall.Kill(postmaster(a.t, a), syscall.SIGKILL)) },
		"it is cancelled":     func(a *node) { a.inside("select pg_cancel_backend((" + worker + "))") },
		// The next worker starts after the row, which the server has committed.
		"it is terminated": func(a *node) { a.inside("select pg_terminate_backend((" + worker + "))") },
	}
	for name, endWait := range endings {
		for setting, committed := range map[string]string{"on": waitingPids, "off": "select v from public.t where v = 'second'"} {
			t.Run(name+" with synchronous_commit "+setting, func(t *testing.T) {
				t.Parallel()
				publisher, subscribe := newPublisher(t)
				a, b, stop := newPair(t)
				query(t, a.connect(), subscribe+" with (synchronous_commit = "+setting+")")
				source := publisher.connect()
				eventually(t, "the copy is done", func() bool { return a.inside("select srsubstate from pg_subscription_rel") == "r" })
				query(t, source, "insert into t values ('first')")
				b.shows("copied first")
				stop()
				query(t, source, "insert into t values ('second')")
				eventually(t, "the worker has committed", func() bool { return a.inside(committed) != "" })
				endWait(a)
				time.Sleep(3 * quiet)

				must(t, a.do(a.engine.Yield))
				c := b.newNode()
				c.copyFrom(b)
				b.lead(2)
				replicate(b, c)
				query(t, source, "insert into t values ('third')")
				eventually(t, "the subscription goes on", func() bool { return strings.HasSuffix(b.inside(listRows), "third") })
				if rows := b.inside(listRows); rows != "copied first second third" {
					t.Errorf("the shard has the rows %q", rows)
				}
			})
		}
	}
}

func TestAnotherServerIsToldNothingThatLacksAQuorum(t *testing.T) {
	t.Parallel()
	remote, _ := newPublisher(t)
	a, b, stop := newPair(t)
	conn, there := a.connect(), remote.connect()
	query(t, conn, "create extension dblink")
	query(t, conn, "select dblink_connect("+quoted(remote.conninfo())+")")
	backend, err := strconv.Atoi(query(t, conn, "select pg_backend_pid()"))
	must(t, err)
	stop()
	told := begin(t, conn, `do $$ begin insert into t values ('v'); commit;
		perform dblink_exec(format('insert into t values (%L)', (select v from t))); end $$`)
	eventually(t, "the commit waits", func() bool { return a.inside(waitingPids) != "" })
	must(t, syscall.Kill(backend, syscall.SIGINT))
	eventually(t, "the server shows the row", func() bool { return a.inside(listRows) == "v" })
	if time.Sleep(quiet); query(t, there, listRows) != "copied" {
		t.Fatal("the other server has a row with no quorum")
	}
	replicate(a, b)
	if answer, rows := <-told, query(t, there, listRows); answer == "error" || rows != "copied v" {
		t.Errorf("with a quorum, the client heard %q, and the other server has %q", answer, rows)
	}
}

func quoted(text string) string { return "'" + strings.ReplaceAll(text, "'", "''") + "'" }
