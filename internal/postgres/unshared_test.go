package postgres

import (
	"strings"
	"testing"
)

func TestAStandbyTellsOfItsPrimarysUnloggedTables(t *testing.T) {
	t.Parallel()
	a, b, _ := newPair(t)
	loss := func() (loss string) {
		must(t, b.do(func() error { loss = b.engine.Unshared().GetLoss(); return nil }))
		return loss
	}
	a.run("create unlogged table public.cache (v text)")
	eventually(t, "it names the table", func() bool { return strings.Contains(loss(), "public.cache") })
	a.run("alter role all set cellmend.expendable = 'unlogged'")
	eventually(t, "that is given up", func() bool { return loss() == "" })
}

func TestAStandbyIsUnsureUntilItHasListedItsPrimarysSlots(t *testing.T) {
	t.Parallel()
	_, b, _ := newPair(t)
	unsure := func() (unsure bool) {
		must(t, b.do(func() error { unsure = b.engine.Unshared().GetUnsure(); return nil }))
		return unsure
	}
	if b.shows(""); !unsure() {
		t.Error("it is sure before it has looked")
	}
	b.engine.FindPrimarySlots(true)
	eventually(t, "it is sure", func() bool { return !unsure() })
}
