package check

import (
	"testing"

	"cellmend/internal/lab/history"
)

func TestOnlyAMoveFromADiskThatStalledToOneThatDidNotIsExcused(t *testing.T) {
	seen := thefts{}
	seen.add(ms(51_000), &history.Steal{Hosts: []string{"a", "b"}, From: ms(50_000), Disk: true})
	seen.add(ms(51_000), &history.Steal{Hosts: []string{"robbed"}, From: ms(50_000), Percent: 90})
	seen.add(ms(45_000), &history.Steal{Hosts: []string{"lately"}, From: ms(44_000), Disk: true})
	for name, c := range map[string]struct {
		from, to, cause string
		at              int
		excused         bool
	}{
		"during the stall":           {"a", "c", "primary-disk-stalled", 51_100, true},
		"before it":                  {"a", "c", "primary-disk-stalled", 49_900, false},
		"long after it":              {"a", "c", "primary-disk-stalled", 54_000, false},
		"for another cause":          {"a", "c", "primary-silent", 51_100, false},
		"to the same disk":           {"a", "b", "primary-disk-stalled", 51_100, false},
		"to one that stalled lately": {"a", "lately", "primary-disk-stalled", 51_100, false},
		"from a sound disk":          {"robbed", "c", "primary-disk-stalled", 51_100, false},
	} {
		if seen.escapesStall(&history.Record{Host: c.from}, &history.Record{Host: c.to, Cause: c.cause}, ms(c.at)) != c.excused {
			t.Errorf("a move %s is not judged to be excused=%t", name, c.excused)
		}
	}
}
