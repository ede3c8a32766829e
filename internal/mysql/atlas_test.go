package mysql

import (
	"fmt"
	"strings"
	"testing"

	"cellmend/internal/mysql/mysqltest"
)

func TestAfterDDLOnlyWhatChangedIsReadAgain(t *testing.T) {
	p := newPair(t, func(o *Options) {
		o.Settings = append(o.Settings,
			"performance_schema_digests_size=1000", "performance_schema_max_digest_length=1024", "performance_schema_max_statement_classes=255")
	})
	const width = 300
	var columns strings.Builder
	for i := range width {
		fmt.Fprintf(&columns, ", c%d date", i)
	}
	const computed = " (id int primary key, q decimal(20, 10) as (id / 3) stored)"
	must(t, p.primary.send("create table wide (id int primary key"+columns.String()+")", "create table kept"+computed))
	p.settle()
	// Each reading of the wide table's definition gives a row for each of its dates.
	count := fmt.Sprintf(`select sum(sum_rows_sent) div %d from performance_schema.events_statements_summary_by_digest
		where digest_text like 'SELECT CAST%%'`, width)
	readings := func(n *node) string { n.ask("table d.wide"); return n.ask(count) }
	// It has had no client, and this session does not go through its port.
	direct, err := p.follower.server().Occasional(nil)
	must(t, err)
	defer direct.Close()
	await(t, "the follower has read the definitions by itself", func() bool {
		read, err := mysqltest.Client{DB: direct}.Ask(t.Context(), count)
		return err == nil && read != "" && read != "0"
	})
	onPrimary, onFollower := readings(p.primary), readings(p.follower)
	// Whether a table computes a quotient shows in whether a session with another precision may read it.
	refuses := func(table string) bool {
		t.Helper()
		err := p.primary.send("set div_precision_increment = 9", "table "+table)
		return strings.Contains(fmt.Sprint(err), "reads div_precision_increment")
	}
	for _, c := range []struct {
		commands []string
		table    string
		refused  bool
	}{
		{[]string{"create database e", "create table e.a" + computed, "create table e.kept (id int primary key, d date)"}, "e.a", true},
		{[]string{"drop database e"}, "e.a", false},
		{[]string{"create database é", "create table é.b" + computed, "do 0", "drop database é; create database é; create table é.c" + computed}, "é.c", true},
		{nil, "é.b", false},
		{[]string{"create table café" + computed}, "café", true},
		{[]string{"rename table café to 表"}, "表", true},
		{[]string{"alter table 表 drop q"}, "表", false},
		{[]string{"set names latin1", "create table `th\xe9`" + computed}, "thé", true},
		{[]string{"set names latin1", "drop table `th\xe9`"}, "thé", false},
		{[]string{"set names latin1", "create table `thé`" + computed}, "`thÃ©`", true},
		{[]string{`create view v as select "a\"b" s, q from kept`}, "v", true},
	} {
		must(t, p.primary.send(c.commands...))
		if refuses(c.table) != c.refused || !refuses("kept") {
			t.Errorf("after %q, %s or another table is judged by an old definition", c.commands, c.table)
		}
		if p.settle(); readings(p.primary) != onPrimary || readings(p.follower) != onFollower {
			t.Fatalf("after %q, every definition was read again", c.commands)
		}
	}
}
