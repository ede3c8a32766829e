package main

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"cellmend/internal/postgres/archive"
)

func TestTheArchiverStoresAFileOnceAndSaysWhatIsWrong(t *testing.T) {
	folder, file := t.TempDir(), filepath.Join(t.TempDir(), "00000002.history")
	store := func(folder, content string) error {
		must(t, os.WriteFile(file, []byte(content), 0o600))
		cmd := archiveCommand()
		return cmd.RunE(cmd, []string{folder, file})
	}
	must(t, errors.Join(store(folder, "first"), store(folder, "first")))
	if err := store(folder, "other"); !errors.Is(err, archive.ErrConflict) {
		t.Errorf("another file of that name gave %v", err)
	}
	if stored, err := os.ReadFile(filepath.Join(folder, filepath.Base(file))); string(stored) != "first" {
		t.Errorf("the folder has %q: %v", stored, err)
	}
	if err := store(folder+"/missing", "first"); err == nil || !strings.Contains(err.Error(), "mount or make") {
		t.Errorf("a missing folder gave %v", err)
	}
}
