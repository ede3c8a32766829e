package mysql

import (
	"context"
	"sync"
	"testing"
)

func TestNoClaimMakesAFreeRowSeemLocked(t *testing.T) {
	p := newPair(t, claiming)
	must(t, p.primary.send(`create procedure take() select count(*) into @free from (select id from t for update skip locked) free;
		create table asked (id int primary key); create trigger takes before insert on asked for each row call take()`))
	for name, command := range map[string]string{
		"skip locked": "select count(*) into @free from (select id from d.t for update SKIP LOCKED) free",
		"nowait":      "select count(*) into @free from (select id from d.t for update nowait) free",
		"procedure":   "call d.take()",
		"trigger":     "begin; insert into d.asked values (1); rollback",
		"prepared":    "execute s",
	} {
		conn, end := p.primary.session()
		runIn(t, conn, "prepare s from 'select count(*) into @free from (select id from d.t for update skip locked) free'")
		p.awaitClaims()
		before := p.primary.State().End.Index
		ctx, stop := context.WithCancel(t.Context())
		var asking sync.WaitGroup
		asking.Go(func() {
			for ctx.Err() == nil {
				var free int
				_, err := conn.ExecContext(t.Context(), command)
				if err == nil {
					err = conn.QueryRowContext(t.Context(), "select @free").Scan(&free)
				}
				if err != nil || free != 1 {
					t.Errorf("%s found %d free rows: %v", name, free, err)
					return
				}
			}
		})
		const rounds = 4
		for range rounds {
			// It rebuilds nothing, so it can't deadlock with the client, but the rows are claimed as after any ALTER TABLE.
			p.primary.write("alter table d.t comment 'c'")
			p.awaitClaims()
		}
		stop()
		asking.Wait()
		if end(); p.primary.claimedRows(before)["t"] < rounds {
			t.Fatalf("beside %s, the claims have the rows %v", name, p.primary.claimedRows(before))
		}
	}
	p.expectNoWarning()
}
