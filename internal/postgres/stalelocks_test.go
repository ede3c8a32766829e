package postgres

import (
	"fmt"
	"testing"
)

func TestAStandbyIsRestartedOnlyForALockThatNothingElseWouldFree(t *testing.T) {
	t.Parallel()
	for _, dies := range []bool{true, false} {
		t.Run(fmt.Sprint("dies=", dies), func(t *testing.T) {
			t.Parallel()
			a, b, stop := newPair(t)
			c := a.newNode()
			c.copyFrom(a)
			a.run("create table other ()", "begin; savepoint s; lock other; prepare transaction 'in doubt'")
			migration := a.connect()
			query(t, migration, "begin; savepoint s; alter table t add note text")
			if !dies {
				query(t, migration, "commit")
			}
			b.hasReplayed(a)
			stop()
			a.stop()
			c.onceOpen("it answers", func() bool { return c.inside("select 1") == "1" })
			before := postmaster(t, c)
			b.lead(2)
			replicate(b, c)
			b.checkpointed()
			c.hasReplayed(b)
			const locked = "select string_agg(relname, ' ') from pg_locks join pg_class c on c.oid = relation where mode = 'AccessExclusiveLock'"
			c.onceOpen("only the prepared transaction has a lock", func() bool { return c.inside(locked) == "other" })
			var stuck bool
			c.engine.get(func() { stuck = c.engine.server.lockStuck != 0 })
			if restarted := postmaster(t, c) != before; stuck || restarted != dies {
				t.Errorf("it was restarted: %v, and is yet to be: %v", restarted, stuck)
			}
		})
	}
}
