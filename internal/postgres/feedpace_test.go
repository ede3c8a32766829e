package postgres

import (
	"fmt"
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

func TestABurstOfWALIsFedWithoutHurryingWhatFollows(t *testing.T) {
	t.Parallel()
	a, b, _ := newPair(t, "autovacuum=off")
	conn := a.connect()
	eventually(t, "it is fed at leisure", b.isLeisurely)
	var before, after time.Time
	b.engine.get(func() { before = b.engine.server.feed.hurried })
	query(t, conn, fmt.Sprintf("select pg_logical_emit_message(true, 'test', repeat('x', %d))", 2*leisurelyBytes))
	end := a.state().End.Index
	eventually(t, "the standby has replayed it", func() bool { return b.state().Applied >= end })
	if b.engine.get(func() { after = b.engine.server.feed.hurried }); !after.Equal(before) {
		t.Error("it is hurried, though nobody waits for it")
	}
}
