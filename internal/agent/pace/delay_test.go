package pace

import (
	"testing"
	"time"

	"cellmend/internal/sched"
	"cellmend/internal/timing"
)

func TestSlackFollowsAShortageAndNotAPause(t *testing.T) {
	const ms = time.Millisecond
	world := sched.NewWorld(1)
	defer world.Close()
	d := &Delay{sched: world.NewProcess(), timing: timing.Default()}
	answers := func(n int, gap, took time.Duration) time.Duration {
		for range n {
			world.Run(gap)
			d.note(&d.replicas, took)
		}
		return d.Slack()
	}
	if slack := answers(100, 10*ms, ms); slack != 0 {
		t.Errorf("a calm cell has a slack of %v", slack)
	}
	if slack := answers(1000, 0, 4*time.Second); slack > 200*ms {
		t.Errorf("one pause gave a slack of %v", slack)
	}
	if slack := answers(30, 10*ms, ms); slack != 0 {
		t.Errorf("300 ms after a pause the slack is %v", slack)
	}
	if slack := answers(200, 10*ms, 200*ms); slack < time.Second {
		t.Errorf("two seconds of answers that wait 200 ms gave a slack of %v", slack)
	}
	if slack := answers(3, 2*time.Second, ms); slack != 0 {
		t.Errorf("six seconds after a shortage, with few answers, the slack is %v", slack)
	}
}
