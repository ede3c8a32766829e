package gauge

import (
	"slices"
	"testing"
	"time"
)

func TestOnlyAReplicaThatStaysBusyInANodeHasOutgrownIt(t *testing.T) {
	processes := []Process{
		{Replicas: map[string]time.Duration{"alone": 0}},
		{Replicas: map[string]time.Duration{"busy": 0, "bursts": 0, "quiet": 0}, MayBeLeft: true},
	}
	var h heat
	for reading := 1; reading < 4*hotReadings; reading++ {
		costs := map[string]uint32{"alone": hotMillicores, "busy": hotMillicores, "quiet": hotMillicores - 1}
		if reading%hotReadings != 0 {
			costs["bursts"] = 10 * hotMillicores
		}
		var hot, outgrown, wantHot, wantOutgrown []string
		if reading >= hotReadings {
			wantHot, wantOutgrown = []string{"alone", "busy"}, []string{"busy"}
		}
		if h, hot, outgrown = h.after(costs, processes); !slices.Equal(hot, wantHot) || !slices.Equal(outgrown, wantOutgrown) {
			t.Errorf("at reading %d, %v are hot and %v have outgrown their node", reading, hot, outgrown)
		}
	}
}
