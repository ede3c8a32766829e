package child

import (
	"math/bits"
	"os"
	"testing"
	"time"
)

// few is a server with so many clients at most.
type few struct {
	sleeper
	most int
}

func (f *few) Tasks() []int { return make([]int, f.most) }

func TestTooFewProcessesForACrowdAreListedOnlyToGiveThemTheirWeightBack(t *testing.T) {
	server := &few{sleeper: sleeper{pid: os.Getpid()}, most: crowdPerProcessor - 1}
	crowd := NewCrowd(server)
	crowd.wanted = func() int { return 1 << 20 }
	state := "R"
	crowd.state = func(int) string { return state }
	listed := func() bool {
		before := server.looks.Load()
		crowd.looked, crowd.counted = time.Time{}, time.Time{}
		crowd.weigh()
		return server.looks.Load() > before
	}
	if listed() {
		t.Error("a few processes were listed")
	}
	if crowd.steps = stride; !listed() || crowd.steps != 0 {
		t.Errorf("what is left of a crowd stays %d steps behind", crowd.steps)
	}
	if server.most = 1 << 16; !listed() {
		t.Error("many busy processes on a full machine were not listed")
	}
	if state = "S"; listed() {
		t.Error("many idle processes were listed")
	}
}

func TestACrowdIsFoundWhereverItsMembersAreListed(t *testing.T) {
	const tasks, least = 8, 3
	for busy := range uint(1 << tasks) {
		crowd, next := NewCrowd(&few{most: tasks}), uint(1)
		crowd.wanted = func() int { return least }
		crowd.state = func(int) string {
			defer func() { next <<= 1 }()
			return map[bool]string{true: "R", false: "S"}[busy&next != 0]
		}
		if found := crowd.mayHaveFormed(least); found != (bits.OnesCount(busy) >= least) {
			t.Errorf("with %08b busy, found is %t", busy, found)
		}
	}
}
