package sessionstate

import (
	"maps"
	"slices"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5/pgproto3"
)

// send gives a tracker messages in parts of some size.
func (t *Tracker) send(size int, messages ...pgproto3.FrontendMessage) *Tracker {
	for _, message := range messages {
		whole := encode(nil, message)
		parts := slices.Collect(slices.Chunk(whole[5:], size))
		for i, part := range parts {
			t.Take(whole[0], part, i == len(parts)-1)
		}
	}
	return t
}

func (t *Tracker) summary() string {
	if t.names.unknowable != nil {
		return "stays"
	}
	return strings.Join(slices.Sorted(maps.Keys(t.names.found)), " ")
}

func TestEveryWayToNameACustomSettingIsFoundOrKeepsTheSession(t *testing.T) {
	for query, want := range map[string]string{
		"update t set a = t.b, c = 1 offset 1":                           "",
		"update t set (a, b) = (u.a, 'set')":                             "",
		"set local app.x = 1; reset app.y":                               "app.x app.y",
		"SET App.X = 1; set session a.b.c to 2":                          "a.b.c app.x",
		`set"app" . "x"=1`:                                               "app.x",
		"set/* a */ -- b\n app.x = 1":                                    "app.x",
		"select pg_catalog.set_config ( 'app.x'::text, '', false)":       "app.x",
		"select set_config('app.' || k, f(v, ')'), true) from t":         "stays",
		"-- update the sample\nset seed to 0.5":                          "stays",
		"set /* a /* b */ c */ app.a = 7":                                "stays",
		"set dynamic_library_path = 'x'":                                 "stays",
		"set transform_null_equals = on":                                 "stays",
		"set local seed = 0.5":                                           "stays",
		"select set_config('seed', '0.5', false)":                        "stays",
		"select ts_stat(q) from t":                                       "stays",
		"select ts_rewrite('a', q) from t":                               "stays",
		"select payments_stat, ts_status from t":                         "",
		"select pg_backup_start('b')":                                    "stays",
		"select 1; LOAD 'auto_explain'":                                  "stays",
		"select payload, load from t; execute p(1)":                      "",
		"do $$begin execute (select q from t); end$$":                    "stays",
		"do $$begin execute 'select ' || q; end$$":                       "stays",
		"do $$begin execute format('select %s', q); end$$":               "stays",
		"do $$begin execute 'do $x$begin execute q; end$x$'; end$$":      "stays",
		"do $$begin execute 'table ' || quote_ident(f(q)) into r; end$$": "",
		"select set_config('app.' || k, f(v, true), false) from t":       "stays",
		"select set_config(E'app.x', '', false)":                         "stays",
		"prepare p as select set_config($1, '', false)":                  "stays",
		"do $$begin execute format('set app.%s = 1', k); end$$":          "stays",
		`set U&"a\0070p".x = 1`:                                          "stays",
		"do $$begin execute format($f$set app.%s = 1$f$, k); end$$":      "stays",
		"do $$begin execute ' set ' || k; end$$":                         "stays",
		"do $$begin execute format('update t set %I = 1', k); end$$":     "",
		"insert into t values ('Set up.'); update t set seed = 1":        "",
		"set seed = 0.5":                                                 "stays",
		"select setseed(0.5)":                                            "stays",
		"select pg_replication_origin_session_setup('o')":                "stays",
		strings.Repeat(" ", maxWhole-2) + "set app.x = 1":                "app.x",
	} {
		for _, size := range []int{1, 1 << 20} {
			if got := new(Tracker).send(size, &pgproto3.Query{String: query}).summary(); got != want {
				t.Errorf("%q in parts of %d gave %q, want %q", strings.TrimSpace(query), size, got, want)
			}
		}
	}
}

func TestOnlyTheParametersOfSetConfigAreTakenForNames(t *testing.T) {
	bind := func(statement, value string) *pgproto3.Bind {
		return &pgproto3.Bind{PreparedStatement: statement, Parameters: [][]byte{[]byte(value)}}
	}
	tracker := new(Tracker).send(3,
		&pgproto3.Parse{Name: "sets", Query: "select set_config($1, '', false)"}, &pgproto3.Parse{Query: "select $1"},
		bind("", "shop.example"), bind("sets", "App.X"))
	if got := tracker.summary(); got != "app.x" {
		t.Errorf("got %q", got)
	}
	if !tracker.send(3, bind("sets", "Synchronous_Commit")).asynchronous {
		t.Error("a parameter that names synchronous_commit was missed")
	}
	if got := tracker.send(3, &pgproto3.Parse{Query: "prepare p as select set_config($1, '', false)"}).summary(); got != "stays" {
		t.Errorf("after a PREPARE, got %q", got)
	}
}

func TestAVoidParameterLeavesTheNameOfASettingUnknown(t *testing.T) {
	const void, varchar = 2278, 1043
	for query, want := range map[string]string{"select * from set_config($1,$2,$3,$4) as result": "stays", "select * from lower($1,$2) as result": ""} {
		if got := new(Tracker).send(3, &pgproto3.Parse{Query: query, ParameterOIDs: []uint32{void, varchar}}).summary(); got != want {
			t.Errorf("%q gave %q, want %q", query, got, want)
		}
	}
}

func TestOnlyWhatMayTurnSynchronousCommitOffKeepsASession(t *testing.T) {
	for query, want := range map[string]bool{
		"set synchronous_commit = on; show synchronous_commit":            false,
		"select set_config('synchronous_commit', 'remote_apply', false)":  false,
		"set synchronous_commit to off; select; reset synchronous_commit": true,
		"select set_config('synchronous_commit', online, false) from t":   true,
	} {
		if new(Tracker).send(1, &pgproto3.Query{String: query}).asynchronous != want {
			t.Errorf("%q gave %v", query, !want)
		}
	}
}

func BenchmarkTrackingAnUpdate(b *testing.B) {
	var tracker Tracker
	query := []byte("UPDATE pgbench_accounts SET abalance = abalance + -1234 WHERE aid = 567890;\x00")
	for b.Loop() {
		tracker.Take('Q', query, true)
	}
}
