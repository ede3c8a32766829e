package postgres

import (
	"testing"

	"github.com/jackc/pgx/v5/pgproto3"

	"cellmend/internal/engine"
)

func TestACatalogLockWhoseCommitWaitsDoesNotKeepOutTheReplicaThatWouldGiveItAQuorum(t *testing.T) {
	t.Parallel()
	for _, catalog := range []string{"pg_class", "pg_authid"} {
		t.Run(catalog, func(t *testing.T) {
			t.Parallel()
			a, b, stop := newPair(t)
			c := a.newNode()
			c.copyFrom(a)
			writer := a.connect()
			stop()
			b.catchUp(a)
			parted := b.state().End.Index
			begin(t, writer, "insert into t values ('cut')")
			eventually(t, "the commit waits", func() bool { return a.inside(waitingPids) != "" })
			must(t, a.do(a.engine.Yield))
			b.lead(2)
			stop = replicate(b, c)
			holder := b.connect()
			query(t, holder, "begin; insert into t values ('kept'); lock "+catalog)
			stop()
			before := b.state().End.Index
			// The driver would cancel a statement whose connection has gone.
			holder.Frontend().SendQuery(&pgproto3.Query{String: "commit"})
			must(t, holder.Frontend().Flush())
			eventually(t, "the commit is logged", func() bool { return b.state().End.Index > before })
			b.unconfirmed.Store(true)
			a.cutForRewind(parted)
			replicate(b, a)
			a.onceOpen("the data is rebuilt", func() bool { return a.state().Why(engine.Unready) == "" })
			b.unconfirmed.Store(false)
			a.shows("kept")
		})
	}
}
