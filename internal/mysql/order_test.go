package mysql

import (
	"fmt"
	"strings"
	"testing"
)

func fourAppliers(o *Options) { o.Settings = append(o.Settings, "replica_parallel_workers=4") }

// restart kills the follower, and starts it again.
func (p *pair) restart() {
	p.unlink()
	p.follower.server().Kill()
	p.follower.halt()
	p.follower.start()
	p.link()
}

func TestNoStatementPassesOneThatAFollowerHasYetToApply(t *testing.T) {
	p := newPair(t, fourAppliers)
	p.primary.write(`create table d.staging (id int primary key); insert into d.staging values (1);
		create table d.events (id int primary key) partition by hash (id) partitions 2`)
	p.settle()
	report, end := p.follower.session()
	defer end()
	_, err := report.ExecContext(t.Context(), "begin; select * from d.staging")
	must(t, err)

	// Both wait for their commits at once, so the primary marks them as fit to be applied side by side.
	writes := []<-chan error{p.hold("truncate d.staging")}
	before := p.primary.State().End
	writes = append(writes, p.primary.begin("alter table d.events optimize partition p0"))
	await(t, "the second is in the log", func() bool { return p.primary.State().End != before })
	p.holding.Store(false)
	for _, write := range writes {
		must(t, <-write)
	}
	await(t, "the report holds the follower up", func() bool { return p.follower.State().ApplyWaits })
	p.follower.meddle("flush local engine logs")
	p.restart()
	p.expectAlike()
}

func TestAnXIDThatIsUsedAgainStopsNoApplier(t *testing.T) {
	p := newPair(t, fourAppliers)
	process := p.follower.server()
	var all strings.Builder
	for id := 2; id < 200; id++ {
		fmt.Fprintf(&all, "xa start 'x'; insert into d.t values (%d, 0); xa end 'x'; xa commit 'x' one phase;", id)
	}
	p.primary.write(all.String())
	if p.expectAlike(); p.follower.server() != process {
		t.Fatal("the follower's server was started again")
	}
}

func TestAnXAStepThatALaterCommitHasPassedIsApplied(t *testing.T) {
	p := newPair(t)
	for _, step := range []string{"xa start 'x', 'b', 7; insert into d.t values (2, 2); xa end 'x', 'b', 7; xa prepare 'x', 'b', 7", "xa commit 'x', 'b', 7"} {
		p.follower.meddle("stop replica")
		p.primary.write(step + "; drop table if exists d.none")
		log := p.primary.currentLog().State()
		await(t, "the follower has the log", func() bool { return p.follower.State().Durable == log.End })
		p.follower.meddle(fmt.Sprintf("set global gtid_purged = '+%s'", log.GTIDAt(log.End.Index)), "flush local engine logs")
		p.restart()
		p.expectAlike()
	}
	p.follower.expect(rows, "1 2")
}
