package server

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"cellmend/internal/postgres/enclosure"
)

func TestTheLocalWallsAreSurveyedAgainOnlyAfterAChangeThatShows(t *testing.T) {
	dir := enclosure.Resolved(t.TempDir())
	secret, host, orders := filepath.Join(dir, "secret"), filepath.Join(dir, "host"), filepath.Join(dir, "host", "orders")
	replace := func(path string) {
		if err := errors.Join(os.WriteFile(path+".new", nil, 0o600), os.Rename(path+".new", path)); err != nil {
			t.Fatal(err)
		}
	}
	if err := os.Mkdir(host, 0o700); err != nil {
		t.Fatal(err)
	}
	replace(secret)
	replace(orders)
	surveys := 0
	w := &walls{Planner: enclosure.Planner{Local: func() enclosure.Walls {
		surveys++
		return enclosure.Walls{Hidden: []string{secret, host, orders}}
	}}}
	kept := keptSurvey{take: w.local}
	kept.current()
	built, settled := kept.current(), surveys
	replace(orders)
	if changed := built.Changed(kept.current()); surveys != settled || len(changed) > 0 || !built.Refuses(orders) {
		t.Errorf("a file under a cover cost %d surveys and changed %q, in the walls %v", surveys-settled, changed, built.Walls)
	}
	// A directory's time is coarse, so the file is replaced until that has moved.
	for !kept.folders.Changed() {
		replace(secret)
	}
	if next := kept.current(); surveys == settled || !slices.Equal(next.Hidden, []string{secret, host}) || len(next.Changed(w.local())) > 0 {
		t.Errorf("after a hidden file was replaced, the walls are %v", next.Walls)
	}
}
