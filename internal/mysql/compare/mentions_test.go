package compare

import (
	"testing"

	"cellmend/internal/mysql/binlog"
)

func TestNoWayOfWritingAStatementHidesItsTable(t *testing.T) {
	const nothing, definition, rows = "nothing", "definition", "rows"
	for _, c := range []struct{ text, table, want string }{
		{"ALTER TABLE T ADD c int", "t", rows},
		{"/*!50100alter*//*!50100table*//*!50100t*/force", "t", rows},
		{"/* create table */ alter table \"a b\" force", "a b", rows},
		{"create unique index i on`a``b`(c)", "a`b", rows},
		{"optimize tables a,`2024`", "2024", rows},
		{"alter table gr\xf6\xdfe force", "größe", rows},
		{"alter table t auto_increment = 5, add n serial", "t", rows},
		{"alter table `d`.`t` auto_increment = 5, algorithm = inplace", "t", definition},
		{"/*!40000 ALTER TABLE `t` ENABLE KEYS */", "t", definition},
		{"alter table c add foreign key (p) references t (id)", "t", definition},
		{"create table n (t int, index (t))", "t", definition},
		{"rename table s to t", "t", definition},
		{"alter table other force", "t", nothing},
		{"grant select on t to u", "t", nothing},
	} {
		said, table, got := newMentions(), binlog.Table{Schema: "d", Name: c.table}, nothing
		if said.add(binlog.Statement{Schema: "d", Text: c.text}, false); said.computed.names(table) {
			got = rows
		} else if said.defined.names(table) {
			got = definition
		}
		if got != c.want {
			t.Errorf("%s has %s of %s compared, want %s", c.text, got, c.table, c.want)
		}
	}
}
