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

func TestASlowReadingDoesNotDelayTheStart(t *testing.T) {
	const takes = 2 * time.Second
	for _, notice := range []time.Duration{0, takes, time.Minute} {
		synctest.Test(t, func(t *testing.T) {
			awaitStart := readAhead(t.Context(), func(context.Context) reading {
				defer time.Sleep(takes)
				return reading{at: time.Now()}
			})
			start := time.Now().Add(notice)
			if first := awaitStart(start); !time.Now().Equal(start) || start.Sub(first.at) > 3*takes {
				t.Errorf("with %v of notice, the load starts %v late, and %v after its reading", notice, time.Since(start), start.Sub(first.at))
			}
		})
	}
}
