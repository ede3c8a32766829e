package postgres

import (
	"errors"
	"io"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"
)

// sendScript sends a step's messages in one write. Those are parted by commas, and each is its letter and any name or text.
// It returns how many ReadyForQuery messages they ask for.
func sendScript(t *testing.T, conn *pgconn.PgConn, step string) (readies int) {
	for message := range strings.SplitSeq(step, ", ") {
		rest, send := strings.TrimSpace(message[1:]), conn.Frontend().Send
		switch message[0] {
		case 'Q':
			send(&pgproto3.Query{String: rest})
			readies++
		case 'P':
			name, text, _ := strings.Cut(rest, ": ")
			send(&pgproto3.Parse{Name: name, Query: text})
		case 'B':
			send(&pgproto3.Bind{PreparedStatement: rest})
			send(&pgproto3.Execute{})
		case 'D':
			send(&pgproto3.Describe{ObjectType: 'S', Name: rest})
		case 'X':
			send(&pgproto3.Terminate{})
		case 'S':
			send(&pgproto3.Sync{})
			readies++
		}
	}
	must(t, conn.Frontend().Flush())
	return readies
}

// hearScript returns the first value of each row, the code of each error, and "none" for a description with no rows.
func hearScript(t *testing.T, conn *pgconn.PgConn, readies int) (_ string, idle bool) {
	must(t, conn.Conn().SetDeadline(time.Now().Add(patience)))
	var heard []string
	for readies > 0 {
		message, err := conn.Frontend().Receive()
		if err != nil {
			return strings.Join(append(heard, "closed"), " "), false
		}
		switch m := message.(type) {
		case *pgproto3.DataRow:
			heard = append(heard, string(m.Values[0]))
		case *pgproto3.ErrorResponse:
			heard = append(heard, m.Code)
		case *pgproto3.NoData:
			heard = append(heard, "none")
		case *pgproto3.ReadyForQuery:
			readies, idle = readies-1, m.TxStatus == 'I'
		}
	}
	return strings.Join(heard, " "), idle
}

// Another session has the only backend between any two steps that are outside a transaction.
func TestAPooledSessionGetsAPlainServersAnswerOrARefusal(t *testing.T) {
	t.Parallel()
	a, _, admin, _ := newPooledPair(t)
	query(t, admin, `create table audit (who text default current_setting('application_name')); grant all on audit to app;
		create sequence loose; grant all on loose to app`)
	const fail = "P begin: begin, P fail: select 1 / 0, S|B begin, B fail, S => 22012|"
	const date = "P p: select extract(epoch from timestamptz '1970-01-01')::int, S"
	const dated = "Q set time zone 0|" + date + "|"
	for name, steps := range map[string]string{
		"a reset amid a pipeline":            "P : begin, B, Q reset all|Q show application_name => mine",
		"a read in the Query that resets":    "Q reset all; show application_name => 0A000 closed",
		"a default in the batch that resets": "P : discard all, B, P : insert into audit default values, B, S => 0A000|Q select count(*) from audit => 0",
		"a reset and a new name":             "Q reset all; set application_name = other|Q reset role; show application_name => other",
		"a faulty Bind after a failure":      "P p: select $1::int, P : select $2::int + $1::int, S|" + fail + "B p, S, B, S => 08P01 08P01",
		"a Describe after a failure":         "P p: set work_mem = 99, P q: select 7, P : listen a, S|" + fail + "D p, S, D, S, D q, S => none none 25P02",
		"a PREPARE after a failure":          "P p: prepare x as select 1, P q: commit prepared 'x', S|" + fail + "D p, S, D q, S => none none",
		"a statement after a rollback":       "P p: select 7, P undo: rollback, S|" + fail + "B p, S, B undo, B p, S => 25P02 7",
		"a statement whose table has gone":   "Q create table gone ()|P p: table gone, S|Q drop table gone|Q begin|Q execute p => 42P01|Q select 1 => 25P02",
		"a list in a failed transaction": "P a: select 6, P q: select 7, S|" + fail + "B a, S, B q, S => 25P02 25P02|" +
			"Q table pg_prepared_statements => 25P02|Q rollback|B q, S => 7",
		"other clients' counts":          "Q select seq_scan from pg_stat_xact_user_tables => 0A000",
		"a draw whose loss is caught":    "Q select nextval('loose') => 1|Q do $$ begin perform currval('loose'); exception when others then end $$ => 0A000",
		"a date and a new zone":          dated + "Q set time zone 5|B p, S => 0|Q select extract(timezone from now()) => 18000|Q reset all|B p, S => 0",
		"a date and a passing zone":      dated + "Q begin; set local time zone 5|B p, S => 0|Q select extract(timezone from now()) => 18000|Q commit|B p, S => 0",
		"a date and a zone in one batch": dated + "P : set time zone 5, B, B p, P : select extract(timezone from now()), B, S => 0 18000|B p, S => 0",
		"a date that a Query names":      dated + "Q set time zone 5|Q execute p => 0|Q select count(*) from pg_prepared_statements => 1",
		"a date from a passing zone":     "Q begin; set local time zone 5|" + date + "|Q commit|B p, S => -18000",
		"a date behind its zone":         "P : set time zone 5, B, " + date + "|Q set time zone 6|B p, S => -18000",
		"a date and a new style":         "Q set datestyle = mdy|P p: select extract(day from date '1/2/2003'), S|Q set datestyle = dmy|B p, S => 2",
		"a BEGIN that is refused":        "Q begin; table pg_stat_xact_user_tables, Q insert into t values ('alone') => 0A000 closed",
		"a BEGIN that is lost": "Q create table lost ()|P p: table lost, S|Q drop table lost|" +
			"Q begin; execute p, Q insert into t values ('alone') => 42P01 closed",
		"a FETCH from another cursor": "Q begin; declare c cursor for select 1|P p: fetch c, S|Q commit|Q begin; declare c cursor for select 'a'|B p, S => a",
		"the time with a blank":       "P p: select now() = ' now', S|B p, S => f",
		"the time in a statement":     "P p: select now() = 'now', S|B p, S => f",
	} {
		conn, other := a.pooled("application_name=mine"), a.pooled("")
		for step := range strings.SplitSeq(steps, "|") {
			messages, want, _ := strings.Cut(step, " => ")
			got, idle := hearScript(t, conn, sendScript(t, conn, messages))
			if got != want {
				t.Errorf("with %s, %q gave %q", name, step, got)
			}
			if idle {
				query(t, other, "select 1")
			}
		}
		must(t, conn.Close(t.Context()))
	}
}

