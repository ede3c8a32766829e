package mysql

import (
	"errors"
	"slices"
	"strings"
	"syscall"
	"testing"

	"cellmend/internal/engine"
)

// These tests try each way in which a commit might stop waiting for its write quorum.

func TestATerminatedServerAcknowledgesNothing(t *testing.T) {
	p := newPair(t)
	before := p.primary.State().End.Index
	write := p.hold("insert into d.t values (2, 2)")
	must(t, syscall.Kill(p.primary.server().PID(), syscall.SIGTERM))
	if <-write == nil {
		t.Fatal("a write with no quorum was acknowledged")
	}
	p.primary.awaitCondition(engine.Unusable, "server")

	// The server may have committed the write. If that is then lost, only a copy can bring the replica back.
	p.unlink()
	old := p.primary
	old.do(old.Yield)
	old.server()
	p.follower.do(func() error { return p.follower.Cut(before) })
	if err := old.try(func() error { return old.Cut(before) }); errors.Is(err, engine.ErrNeedsCopy) {
		old.copyFrom(p.follower)
	} else {
		must(t, err)
	}
	p.primary, p.follower = p.follower, old
	p.lead()
	p.settle()
	old.expect(rows, "1")
}

func TestAnswersAreHeldWhileSemiSyncIsOff(t *testing.T) {
	p := newPair(t)
	first := p.hold("insert into d.t values (2, 2)")
	p.primary.meddle("set global rpl_semi_sync_source_enabled = 0")
	await(t, "the setting is reported", func() bool {
		return slices.Contains(p.primary.State().Settings.GetDrifted(), "rpl_semi_sync_source_enabled")
	})
	p.primary.meddle("do (select count(*) from d.t for share)") // This waits until the server has committed.
	second, read := p.primary.begin("insert into d.t values (3, 3)"), p.primary.begin(rows)
	unanswered(t, first, second, read)

	p.holding.Store(false)
	must(t, errors.Join(<-first, <-second, <-read))
	p.primary.repair()
	third := p.hold("insert into d.t values (4, 4)")
	p.primary.expect(rows, "1 2 3")
	p.holding.Store(false)
	must(t, <-third)
}

func TestNothingElseEndsTheWait(t *testing.T) {
	p := newPair(t)
	write := p.hold("insert into d.t values (2, 2)")
	thread := func(where string) (id string) {
		await(t, "a thread has "+where, func() bool {
			id = p.primary.ask("select max(id) from information_schema.processlist where " + where)
			return id != ""
		})
		return id
	}
	p.primary.write("kill query " + thread("state like '%semi-sync ACK%'"))
	// Opening a dump acknowledges all before it, so the new one must begin before the write.
	dump := thread("command = 'Binlog Dump'")
	p.primary.meddle("kill " + dump)
	thread("command = 'Binlog Dump' and id > " + dump)
	unanswered(t, write)
	p.primary.expect(rows, "1")

	p.holding.Store(false)
	t.Log("the killed statement ended with", <-write)
	p.primary.write("insert into d.t values (3, 3)")
	p.settle()
	p.follower.expect(rows, "1 2 3")
}

func TestADeposedPrimaryAnswersNothingThatCounts(t *testing.T) {
	p := newPair(t)
	p.primary.deposed.Store(true)
	var requests []<-chan error
	// None of these reaches the binlog.
	writes := []string{
		"update d.t set v = 1", "delete from d.t where id = 2", "replace into d.t values (1, 1)",
		"insert into d.t values (1, 1) on duplicate key update v = 1", "select 1; delete from d.t where id = 2",
	}
	for _, statement := range append(writes, rows) {
		requests = append(requests, p.primary.begin(statement))
	}
	unanswered(t, requests...)

	transaction, err := p.primary.admin.BeginTx(t.Context(), nil)
	must(t, err)
	// A write within a transaction commits nothing, but its count of rows is a read.
	counted := make(chan error, 1)
	go func() {
		_, err := transaction.ExecContext(t.Context(), "insert into d.t values (5, 5)")
		counted <- err
	}()
	unanswered(t, counted)

	// With reads on the lease, only the reads are answered.
	p.primary.onLease.Store(true)
	must(t, <-counted)
	must(t, <-requests[len(writes)])
	unanswered(t, requests[:len(writes)]...)

	p.primary.deposed.Store(false)
	must(t, transaction.Commit())
	for _, request := range requests[:len(writes)] {
		must(t, <-request)
	}
}

func TestClientsWaitThroughATermThatKeepsThePrimary(t *testing.T) {
	p := newPair(t)
	process, write := p.primary.server(), p.hold("insert into d.t values (2, 2)")
	p.unlink()
	p.primary.do(p.primary.Suspend)
	unanswered(t, write)
	p.lead()
	must(t, <-write)
	p.primary.write("insert into d.t values (3, 3)")
	if p.primary.server() != process {
		t.Fatal("the server was restarted")
	}
	p.settle()
	p.failOver()
	p.settle()
	p.follower.expect(rows, "1 2 3")
}

func TestAPrimaryWithNoQuorumGivesACopy(t *testing.T) {
	p := newPair(t)
	write := p.hold("insert into d.t values (2, 2)")
	p.unlink()
	p.follower.halt()
	p.follower = newNode(t, t.TempDir())
	p.follower.copyFrom(p.primary)
	p.link()
	defer p.unlink()
	must(t, <-write)
	p.settle()
	p.follower.expect(rows, "1 2")
}

func TestAForeignGTIDIsNeverAcknowledged(t *testing.T) {
	t.Parallel()
	for name, next := range map[string]string{"tagged": "AUTOMATIC:tag", "another's": "00000000-0000-0000-0000-000000000009:1"} {
		t.Run(name, func(t *testing.T) {
			p := newPair(t)
			p.primary.meddle("create procedure d.p() begin set sql_log_bin = 1; set gtid_next = '" + next + "'; insert into d.t values (2, 2); end")
			err := p.primary.server().Exec(t.Context(), "call d.p()")
			if err == nil || !strings.Contains(err.Error(), "invalid connection") {
				t.Fatalf("the write ended with %v", err)
			}
			p.primary.awaitCondition(engine.Unusable, "can't be replicated")
			p.failOver()
			p.settle()
			p.follower.expect(rows, "1")
		})
	}
}
