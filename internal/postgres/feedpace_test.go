package postgres

import (
	"testing"
	"time"
)

func (n *node) isLeisurely() (leisurely bool) {
	n.engine.get(func() { leisurely = feedPacer{n.engine}.leisurely() })
	return leisurely
}

func TestStandbyIsFedAtLeisureOnlyWhileNobodyWaitsForItsReplay(t *testing.T) {
	t.Parallel()
	a, b, _ := newPair(t, "autovacuum=off")
	conn := a.connect()
	hurried := func() (at time.Time) {
		b.engine.get(func() { at = b.engine.server.feed.hurried })
		return at
	}
	replayed := func(sql string) {
		query(t, conn, sql)
		end := a.state().End.Index
		eventually(t, "the standby has replayed it", func() bool { return b.state().Applied >= end })
	}
	replayed("insert into t values ('first')")
	eventually(t, "it is fed at leisure", b.isLeisurely)
	before := hurried()
	for range 3 {
		replayed("insert into t values ('plain')")
	}
	if !hurried().Equal(before) {
		t.Error("an ordinary commit hurried it")
	}
	begin(t, conn, "set synchronous_commit = remote_apply; insert into t values ('awaited')")
	eventually(t, "a commit that waits for it hurries it", func() bool { return hurried().After(before) })
	eventually(t, "it is fed at leisure again", b.isLeisurely)
	if b.connect(); b.isLeisurely() {
		t.Error("it has a client, and is still fed at leisure")
	}
}

func TestABurstOfWALIsFedAtOnceWithoutHurryingWhatFollows(t *testing.T) {
	t.Parallel()
	_, b, _ := newPair(t, "autovacuum=off")
	e := b.engine
	var before, during, after bool
	eventually(t, "it is fed at leisure", func() bool {
		e.get(func() {
			if before = (feedPacer{e}).leisurely(); before {
				e.replayLimit += leisurelyBytes
				during = feedPacer{e}.leisurely()
				e.replayLimit -= leisurelyBytes
				after = feedPacer{e}.leisurely()
			}
		})
		return before
	})
	if during || !after {
		t.Errorf("it is fed at leisure while it is far behind: %t; and once it no longer is: %t", during, after)
	}
}
