package postgres

import (
	"fmt"
	"strconv"
	"testing"

	"cellmend/internal/engine"
	"cellmend/internal/postgres/commitgate"
	"cellmend/internal/postgres/server"
	"cellmend/internal/postgres/wal"
)

// stopsAfter is how far past the oldest transaction ID a server stops giving out new ones.
const stopsAfter = 1<<31 - 1 - 3_000_000

// leadNearTheLimit starts a shard whose server is at the transaction ID next, and believes that it has so many left.
func leadNearTheLimit(t *testing.T, next, left uint32, settings ...string) (a, b *node, stop func()) {
	return leadPreparedNearTheLimit(t, "", next, left, settings...)
}

// leadPreparedNearTheLimit first runs a statement on the new cluster, if one is given.
func leadPreparedNearTheLimit(t *testing.T, statement string, next, left uint32, settings ...string) (a, b *node, stop func()) {
	a = startNode(t, t.TempDir(), hostCreds(t), append(settings, "autovacuum=off")...)
	e, secret := a.engine, server.NewSecret()
	const data = "new/" + dataDir
	must(t, e.home.MakeDir("new"))
	must(t, e.home.Init(t.Context(), data, password, secret))
	if statement != "" {
		must(t, e.home.Prepare(t.Context(), data, statement))
	}
	if segment := next >> 20; segment > 0 {
		must(t, e.home.Put(fmt.Sprintf("%s/pg_xact/%04X", data, segment), make([]byte, 256<<10)))
	}
	must(t, e.home.Run(t.Context(), nil, "pg_resetwal", "-x", fmt.Sprint(next), "-u", fmt.Sprint(next+left-stopsAfter), e.home.Arg(data)))
	must(t, e.home.Run(t.Context(), nil, "postgres", "--single", "-D", e.home.Arg(data), "postgres")) // which restores wal_level
	control, err := e.home.ReadControl(t.Context(), data)
	must(t, err)
	must(t, a.do(func() error {
		return e.change("seeding", func() error {
			return founder{e}.found("new", control, 1, secret, func(_, _ wal.Files) error { return nil })
		})
	}))
	b = a.newNode()
	b.copyFrom(a)
	a.lead(1)
	return a, b, replicate(a, b)
}

func TestServerAtTheLimitOfTransactionIDsLeadsAndCanBeVacuumed(t *testing.T) {
	t.Parallel()
	// A new cluster's oldest ID is below 1,000, so no vacuum of one table takes this limit far.
	a, _, _ := leadNearTheLimit(t, stopsAfter+500, 100)
	conn := a.connect()
	query(t, conn, "vacuum")
	eventually(t, "it takes writes again", func() bool {
		query(t, conn, "vacuum pg_am") // which has autovacuum take the oldest of the other databases
		_, err := server.Row(t.Context(), conn, "create table t ()")
		return err == nil
	})
}

// leadAtTheLimit is leadNearTheLimit, for a server that refuses every ID.
func leadAtTheLimit(t *testing.T) (a, b *node, stop func()) {
	// Autovacuum would move the limit, but gets into no database whose locale is missing.
	const shutOut = "update pg_database set datcollate = 'missing' where datname = 'template0'"
	a, b, stop = leadPreparedNearTheLimit(t, shutOut, stopsAfter+500, 100)
	if _, err := a.engine.session.Row(t.Context(), "select pg_current_xact_id()"); !server.OutOfIDs(err) {
		t.Fatalf("drawing an ID gave %v", err)
	}
	return a, b, stop
}

func TestSlotIsPassedOnAndDroppedAtTheLimitOfTransactionIDs(t *testing.T) {
	t.Parallel()
	a, b, _ := leadAtTheLimit(t)
	a.run(createSlot)
	eventually(t, "the follower has the slot", func() bool { return len(b.engine.slots.Offer().Set.Names()) == 1 })
	a.run("select pg_drop_replication_slot('changes')")
	eventually(t, "the hold on the catalog ends", func() bool { return a.inside(listSlots) == "" })
	eventually(t, "the follower hears of the drop", func() bool { return len(b.engine.slots.Offer().Set.Names()) == 0 })
}

// A read may need a flush while a vacuum writes.
func TestWALIsFlushedAtTheLimitOfTransactionIDs(t *testing.T) {
	t.Parallel()
	a, _, _ := leadAtTheLimit(t)
	_, err := a.engine.session.Row(t.Context(), "begin; select pg_logical_emit_message(false, 'test', ''); rollback")
	must(t, err)
	must(t, a.engine.commits.Flush(t.Context()))
}

func TestPrimaryAtTheLimitOfTransactionIDsIsKeptAndCopied(t *testing.T) {
	t.Parallel()
	a, b, stop := leadAtTheLimit(t)
	stop()
	must(t, a.do(a.engine.Suspend))
	a.lead(2)
	replicate(a, b)
	b.onceOpen("the follower serves", func() bool { return b.state().Why(engine.Unready) == "" })
	source, err := b.engine.rebuilder.OpenSource(t.Context(), a.addr)
	must(t, err)
	defer source.Close(t.Context())
	_, err = source.Conclude(t.Context())
	must(t, err)
}

func TestPromotionPassesOverIDsBeyondALimitThatIsOutOfDate(t *testing.T) {
	t.Parallel()
	const next = 10_000
	a, _, _ := leadNearTheLimit(t, next, 100)
	if id, _ := strconv.Atoi(query(t, a.connect(), "select pg_current_xact_id()")); id < next+2*commitgate.MaxUnlogged {
		t.Errorf("the new primary gives out the ID %d", id)
	}
}

func TestFailedTransactionDoesNotSpoilTheGuardsSession(t *testing.T) {
	t.Parallel()
	a, _, _ := newPair(t)
	if _, err := a.engine.session.Row(t.Context(), "begin; select 1/0; rollback"); err == nil {
		t.Fatal("the statement did not fail")
	}
	_, err := a.engine.session.Row(t.Context(), "select")
	must(t, err)
}
