package archive

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func TestStoreMendsABeginningAndOverwritesNothingElse(t *testing.T) {
	whole := bytes.Repeat([]byte("record"), 100_000)
	for name, test := range map[string]struct {
		found    []byte
		conflict bool
	}{
		"the same":            {found: whole},
		"empty":               {found: []byte{}},
		"cut short":           {found: whole[:100]},
		"last blocks lost":    {found: slices.Concat(whole[:100], make([]byte, len(whole)-100))},
		"cut short later":     {found: whole[:len(whole)-1]},
		"with a hole":         {found: slices.Concat(whole[:100], make([]byte, 400_000), whole[400_100:]), conflict: true},
		"compressed":          {found: []byte("\x1f\x8b"), conflict: true},
		"longer":              {found: slices.Concat(whole, []byte{0}), conflict: true},
		"of another timeline": {found: slices.Concat(whole[:100], []byte("other")), conflict: true},
	} {
		folder, want := t.TempDir(), whole
		must(t, os.WriteFile(filepath.Join(folder, "f"), test.found, 0o600))
		if test.conflict {
			want = test.found
		}
		err := Store(folder, "f", whole)
		now, _ := os.ReadFile(filepath.Join(folder, "f"))
		if errors.Is(err, ErrConflict) != test.conflict || !test.conflict && err != nil || !bytes.Equal(now, want) {
			t.Errorf("%s: the file has %d bytes, after %v", name, len(now), err)
		}
	}
}

func TestStoreNeverShowsHalfAFile(t *testing.T) {
	folder, whole := t.TempDir(), bytes.Repeat([]byte("record"), 1<<19)
	var stores sync.WaitGroup
	for range 4 {
		stores.Go(func() {
			if err := Store(folder, "f", whole); err != nil {
				t.Error(err)
			}
		})
	}
	for info := os.FileInfo(nil); info == nil && !t.Failed(); {
		if info, _ = os.Stat(filepath.Join(folder, "f")); info != nil && info.Size() != int64(len(whole)) {
			t.Errorf("the file was seen with %d bytes", info.Size())
		}
	}
	stores.Wait()
	if left, _ := os.ReadDir(folder); len(left) != 1 {
		t.Errorf("the folder has %v", left)
	}
}

func TestStoreFailsWhereItCannotStore(t *testing.T) {
	folder := t.TempDir()
	must(t, os.Symlink("nowhere", filepath.Join(folder, "link")))
	for _, path := range []string{"missing/f", "link"} {
		if dir, name := filepath.Split(filepath.Join(folder, path)); Store(dir, name, nil) == nil {
			t.Errorf("%s was stored", path)
		}
	}
}
