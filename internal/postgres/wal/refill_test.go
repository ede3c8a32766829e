package wal

import (
	"encoding/binary"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"
)

func TestRefillTellsARecycledRecordFromOneThatFollowsALongRecord(t *testing.T) {
	data, ends := layOut([]int{100, 100, 2 * int(testSize), 100, 0, 100})
	// The same page two segments on, with its new header but still its old records.
	recycled := slices.Clone(data[:PageSize])
	binary.LittleEndian.PutUint64(recycled[pageAddressAt:], uint64(3*testStart))
	// A timeline's first segment has copies of the page in which that timeline began. A torn write can give one its own header.
	short, shortEnds := layOut([]int{100, 100, 100, PageSize - 3*128 - longPageHeader - recordHeader, 120})
	copied := slices.Concat(short[:PageSize], short[:PageSize])
	torn := slices.Concat(short, copied[len(short):])
	for name, c := range map[string]struct {
		start, from, want LSN
		written           []byte
	}{
		"a long record on the way":  {testStart, ends[0], ends[5], data},
		"a long record in the log":  {testStart, ends[2], ends[5], data},
		"a recycled page":           {3 * testStart, ends[0] + 2*testStart, ends[0] + 2*testStart, recycled},
		"a torn copy after the log": {testStart, shortEnds[4], shortEnds[4], torn},
		"a torn copy on the way":    {testStart, shortEnds[0], shortEnds[4], torn},
	} {
		files := Files{Dir: t.TempDir(), Size: testSize}
		for at := 0; at < len(c.written); at += int(testSize) {
			if err := os.WriteFile(files.Path(c.start+LSN(at)), c.written[at:min(at+int(testSize), len(c.written))], 0o600); err != nil {
				t.Fatal(err)
			}
		}
		log, err := Create(filepath.Join(t.TempDir(), "log"), files, c.start)
		if err != nil {
			t.Fatal(err)
		}
		if err := errors.Join(log.Append(c.written[:c.from-c.start]), log.Refill(files)); err != nil || log.End() != c.want {
			t.Errorf("%s: the log ends at %s, %v; want %s", name, log.End(), err, c.want)
		}
	}
}
