package hba_test

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"cellmend/internal/need"
	"cellmend/internal/postgres/hba"
	"cellmend/internal/postgres/server"
	"cellmend/internal/postgres/servertest"
	"cellmend/internal/sched"
)

const (
	// ownRule comes before each file's, and lets the test in.
	ownRule = "host all " + server.Superuser + " all trust\n"
	// patience only ends a test that has hung.
	patience = time.Minute
	// forbidden is the code with which pg_hba.conf turns a client away.
	forbidden = "28000"
)

// oracle is a server on a TCP port, which applies its pg_hba.conf itself.
type oracle struct {
	t    *testing.T
	home *server.Home
	port int
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func startOracle(t *testing.T) *oracle {
	programs, err := server.FindPrograms()
	need.Postgres.Require(t, err)
	home, err := server.OpenHome(t.TempDir(), programs)
	must(t, err)
	must(t, home.Init(t.Context(), "data", "a secret", server.NewSecret()))
	must(t, home.Put("data/"+server.RulesFile, []byte(ownRule)))
	putCertificate(t, home)
	o := &oracle{t: t, home: home, port: servertest.ReservePort(t)}
	exited := make(chan error, 1)
	go func() {
		exited <- home.Run(context.Background(), nil, "postgres", "-D", home.Arg("data"), "-h", "127.0.0.1,::1", "-p", strconv.Itoa(o.port), "-k", "", "-F", "-l")
	}()
	t.Cleanup(func() {
		must(t, home.Run(context.Background(), nil, "pg_ctl", "stop", "-D", home.Arg("data"), "-m", "immediate"))
		must(t, errors.Join(<-exited, home.Close()))
	})
	o.eventually("the server starts", func() bool { return o.try(hba.Client{User: server.Superuser, Database: "postgres"}) == nil })
	return o
}

func (o *oracle) eventually(what string, holds func() bool) {
	ctx, cancel := context.WithTimeout(o.t.Context(), patience)
	defer cancel()
	for !holds() {
		if !sched.Rest(ctx, 10*time.Millisecond) {
			o.t.Fatalf("not within %v: %s", patience, what)
		}
	}
}

func (o *oracle) connect(c hba.Client) (*pgconn.PgConn, error) {
	host := "127.0.0.1"
	if c.IP.Unmap().Is6() {
		host = "::1"
	}
	config, err := pgconn.ParseConfig(fmt.Sprintf("host=%s port=%d sslmode=%s replication=%t", host, o.port, map[bool]string{false: "disable", true: "require"}[c.TLS], c.Physical))
	must(o.t, err)
	config.User, config.Database = c.User, c.Database
	config.DialFunc = (&net.Dialer{LocalAddr: net.TCPAddrFromAddrPort(netip.AddrPortFrom(c.IP.Unmap(), 0))}).DialContext
	return pgconn.ConnectConfig(o.t.Context(), config)
}

func (o *oracle) try(c hba.Client) error {
	conn, err := o.connect(c)
	if err != nil {
		return err
	}
	return conn.Close(o.t.Context())
}

// admits reports whether a client gets past the rules, as a role and to a database that need not exist.
func (o *oracle) admits(c hba.Client) bool {
	err := o.try(c)
	refusal, refused := errors.AsType[*pgconn.PgError](err)
	if !refused {
		must(o.t, err)
	}
	return !refused || refusal.Code != forbidden || refusal.Routine != "ClientAuthentication"
}

func (o *oracle) ask(sql string) []string { return o.askIn("postgres", sql) }

func (o *oracle) askIn(database, sql string) []string {
	conn, err := o.connect(hba.Client{User: server.Superuser, Database: database})
	must(o.t, err)
	defer conn.Close(o.t.Context())
	row, err := server.Row(o.t.Context(), conn, sql)
	must(o.t, err)
	return row
}

// load puts rules in force, with another file named other, and reads them back.
func (o *oracle) load(text, other string) hba.Rules {
	must(o.t, errors.Join(o.home.Put("data/other", []byte(other+"\n")), o.home.Put("data/"+server.RulesFile, []byte(ownRule+text+"\n"))))
	before := o.ask("select pg_conf_load_time(), pg_reload_conf()")[0]
	o.eventually("the rules are loaded", func() bool { return o.ask("select pg_conf_load_time()")[0] != before })
	rules, err := hba.Decode(o.ask(hba.Query)[0], 1)
	must(o.t, err)
	return rules
}

// clients has names that are also keywords. Only app is in the group ops.
func clients() (all []hba.Client) {
	for _, user := range []string{"app", "all", "+ops"} {
		c := hba.Client{IP: netip.MustParseAddr("127.0.0.1"), User: user, MemberOf: func(role string) bool { return role == user || user == "app" && role == "ops" }}
		for _, c.Database = range []string{"app", "ops", "all things", "all", "sameuser", "replication"} {
			all = append(all, c)
		}
		c.Physical = true
		all = append(all, c)
	}
	return all
}

func TestNoClientIsLetInThatTheServerWouldRefuse(t *testing.T) {
	o := startOracle(t)
	o.ask(`create role ops; create role app login replication in role ops; create role "all" login replication; create role "+ops" login replication`)
	const anyone = "\nhost all,replication all all trust"
	type file struct {
		text, other string
		// supported rules must let in just the clients that the server does.
		supported bool
	}
	files := []file{
		{text: `host all,replication all all trust`, supported: true},
		{text: `host sameuser,samerole +ops samehost trust`, supported: true},
		{text: `host "all things",app "app" all trust`, supported: true},
		{text: `host all +"ops" all trust`, supported: true},
		{text: `host "a #b", all all all trust`, supported: true},
		{text: "host all app all trust # not \"all\", caf\xe9\r", supported: true},
		{text: "host all \\\r\n  +ops \\\n  all trust", supported: true},
		{text: `host all @other all trust`, other: `"app"`, supported: true},

		{text: `host "all" app all trust`},
		{text: `host all "all" all trust # all`},
		{text: `host all "+ops" all trust`},
		{text: `host all +staff,"+ops" all trust`},
		{text: `host "sameuser" all all trust`},
		{text: `host "samerole" all all trust`},
		{text: `host "samegroup" all all trust`},
		{text: `host "replication" all all trust`},
		{text: `host all all "all" trust`},
		{text: `host all all "samenet" trust`},
		{text: `host "a"ll app all trust`},
		{text: `host ""all app all trust`},
		{text: `host "x all y","all" app all trust`},
		{text: "host all \\\n\"all\" all trust"},
		{text: `host all @other all trust`, other: `"all"`},
		{text: `host all @other all trust`, other: `"+ops"`},
		{text: `host all "+ops" all reject` + anyone},
		{text: `host "sameuser" all all reject` + anyone},
		{text: `host "replication" all all reject` + anyone},
	}
	if o.ask("select current_setting('server_version_num')::int >= 160000")[0] == "t" {
		files = append(files,
			file{text: "include other", other: "\n\nhost all +ops all trust", supported: true},
			file{text: "include other", other: `host all "all" all trust`})
	}
	for _, f := range files {
		rules := o.load(f.text, f.other)
		if supported := !slices.ContainsFunc(rules, func(r hba.Rule) bool { return r.Unsupported() != "" }); supported != f.supported {
			t.Errorf("%q with %q: supported is %t", f.text, f.other, supported)
		}
		for _, c := range clients() {
			_, refusal := rules.Permit(c)
			admitted := o.admits(c)
			if refusal == nil && !admitted || refusal != nil && admitted && f.supported {
				t.Errorf("%q with %q: the server admits %s to %q (physical: %t): %t; the rules say: %v", f.text, f.other, c.User, c.Database, c.Physical, admitted, refusal)
			}
		}
	}

	rules, app := o.load(`host all "all" 10.0.0.0/8 trust`+"\n"+`host ops "+ops" all trust`+anyone, ""), clients()[0]
	if _, err := rules.Permit(app); err != nil {
		t.Errorf("a client that no quoted line can match got %v", err)
	}
}
