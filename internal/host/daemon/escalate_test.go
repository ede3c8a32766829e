package daemon

import (
	"fmt"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"cellmend/internal/cpu"
	"cellmend/internal/host"
	"cellmend/internal/node"
)

func TestABusyNodesOwnTimeAddsUpOverTheKillsOfOneRun(t *testing.T) {
	layout := host.Layout{Data: t.TempDir(), Witness: t.TempDir()}
	synctest.Test(t, func(t *testing.T) {
		start := time.Now()
		waitsMostly := func(...int) cpu.Counts { return cpu.Counts{Waited: time.Since(start) * 3 / 4} }
		for i, kill := range []struct {
			run    time.Duration
			spared bool
		}{{1, true}, {2, true}, {2, false}} {
			began := time.Now()
			ended, err := killInNode(layout, "r1", node.Seat{Began: kill.run}, func() bool { return false }, waitsMostly)
			if ended || strings.Contains(fmt.Sprint(err), "short of processors") != kill.spared || time.Since(began) < guardPatience {
				t.Errorf("kill %d gave %t and %v after %v", i+1, ended, err, time.Since(began))
			}
			time.Sleep(12 * time.Second)
		}
	})
}
