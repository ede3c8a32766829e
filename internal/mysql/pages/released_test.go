package pages

import (
	"errors"
	"testing"

	"cellmend/internal/mysql/server"
)

func TestMarksWithNoListOfChangesStillTellSoundFilesFromOldOnes(t *testing.T) {
	f := newFixture(t)
	m := f.Marks["d/t.ibd"]
	for seen, damaged := range map[uint64]bool{1: false, 3: true} {
		must(t, f.file.Store(map[string]any{"dir": f.Dir, "marks": map[string]any{"d/t.ibd": map[string]any{
			"space": m.Space, "file": m.File, "sealed": m.Sealed, "pages": m.Pages, "modified": m.Modified - 1, "page": 0, "change": seen,
		}}}))
		if err := f.reopen(); errors.Is(err, server.ErrDamaged) != damaged || !damaged && err != nil {
			t.Errorf("a page that is at 2 and was seen at %d gave %v", seen, err)
		}
	}
}
