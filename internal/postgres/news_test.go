package postgres

import (
	"fmt"
	"testing"
	"time"

	"cellmend/internal/child"
	"cellmend/internal/postgres/server"
)

// awaitNews waits until the replica's checks are, or are no longer, told of some news. A sweep does not count.
func (n *node) awaitNews(rounds *child.Rounds, news child.News, told bool) {
	n.t.Helper()
	eventually(n.t, fmt.Sprintf("being told of %b is %t", news, told), func() bool {
		return rounds.Beat(n.t.Context(), time.Millisecond) && rounds.Told(news) == told
	})
}

func skipWithoutInotify(t *testing.T, nodes ...*node) {
	for _, n := range nodes {
		if !n.engine.home.Lull.Hearing() {
			t.Skip("the machine has no inotify instance left")
		}
	}
}

func TestIdleReplicasFallSilentUntilASharedCatalogChanges(t *testing.T) {
	t.Parallel()
	a, b, _ := newPair(t, "autovacuum=off")
	b.shows("")
	skipWithoutInotify(t, a, b)
	conn := a.connect()
	rounds := map[*node]*child.Rounds{a: a.engine.home.Lull.Rounds("test", child.AllNews), b: b.engine.home.Lull.Rounds("test", child.AllNews)}
	for _, change := range []string{
		"alter role postgres set work_mem = '5MB'", "alter database template1 connection limit 5", "alter role " + server.GuardRole + " password 'other'",
	} {
		for n, r := range rounds {
			n.awaitNews(r, child.AllNews, false)
		}
		query(t, conn, change)
		for n, r := range rounds {
			n.awaitNews(r, server.CatalogChanged, true)
		}
	}
}

func TestIdlePrimaryWhoseSocketIsRemovedIsUnusable(t *testing.T) {
	t.Parallel()
	a, _, _ := newPair(t)
	skipWithoutInotify(t, a)
	rounds := a.engine.home.Lull.Rounds("test", server.LoginsInDoubt)
	a.awaitNews(rounds, server.LoginsInDoubt, false)
	must(t, a.engine.home.Remove("run/.s.PGSQL.5432"))
	a.awaitNews(rounds, server.LoginsInDoubt, true)
	a.unusable("new sessions fail")
}
