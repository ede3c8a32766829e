package postgres

import (
	"errors"
	"testing"

	"cellmend/api"
)

func TestACopyThatBeginsDuringItsSourcesPromotionIsKept(t *testing.T) {
	t.Parallel()
	a, b, stop := newPair(t)
	b.shows("")
	b.apart("select pg_wal_replay_pause()")
	eventually(t, "replay is paused", func() bool { return b.inside("select pg_get_wal_replay_pause_state()") == "paused" })
	query(t, a.connect(), "insert into t values ('before')")
	stop()
	a.stop()
	// As after a restart, the copy must wait for replay, which only the promotion resumes.
	e := b.engine
	e.set(func() { e.server.resumeAt, e.replayLimit = e.end, e.end })
	c, copied := b.newNode(), make(chan struct{})
	go func() {
		defer close(copied)
		c.copyFrom(b)
	}()
	eventually(t, "the copy has begun", func() (begun bool) { e.get(func() { begun = e.holds > 0 }); return begun })
	// The settings come second, or they would resume replay before the promotion began.
	b.inherited.Store(b.state().End.Index)
	must(t, b.do(func() error {
		return errors.Join(e.Lead(2), e.Configure(&api.Settings{Fetch: true, Apply: true, Ack: true}))
	}))
	if <-copied; t.Failed() {
		return
	}
	replicate(b, c)
	query(t, b.connect(), "insert into t values ('later')")
	c.shows("before later")
}
