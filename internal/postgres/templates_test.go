package postgres

import (
	"context"
	"errors"
	"testing"
	"time"

	"cellmend/api"
)

const template1 = 1

func (n *node) hasCloneBefore() (cloning bool) {
	n.engine.get(func() { cloning = n.engine.server.cloning(template1) })
	return cloning
}

func TestTheCensusDoesNotLogInToATemplateWhileItsCloneMayBeReplayed(t *testing.T) {
	t.Parallel()
	a, b, _ := newPair(t)
	b.shows("")
	must(t, b.do(func() error {
		return b.engine.Configure(&api.Settings{Fetch: true, Ack: true, ReadOnly: true, Source: a.addr})
	}))
	eventually(t, "its replay is paused", func() bool { return b.inside("select pg_get_wal_replay_pause_state()") == "paused" })
	query(t, a.connect(), "create database clone strategy file_copy")
	eventually(t, "it has read of the clone", b.hasCloneBefore)

	c := &census{e: b.engine, counted: map[uint32]time.Time{}}
	search := func() error {
		return c.search(t.Context(), database{oid: template1, name: "template1", open: true}, nil)
	}
	if err := search(); !errors.Is(err, context.DeadlineExceeded) {
		t.Errorf("a search of the template ended with %v", err)
	}
	b.follow(a)
	eventually(t, "the template is searched", func() bool { return search() == nil })
}

func TestACloneIsNotFedDuringALoginToItsTemplate(t *testing.T) {
	t.Parallel()
	a, b, _ := newPair(t)
	b.shows("")
	const cloned = "select count(*) from pg_database where datname = 'clone'"
	must(t, b.engine.betweenClones(t.Context(), template1, func() error {
		query(t, a.connect(), "create database clone strategy file_copy")
		eventually(t, "it has read of the clone", b.hasCloneBefore)
		for began := time.Now(); time.Since(began) < 10*probeEvery; {
			if b.inside(cloned) != "0" || !b.hasCloneBefore() {
				return errors.New("the clone was replayed during the login")
			}
		}
		return nil
	}))
	eventually(t, "the clone is replayed", func() bool { return b.inside(cloned) == "1" })
}
