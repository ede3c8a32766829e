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
