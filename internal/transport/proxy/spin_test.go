package proxy

import (
	"testing"
	"time"
)

func TestLoopSpinsOnlyForWaitsThatHaveBeenShort(t *testing.T) {
	var p spinner
	now := time.Now()
	// A client that commits: each answer takes long, and the next request does not.
	for range 2 * maxLongWaits {
		p.carried(clientSide, now)
		now = now.Add(3 * maxSpin)
		p.carried(serverSide, now)
		now = now.Add(maxSpin / 4)
	}
	if !p.spins(now) || p.spins(now.Add(maxSpin)) {
		t.Error("it must spin for the next request, but not past maxSpin")
	}
	if p.carried(clientSide, now); p.spins(now) {
		t.Error("it spins for a commit")
	}
	for range maxLongWaits {
		p.carried(serverSide, now)
		p.carried(clientSide, now)
	}
	if !p.spins(now) {
		t.Error("it has not learned that answers come soon now")
	}
}

func TestLoopThatLostItsProcessorStopsSpinningForAWhile(t *testing.T) {
	var p spinner
	now := time.Now()
	spinsAt := func(at time.Time) bool { p.carried(clientSide, at); return p.spins(at) }
	spinsAt(now)
	if p.yielded(now.Add(maxSpin / 2)); !spinsAt(now.Add(maxSpin / 2)) {
		t.Error("a short turn of another thread stopped it")
	}
	now = now.Add(time.Hour)
	if p.yielded(now); spinsAt(now.Add(maxCrowded/2)) || !spinsAt(now.Add(2*maxCrowded)) {
		t.Error("it must stop, for maxCrowded at most")
	}
}
