package child

import (
	"os"
	"testing"
	"time"
)

// few is a server with so many clients at most.
type few struct {
	sleeper
	most int
}

func (f *few) MostClients() int { return f.most }

func TestTooFewProcessesForACrowdAreListedOnlyToGiveThemTheirWeightBack(t *testing.T) {
	server := &few{sleeper: sleeper{pid: os.Getpid()}, most: crowdPerProcessor - 1}
	crowd := NewCrowd(server)
	crowd.wanted = func() int { return 1 << 20 }
	listed := func() bool {
		before := server.looks.Load()
		crowd.looked = time.Time{}
		crowd.weigh()
		return server.looks.Load() > before
	}
	if listed() {
		t.Error("a few processes were listed")
	}
	if crowd.steps = stride; !listed() || crowd.steps != 0 {
		t.Errorf("what is left of a crowd stays %d steps behind", crowd.steps)
	}
	if server.most = 1 << 20; !listed() {
		t.Error("many processes on a full machine were not listed")
	}
}
