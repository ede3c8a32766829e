package postgres

import (
	"context"
	"fmt"
	"strconv"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
)

// The holder's transaction makes the sequence's only WAL record, and the drawer's makes none.
func TestSequenceValueIsNotGivenOutAgainAfterAFailover(t *testing.T) {
	t.Parallel()
	a, b, stop := newPair(t)
	stories := []struct{ holderEnds, before, draw string }{
		{"", "", "select nextval('%s')"},
		{"rollback", "", "SELECT pg_catalog.NextVal('%s')"},
		{"", "prepare draw as select nextval('%s')", "execute draw -- %s"},
		{"", "create function id() returns bigint return nextval('%s')", "select id() -- nextval of %s"},
		{"", "create function logged() returns bigint return (select nextval('%s') from pg_logical_emit_message(true, '', ''))", "select logged() -- %s"},
	}
	heard := map[string]int{}
	for i, story := range stories {
		holder, drawer, name := a.connect(), a.connect(), fmt.Sprint("s", i)
		query(t, holder, "create sequence "+name)
		if story.before != "" {
			query(t, drawer, fmt.Sprintf(story.before, name))
		}
		stop()
		// The holder's own answer must not be what brings the record a quorum.
		query(t, holder, "begin; do $$ begin execute 'select next' || 'val(''"+name+"'')'; end $$; "+story.holderEnds)
		drawn := begin(t, drawer, fmt.Sprintf(story.draw, name))
		if time.Sleep(quiet); len(drawn) > 0 {
			t.Errorf("%q was answered with no quorum", story.draw)
		}
		query(t, a.connect(), "select 1") // other sessions do not wait
		stop = replicate(a, b)
		value, err := strconv.Atoi(<-drawn)
		must(t, err)
		heard[name] = value
	}
	stop()
	a.stop()
	b.lead(2)
	c := b.newNode()
	c.copyFrom(b)
	replicate(b, c)
	for name, old := range heard {
		if next, _ := strconv.Atoi(query(t, b.connect(), "select nextval('"+name+"')")); next <= old {
			t.Errorf("%s gave %d, and %d after the failover", name, old, next)
		}
	}
}

func TestOnlyAStatementThatDrawsWaits(t *testing.T) {
	t.Parallel()
	a, b, stop := newPair(t)
	conn := a.connect()
	query(t, conn, "create sequence s")
	_, err := conn.Prepare(t.Context(), "draw", "select nextval('s')", nil)
	must(t, err)
	query(t, conn, "select nextval('s')")
	stop()
	query(t, a.connect(), "begin; insert into t values ('v')")
	query(t, conn, "begin") // this would never return, if it waited
	drawn := make(chan *pgconn.Result, 1)
	var running task
	running.start(t.Context(), func(ctx context.Context) { drawn <- conn.ExecPrepared(ctx, "draw", nil, nil, nil).Read() })
	defer running.stop()
	if time.Sleep(quiet); len(drawn) > 0 {
		t.Fatal("a prepared statement was answered with no quorum")
	}
	replicate(a, b)
	must(t, (<-drawn).Err)
}
