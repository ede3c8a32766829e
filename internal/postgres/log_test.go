package postgres

import (
	"fmt"
	"io/fs"
	"slices"
	"testing"
	"time"
)

func TestOnlyTheNewestCutTailsAreKept(t *testing.T) {
	t.Parallel()
	_, b, stop := newPair(t)
	stop()
	var earlier []string
	for age := range keptCuts + 1 {
		tail, made := fmt.Sprint(cutDir, "/term-0-from-", age), time.Now().Add(-time.Duration(age+1)*time.Hour)
		must(t, b.engine.home.MkdirAll(tail, 0o700))
		must(t, b.engine.home.Chtimes(tail, made, made))
		earlier = append(earlier, tail)
	}
	v := b.engine.look()
	must(t, cutTails{b.engine.home.Dir, b.engine.opts.Log}.keep(v, v.end-1))
	if tails, _ := fs.Glob(b.engine.home.FS(), cutDir+"/*"); len(tails) != keptCuts || !slices.Equal(tails[:keptCuts-1], earlier[:keptCuts-1]) {
		t.Errorf("the tails are %q", tails)
	}
}
