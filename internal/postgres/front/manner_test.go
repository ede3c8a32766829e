package front

import (
	"runtime"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

func TestLaneStopsInterruptingOnlyWhileItIsBusy(t *testing.T) {
	var m manner
	now, policy := time.Now(), unix.SCHED_NORMAL
	for _, phase := range []struct {
		every time.Duration
		want  int
	}{{time.Millisecond, unix.SCHED_NORMAL}, {50 * time.Microsecond, unix.SCHED_BATCH}, {time.Millisecond, unix.SCHED_NORMAL}} {
		for end := now.Add(3 * mannerWindow); now.Before(end); now = now.Add(phase.every) {
			if next, changed := m.carried(1, now); changed {
				policy = next
			}
		}
		if policy != phase.want {
			t.Errorf("with a message every %v, the policy is %d", phase.every, policy)
		}
	}
}

func TestLanesAreAddedSlowlyPastAQuarterOfTheProcessors(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(8))
	f, addr := serve(t, nil)
	want := map[int]int{4: 1, 5: 2, 32: 2, 33: 3, 80: 4}
	for sessions := 1; sessions <= 80; sessions++ {
		client, sent := open(t, addr, "u", false)
		must(t, expect(client, sent))
		if f.mu.Lock(); want[sessions] != 0 && len(f.lanes) != want[sessions] {
			t.Errorf("%d sessions have %d lanes", sessions, len(f.lanes))
		}
		f.mu.Unlock()
	}
}
