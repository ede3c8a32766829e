package wal

import (
	"os"
	"slices"
	"testing"
)

func TestAHoleIsToldFromAnUnfinishedRecordAndFromATornEnd(t *testing.T) {
	size := int(testSize)
	short, ends := layOut([]int{100, 100, 2 * PageSize, 0, 100})
	long, longEnds := layOut([]int{100, 3 * size, 100})
	without := func(data []byte, from LSN, to int) []byte {
		data = slices.Clone(data)
		clear(data[from-testStart : to])
		return data
	}
	for name, c := range map[string]struct {
		written      []byte
		end, flushed LSN
		hole         bool
	}{
		"the end":                          {without(short, ends[1], len(short)), ends[1], ends[1], false},
		"a record that was synced":         {without(short, ends[1], len(short)), ends[1], ends[2], true},
		"a gap in the last segment":        {without(short[:size], ends[1], PageSize), ends[1], ends[1], false},
		"a gap before another segment":     {without(short, ends[1], size), ends[1], 0, true},
		"an unfinished record":             {long[:2*size], longEnds[0], testStart + 2*LSN(size), false},
		"a long record that has lost some": {long[:size], longEnds[0], testStart + 2*LSN(size), true},
		"what a restart leaves of one":     {without(long[:3*size], longEnds[0], PageSize), longEnds[0], longEnds[0], false},
	} {
		files := Files{Dir: t.TempDir(), Size: testSize}
		for at := 0; at < len(c.written); at += size {
			if err := os.WriteFile(files.Path(testStart+LSN(at)), c.written[at:min(at+size, len(c.written))], 0o600); err != nil {
				t.Fatal(err)
			}
		}
		if hole, err := files.GoesBeyond(c.end, c.flushed); hole != c.hole || err != nil {
			t.Errorf("%s: got %t, %v", name, hole, err)
		}
	}
}
