package server

import (
	"encoding/binary"
	"os"
	"path/filepath"
	"testing"

	"cellmend/internal/postgres/wal"
)

func TestOnlyAnOldPageShowsThatAFileWasNotCutBeforeIt(t *testing.T) {
	const partPages, written = 4, 100
	changedAt := map[rune]uint32{'o': written, 'n': written + 1}
	// A letter is a page that is old, new or all zeros.
	for layout, want := range map[string]uint32{
		"oooooooooo": 10, "oooooooo": 8, "ooooooooon": 10, "oooooooonn": 8, "ooooooooo0": 8,
		"oooooo0nnn": 4, "ooo0000000": 0, "oo0nnnnnnn": 0, "nnnnnnnnnn": 0,
	} {
		files, first := &Files{root: t.TempDir(), segmentPages: wal.SegmentPages}, wal.Page{File: wal.File{Space: defaultSpace, Database: 5, Number: 7}}
		content := make([]byte, len(layout)*PageSize)
		for block, kind := range layout {
			if page := content[block*PageSize:]; kind != '0' {
				binary.LittleEndian.PutUint32(page[4:], changedAt[kind])
				binary.LittleEndian.PutUint16(page[upperAt:], PageSize)
				binary.LittleEndian.PutUint16(page[specialAt:], PageSize)
			}
		}
		path := filepath.Join(files.root, files.Name(first))
		if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
			t.Fatal(err)
		}
		if err := os.WriteFile(path, content, 0o600); err != nil {
			t.Fatal(err)
		}
		if got := files.Uncut(first, uint32(len(layout)), partPages, written); got != want {
			t.Errorf("%d pages of %s count as uncut, and not %d", got, layout, want)
		}
	}
}
