package postgres

import "testing"

func TestNewUnloggedSequenceWorksAfterAFailover(t *testing.T) {
	t.Parallel()
	a, b, stop := newPair(t, unloggedGivenUp)
	// A standby that has replayed a later checkpoint may write the sequence's page out.
	eventually(t, "the checkpoint that follows the promotion has begun", func() bool { return a.checkpoints.Load() > 0 })
	query(t, a.connect(), "create unlogged table staging (id serial primary key); insert into t values ('v')")
	stop()
	a.stop()
	b.lead(2)
	c := b.newNode()
	c.copyFrom(b)
	replicate(b, c)
	if id := query(t, b.connect(), "insert into staging default values returning id"); id != "1" {
		t.Errorf("the first row has the id %s", id)
	}
}
