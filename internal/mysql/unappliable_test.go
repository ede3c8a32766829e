package mysql

import (
	"os"
	"testing"

	"cellmend/internal/engine"
	"cellmend/internal/mysql/home"
)

// lax is a statement that a server takes only after laxen.
const lax = "create table d.lax (id int primary key) key_block_size = 3"

// laxen gives the primary's present server a setting that no applier has, and of which the screen can't know.
func (p *pair) laxen() {
	p.primary.meddle("set global innodb_strict_mode = 0")
	await(p.t, "it has stored that it leads", func() bool { _, err := os.Stat(p.primary.home.Path(home.Author)); return err == nil })
}

// repairUntilDamaged does what an agent would about an applier that fails.
func (n *node) repairUntilDamaged() {
	n.t.Helper()
	await(n.t, "it counts as damaged", func() bool { n.repair(); return n.State().Why(engine.Damaged) != "" })
}

// restartPrimary kills it, and has it lead again.
func (p *pair) restartPrimary() {
	p.unlink()
	p.primary.halt()
	p.primary.start()
	p.lead()
}

func TestAStatementThatNoServerCanApplyDoesNotEndTheShard(t *testing.T) {
	p := newPair(t)
	p.laxen()
	p.hold(lax)
	p.restartPrimary()
	p.primary.write("insert into d.t values (2, 2)")
	p.primary.expect("show tables from d", "t")
	p.follower.repairUntilDamaged()
	p.reseed("at each start")
	p.primary.expect(rows, "1 2")
}

func TestSuchAStatementIsKeptOnceItIsAcknowledged(t *testing.T) {
	p := newPair(t)
	p.laxen()
	// By itself the server syncs a change of its dictionary, but would write one of accounts only much later.
	p.primary.meddle("set global innodb_flush_log_at_trx_commit = 0, global innodb_flush_log_at_timeout = 2700")
	must(t, p.primary.send(lax, "create user u"))
	p.unlink()
	p.primary.halt()
	p.primary.start()
	if p.primary.currentRun(); p.primary.State().Applied != p.primary.State().End.Index {
		t.Fatalf("the server's own files lack a statement that was acknowledged: %+v", p.primary.State())
	}
	p.lead()
	p.primary.expect("show tables from d", "lax t")
}

func TestAnAuthorWhoseStatementAnotherHasAppliedIsDamaged(t *testing.T) {
	parallel(t)
	laxer := func(o *Options) { o.Settings = append(o.Settings, "innodb_strict_mode=0") }
	p := pairOf(seededNode(t, t.TempDir()), seededNode(t, t.TempDir(), laxer))
	p.laxen()
	p.hold(lax)
	p.failOver()
	p.primary.write("insert into d.lax values (1)")
	await(t, "the author has that write", func() bool { return p.follower.State().End == p.primary.State().End })
	p.follower.repairUntilDamaged()
}

func TestAWaiverPassesOverRowsThatNoServerCanApply(t *testing.T) {
	p := newPair(t, claiming)
	// The primary brings back a row that the trigger's cascade has deleted.
	p.primary.write(family + "; create trigger d.orphan before update on d.c for each row delete from d.t where id = old.t")
	p.awaitClaims()
	p.primary.write("update d.c set t = 2 where id = 1; insert into d.t values (5, 5)")
	p.follower.repairUntilDamaged()
	p.follower.do(p.follower.AcceptDamage)
	p.primary.meddle("flush local engine logs")
	p.failOver()
	p.primary.expect(rows, "1 2 3 4 5")

	// The old primary has the transaction, and so must not lead again.
	p.follower.awaitCondition(engine.Damaged, "differ from the primary's")
}

func TestRowsThatNoServerCanApplyNeedNoWaiverIfNoClientHasHeardOfThem(t *testing.T) {
	p := newPair(t)
	p.laxen()
	p.primary.write(family + "; create trigger d.orphan before update on d.c for each row delete from d.t where id = old.t")
	p.settle()
	p.hold("update d.c set t = 2 where id = 1")
	p.restartPrimary()
	p.primary.expect(rows, "1 2 3 4")

	p.primary.meddle("set global innodb_flush_log_at_trx_commit = 0, global innodb_flush_log_at_timeout = 2700")
	p.primary.write("update d.c set t = 2 where id = 1")
	p.restartPrimary()
	p.primary.expect(rows, "2 3 4")
}
