package mysql

import (
	"context"
	"database/sql"
	"fmt"
	"net"
	"strings"
	"sync"
	"testing"

	"github.com/go-sql-driver/mysql"

	"cellmend/internal/mysql/server"
	"cellmend/internal/mysql/wire"
)

// leaver is a client that gives up on its command.
type leaver struct {
	n       *node
	conn    *sql.Conn
	socket  net.Conn
	id      uint32
	running sync.WaitGroup
}

func (n *node) newLeaver() *leaver {
	l, config := &leaver{n: n}, mysql.NewConfig()
	config.User, config.Passwd, config.DBName, config.MultiStatements, config.Logger = server.AdminUser, adminPassword, "d", true, new(mysql.NopLogger)
	config.Params = map[string]string{"innodb_lock_wait_timeout": "9999"}
	config.DialFunc = func(context.Context, string, string) (_ net.Conn, err error) {
		l.socket, err = net.Dial("tcp", n.addr)
		return l.socket, err
	}
	connector, err := mysql.NewConnector(config)
	must(n.t, err)
	db := sql.OpenDB(connector)
	n.t.Cleanup(func() { db.Close() })
	n.ask("select 1")
	l.conn, err = db.Conn(n.t.Context())
	must(n.t, err)
	must(n.t, l.conn.QueryRowContext(n.t.Context(), "select connection_id()").Scan(&l.id))
	return l
}

// state is that of its session in the server, or "" if that has ended.
func (l *leaver) state() string {
	return l.n.ask(fmt.Sprint("select concat(command, ' ', coalesce(state, '')) from information_schema.processlist where id = ", l.id))
}

// send returns once the command is in a state with some words.
func (l *leaver) send(state, command string, args ...any) {
	l.running.Go(func() { _, _ = l.conn.ExecContext(l.n.t.Context(), command, args...) }) // It is given up.
	await(l.n.t, command+" is "+state, func() bool { return strings.Contains(l.state(), state) })
}

// leave hangs up. Many drivers say farewell first, though they are owed an answer.
func (l *leaver) leave(farewell bool) {
	if farewell {
		_, err := l.socket.Write([]byte{1, 0, 0, 0, wire.ComQuit})
		must(l.n.t, err)
	}
	must(l.n.t, l.socket.Close())
	l.running.Wait()
}

func TestAnyCommandWhoseClientHasLeftIsEnded(t *testing.T) {
	p := newPair(t)
	const bump = "update t set v = v + 1"
	must(t, p.primary.send("create table later (id int primary key)",
		"create procedure stubborn() begin declare continue handler for sqlexception do 0; "+bump+"; insert into later values (1); end"))
	holder, end := p.primary.session()
	defer end()
	_, err := holder.ExecContext(t.Context(), "begin; update d.t set v = 5")
	must(t, err)
	r := p.primary.currentRun()
	clients := func() (n int) { p.primary.get(func() { n = r.service.Clients() }); return n }
	before := clients()
	for _, c := range []struct {
		state, command string
		args           []any
	}{
		{"updating", bump, nil},
		{"updating", "/*" + strings.Repeat(" why", 100) + " */ " + bump, nil},
		{"updating", "/*!80000 " + bump + " */", nil},
		{"updating", "update t set v = v + ?", []any{1}},
		{"updating", "call stubborn()", nil},
		{"updating", "prepare s from '" + bump + "'; execute s", nil},
		{"updating", "begin; " + bump + "; commit; insert into later values (2)", nil},
		{"executing", "do benchmark(1e15, rand()); insert into later values (3)", nil},
		{"executing", "set @v = (select max(v) from t for update); insert into later values (4)", nil},
		{"metadata lock", "alter table t add w int", nil},
		{"metadata lock", "lock tables t write; " + bump, nil},
	} {
		for _, farewell := range []bool{false, true} {
			l := p.primary.newLeaver()
			l.send(c.state, c.command, c.args...)
			l.leave(farewell)
			await(t, fmt.Sprintf("%s has ended (farewell: %t)", c.command, farewell), func() bool { return l.state() == "" })
		}
	}
	await(t, "their places are free", func() bool { return clients() <= before })
	_, err = holder.ExecContext(t.Context(), "commit")
	must(t, err)
	p.primary.expect("select *, (select count(*) from d.later) from d.t for update", "1 5 0")
	p.expectAlike()
}

