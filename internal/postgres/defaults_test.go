package postgres

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"cellmend/internal/postgres/server"
)

func TestRemoteApplyWaitsForReplay(t *testing.T) {
	t.Parallel()
	a, _, _ := newPair(t)
	conn := a.connect()
	written := begin(t, conn, "set synchronous_commit = remote_apply; insert into t values ('applied')")
	eventually(t, "the commit waits or returns", func() bool { return len(written) > 0 || a.inside(waitingPids) != "" })
	a.run(insert("plain")) // so the first has a write quorum too
	if time.Sleep(quiet); len(written) > 0 {
		t.Fatal("it returned before any follower said that it had applied it")
	}
	must(t, a.do(func() error { a.engine.AppliedByQuorum(a.state().End.Index); return nil }))
	if got := <-written; got != "" {
		t.Errorf("the answer is %q", got)
	}
}

func TestADefaultOfRemoteApplyIsKept(t *testing.T) {
	t.Parallel()
	a, _, _ := newPair(t)
	admin := a.connect()
	must(t, a.engine.home.Carry(currentData, []string{"synchronous_commit=remote_apply"}))
	query(t, admin, "select pg_reload_conf()")
	eventually(t, "a new session has the server's", func() bool { return a.run("show synchronous_commit") == "remote_apply" })
	for _, step := range []struct{ change, want string }{
		{"alter database postgres set synchronous_commit = on", "on"},
		{"alter database postgres set synchronous_commit = 'Remote_Apply'", "remote_apply"},
		{"alter role postgres set synchronous_commit = off", "on"},
		{"alter role postgres in database postgres set synchronous_commit = remote_apply", "remote_apply"},
	} {
		query(t, admin, step.change)
		if got := query(t, a.connect(), "show synchronous_commit"); got != step.want {
			t.Errorf("after %s, a new session has %s", step.change, got)
		}
	}
}

func TestRemoteApplyFromAlterSystemCountsAsAnOverride(t *testing.T) {
	t.Parallel()
	a, _, _ := newPair(t)
	admin := a.connect()
	for value, want := range map[string]string{"remote_apply": "remote_apply", "off": ""} {
		query(t, admin, "alter system set synchronous_commit = "+value)
		if got, err := a.engine.home.Overrides(currentData); err != nil || got["synchronous_commit"] != want {
			t.Errorf("with %s, the overrides are %v (%v)", value, got, err)
		}
	}
}

func TestADefaultOfRemoteApplyOutlastsALockAndAnotherEncoding(t *testing.T) {
	t.Parallel()
	a, _, _ := newPair(t)
	admin := a.connect()
	query(t, admin, "create database latin encoding 'LATIN1' locale 'C' template template0")
	latin, err := a.dial("postgres", "dbname=latin")
	must(t, err)
	query(t, latin, "create database \"caf\xe9\" template template0")
	query(t, admin, "alter role postgres set synchronous_commit = remote_apply")
	settings := make(chan string, 1)
	login := func(options string) {
		conn, err := a.dial("postgres", options)
		if err != nil {
			settings <- err.Error()
			return
		}
		row, err := server.Row(t.Context(), conn, "show synchronous_commit")
		settings <- fmt.Sprint(row, err)
	}
	const want = "[remote_apply] <nil>"
	login("dbname=caf\xe9")
	if got := <-settings; got != want {
		t.Errorf("in a database with a LATIN1 name: %s", got)
	}
	query(t, admin, "begin; lock pg_db_role_setting")
	go login("")
	time.Sleep(quiet)
	query(t, admin, "rollback")
	if got := <-settings; got != want {
		t.Errorf("after a lock: %s", got)
	}
}

func TestLoginsDoNotQueueAheadOfTheGuardsOwnQuestions(t *testing.T) {
	t.Parallel()
	a, _, _ := newPair(t)
	const logins = 2000
	var asked atomic.Int64
	var storm sync.WaitGroup
	defer storm.Wait()
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	for n := range logins {
		own := fmt.Sprint("select pg_sleep(0.005), ", n) // logins with the same query would share one answer
		storm.Go(func() { _, _ = a.engine.access.AskForLogin(ctx, own); asked.Add(1) })
	}
	eventually(t, "the logins have queued", func() bool { return asked.Load() >= 20 })
	if a.inside("select 1") != "1" || asked.Load() > logins/2 {
		t.Errorf("the guard's question was answered after %d of %d logins", asked.Load(), logins)
	}
}
