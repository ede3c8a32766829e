package postgres

import (
	"strings"
	"testing"

	"cellmend/internal/engine"
)

func TestAClosedDatabaseKeepsAStandbyWithAnotherICUFromLeading(t *testing.T) {
	t.Parallel()
	a, b, _ := newPairWithOtherICU(t)
	mismatch := func() string { return b.state().Why(engine.CollationMismatch) }
	a.run("create database shop allow_connections false")
	eventually(t, "the standby can't lead", func() bool { return strings.Contains(mismatch(), "shop, which is closed") })
	a.run("alter database shop set cellmend.expendable = 'collation'")
	eventually(t, "the database's own consent counts", func() bool { return mismatch() == "" })
	a.run("alter database shop reset all")
	eventually(t, "it can't lead again", func() bool { return mismatch() != "" })
	a.run("alter database shop allow_connections true")
	eventually(t, "the open database is found to sort nothing with ICU", func() bool { return mismatch() == "" })
}
