package mysql

import (
	"fmt"
	"strings"
	"testing"
	"time"
)

func TestAStaleFollowerLetsATransactionFinishAndBeginsNone(t *testing.T) {
	p := newPair(t, func(o *Options) { o.MaxStaleness = 2 * time.Second })
	p.primary.write("create procedure d.again() begin commit; start transaction; table d.t; end")
	p.settle()
	within := []string{"table d.t", "savepoint s", "set names utf8mb4", "rollback to savepoint s"}
	sessions := map[string]func(string) error{}
	lasts := []string{"commit", "commit and chain", "begin", "commit; begin", "call d.again()"}
	for _, last := range lasts {
		conn, end := p.follower.session()
		defer end()
		runIn(t, conn, "start transaction with consistent snapshot")
		sessions[last] = func(command string) error { _, err := conn.ExecContext(t.Context(), command); return err }
	}
	p.follower.meddle("stop replica sql_thread")
	p.primary.write("insert into d.t values (2, 2)")
	await(t, "the follower knows of the commit", func() bool { return p.follower.committed.Load() == p.primary.State().End.Index })
	stale := func(err error) bool { return strings.Contains(fmt.Sprint(err), "--max-staleness") }
	for last, send := range sessions {
		for _, command := range within {
			must(t, send(command))
		}
		if err := send(last); last == "commit" && (err != nil || !stale(send("table d.t"))) || last != "commit" && !stale(err) {
			t.Errorf("%s ended with %v", last, err)
		}
	}
	// A gateway goes by the greeting.
	if _, err := p.follower.admin.Driver().Open("admin@tcp(" + p.follower.addr + ")/"); !stale(err) {
		t.Errorf("a login ended with %v", err)
	}
}

func TestNoIdleReaderKeepsAFollowerStale(t *testing.T) {
	p := newPair(t, func(o *Options) { o.MaxStaleness = 100 * time.Millisecond })
	for read, write := range map[string]string{
		"begin; table d.t":                   "alter table d.t add w int",
		"lock tables d.t read":               "update d.t set v = v + 1",
		"begin; select * from d.t for share": "update d.t set v = v + 1",
	} {
		conn, end := p.follower.session()
		runIn(t, conn, read)
		p.primary.write(write)
		p.settle()
		end()
	}
	p.follower.expect("select v from d.t", "3")
}
