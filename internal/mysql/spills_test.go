package mysql

import (
	"fmt"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"

	"cellmend/internal/mysql/home"
	"cellmend/internal/mysql/server"
)

func TestAStatementThatWouldFillTheDiskWithTemporaryFilesFailsAlone(t *testing.T) {
	// The disk has this much room, less the temporary files of the node under test.
	var room atomic.Int64
	var tested atomic.Pointer[run]
	p := newPair(t, func(o *Options) {
		o.Settings = append(o.Settings, "tmp_table_size=1M")
		o.FreeSpace = func(dir string) (uint64, error) {
			r := tested.Load()
			if r == nil || r.e.home.Path() != dir {
				return 1 << 40, nil
			}
			used := int64(r.process.Unnamed())
			spaces, err := filepath.Glob(r.e.home.Path(home.CurrentData, "#innodb_temp", "*"))
			for _, space := range spaces {
				if info, err := os.Stat(space); err == nil {
					used += info.Size()
				}
			}
			return uint64(max(0, room.Load()-used)), err
		}
	})
	p.primary.write("create table d.n (id int primary key); insert into d.n with recursive r (i) as (select 1 union all select i + 1 from r where i < 1000) table r")
	p.settle()
	// The sleeps keep it from taking much of the real disk while the test stands still.
	const pairs = "concat(repeat('x', 400), a.id, ' ', b.id, ' ', c.id, if(rand() < 0.001, sleep(0.01), 0)) v from d.n a, d.n b, d.n c"
	for _, n := range []*node{p.primary, p.follower} {
		r := n.currentRun()
		room.Store(110 << 20)
		tested.Store(r)
		conn, end := n.session()
		defer end()
		do := func(statement string) error { _, err := conn.ExecContext(t.Context(), statement); return err }
		var id int
		must(t, conn.QueryRowContext(t.Context(), "select connection_id()").Scan(&id))
		bystander := n.begin("do sleep(3600)")
		must(t, do("select a.id from d.n a, d.n b where b.id < 50 order by rand()"))
		for _, endless := range []string{
			"select " + pairs + " order by v",
			"select count(*) from (select " + pairs + " limit 999999999) pairs",
		} {
			if err := do(endless); server.Refusal(err) != 1114 {
				t.Fatalf("%s ended with %v", endless, err)
			}
			must(t, do("do 0"))
		}
		// The session keeps its tablespace, which must go once the room is needed.
		room.Store(70 << 20)
		await(t, "the session is ended", func() bool {
			return n.ask(fmt.Sprint("select count(*) from information_schema.processlist where id = ", id)) == "0"
		})
		if len(bystander) > 0 || n.currentRun() != r {
			t.Fatal("another statement was ended")
		}
	}
}
