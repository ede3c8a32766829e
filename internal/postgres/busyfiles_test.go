package postgres

import (
	"fmt"
	"testing"

	"cellmend/internal/postgres/server"
)

// The large table has more pages than a promotion reads of the files that replay has been writing.
const smallPages, largePages = 100, 4500

// newPairWithWideTable returns a way to zero one of the standby's pages, which the log won't write again.
func newPairWithWideTable(t *testing.T, pages int) (a, b *node, stop, harm func()) {
	a, b, stop = newPair(t, "autovacuum=off")
	file := b.path(a.run("create table wide (n int, v text) with (fillfactor = 10)",
		fmt.Sprintf("insert into wide select 0, repeat('x', 700) from generate_series(1, %d)", pages), "select pg_relation_filepath('wide')"))
	b.settle(a, a.connect())
	b.storesExtents()
	must(t, b.engine.files.VerifyAfterCopy(t.Context()))
	return a, b, stop, func() { must(t, overwrite(file, 3*server.PageSize, make([]byte, server.PageSize))) }
}

// keepBusy has the standby replay a change to the table.
func keepBusy(a, b *node) {
	a.run("update wide set n = n + 1 where ctid = '(50,1)'")
	b.hasReplayed(a)
}

func TestAPromotionReadsALargeFileThatChangedWithNoCause(t *testing.T) {
	t.Parallel()
	_, b, stop, harm := newPairWithWideTable(t, largePages)
	stop()
	harm()
	b.refusesToLead(2, "block 3 is invalid")
}

func TestAPromotionReadsASmallBusyFile(t *testing.T) {
	t.Parallel()
	a, b, stop, harm := newPairWithWideTable(t, smallPages)
	keepBusy(a, b)
	stop()
	harm()
	b.refusesToLead(2, "block 3 is invalid")
}

func TestAPromotionReadsALargeBusyFileThatItsServerHasJustStartedOn(t *testing.T) {
	t.Parallel()
	a, b, stop, harm := newPairWithWideTable(t, largePages)
	keepBusy(a, b)
	stop()
	b.stop()
	harm()
	b.start()
	b.refusesToLead(2, "block 3 is invalid")
}

func TestAPromotionReadsALargeBusyFileThatAStrangerHasWritten(t *testing.T) {
	t.Parallel()
	a, b, stop, harm := newPairWithWideTable(t, largePages)
	keepBusy(a, b)
	stop()
	harm()
	b.refusesToLead(2, "block 3 is invalid")
}

func TestAPromotionFindsTheHarmedFileAmongMany(t *testing.T) {
	t.Parallel()
	a, b, stop, harm := newPairWithWideTable(t, smallPages)
	a.run("create database one strategy file_copy", "create database two strategy file_copy")
	b.settle(a, a.connect())
	b.storesExtents()
	looks(t, b)
	stop()
	harm()
	b.refusesToLead(2, "block 3 is invalid")
}
