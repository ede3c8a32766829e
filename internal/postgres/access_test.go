package postgres

import (
	"crypto/tls"
	"errors"
	"net"
	"strings"
	"sync"
	"testing"

	"github.com/jackc/pgx/v5/pgconn"

	"cellmend/internal/engine"
	"cellmend/internal/postgres/access"
	"cellmend/internal/postgres/hba"
	"cellmend/internal/postgres/port"
	"cellmend/internal/postgres/server"
)

// admits waits for the replica's verdict on a role.
func (n *node) admits(user string) (admitted bool) {
	n.t.Helper()
	eventually(n.t, "the replica judges "+user, func() bool {
		_, err := n.dial(user, "")
		refusal, _ := errors.AsType[*pgconn.PgError](err)
		admitted = err == nil
		return admitted || refusal != nil && refusal.Code == "28000"
	})
	return admitted
}

func TestAFailoverAdmitsNobodyWhomThePrimaryRefused(t *testing.T) {
	t.Parallel()
	const rejectApp, byList = "host all app all reject\n" + hba.Default, "host all @blocked all reject\n" + hba.Default
	for name, test := range map[string]struct {
		primary, standby string
		// inherited means that the new primary's file is not the old one's.
		inherited bool
	}{
		"an edit of the primary alone": {primary: rejectApp},
		"an included file":             {primary: byList, inherited: true},
		"a standby with its own edit":  {primary: rejectApp, standby: "host all other all reject\n" + hba.Default, inherited: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			a, b, stop := newPair(t)
			query(t, a.connect(), "create role app login password '"+password+"'; create role other login password '"+password+"'")
			if test.standby != "" {
				must(t, b.engine.home.Put(rulesFile, []byte(test.standby)))
			}
			must(t, a.engine.home.Put(currentData+"/blocked", []byte("app\n")))
			must(t, a.engine.home.Put(rulesFile, []byte(test.primary)))
			if a.admits("app") {
				t.Fatal("the rule has no effect")
			}
			if comment := a.inside(readComment); comment == "" || strings.Contains(comment, "reject") {
				t.Errorf("every role can read %q", comment)
			}
			stop()
			a.stop()
			// c is a copy of a standby, whose files may never have had the rule.
			c := b.newNode()
			c.copyFrom(b)
			b.lead(2)
			stop = replicate(b, c)
			if b.admits("app") || c.admits("app") || b.admits("other") != (test.standby == "") {
				t.Fatal("the first failover changed who is admitted")
			}
			stop()
			b.stop()
			d := c.newNode()
			d.copyFrom(c)
			c.lead(3)
			replicate(c, d)
			if c.admits("app") || c.admits("other") != (test.standby == "") {
				t.Fatal("the second failover changed who is admitted")
			}
			if err := c.engine.access.Check(t.Context()); errors.Is(err, access.ErrInherited) != test.inherited {
				t.Errorf("the operator is told: %v", err)
			}
			must(t, c.engine.home.Put(rulesFile, []byte("host all all all md5\n")))
			if !c.admits("app") {
				t.Error("an edit of the new primary has no effect")
			}
		})
	}
}

func TestARestartedStandbyAdmitsNobodyWhomItRefused(t *testing.T) {
	t.Parallel()
	a, b, stop := newPair(t)
	conn := a.connect()
	query(t, conn, "create role app login password '"+password+"'; checkpoint")
	b.catchUp(a)
	b.checkpoint()
	// These change no page, so the standby is consistent long before it has replayed them.
	query(t, conn, "do $$ begin for i in 1..1000000 loop perform pg_logical_emit_message(false, '', ''); end loop; end $$")
	must(t, a.engine.home.Put(rulesFile, []byte("host all app all reject\n"+hba.Default)))
	eventually(t, "the standby refuses the role", func() bool { return !a.admits("app") && !b.admits("app") })
	stop()
	b.stop()
	b.start()
	must(t, b.do(func() error { b.engine.Commit(b.state().End.Index); return nil }))
	if b.admits("app") {
		t.Fatal("it let the role in while it replayed")
	}
}

func TestAPromotionEndsASessionThatOlderRulesLetIn(t *testing.T) {
	t.Parallel()
	a, b, stop := newPair(t)
	query(t, a.connect(), "create role app login password '"+password+"'")
	var session *pgconn.PgConn
	eventually(t, "the standby admits the role", func() bool { session, _ = b.dial("app", ""); return session != nil })
	must(t, a.engine.home.Put(rulesFile, []byte("host all app all reject\n"+hba.Default)))
	if a.admits("app") {
		t.Fatal("the rule has no effect")
	}
	stop()
	c := b.newNode()
	c.copyFrom(b)
	b.lead(2)
	replicate(b, c)
	if _, err := session.Exec(t.Context(), "select 1").ReadAll(); err == nil {
		t.Fatal("the session outlasted the promotion")
	}
}

func TestAStandbysOwnRulesOutlastAWholeCopy(t *testing.T) {
	t.Parallel()
	a, b, stop := newPair(t)
	query(t, a.connect(), "create role app login password '"+password+"'")
	b.shows("")
	must(t, b.engine.home.Put(rulesFile, []byte("host all postgres all md5\n")))
	if b.admits("app") {
		t.Fatal("the rule has no effect")
	}
	stop()
	b.copyFrom(a)
	replicate(a, b)
	if b.admits("app") || !a.admits("app") {
		t.Error("the copy changed who is admitted")
	}
}

