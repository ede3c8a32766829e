package mysql

import (
	"strconv"
	"testing"
)

func TestAFollowerScansATableWithNoKeyOnceForManyRows(t *testing.T) {
	p := newPair(t, func(o *Options) { o.Settings = append(o.Settings, "sql_require_primary_key=0") })
	const size = 10_000
	must(t, p.primary.send("create table k (kind int, day int, note char(40), key (kind))", "set cte_max_recursion_depth = "+strconv.Itoa(size),
		"insert into k with recursive s (n) as (select 1 union all select n + 1 from s where n < @@cte_max_recursion_depth) "+
			"select n % 2, n % 1000, repeat('x', 40) from s"))
	read := func() int {
		p.settle()
		count, err := strconv.Atoi(p.follower.ask("select variable_value from performance_schema.global_status where variable_name = 'Innodb_rows_read'"))
		must(t, err)
		return count
	}
	before := read()
	// Some rows are alike, and the update makes others so.
	must(t, p.primary.send("update k set day = day + 2 where day < 700", "delete from k where day >= 500"))
	if rows := read() - before; rows > 6*size {
		t.Errorf("the follower has read %d rows of a table with %d", rows, size)
	}
	p.expectAlike()
}
