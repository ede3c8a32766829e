package server

import (
	"encoding/binary"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"cellmend/internal/postgres/wal"
)

func TestOnlyAnOldPageShowsThatAFileWasNotCutBeforeIt(t *testing.T) {
	const partPages, written = 4, 100
	changedAt := map[rune]uint32{'o': written, 'n': written + 1}
	// A letter is a page that is old, new or all zeros. After a space, one for each part says that it was read before the new pages were written,
	// after that, or never. A result has a letter for each part that is uncut.
	readAt := map[byte]wal.LSN{'b': written, 'a': written + 1}
	for given, want := range map[string]string{
		"oooooooooo bbb": "uuu", "oooooooo bb": "uu", "ooooooooon bbb": "uuu", "oooooooonn bbb": "uu-", "ooooooooo0 bbb": "uu-",
		"oooooo0nnn bbb": "u--", "ooo0000000 bbb": "---", "oo0nnnnnnn bbb": "---", "nnnnnnnnnn bbb": "---",
		"oooonnnnnn baa": "uuu", "oo00nnnnnn baa": "-uu", "oooonnnnnn bba": "u-u", "oooooooooo b-b": "u-u",
	} {
		layout, readings, _ := strings.Cut(given, " ")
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
		got := []byte(strings.Repeat("-", len(readings)))
		for _, part := range files.Uncut(first, uint32(len(layout)), partPages, func(part wal.Page) wal.LSN { return readAt[readings[part.Block/partPages]] }) {
			got[part.Block/partPages] = 'u'
		}
		if string(got) != want {
			t.Errorf("%s gives %s, and not %s", given, got, want)
		}
	}
}
