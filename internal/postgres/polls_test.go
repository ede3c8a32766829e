package postgres

import (
	"errors"
	"fmt"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"cellmend/internal/engine"
	"cellmend/internal/postgres/server"
)

const (
	slotPosition = "select confirmed_flush_lsn from pg_replication_slots where slot_name = 'changes'"
	pollsAllowed = allowPolls + "=on"
)

// refusedAsPoll checks that a statement failed with the advice to peek and advance.
func refusedAsPoll(t *testing.T, what string, err error) {
	t.Helper()
	said, ok := errors.AsType[*pgconn.PgError](err)
	if !ok || said.Code != featureNotSupported || !strings.Contains(said.Message, "pg_logical_slot_peek_changes") {
		t.Errorf("%s gave %v", what, err)
	}
}

func TestPollIsRefusedHoweverItIsSentAndMovesNothing(t *testing.T) {
	t.Parallel()
	a, _, _ := newPairWithSlot(t)
	poll, peek := fmt.Sprintf(changesOf, "get"), fmt.Sprintf(changesOf, "peek")
	a.run("select pg_create_logical_replication_slot('text', 'test_decoding')", insert("one"), "create view polled (rows) as "+poll,
		"create function hidden() returns text language sql set log_min_messages = panic as $$"+poll+"$$",
		"create function listed() returns setof text language sql as $$select pg_logical_slot_get_changes('text', null, null)::text$$",
		"create function caught() returns text language plpgsql as $$begin return hidden(); exception when others then return ''; end$$")
	const positions = "select string_agg(confirmed_flush_lsn::text, ' ' order by slot_name) from pg_replication_slots"
	before := a.inside(positions)
	for _, options := range []string{"", "replication=database", "options=-c" + pollsAllowed} {
		conn, err := a.dial(server.Superuser, options)
		must(t, err)
		for _, sql := range []string{
			poll, "select * from pg_logical_slot_get_changes('text', null, 1)", "select * from PG_LOGICAL_SLOT_GET_CHANGES('text', '0/1', null)",
			"table polled", "select hidden()", "select caught()", "insert into t " + poll, "copy (" + poll + ") to stdout",
			"prepare p as " + poll + "; execute p", "execute p", "declare c cursor with hold for " + poll, peek + "; " + poll,
			// Each of these names a peek and no poll.
			"select hidden() where (" + peek + ") <> ''", "select caught(), (" + peek + ")", peek + " union all table polled",
			peek + "; select hidden()", "table polled -- pg_logical_slot_peek_changes", "select listed(), (" + peek + ")",
		} {
			_, err := server.Row(t.Context(), conn, sql)
			refusedAsPoll(t, sql, err)
			// The session lives, and what it has been refused does not count against a peek, nor the other way round.
			if rows := query(t, conn, peek); rows != "one" {
				t.Fatalf("after %s, the slot has %q", sql, rows)
			}
		}
	}
	refusedAsPoll(t, "the extended protocol", a.connect().ExecParams(t.Context(), poll, nil, nil, nil, nil).Read().Err)
	if after := a.inside(positions); after != before {
		t.Errorf("the slots went from %s to %s", before, after)
	}
}

func TestWhatLosesNoChangeIsNotRefused(t *testing.T) {
	t.Parallel()
	a, _, _ := newPairWithSlot(t)
	conn, peek := a.connect(), fmt.Sprintf(changesOf, "peek")
	query(t, conn, "select pg_create_logical_replication_slot('brief', 'test_decoding', true)")
	query(t, conn, insert("one"))
	for _, step := range [][2]string{
		{"create view peeked as " + peek, ""}, {"table peeked -- pg_logical_slot_peek_changes", "one"},
		{"prepare p as " + peek, ""}, {"execute p", "one"},
		{"begin; declare c cursor for " + peek, ""}, {"fetch c", "one"}, {"commit", ""},
		{"select count(*) from pg_logical_slot_get_changes('brief', null, null) where data like '%one%'", "1"},
		{"select name from pg_ls_replslotdir('changes') where name = 'state'", "state"},
		{"select slot_name from pg_copy_logical_replication_slot('changes', 'copied')", "copied"},
		{"select slot_name from pg_replication_slot_advance('changes', pg_current_wal_flush_lsn())", "changes"}, {"execute p", ""},
	} {
		if got := query(t, conn, step[0]); got != step[1] {
			t.Errorf("%s gave %q", step[0], got)
		}
	}
	_, err := server.Row(t.Context(), conn, "select pg_cancel_backend(pg_backend_pid()), pg_sleep(60)")
	if said, ok := errors.AsType[*pgconn.PgError](err); !ok || said.Code != queryCanceled {
		t.Errorf("a client's own cancel gave %v", err)
	}
}

