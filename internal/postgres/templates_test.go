package postgres

import (
	"context"
	"errors"
	"testing"
	"time"

	"cellmend/api"
	"cellmend/internal/postgres/integrity"
	"cellmend/internal/postgres/supervisor"
)

const template1 = 1

func (n *node) betweenClones(ctx context.Context, login func() error) error {
	var templates *integrity.Templates
	n.engine.get(func() { templates = n.engine.server.templates })
	return templates.BetweenClones(ctx, template1, login)
}

// hasCloneBefore reports whether a login to template1 would have to wait.
func (n *node) hasCloneBefore() bool {
	impatient, cancel := context.WithCancel(n.t.Context())
	cancel()
	return n.betweenClones(impatient, func() error { return nil }) != nil
}

func TestALoginToATemplateWaitsWhileItsCloneMayBeReplayed(t *testing.T) {
	t.Parallel()
	a, b, _ := newPair(t)
	b.shows("")
	must(t, b.do(func() error {
		return b.engine.Configure(&api.Settings{Fetch: true, Ack: true, ReadOnly: true, Source: a.addr})
	}))
	eventually(t, "its replay is paused", func() bool { return b.inside("select pg_get_wal_replay_pause_state()") == "paused" })
	query(t, a.connect(), "create database clone strategy file_copy")
	eventually(t, "it has read of the clone", b.hasCloneBefore)
	b.follow(a)
	eventually(t, "the template may be entered", func() bool { return !b.hasCloneBefore() })
}

func TestACloneIsNotFedDuringALoginToItsTemplate(t *testing.T) {
	t.Parallel()
	a, b, _ := newPair(t)
	b.shows("")
	const cloned = "select count(*) from pg_database where datname = 'clone'"
	must(t, b.betweenClones(t.Context(), func() error {
		query(t, a.connect(), "create database clone strategy file_copy")
		eventually(t, "it has read of the clone", b.hasCloneBefore)
		for began := time.Now(); time.Since(began) < 10*supervisor.ProbeEvery; {
			if b.inside(cloned) != "0" || !b.hasCloneBefore() {
				return errors.New("the clone was replayed during the login")
			}
		}
		return nil
	}))
	eventually(t, "the clone is replayed", func() bool { return b.inside(cloned) == "1" })
}
