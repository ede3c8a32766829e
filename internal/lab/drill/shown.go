package drill

import (
	"math"
	"regexp"
	"time"

	"cellmend/internal/lab/history"
)

// promotable is a line of the table that `region promote` prints before it asks.
var promotable = regexp.MustCompile(`(?m)^(\S+) .* promotable +\S+ +(?:(\S+) ago|-) +(loses nothing)?`)

// promotionsShown reads that table from the output of a command that was given at a time.
func promotionsShown(output string, asked time.Time) (all []*history.Shown) {
	for _, line := range promotable.FindAllStringSubmatch(output, -1) {
		shown := &history.Shown{Shard: line[1], Asked: asked.UnixNano()}
		if behind, err := time.ParseDuration(line[2]); line[3] != "" {
			shown.Kept = math.MaxInt64
		} else if err == nil {
			shown.Kept = asked.Add(-behind * 21 / 20).UnixNano() // the age is rounded, by a twentieth at most
		}
		all = append(all, shown)
	}
	return all
}
