package postgres

import (
	"testing"
	"time"

	"cellmend/api"
)

// newDelayedPair returns a primary with the rows "one two", and a delayed replica whose log has both, and whose server has only the first.
func newDelayedPair(t *testing.T) (a, delayed *node, stop func()) {
	a, delayed, stop = newPair(t)
	a.run(insert("one"))
	delayed.shows("one")
	delayed.horizon.Store(delayed.state().End.Index)
	must(t, delayed.do(func() error {
		return delayed.engine.Features().Declarer.Declare(&api.Declaration{Revision: 1, DelayMs: uint32(time.Hour.Milliseconds())})
	}))
	eventually(t, "the delay has begun", func() bool { return delayed.state().Due > 0 })
	a.run("select pg_switch_wal()", "checkpoint", insert("two"))
	return a, delayed, stop
}

func TestACopyOfADelayedReplicaHasEveryWrite(t *testing.T) {
	t.Parallel()
	a, delayed, stop := newDelayedPair(t)
	stop()
	a.stop()
	c := a.newNode()
	c.copyFrom(delayed)
	c.catchUp(delayed)
	if due := c.state().Due; due != 0 {
		t.Errorf("the copy holds its replay at %d", due)
	}
	c.lead(2)
	replicate(c, delayed)
	if got := c.run(listRows); got != "one two" {
		t.Errorf("as primary, the copy has %q", got)
	}
	delayed.shows("one")
}

func TestADelayedReplicaFeedsAnotherWithNoDelay(t *testing.T) {
	t.Parallel()
	a, delayed, stop := newDelayedPair(t)
	c := a.newNode()
	c.copyFrom(delayed)
	c.follow(a)
	a.run(insert("x"))
	stop()
	c.catchUp(delayed)
	must(t, c.do(func() error { c.engine.Commit(c.state().End.Index); return nil }))
	c.shows("one two x")
	delayed.shows("one")
}
