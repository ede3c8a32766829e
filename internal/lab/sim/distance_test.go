package sim

import (
	"slices"
	"testing"
	"time"
)

func TestAFarSiteChangesItsFeederWithTheGlobalStoreDown(t *testing.T) {
	for _, action := range []Action{PowerOff, Pause, StallDisk, Isolate} {
		t.Run(string(action), func(t *testing.T) {
			t.Parallel()
			tell(t, Shape{Cohort: "abc", Observers: "xxy", FarCells: "xy", K: 1, Agents: 1}, func(s story) {
				site := []string{"x1", "x2", "y1"}
				var feeder string
				sharing := func() bool {
					var feeders []string
					for _, id := range site {
						feeders = append(feeders, s.replica(id).status().GetVitals().GetFeeder())
					}
					slices.Sort(feeders)
					feeder = feeders[1]
					return feeders[0] == "" && slices.Contains(site, feeder) && feeder == feeders[len(site)-1]
				}
				s.until(3*time.Second, "one feeds the others", sharing)
				s.hit(GlobalOutage, feeder, 0)
				s.hit(action, feeder, 0)
				site = slices.DeleteFunc(site, func(id string) bool { return id == feeder })
				s.mustWrite()
				written := s.primary().status().GetAppliedIndex()
				s.until(5*time.Second, "another feeds the last", func() bool {
					return sharing() && !slices.ContainsFunc(site, func(id string) bool { return s.replica(id).status().GetAppliedIndex() < written })
				})
			})
		})
	}
}
