package drill

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"cellmend/internal/store/etcd"
	"cellmend/internal/timing"
)

func TestAReadingWaitsOnlyForAMemberThatIsSlow(t *testing.T) {
	for name, c := range map[string]struct {
		unharmed, heard int
		takes           time.Duration
	}{
		"slow":          {unharmed: 2, heard: 2, takes: timing.Default().Store().Request()},
		"under a fault": {unharmed: 1, heard: 1, takes: timing.Default().Store().Request()},
		"not running":   {unharmed: 2, heard: 1},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				runs := map[string]etcd.Usage{"prompt": {}}
				asked := false
				heard := hearMembers(t.Context(), c.unharmed, func(context.Context) (etcd.Usage, error) {
					if time.Sleep(c.takes); asked {
						runs["late"] = etcd.Usage{RecordsRead: 26}
					}
					asked = true
					return etcd.Usage{Runs: runs}, nil
				})
				if len(heard) != c.heard {
					t.Errorf("the reading has %v", heard)
				}
			})
		})
	}
}
