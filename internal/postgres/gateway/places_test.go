package gateway

import (
	"testing"
	"testing/synctest"
	"time"
)

// fill enters sessions until one is refused, and says how many got in.
func fill(p *places, shard string, then func()) (n int) {
	for ; p.enter(shard) == nil; n++ {
		then()
	}
	return n
}

func TestAShardsClientsMayAllComeBack(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for pause, want := range map[time.Duration]int{time.Second: 25 + 60, 2 * vacatedFor: 25} {
			p := newPlaces(100, 1000)
			for range 60 {
				must(t, p.enter("s1"))
				p.placed("s1", true)
			}
			for range 60 {
				p.leave("s1", true, false)
			}
			time.Sleep(pause)
			if got := fill(p, "s1", func() {}); got != want {
				t.Errorf("after %v, %d clients could wait, and not %d", pause, got, want)
			}
		}
	})
}

func TestAPooledSessionCountsAsOneDescriptor(t *testing.T) {
	p := newPlaces(1000, 100)
	if got := fill(p, "s1", func() { p.placed("s1", true) }); got != 50 {
		t.Errorf("100 descriptors took %d sessions that are not pooled", got)
	}
	p = newPlaces(1000, 100)
	if got := fill(p, "s1", func() { p.placed("s1", true); p.pool() }); got != 99 {
		t.Errorf("100 descriptors took %d pooled sessions, the last of which needed two for its login", got)
	}
}

func TestSteadyLoginsDoNotStopSurveysForEver(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := newPlaces(100, 1000)
		for range stormSize {
			must(t, p.enter("s1"))
		}
		stormsAfter := func(lasting time.Duration) bool {
			for began := time.Now(); time.Since(began) < lasting; time.Sleep(stormLasts / 2) {
				p.placed("s1", true)
				p.leave("s1", true, false)
				must(t, p.enter("s1"))
			}
			return p.inStorm("s1")
		}
		if early, late := stormsAfter(longestStorm/2), stormsAfter(longestStorm); !early || late {
			t.Errorf("it is a storm at first: %v, and still much later: %v", early, late)
		}
		if time.Sleep(stormLasts); !stormsAfter(stormLasts) {
			t.Error("the next storm is none")
		}
	})
}

func TestWarmLinksLeaveRoomForSessions(t *testing.T) {
	p := newPlaces(1000, 400)
	// Each has its own startup options, and so its own link, and asks for a warm one to each of three replicas.
	got := fill(p, "s1", func() {
		p.placed("s1", true)
		p.pool()
		p.takeFile(true)
		for range 3 {
			p.takeWarmFile()
		}
	})
	if got != 150 {
		t.Errorf("400 descriptors took %d sessions", got)
	}
}
