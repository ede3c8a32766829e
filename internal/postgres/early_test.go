package postgres

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestTheEarlyReadPausesOnlyOnABusyMachineWhoseSyncsAreQuick(t *testing.T) {
	const quick = slowSync / 2
	for name, c := range map[string]struct {
		syncs        []time.Duration
		idle, pauses bool
	}{
		"quick syncs":                    {syncs: []time.Duration{quick, 0}, pauses: true},
		"an idle machine":                {syncs: []time.Duration{quick, quick}, idle: true},
		"a load with no commit":          {},
		"a disk that has become slow":    {syncs: []time.Duration{quick, quick, slowSync}},
		"a disk that is slow by turns":   {syncs: []time.Duration{quick, slowSync, quick}},
		"a disk that has become quicker": {syncs: []time.Duration{slowSync, quick, quick}, pauses: true},
	} {
		synctest.Test(t, func(t *testing.T) {
			var pace earlyPace
			pauses := func() bool {
				began := time.Now()
				pace.pause(t.Context(), func(time.Time) bool { return c.idle })
				return time.Since(began) > 0
			}
			for _, took := range c.syncs {
				pace.noteSync(took)
			}
			if first, again := pauses(), pauses(); first != c.pauses || again {
				t.Errorf("with %s, it pauses: %t; and again with no new sample: %t", name, first, again)
			}
		})
	}
}
