package mysql

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"cellmend/internal/mysql/mysqltest"
	"cellmend/internal/mysql/server"
)

// mayRead reports whether an account with no password may read a table.
func (n *node) mayRead(user, table string) bool {
	n.ask("select 1")
	client := mysqltest.Connect(n.t, user, "", n.addr, "")
	defer client.Close()
	_, err := client.Ask(n.t.Context(), "table "+table)
	if err != nil && !strings.Contains(err.Error(), "denied to user") {
		n.t.Fatal(err)
	}
	return err == nil
}

func TestAGrantThatSucceedsHasDoneWhatItSays(t *testing.T) {
	p := newPair(t)
	const escaped = "`shop\\_eu`.*"
	must(t, p.primary.send("create user app, wide; grant select on *.* to wide", "do '\\_'; grant select on "+escaped+" to app",
		"create database shop_eu; create table shop_eu.t like t; create database shopXeu; create table shopXeu.t like t",
		"set sql_mode = 'ANSI_QUOTES'", `revoke select on table "shop\_eu" . * from wide`))
	p.settle()
	for _, n := range []*node{p.primary, p.follower} {
		if !n.mayRead("app", "shop_eu.t") || n.mayRead("app", "shopXeu.t") || n.mayRead("wide", "shop_eu.t") {
			t.Fatalf("the grants are %s", n.ask("show grants for app")+n.ask("show grants for wide"))
		}
	}
	for _, statement := range []string{
		"grant select on `shop%`.* to app", "grant select on `shop\\_%`.* to app", "grant select on shop___.* to app", "revoke select on `shop%`.* from wide",
		"prepare s from 'grant select on `shop\\\\_eu`.* to app'; execute s",
	} {
		if err := p.primary.send(statement); !strings.Contains(fmt.Sprint(err), "takes no pattern") {
			t.Errorf("%s ended with %v", statement, err)
		}
	}
	must(t, p.primary.send("create database `a%b`", "grant select on `a\\%b`.* to app", "revoke select on "+escaped+" from app"))
	if p.primary.mayRead("app", "shop_eu.t") {
		t.Fatal("the REVOKE has done nothing")
	}

	// One that the port can't foresee is reported, and can be revoked as it is spelled.
	alerted := func() bool {
		return slices.ContainsFunc(p.primary.State().Alerts, func(alert string) bool { return strings.Contains(alert, "give nothing") })
	}
	must(t, p.primary.send("select concat('gra', 'nt select on `shop', char(92 using utf8mb4), '_eu`.* to app') into @g; prepare s from @g; execute s"))
	await(t, "it is reported", alerted)
	must(t, p.primary.send("revoke select on "+escaped+" from app"))
	await(t, "it is gone", func() bool { return !alerted() })
}

func TestTheAdministratorCanRevokeWhatItHasGranted(t *testing.T) {
	p := newPair(t)
	const grant, grants = "grant select on d.* to clerk; grant insert, show_routine on *.* to clerk with grant option", "show grants for clerk"
	p.primary.write("create user clerk")
	for revoke, left := range map[string]string{
		"revoke all privileges, grant option from clerk": "USAGE", "REVOKE ALL ON *.* FROM 'clerk'@'%';": "USAGE", "revoke insert on *.* from `clerk`": "SELECT",
	} {
		must(t, p.primary.send(grant, revoke, "insert into t values (2, 2)", "delete from t where id = 2"))
		p.settle()
		has := p.primary.ask(grants)
		if p.follower.expect(grants, has); strings.Contains(has, "INSERT") || strings.Contains(has, "SELECT") != (left == "SELECT") {
			t.Errorf("%s has left %s", revoke, has)
		}
	}
	others := func() string {
		return p.primary.ask("show grants for cellmend@localhost") + p.primary.ask("show grants for `mysql.sys`@localhost") + p.primary.ask("show grants")
	}
	before := others()
	for _, whom := range []string{"cellmend@localhost", "clerk, `mysql.sys`@localhost", "clerk, current_user", "clerk, CURRENT_USER()", "nobody"} {
		if err := p.primary.send("revoke all, grant option from " + whom); server.Refusal(err) == 0 {
			t.Errorf("a REVOKE from %s ended with %v", whom, err)
		}
	}
	if after := others(); after != before {
		t.Errorf("the other accounts now have %s", after)
	}
	if err := p.primary.send("update mysql.user set super_priv = 'Y' where user = 'clerk'"); server.Refusal(err) == 0 {
		t.Errorf("a write to the schema mysql ended with %v", err)
	}
}
