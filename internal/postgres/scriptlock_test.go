package postgres

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"cellmend/api"
	"cellmend/internal/postgres/script"
)

// asFleet has the server stand for a fleet of one shard.
func (p *plain) asFleet() *script.Fleet {
	return &script.Fleet{
		Shards: []string{"s1"}, Patience: patience, AtOnce: 1, Progress: func(script.Result) {},
		Record:  func(context.Context, string) (*api.Record, error) { return new(api.Record), nil },
		Connect: func(context.Context, *api.Record) (*pgconn.PgConn, error) { return p.connect(), nil },
	}
}

func TestAScriptThatMeetsALockLetsWritesPassAndRunsOnce(t *testing.T) {
	t.Parallel()
	p := newPlainPrimary(t)
	app, report := p.connect(), p.connect()
	query(t, app, "create table runs (name text)")
	// run holds a table until the script has given way to a write, or for good if the script has no patience.
	run := func(s script.Script, lockPatience time.Duration) script.Result {
		query(t, report, "begin; select count(*) from t")
		s.LockTimeout = 50 * time.Millisecond
		fleet := p.asFleet()
		fleet.LockPatience, fleet.Waiting = lockPatience, func(string) {
			if query(t, app, "insert into t (v) values ('passed')"); lockPatience > 0 {
				query(t, report, "rollback")
			}
		}
		ctx, cancel := context.WithTimeout(t.Context(), patience)
		defer cancel()
		defer query(t, report, "rollback")
		return fleet.Run(ctx, &s)[0]
	}
	change := func(name string) string {
		return "insert into runs values ('" + name + "'); alter table t add " + name + " int"
	}
	for _, s := range []script.Script{
		{Name: "plain", SQL: change("plain")},
		{Name: "own", SQL: "begin; " + change("own") + "; commit"},
		{Name: "apart", SQL: change("apart") + "; commit; begin; rollback"},
		{Name: "vacuum", SQL: "vacuum full t", NoTransaction: true},
	} {
		if result := run(s, patience); result.Outcome != script.Done {
			t.Errorf("%s ended with %+v", s.Name, result)
		}
	}
	if result := run(script.Script{Name: "never", SQL: change("never")}, 0); !strings.Contains(result.Error, "end the transaction that has the lock") {
		t.Errorf("with no patience it ended with %+v", result)
	}
	// A part of this one has been committed, so only the operator may have it tried again.
	half := script.Script{Name: "half", SQL: "insert into runs values ('half'); commit; alter table t add half int"}
	if result := run(half, patience); !strings.Contains(result.Error, "lock timeout") || !strings.Contains(result.Error, "--again") {
		t.Errorf("a script that had committed ended with %+v", result)
	}
	half.SQL, half.Again = "alter table t add half int; commit; begin; rollback", true
	if result := run(half, patience); result.Outcome != script.Done {
		t.Errorf("with Again it ended with %+v", result)
	}
	if got := query(t, app, "select string_agg(name, ' ' order by name) from runs"); got != "apart half own plain" {
		t.Errorf("the scripts that took effect are %q", got)
	}
}

// behindAReport runs a script while another transaction has read the table t. That ends once the script has waited for far longer than
// its limit, or has been turned away.
func (p *plain) behindAReport(t *testing.T, s script.Script) script.Result {
	watcher, report := p.connect(), p.connect()
	query(t, report, "begin; select count(*) from t")
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	s.LockTimeout = 20 * time.Millisecond
	turnedAway, ended := make(chan bool, 1), make(chan script.Result, 1)
	fleet := p.asFleet()
	fleet.LockPatience, fleet.Waiting = patience, func(string) { turnedAway <- true }
	go func() { ended <- fleet.Run(ctx, &s)[0] }()
	for len(turnedAway)+len(ended) == 0 && query(t, watcher, "select count(*) from pg_locks where waitstart < now() - interval '500 ms'") == "0" {
		time.Sleep(10 * time.Millisecond)
	}
	query(t, report, "rollback")
	return <-ended
}

func TestALockTimeoutNeverChangesWhatAScriptDoes(t *testing.T) {
	t.Parallel()
	const widen = "begin alter table t add b int; exception when others then null; end"
	const widened = "select count(*) from pg_attribute where attrelid = 't'::regclass and attname = 'b'"
	for name, c := range map[string]struct {
		setUp, sql, once string
		noTransaction    bool
		want             script.Outcome
	}{
		"a handler of every error": {"select", "do $$ " + widen + " $$", widened, false, script.Done},
		"a function's handler":     {"create function widen() returns void language plpgsql as $$ " + widen + " $$", "select Widen ()", widened, false, script.Done},
		"a trigger's handler": {
			"create table cause (); create function widen() returns trigger language plpgsql as $$ begin " + widen + "; return null; end $$; " +
				"create trigger widen after insert on cause execute function widen()", "insert into cause default values", widened, false, script.Done,
		},
		"a concurrent detach": {
			"drop table t; create table t (a int) partition by list (a); create table part partition of t for values in (1)",
			"alter table t detach partition part concurrently", "select count(*) from pg_class where relname = 'part' and not relispartition", true, script.Done,
		},
		"maintenance between comments": {
			"create table credits ()", "/* a */ do $$ begin insert into credits default values; commit; /* b */ analyze credits; alter table t add b int; end $$",
			"select count(*) from credits", true, script.Failed,
		},
	} {
		t.Run(name, func(t *testing.T) {
			p := newPlainPrimary(t)
			app := p.connect()
			query(t, app, c.setUp)
			result := p.behindAReport(t, script.Script{Name: "change", SQL: c.sql, NoTransaction: c.noTransaction})
			if times := query(t, app, c.once); result.Outcome != c.want || times != "1" {
				t.Errorf("it took effect %s times, and ended with %+v", times, result)
			}
		})
	}
}

func TestAQuerySaysHowManyRowsItLeavesOut(t *testing.T) {
	t.Parallel()
	p := newPlainPrimary(t)
	for _, more := range []int{0, 7} {
		result := p.asFleet().Run(t.Context(), &script.Script{SQL: fmt.Sprintf("select generate_series(1, %d)", script.MaxRows+more)})[0]
		if len(result.Rows) != script.MaxRows || result.RowsLeftOut != more {
			t.Errorf("it kept %d rows, and left out %d, not %d: %s", len(result.Rows), result.RowsLeftOut, more, result.Error)
		}
	}
}