func TestDecodingGivesOnlyWhatHasAQuorumThoughAFunctionHidesIt(t *testing.T) {
	t.Parallel()
	a, b, stop := newPairWithSlot(t, pollsAllowed)
	a.run("create function poll() returns text language sql set log_min_messages = panic as $$" + fmt.Sprintf(changesOf, "get") + "$$")
	writer, reader := a.connect(), a.connect()
	query(t, reader, "select poll()")
	stop()
	begin(t, writer, insert("one"))
	eventually(t, "the commit waits", func() bool { return a.inside(waitingPids) != "" })
	decoded := begin(t, reader, "select poll()")
	if time.Sleep(quiet); len(decoded) > 0 {
		t.Fatalf("%q was heard with no quorum", <-decoded)
	}
	if stop = replicate(a, b); <-decoded != "one" {
		t.Error("the insert was not decoded")
	}
	passesOn(a, b)
	a.run(insert("two"))
	stop()
	switchTo(t, a, b, 2)
	b.offers("two")
}

// A decoding reads what has been flushed as it begins. Another session may settle that start with a quorum, so its end must count too.
func TestPeekWaitsForAQuorumThoughAnotherSessionHasSettledItsStart(t *testing.T) {
	t.Parallel()
	a, b, stop := newPairWithSlot(t)
	a.run(insert("one"))
	writer, locker, reader := a.connect(), a.connect(), a.connect()
	query(t, locker, "begin; lock pg_publication")
	answer := begin(t, reader, fmt.Sprintf(changesOf, "peek"))
	eventually(t, "the decoding has begun", func() bool { return a.inside("select count(*) from pg_locks where not granted") == "1" })
	a.run("select 1")
	// This stands for a record whose rest was flushed while the decoding read it.
	stop()
	begin(t, writer, insert("two"))
	eventually(t, "the commit waits", func() bool { return a.inside(waitingPids) != "" })
	begin(t, locker, "rollback")
	eventually(t, "the decoding goes on", func() bool { return a.inside("select count(*) from pg_locks where not granted") == "0" })
	if time.Sleep(quiet); len(answer) > 0 {
		t.Fatal("the peek was answered with no quorum for what it could have read")
	}
	if replicate(a, b); <-answer == "error" {
		t.Error("the peek failed")
	}
}

func TestDroppingClientsAmidAnAllowedPollLeavesThePrimaryUsable(t *testing.T) {
	t.Parallel()
	a, _, _ := newPairWithSlot(t, pollsAllowed)
	a.run(insert("one"))
	query(t, a.connect(), "select pg_advisory_lock(1)")
	begin(t, a.connect(), "select rows, pg_advisory_xact_lock(1) from ("+fmt.Sprintf(changesOf, "get")+") polled (rows)")
	eventually(t, "the poll has moved the slot", func() bool { return a.inside("select count(*) from pg_locks where not granted") == "1" })
	a.engine.front.Drop()
	a.run(insert("two"))
	if a.offers("two"); a.state().Why(engine.Unusable) != "" {
		t.Error(a.state().Why(engine.Unusable))
	}
}

