package postgres

import (
	"errors"
	"net"
	"strings"
	"testing"

	"cellmend/internal/postgres/access"
	"cellmend/internal/postgres/hba"
	"cellmend/internal/postgres/port"
	"cellmend/internal/postgres/server"
)

func TestALaggingStandbyAdmitsNobodyWhomThePrimaryNowRefuses(t *testing.T) {
	t.Parallel()
	a, b, _ := newPair(t)
	must(t, a.engine.home.Put(rulesFile, []byte("host all postgres,+readers all scram-sha-256\n")))
	conn := a.connect() // A login puts the rules in the log, so they are there before replay is first paused.
	const mend = "alter role app login password '" + password + "'; grant readers to app"
	query(t, conn, "create role readers; create role app; "+mend)
	admitted := func(n *node) bool { _, err := n.dial("app", ""); return err == nil }
	replay := func(verb string) { b.inside("select pg_wal_replay_" + verb + "()") }
	pause := func() {
		eventually(t, "the standby admits the role", func() bool { return admitted(b) })
		replay("pause")
		eventually(t, "replay is paused", func() bool { return b.inside("select pg_get_wal_replay_pause_state()") == "paused" })
	}

	pause()
	query(t, conn, "insert into t values ('a'); create table u (v text); alter table u owner to app")
	query(t, conn, "drop table u")
	if !admitted(b) {
		t.Fatal("changes that have nothing to do with access keep a reader out")
	}
	replay("resume")

	for _, change := range []string{
		"revoke readers from app",
		"create table u (v text); savepoint s; drop table u; alter role app password 'another'; prepare transaction 'p'",
		"", // an edit of the rules
	} {
		query(t, conn, mend)
		pause()
		if change == "" {
			must(t, a.engine.home.Put(rulesFile, []byte("host all app all reject\n"+hba.Default)))
		} else if query(t, conn, "begin; "+change+"; commit"); strings.Contains(change, "prepare") {
			query(t, conn, "commit prepared 'p'")
		}
		if admitted(a) {
			t.Fatalf("%q has no effect", change)
		}
		if _, err := b.dial("app", ""); err == nil || !strings.Contains(err.Error(), access.ErrUnreplayed.Error()) {
			t.Fatalf("after %q the paused standby says: %v", change, err)
		}
		b.connect() // as a superuser on its own machine
		replay("resume")
	}
	if b.admits("app") {
		t.Error("the standby admits the role once it has caught up")
	}
}

func TestAStandbyThatIsOutOfTouchAdmitsOnlyALocalSuperuser(t *testing.T) {
	t.Parallel()
	a, b, _ := newPair(t)
	query(t, a.connect(), "create role app login password '"+password+"'")
	eventually(t, "the standby admits the role", func() bool { _, err := b.dial("app", ""); return err == nil })
	b.unconfirmed.Store(true)
	b.connect()
	for user, ip := range map[string]string{"app": "127.0.0.1", server.Superuser: "192.0.2.1"} {
		client := port.Client{Parameters: map[string]string{"user": user}, Addr: &net.TCPAddr{IP: net.ParseIP(ip)}}
		if err := b.engine.access.Permit(t.Context(), client, false); !errors.Is(err, access.ErrUnheard) {
			t.Errorf("%s from %s: %v", user, ip, err)
		}
	}
}

func TestNoDefaultOfADatabaseChangesWhomTheRulesName(t *testing.T) {
	t.Parallel()
	a, _, _ := newPair(t)
	query(t, a.connect(), `create role "josé" login password '`+password+`'; create role "a\b" role "josé";
		alter database postgres set client_encoding = LATIN1; alter database postgres set standard_conforming_strings = off`)
	a.engine.session.Close()
	for rules, want := range map[string]bool{"host all josé all reject\n" + hba.Default: false, `host all +a\b all reject` + "\n" + hba.Default: false, "host all josé all md5\n": true} {
		must(t, a.engine.home.Put(rulesFile, []byte(rules)))
		if a.admits("josé") != want {
			t.Errorf("with %q, admitted is not %t", rules, want)
		}
	}
}