// JDBC can send a BEGIN as a request of its own, with the transaction's first statement right behind it.
func TestNothingRunsBehindAPooledRequestThatWasCancelledAsItWaited(t *testing.T) {
	t.Parallel()
	a, _, admin, _ := newPooledPair(t)
	for _, c := range []struct{ messages, want string }{
		{"Q begin, P : insert into t values ('alone'), B, S", "57014 closed"},
		{"Q set role other, Q insert into t values ('as app')", "57014 closed"},
		{"Q select set_config('ro' || 'le','other',false), Q insert into t values ('as app')", "57014 closed"},
		{"P : select 1, S, B, S", "57014 closed"},
	} {
		conn, holder := a.pooled(""), a.pooled("")
		hearScript(t, conn, sendScript(t, conn, "P : insert into t values ('stale'), S"))
		query(t, holder, "begin")
		readies := sendScript(t, conn, c.messages)
		eventually(t, "it waits", func() bool { return a.poolStats().Waiting == 1 })
		must(t, conn.CancelRequest(t.Context()))
		query(t, holder, "commit")
		got, _ := hearScript(t, conn, readies)
		if got += query(t, admin, listRows); got != c.want {
			t.Errorf("%q gave %q", c.messages, got)
		}
	}
}

func TestAPooledSessionEndsAtItsTerminateWithEveryAnswer(t *testing.T) {
	t.Parallel()
	a, _, _, _ := newPooledPair(t)
	for _, sql := range []string{"select 'row' from pg_sleep(0.1)", "insert into t values ('row') returning v", "set work_mem = 99; select 'row'"} {
		conn := a.pooled("")
		got, idle := hearScript(t, conn, sendScript(t, conn, "Q "+sql+", X"))
		if _, err := conn.Frontend().Receive(); got != "row" || !idle || !errors.Is(err, io.ErrUnexpectedEOF) {
			t.Errorf("%q gave %q, and then %v", sql, got, err)
		}
	}
}

// asyncpg prepares so.
func TestAClientThatRestsAfterAFlushNeedsNoBackend(t *testing.T) {
	t.Parallel()
	a, _, _, _ := newPooledPair(t, "cellmend.pool_wait=20s")
	conn, other := a.pooled(""), a.pooled("")
	for _, name := range []string{"p", ""} {
		sendUntil[*pgproto3.RowDescription](t, conn, &pgproto3.Parse{Name: name, Query: "select 7"}, &pgproto3.Describe{ObjectType: 'S', Name: name}, &pgproto3.Flush{})
		query(t, other, "select 1")
		if got, _ := hearScript(t, conn, sendScript(t, conn, "B "+name+", S, Q select 8")); got != "7 8" || a.poolStats().Pinned > 0 {
			t.Errorf("the statement %q then gave %q, with %+v", name, got, a.poolStats())
		}
	}
}