func TestACommandThatIsNotSafeToKillRunsToItsEnd(t *testing.T) {
	p := newPair(t)
	const bump = "update t set v = v + 1; "
	must(t, p.primary.send("create user old, gone", "create role r", "grant r to old",
		"create procedure enrol() begin if true then create user called; end if; end",
		"create procedure retire() begin if true then rename user gone to went; end if; end"))
	holder, end := p.primary.session()
	defer end()
	_, err := holder.ExecContext(t.Context(), "begin; update d.t set v = 0")
	must(t, err)
	commands := []string{
		"create user new", "grant select on d.* to old", "set default role r to old", "call enrol()", "call retire()",
		"prepare s from 'create user prepared'; execute s", "set @v = (select 'create user computed' from t); prepare s from @v; execute s",
		"create procedure made() do 1",
	}
	// The last one is killed, which shows that the port has had the time to kill the others.
	var leavers []*leaver
	for _, command := range append(commands, "do 1") {
		l := p.primary.newLeaver()
		l.send("updating", bump+command)
		l.leave(false)
		leavers = append(leavers, l)
	}
	await(t, "the plain command has ended", func() bool { return leavers[len(commands)].state() == "" })
	for i, command := range commands {
		if state := leavers[i].state(); !strings.Contains(state, "updating") {
			t.Errorf("%s is in the state %q", command, state)
		}
	}
	_, err = holder.ExecContext(t.Context(), "commit")
	must(t, err)
	for i, command := range commands {
		await(t, command+" has ended", func() bool { return leavers[i].state() == "" })
	}
	p.primary.expect("select v, (select count(*) from mysql.user where user in ('new', 'called', 'went', 'prepared', 'computed')) from d.t", fmt.Sprint(len(commands), " 5"))
	p.expectAlike()
}

func TestACommitWhoseClientHasLeftKeepsItsPlaceAndWaitsForItsQuorum(t *testing.T) {
	p := newPair(t)
	must(t, p.primary.send("create procedure put() insert into t values (4, 4)"))
	r := p.primary.currentRun()
	clients := func() (n int) { p.primary.get(func() { n = r.service.Clients() }); return n }
	catalog, err := r.process.OpenCatalog(t.Context())
	must(t, err)
	defer catalog.Close()
	const seen = "select (select count(*) from d.t), (select count(*) from information_schema.columns where table_schema = 'd')"
	for _, command := range []string{
		"insert into t values (2, 2)", "begin; insert into t values (3, 3); commit", "call put()",
		"create table u (id int primary key)", "alter table u add w int, algorithm = copy", "create table c (primary key (id)) select * from t", "drop table u, c",
	} {
		l, earlier := p.primary.newLeaver(), p.primary.ask(seen)
		p.holding.Store(true)
		l.send("semi-sync ACK", command)
		await(t, "only it and the test's own session are left", func() bool { return clients() == 2 })
		l.leave(false)
		await(t, command+" is killed", func() bool { return strings.HasPrefix(l.state(), "Killed") })
		if unanswered(t); !strings.Contains(l.state(), "semi-sync ACK") || clients() != 2 {
			t.Fatalf("with no quorum, %s is in the state %q, and the port counts %d clients", command, l.state(), clients())
		}
		// The screen must still be able to check DDL whose client left just before the commit.
		_, err := catalog.Client(t.Context(), l.id)
		must(t, err)
		p.primary.expect(seen, earlier)
		p.holding.Store(false)
		await(t, command+" has committed", func() bool { return l.state() == "" && p.primary.ask(seen) != earlier })
		await(t, "its place is free", func() bool { return clients() == 1 })
	}
	p.expectAlike()
	if p.primary.currentRun() != r {
		t.Fatal("the server was restarted")
	}
}