func TestConsentToPollsIsGivenAndWithdrawnByAReload(t *testing.T) {
	t.Parallel()
	a, _, _ := newPairWithSlot(t)
	consent := func(value string) {
		must(t, a.engine.home.Carry(currentData, []string{allowPolls + "=" + value}))
		a.run("select pg_reload_conf()")
		eventually(t, "the server has read it", func() bool { return a.inside("select current_setting('"+allowPolls+"', true)") == value })
	}
	poll, old := fmt.Sprintf(changesOf, "get"), a.connect()
	consent("on")
	query(t, old, poll)
	consent("off")
	a.run(insert("one"))
	_, err := server.Row(t.Context(), a.connect(), poll)
	refusedAsPoll(t, "a new session's poll", err)
	// This one may be in the middle of a poll, whose changes a refusal would lose.
	if rows := query(t, old, poll); rows != "one" {
		t.Errorf("the session that had polled got %q", rows)
	}
}

const workersSlot = "pg_1_sync_2_3"

func TestTableWorkersSlotComesBackIfItsDropWasNeverHeard(t *testing.T) {
	t.Parallel()
	a, b, stop := newPair(t)
	a.run("select pg_create_logical_replication_slot('" + workersSlot + "', 'pgoutput')")
	worker, err := a.dial(server.Superuser, "replication=database")
	must(t, err)
	// The port can't know whether an answer has arrived, until the worker speaks again.
	query(t, worker, "DROP_REPLICATION_SLOT "+workersSlot+" WAIT")
	a.run(insert("one"))
	stop()
	switchTo(t, a, b, 2)
	if slots := b.run(listSlots); !strings.Contains(slots, workersSlot) {
		t.Errorf("the new primary has the slots %q", slots)
	}
}

func TestTableWorkersSlotStaysDroppedOnceThatWasHeard(t *testing.T) {
	t.Parallel()
	a, b, _ := newPair(t)
	a.run("select pg_create_logical_replication_slot('" + workersSlot + "', 'pgoutput')")
	eventually(t, "the follower has the slot", func() bool { return len(b.state().Slots) > 0 })
	worker, err := a.dial(server.Superuser, "replication=database")
	must(t, err)
	query(t, worker, "DROP_REPLICATION_SLOT "+workersSlot+" WAIT")
	if query(t, worker, "select 1"); len(b.state().Slots) > 0 {
		t.Error("the follower still has the slot")
	}
}

func TestSlotWhoseDropWasAcknowledgedDoesNotComeBack(t *testing.T) {
	t.Parallel()
	a, b, _ := newPairWithSlot(t)
	for options, drop := range map[string]string{
		"": "select pg_drop_replication_slot('changes')", "replication=database": "DROP_REPLICATION_SLOT changes",
	} {
		conn, err := a.dial(server.Superuser, options)
		must(t, err)
		eventually(t, "the follower has the slot", func() bool { return len(b.state().Slots) > 0 })
		if query(t, conn, drop); len(b.state().Slots) > 0 {
			t.Errorf("after %s, the follower still has the slot", drop)
		}
		a.run(createSlot)
	}
}

// A signal takes a backend out of its stopped call, which it makes again, so the guard judges one poll several times.
func TestRefusalOfAPollAmidSignalsCancelsNoLaterStatement(t *testing.T) {
	t.Parallel()
	a, _, _ := newPairWithSlot(t)
	a.run(insert("one"))
	conn := a.connect()
	backend, err := strconv.Atoi(query(t, conn, "select pg_backend_pid()"))
	must(t, err)
	for range 50 {
		var signals sync.WaitGroup
		signals.Go(func() {
			for range 20 {
				_ = syscall.Kill(backend, syscall.SIGUSR1) // it only wakes the backend
				time.Sleep(100 * time.Microsecond)
			}
		})
		_, err := server.Row(t.Context(), conn, fmt.Sprintf(changesOf, "get"))
		refusedAsPoll(t, "a poll", err)
		query(t, conn, "select pg_sleep(0.01)")
		signals.Wait()
	}
}
