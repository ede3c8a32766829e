package room

import (
	"strings"
	"testing"

	"cellmend/internal/postgres/wal"
)

func TestCommitsWaitOnlyForWALThatWouldFillTheDisk(t *testing.T) {
	const mib, gib, commit, unlimited = 1 << 20, 1 << 30, 100 << 30, -1
	for name, c := range map[string]struct {
		pinned, free uint64
		limit        int64
		want         level
		exhausted    bool
	}{
		"a slot that keeps up, on a full disk": {64 * mib, mib, unlimited, roomy, false},
		"a slot that is a little behind":       {65 * mib, 127 * mib, unlimited, full, true},
		"twice as much free":                   {10 * gib, 20 * gib, unlimited, roomy, false},
		"half as much free":                    {10 * gib, 5 * gib, unlimited, filling, false},
		"less than that":                       {10 * gib, 5*gib - 1, unlimited, full, false},
		"very far behind, on a large disk":     {90 * gib, 8 * gib, unlimited, filling, false},
		"a limit that comes in time":           {10 * gib, 4 * gib, gib, roomy, false},
		"a limit that comes too late":          {10 * gib, 4 * gib, 2 * gib, full, false},
	} {
		s := space{log: Log{SegmentSize: 16 * mib, End: commit, Written: commit}, free: c.free}
		got := s.judge(slotPins{pins: []slotPin{{"cdc", wal.LSN(commit - c.pinned), c.limit}, {"current", commit, unlimited}}})
		if strings.Contains(got.why, "slots cdc, or") != (c.want > roomy) || got.level != c.want || got.exhausted != c.exhausted {
			t.Errorf("%s: %+v", name, got)
		}
	}
}
