package plan_test

import (
	"fmt"
	"maps"
	"slices"
	"testing"

	"cellmend/api"
	"cellmend/internal/plan"
	"cellmend/internal/shard"
)

// mostLed is the most primaries on one host, as a multiple of the mean, once each lost primary has the successor that agents choose among equals.
func mostLed(p *plan.Plan, lost func(*api.Member) bool) float64 {
	led := map[string]int{}
	for _, s := range p.Shards {
		left := slices.DeleteFunc(slices.Clone(s.Spec.GetCohort()), lost)
		for _, m := range left {
			led[m.GetHost()] += 0
		}
		led[slices.MinFunc(left, func(x, y *api.Member) int {
			if first := shard.Prefer(x.GetId() == s.Spec.GetFirstPrimary(), y.GetId() == s.Spec.GetFirstPrimary()); first != 0 {
				return first
			}
			return shard.CompareRank(s.Spec.GetShard(), x.GetId(), y.GetId())
		}).GetHost()]++
	}
	return float64(slices.Max(slices.Collect(maps.Values(led)))*len(led)) / float64(len(p.Shards))
}

func TestLossOfAHostOrACellSpreadsItsPrimaries(t *testing.T) {
	for _, c := range []struct {
		hosts  []int
		shards int
	}{{[]int{8, 8, 8, 8}, 1000}, {[]int{11, 11, 10}, 1000}, {[]int{7, 7, 7, 7}, 3600}, {[]int{4, 3, 3}, 200}, {[]int{60, 60, 60}, 6000}} {
		cfg := arrange(c.hosts...)
		p := fresh(cfg, fmt.Sprintf("groups: [{name: x, shards: %d}]", c.shards))
		partners := map[string]map[string]bool{}
		for _, s := range p.Shards {
			for _, m := range s.Spec.GetCohort() {
				if partners[m.GetHost()] == nil {
					partners[m.GetHost()] = map[string]bool{}
				}
				for _, other := range s.Spec.GetCohort() {
					partners[m.GetHost()][other.GetHost()] = true
				}
			}
		}
		var counts []int
		for _, with := range partners {
			counts = append(counts, len(with)-1)
		}
		var afterHost, afterCell float64
		for _, cell := range cfg.Cells {
			afterCell = max(afterCell, mostLed(p, func(m *api.Member) bool { return m.GetCell() == cell.Name }))
			for _, h := range cell.Hosts[:min(len(cell.Hosts), 11)] {
				afterHost = max(afterHost, mostLed(p, func(m *api.Member) bool { return m.GetHost() == h.Name }))
			}
		}
		usual := mostLed(p, func(*api.Member) bool { return false })
		t.Logf("%v: %d to %d partners; the most primaries are %.2f of the mean, %.2f without a host and %.2f without a cell",
			c, slices.Min(counts), slices.Max(counts), usual, afterHost, afterCell)
		if usual > 1.06 || afterHost > 1.25 || afterCell > 1.3 || slices.Max(counts) > 30 {
			t.Errorf("%v is not spread well", c)
		}
	}
}
