package mysql

import (
	"testing"

	"cellmend/internal/mysql/server"
)

func TestARowThatIsTooLongForTheBinlogEndsOnlyItsSession(t *testing.T) {
	p := newPair(t)
	p.primary.expect("select @@connection_memory_limit between 1000 << 20 and 1 << 30", "1")
	// A lower limit spares the test a row of 1 GiB.
	p.primary.meddle("set global connection_memory_limit = 8000000")
	must(t, p.primary.send("create table w (id int primary key, a longblob, b longblob)"))
	// Only rows count, so a long statement may still write a short one.
	must(t, p.primary.send("insert into w values (1, repeat('x', 5000000), length('"+string(make([]byte, 10<<20))+"'))"))
	for _, write := range []string{"insert into w values (2, repeat('x', 5000000), repeat('x', 5000000))", "update w set id = 3"} {
		if err := p.primary.send(write); server.Refusal(err) != 4082 {
			t.Errorf("%s ended with %v", write, err)
		}
	}
	p.expectAlike()
	p.primary.expect("select id from d.w", "1")
}
