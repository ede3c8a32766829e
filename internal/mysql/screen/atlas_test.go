package screen

import (
	"testing"

	"cellmend/internal/mysql/binlog"
	"cellmend/internal/mysql/server"
)

func TestAChangeHoldsOnlyTheCommandsThatMayDependOnIt(t *testing.T) {
	parts := []server.Part{
		{Kind: server.View, Owner: binlog.Table{Schema: "d", Name: "seen"}, Text: "select * from items"},
		{Kind: server.View, Owner: binlog.Table{Schema: "d", Name: "above"}, Text: "select * from seen"},
		{Kind: server.Cascade, Owner: binlog.Table{Schema: "d", Name: "items"}, Name: "orders"},
		{Kind: server.Trigger, Owner: binlog.Table{Schema: "old", Name: "users"}, Name: "audit", Text: "do 0"},
	}
	for _, c := range []struct {
		schema, statement string
		held, free        []string
	}{
		{"d", "alter table items add w int", []string{"table items", "table above", "delete from orders"}, []string{"table users"}},
		{"d", "alter table notes add foreign key (a) references d.users (id) on delete cascade", []string{"delete from users"}, []string{"table items"}},
		{"d", "drop trigger audit", []string{"delete from users"}, []string{"table items"}},
		{"d", "create table café (id int)", []string{"table café", "table caf\xe9"}, []string{"table items"}},
		{"old", "drop database old", []string{"delete from users"}, []string{"table items"}},
	} {
		s := &Screen{atlas: atlas{known: definitions{}, surveyed: true}}
		for _, part := range parts {
			d := bodyOf(part)
			d.schema = part.Owner.Schema
			s.atlas.known.add(d)
		}
		s.NoteStatement(binlog.GTID{}, binlog.Statement{Schema: c.schema, Text: c.statement, Spelling: binlog.Spelling{Charset: "utf8"}})
		s.atlas.sketch()
		for _, text := range append(c.held, "call p()", "execute s", "show table status", "select * from information_schema.tables") {
			if s.atlas.reachFor(text) != nil {
				t.Errorf("after %s, %s does not wait", c.statement, text)
			}
		}
		for _, text := range append(c.free, "select 1") {
			if s.atlas.reachFor(text) == nil {
				t.Errorf("after %s, %s waits", c.statement, text)
			}
		}
	}
}