// lib/pq and pgx describe the unnamed statement in one request, and bind it in the next.
func TestAPooledStatementKeepsTheTypesThatItsClientWasToldOf(t *testing.T) {
	t.Parallel()
	a, _, admin, _ := newPooledPair(t)
	conn, other := a.pooled(""), a.pooled("")
	const seven = "\x00\x00\x00\x07"
	for sql, want := range map[string]string{"select v from sums where $1 = 7": "0A000", "insert into sums values ($1) returning v::text": "7"} {
		query(t, admin, "drop table if exists sums; create table sums as select 1 as v; grant all on sums to app")
		_, err := conn.Prepare(t.Context(), "", sql, nil)
		must(t, err)
		query(t, admin, "alter table sums alter v type real")
		query(t, other, "select 1")
		result := conn.ExecPrepared(t.Context(), "", [][]byte{[]byte(seven)}, []int16{1}, []int16{1}).Read()
		got := firstOr(nil, result.Err)
		if result.Err == nil {
			got = string(result.Rows[0][0])
		}
		if got != want {
			t.Errorf("%q gave %q", sql, got)
		}
	}
}

func TestAFunctionThatCatchesTheErrorOfCurrvalFindsAPooledSessionsDraw(t *testing.T) {
	t.Parallel()
	a, _, admin, _ := newPooledPair(t)
	query(t, admin, `set role app; create sequence asked; create table serials (id serial); create table identities (id int generated always as identity);
		create table children (parent bigint); reset role`)
	for _, c := range []struct{ asks, draws, spared string }{
		{"currval('public.asked')", "select nextval('asked'::regclass)", "select nextval('s')"},
		{"currval('asked')", "select nextval('as' || 'ked')", "insert into serials default values"},
		{"currval('serials_id_seq')", "insert into serials default values", "table serials"},
		{"currval('identities_id_seq')", "insert into identities default values", "insert into serials default values"},
		{"lastval()", "insert into identities default values", "update t set v = v"},
	} {
		query(t, admin, "create or replace function drawn() returns bigint language plpgsql as $$ begin return "+c.asks+
			"; exception when others then return 0; end $$")
		conn, other := a.pooled(""), a.pooled("")
		query(t, conn, c.draws)
		query(t, other, c.spared)
		if query(t, other, ""); a.poolStats().Pinned > 1 {
			t.Errorf("with %s, %q has pinned its session", c.asks, c.spared)
		}
		if got := outcome(t, conn, "insert into children values (drawn()) returning parent > 0"); got != "t" {
			t.Errorf("after %q, %s was found: %s", c.draws, c.asks, got)
		}
		must(t, errors.Join(conn.Close(t.Context()), other.Close(t.Context())))
		eventually(t, "both have gone", func() bool { return a.poolStats().Sessions == 0 })
	}
}

func TestAPooledListenerKnowsItsOwnNotifications(t *testing.T) {
	t.Parallel()
	a, _, _, _ := newPooledPair(t)
	conn := a.pooled("")
	query(t, conn, "listen news")
	sendScript(t, conn, "Q notify news")
	for {
		message, err := conn.ReceiveMessage(t.Context())
		must(t, err)
		if news, ok := message.(*pgproto3.NotificationResponse); ok {
			if news.PID != conn.PID() {
				t.Errorf("it came from process %d, and the listener's is %d", news.PID, conn.PID())
			}
			return
		}
	}
}

func TestOnlyAWriteCountsAPooledTablesTriggers(t *testing.T) {
	t.Parallel()
	a, _, admin, _ := newPooledPair(t)
	query(t, admin, `create function audit() returns trigger language plpgsql as $$ begin execute 'select'; return null; end $$;
		create trigger audit after insert on t execute function audit();
		create function put() returns void begin atomic insert into t values ('put'); end`)
	for pinned, sql := range []string{"table t", "insert into t values ('row')", "select put()"} {
		conn := a.pooled("")
		query(t, conn, sql)
		query(t, conn, "select 1")
		if got := a.poolStats().Pinned; got != pinned {
			t.Errorf("after %q, %d sessions are pinned", sql, got)
		}
	}
}
