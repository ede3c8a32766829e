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
