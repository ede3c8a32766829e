package room

import (
	"strings"
	"testing"

	"cellmend/internal/postgres/wal"
)

func TestCommitsWaitOnlyForWALThatWouldFillTheDisk(t *testing.T) {
	const mib, gib, commit, unlimited = 1 << 20, 1 << 30, 100 << 30, -1
	for name, c := range map[string]struct {
		pinned, free     uint64
		limit            int64
		holds, exhausted bool
	}{
		"a slot that keeps up, on a full disk": {64 * mib, mib, unlimited, false, false},
		"a slot that is a little behind":       {65 * mib, 127 * mib, unlimited, true, true},
		"half as much free":                    {10 * gib, 5 * gib, unlimited, false, false},
		"less than that":                       {10 * gib, 5*gib - 1, unlimited, true, false},
		"very far behind, on a large disk":     {90 * gib, 8 * gib, unlimited, false, false},
		"a limit that comes in time":           {10 * gib, 4 * gib, gib, false, false},
		"a limit that comes too late":          {10 * gib, 4 * gib, 2 * gib, true, false},
	} {
		s := space{log: Log{SegmentSize: 16 * mib, End: commit, Commit: commit}, free: c.free}
		got := s.judge(slotPins{pins: []slotPin{{"cdc", wal.LSN(commit - c.pinned), c.limit}, {"current", commit, unlimited}}})
		if strings.Contains(got.alert, "slots cdc, or") != c.holds || got.holds() != c.holds || got.exhausted != c.exhausted {
			t.Errorf("%s: %+v", name, got)
		}
	}
}
