package proxy

import (
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

func TestLoopStopsInterruptingOnlyWhileItIsBusy(t *testing.T) {
	var m schedPolicy
	now, policy := time.Now(), unix.SCHED_NORMAL
	for _, phase := range []struct {
		every time.Duration
		want  int
	}{{time.Millisecond, unix.SCHED_NORMAL}, {50 * time.Microsecond, unix.SCHED_BATCH}, {time.Millisecond, unix.SCHED_NORMAL}} {
		for end := now.Add(3 * busyWindow); now.Before(end); now = now.Add(phase.every) {
			if next, changed := m.carried(1, now); changed {
				policy = next
			}
		}
		if policy != phase.want {
			t.Errorf("with a message every %v, the policy is %d", phase.every, policy)
		}
	}
}