func TestTheShardsRulesOutlastARestoreOfOtherRoles(t *testing.T) {
	t.Parallel()
	a, b, _ := newPair(t)
	query(t, a.connect(), "create role app login password '"+password+"'")
	must(t, a.engine.home.Put(rulesFile, []byte("host all postgres all md5\n")))
	query(t, a.connect(), "comment on role "+server.GuardRole+" is 'another cluster''s'")
	eventually(t, "the standby has the rules", func() bool {
		rules, _ := hba.Unseal(b.inside(readComment), string(a.engine.look().Secret))
		return rules != nil && rules.Text == "host all postgres all md5\n"
	})
	if b.admits("app") {
		t.Error("the standby admits a role that its primary refuses")
	}
}

// editUnseen has the primary shut the role app out, and then runs a statement. The standby replays both with no look in
// between, and the primary does not notice until it is resumed. In the statement, OLD is the guard's comment before the edit.
func editUnseen(t *testing.T, a, b *node, statement string) (resumePrimary func()) {
	conn := a.connect()
	query(t, conn, "create role app login password '"+password+"'; create role other login password '"+password+"'")
	eventually(t, "the standby admits the role", func() bool { _, err := b.dial("app", ""); return err == nil })
	statement = strings.ReplaceAll(statement, "OLD", query(t, conn, "select shobj_description('"+server.GuardRole+"'::regrole, 'pg_authid')"))
	resumeStandby := b.holdRules()
	must(t, a.engine.home.Put(rulesFile, []byte("host all app all reject\n"+hba.Default)))
	if a.admits("app") {
		t.Fatal("the rule has no effect")
	}
	resumePrimary = a.holdRules()
	query(t, conn, statement+"; insert into t values ('since')")
	eventually(t, "the standby has replayed it", func() bool { return b.inside(listRows) == "since" })
	resumeStandby()
	return resumePrimary
}

const commentOnGuard = "comment on role " + server.GuardRole + " is "

func TestTheShardsRulesOutlastARestoreOfRolesThatThePrimaryNeverNotices(t *testing.T) {
	t.Parallel()
	for name, comment := range map[string]string{"another cluster's": "'theirs'", "with no comment": "null", "an older dump": "'OLD'"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			a, b, stop := newPair(t)
			c := a.newNode()
			c.copyFrom(a)
			resumePrimary := editUnseen(t, a, b, commentOnGuard+comment)
			if b.admits("app") || !b.admits("other") {
				t.Error("the standby admits others than its primary")
			}
			stop()
			resumePrimary() // b takes nothing more from it
			a.stop()
			b.lead(2)
			replicate(b, c)
			if b.admits("app") || c.admits("app") || !b.admits("other") {
				t.Error("the failover changed who is admitted")
			}
		})
	}
}

func TestAStandbyAdmitsNobodyWhileTheCatalogLacksTheShardsRules(t *testing.T) {
	t.Parallel()
	a, b, _ := newPair(t)
	resumePrimary := editUnseen(t, a, b, commentOnGuard+"null; comment on tablespace pg_global is null")
	if _, err := b.dial("app", ""); err == nil || !strings.Contains(err.Error(), access.ErrRulesLost.Error()) {
		t.Fatalf("the standby says: %v", err)
	}
	b.connect() // as a superuser on its own machine
	resumePrimary()
	if b.admits("app") || !b.admits("other") {
		t.Error("the rules are not back in force")
	}
}

// hold takes a lock until it is released, or the test ends.
func hold(t *testing.T, lock sync.Locker) (release func()) {
	lock.Lock()
	release = sync.OnceFunc(lock.Unlock)
	t.Cleanup(release)
	return release
}

func TestANewClusterTakesPlainTextOnlyFromLoopback(t *testing.T) {
	t.Parallel()
	a, _, _ := newPair(t)
	for ip, plain := range map[string]bool{"127.3.2.1": true, "::1": true, "192.0.2.1": false, "2001:db8::1": false} {
		for _, secure := range []*tls.ConnectionState{nil, {}} {
			for _, physical := range []bool{false, true} {
				client := port.Client{Parameters: map[string]string{"user": server.Superuser}, Addr: &net.TCPAddr{IP: net.ParseIP(ip)}, TLS: secure}
				if err := a.engine.access.Permit(t.Context(), client, physical); (err == nil) != (plain || secure != nil) {
					t.Errorf("from %s, with TLS %v: %v", ip, secure != nil, err)
				}
			}
		}
	}
}

// holdRules keeps the replica from looking at any access rules until it is released, or the test ends.
func (n *node) holdRules() (release func()) {
	release = n.engine.access.Hold()
	n.t.Cleanup(release)
	return release
}

func TestAPrimaryWhoseRulesAdmitNobodySaysSo(t *testing.T) {
	t.Parallel()
	a, _, _ := newPair(t)
	must(t, a.engine.home.Put(rulesFile, []byte("hostssl all all all md5 clientcert=verify-full\n")))
	eventually(t, "it reports that it is shut, and names the option", func() bool {
		state := a.state()
		return strings.Contains(state.Why(engine.ShutOut), "clientcert") && strings.Contains(strings.Join(state.Alerts, ""), "clientcert")
	})
	if err := a.engine.access.Objection(t.Context()); err == nil || !strings.Contains(err.Error(), "clientcert") {
		t.Errorf("its objection to the rules is %v", err)
	}
	must(t, a.engine.home.Put(rulesFile, []byte(hba.Default)))
	eventually(t, "it is open again", func() bool { return a.state().Why(engine.ShutOut) == "" })
}

// readComment gives the shard's rules as the catalog has them.
const readComment = "select shobj_description('" + server.GuardRole + "'::regrole, 'pg_authid')"
