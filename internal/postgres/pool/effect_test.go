package pool

import (
	"slices"
	"strings"
	"testing"

	"cellmend/internal/postgres/pgwire"
)

func TestATextIsJudgedByItsCommandsAndNotByItsValues(t *testing.T) {
	reader := newCodeReader(0)
	for _, row := range [][3]string{
		{"opaque", "setseed"}, {"source", "inner", "begin if true then set app.a = 1; end if; end"}, {"source", "Outer", "select inner()"},
		{"uses", "watched", "outer"}, {"source", "harmless", "begin update t set v = 1; end"}, {"library", "foreign", "$libdir/dblink"},
	} {
		reader.row(row[0], row[1], row[2])
	}
	known := reader.finish()
	for text, want := range map[string]traits{
		"update t set v = '; set x = 1; setseed' -- ; listen a":      0,
		"select $a$ $A$; load 'x' $a$, harmless()":                   0,
		"set local statement_timeout = 1; set transaction read only": 0,
		"alter system set work_mem = 64":                             0,
		"prepare transaction 'x'":                                    0,
		"/* /* */ ; */ SET work_mem = 1":                             changes,
		`select '\'; listen a; --'`:                                  changes,
		`select '\''; listen a; --'`:                                 changes,
		"insert into WATCHED default values":                         changes,
		"select 1 into x":                                            changes,
		`select "setseed"(0)`:                                        pins,
		`select u&"\0073etseed"(0)`:                                  pins,
		"select set_config('a.' || 'b', '', true)":                   pins,
		"select set_config('seed', '0', true)":                       pins,
		`select "foreign"()`:                                         pins,
		"do 'begin end'":                                             changes | pins,
		"do language plperl $$ 1 $$":                                 changes | pins,
		"do $$ begin execute 'select'; end $$":                       changes | pins,
	} {
		if got := known.effectOf(text).traits & (changes | pins); got != want {
			t.Errorf("%s has the traits %b, and not %b", text, got, want)
		}
	}
	if got := known.effectOf(`table watched; set local "App".b = 1`).custom; !slices.Equal(got, []string{"app.a", "app.b"}) {
		t.Errorf("the custom settings are %v", got)
	}
}

func TestAGatewayAlwaysHasTheSessionsStateOrKnowsThatItIsBound(t *testing.T) {
	var own state
	var kept pgwire.PooledState
	for step := range 2000 {
		name := []string{"", "a", "b", "c", "d"}[step*7%5]
		switch {
		case step%11 == 0:
			own.drop(name)
		case step%97 == 0:
			own.put(&statement{name: name, text: strings.Repeat("x", pgwire.MaxState)})
		default:
			own.put(&statement{name: name, text: strings.Repeat("x", step)})
		}
		if aside := own.appendAside(nil, step%53 == 0); aside != nil {
			if err := kept.Take(aside[pgwire.HeaderBytes+1:]); err != nil {
				t.Fatal(err)
			}
		}
		var resumed state
		if err := resumed.decode(kept.Bytes); err != nil || !kept.Bound && !slices.Equal(resumed.encode(), own.encode()) {
			t.Fatalf("at step %d the gateway has another state: %v", step, err)
		}
		if large := own.size > pgwire.MaxState; kept.Bound != (large || step%53 == 0) {
			t.Fatalf("at step %d, with %d bytes, the session is bound: %v", step, own.size, kept.Bound)
		}
	}
}

func TestAWrongSettingOfAPoolIsNamed(t *testing.T) {
	for _, setting := range []string{"cellmend.pool_size=many", "cellmend.pool_size=-1", "cellmend.pool_wait=30", "cellmend.pool_sise=1"} {
		name, _, _ := strings.Cut(setting, "=")
		if config, err := ReadConfig([]string{setting}); err == nil || !strings.Contains(err.Error(), name) || config.Covers("app") {
			t.Errorf("%s gives %+v and %v", setting, config, err)
		}
	}
}

func TestTheSumOfIdleSessionsStatementsIsBounded(t *testing.T) {
	pools := New()
	defer pools.Close()
	begin := func(size int) *Session {
		s := pools.newSession(Login{}, Client{Key: NewCancelKey()})
		s.state.size = size
		return s
	}
	var fitting []*Session
	for range maxPrepared / maxStatements {
		if fitting = append(fitting, begin(maxStatements)); !fitting[len(fitting)-1].charge() {
			t.Fatalf("session %d does not fit", len(fitting))
		}
	}
	large, small := begin(maxStatements), begin(pgwire.MaxState)
	if large.charge() || !small.charge() || !fitting[0].charge() {
		t.Error("past the bound, it is not just the new large session that keeps its backend")
	}
	if fitting[0].Close(); !large.charge() {
		t.Error("a session that has gone still counts")
	}
}
