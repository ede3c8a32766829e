package mysql

import (
	"database/sql"
	"errors"
	"fmt"
	"strings"
	"testing"

	"cellmend/api"
)

// quiesce asks as an agent does, until the primary is quiet or refuses.
func (p *pair) quiesce() (err error) {
	p.t.Helper()
	await(p.t, "it is quiet", func() bool {
		var open *api.Transactions
		err = p.primary.try(func() (err error) {
			open, err = p.primary.Quiesce(&api.QuiesceRequest{Term: p.term + 1, WaitMs: 100})
			return err
		})
		return open.GetQuiet() || err != nil
	})
	return err
}

// burn makes some tables whose first numbers are rolled back.
func (n *node) burn(tables int) {
	for i := range tables {
		n.write(fmt.Sprintf("create table d.c%[1]d (id int auto_increment primary key); begin; insert into d.c%[1]d values (); rollback", i))
	}
}

func TestAPlannedMoveHandsOnEveryCounter(t *testing.T) {
	p := newPair(t)
	const tables = 400
	p.primary.burn(tables)
	// No ALTER TABLE gets past a prepared transaction.
	must(t, p.primary.send("create table x like c0; xa start 'x'; insert into x values (); xa end 'x'; xa prepare 'x'", "begin; insert into x values (); rollback"))
	// These two look level to the census, and change before clients are held.
	p.primary.write("create table d.later like d.c0; insert into d.later values (); create table d.anew like d.c0; insert into d.anew values ()")
	r := p.primary.currentRun()
	var h *handing
	p.primary.get(func() { h = r.handingFor(p.term + 1) })
	<-h.prepared
	p.primary.write("truncate d.anew; begin; insert into d.anew values (); insert into d.later values (); rollback")
	p.settle()
	must(t, p.quiesce())
	p.settle()
	p.failOver()
	p.primary.expect(`set information_schema_stats_expiry = 0;
		select auto_increment, count(*) from information_schema.tables where table_schema = 'd' and table_name <> 't' group by 1 order by 1`,
		fmt.Sprintf("2 %d 3 2", tables+1))
	p.primary.expect("table d.x", "")
}

func TestAMoveThatCannotHandOnTheCountersIsGivenUp(t *testing.T) {
	p := newPair(t)
	p.primary.burn(1)
	p.settle()
	p.holding.Store(true)
	if err := p.quiesce(); !strings.Contains(fmt.Sprint(err), "could not be handed on") {
		t.Fatalf("with no write quorum, it ended with %v", err)
	}
	p.holding.Store(false)
	p.primary.write("insert into d.c0 values ()")
	p.primary.expect("table d.c0", "2")
}

func TestACounterIsHandedOnBesideAPreparedTransactionThoughItsTableRefusesDefaults(t *testing.T) {
	p := newPair(t)
	p.primary.write("create table d.x (id int auto_increment primary key, v int not null unique check (v > 0)); insert into d.x (v) values (1)")
	must(t, p.primary.send("xa start 'x'; insert into x (v) values (2); xa end 'x'; xa prepare 'x'", "begin; insert into x (v) values (3); rollback"))
	p.settle()
	must(t, p.quiesce())
	p.settle()
	p.failOver()
	p.primary.write("insert into d.x (v) values (4)")
	p.primary.expect("select * from d.x order by id", "1 1 4 4")
}

func TestAPlannedMoveHandsOnTheCountersOfClosedTables(t *testing.T) {
	p := newPair(t)
	p.primary.write("create table d.c (id int auto_increment primary key); insert into d.c values ()")
	p.primary.burn(1)
	p.primary.write("begin; insert into d.c values (); rollback")
	p.settle()
	// A server that has just started has opened no table. InnoDB has the counters, since it has them in its redo log.
	p.primary.write("insert into d.t values (2, 2)")
	p.primary.meddle("flush local engine logs")
	p.unlink()
	p.primary.halt()
	p.primary.start()
	p.primary.do(p.primary.Yield)
	p.lead()
	p.primary.write("delete from d.t")
	must(t, p.quiesce())
	p.settle()
	p.failOver()
	p.primary.write("insert into d.c values (); insert into d.c0 values ()")
	p.primary.expect("table d.c union all table d.c0", "1 3 2")
}

func TestACensusCountsNoUncommittedRow(t *testing.T) {
	p := newPair(t, func(o *Options) { o.Settings = append(o.Settings, "transaction_isolation=READ-UNCOMMITTED") })
	// The next primary must raise this one by an ALTER TABLE, which would refuse a table with no primary key.
	p.primary.declare("sql_require_primary_key=0")
	must(t, p.primary.send("create table c (id int auto_increment, key (id))", "create trigger r before insert on c for each row do 0"))
	conn, end := p.primary.session()
	defer end()
	runIn(t, conn, "begin", "insert into d.c values ()")
	r := p.primary.currentRun()
	var h *handing
	p.primary.get(func() { h = r.handingFor(p.term + 1) })
	<-h.prepared
	runIn(t, conn, "rollback")
	must(t, p.quiesce())
	p.settle()
	p.failOver()
	p.primary.write("insert into d.c values ()")
	p.primary.expect("table d.c", "2")
}

func TestAMoveIsGivenUpIfAReadOnlyDatabaseHasACounterToHandOn(t *testing.T) {
	p := newPair(t)
	p.primary.burn(1)
	p.primary.write("alter database d read only = 1")
	if err := p.quiesce(); !strings.Contains(fmt.Sprint(err), "`d`.`c0`") {
		t.Fatalf("it ended with %v", err)
	}
	p.primary.write("alter database d read only = 0; alter table d.c0 auto_increment = 1; alter database d read only = 1")
	p.term++ // An agent asks for a later term each time.
	must(t, p.quiesce())
}

func TestAMoveLetsGoWhatFreesTheLocksThatItsTransactionsWaitFor(t *testing.T) {
	for _, c := range []struct{ takes, waits, frees string }{
		{"xa start 'x'; update d.t set v = 5; xa end 'x'; xa prepare 'x'", "update d.t set v = 6", "xa commit 'x'"},
		{"lock tables d.t write", "update d.t set v = 6", "unlock tables"},
		{"do get_lock('l', 0)", "do get_lock('l', 1000)", "select release_lock('l')"},
	} {
		t.Run(c.frees, func(t *testing.T) {
			p := newPair(t)
			owner, endOwner := p.primary.session()
			defer endOwner()
			waiter, endWaiter := p.primary.session()
			defer endWaiter()
			runIn(t, owner, c.takes)
			// The hold is begun by hand, since a move would first wait for a transaction that is open already.
			holder := p.primary.currentRun().service.Moves.Port
			runIn(t, waiter, "begin")
			holder.Hold(true)
			defer holder.Hold(false)
			done := make(chan error, 2)
			for conn, command := range map[*sql.Conn]string{owner: c.frees, waiter: c.waits} {
				go func() {
					_, err := conn.ExecContext(t.Context(), command)
					done <- err
				}()
			}
			await(t, "both are answered", func() bool { return len(holder.Open()) > 0 && len(done) == 2 })
			must(t, errors.Join(<-done, <-done))
		})
	}
}
