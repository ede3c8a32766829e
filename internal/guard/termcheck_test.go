package guard_test

import (
	"testing"
	"time"

	"cellmend/api"
	"cellmend/internal/transport"
)

func (r *replica) confirmTerm() (took time.Duration, err error) {
	began := r.c.world.Elapsed()
	r.c.world.Do(r.process, func() { err = r.guard.ConfirmTerm(3 * time.Second) })
	return r.c.world.Elapsed() - began, err
}

func TestATermIsConfirmedByQuestionsOrByFetches(t *testing.T) {
	for _, lost := range []transport.Message{new(api.FetchRequest), new(api.ConfirmRequest)} {
		c, primary, _ := leasing(t)
		c.lose = func(p transport.Packet) bool { return p.Method == transport.Method(lost) }
		// Only the first waits for questions that are lost.
		for _, limit := range []time.Duration{100 * time.Millisecond, 20 * time.Millisecond, 20 * time.Millisecond} {
			if took, err := primary.confirmTerm(); err != nil || took > limit {
				t.Errorf("with every %s lost, it took %v and gave %v", transport.Method(lost), took, err)
			}
		}
	}
}

func TestATermIsConfirmedWithAFollowerGone(t *testing.T) {
	c, primary, _ := leasing(t)
	usual, err := primary.confirmTerm()
	c.must(err)
	c.isolate(c.replicas[1])
	for range 3 {
		if took, err := primary.confirmTerm(); err != nil || took > usual+10*time.Millisecond {
			t.Errorf("it took %v in place of %v, and gave %v", took, usual, err)
		}
	}
}

func TestATermIsNotConfirmedOnceItsWriteQuorumsAreFenced(t *testing.T) {
	c, primary, _ := leasing(t)
	_, err := primary.confirmTerm()
	c.must(err)
	// Its neighbour still says yes, but is in no write quorum.
	for _, f := range c.replicas[1:3] {
		c.must(f.fence(2))
	}
	if _, err := primary.confirmTerm(); err == nil {
		t.Error("it was confirmed")
	}
}

func TestChecksOfTheTermAskOnlyTheQuickestFollower(t *testing.T) {
	c, primary, _ := leasing(t)
	for _, far := range c.replicas[1:3] {
		c.world.Run(2 * time.Second)
		asked := 0
		c.delay = func(p transport.Packet) time.Duration {
			if p.Back || p.Server.Name != far.member.Id {
				return 0
			}
			asked++
			return 3 * time.Millisecond
		}
		for range 100 {
			if took, err := primary.confirmTerm(); err != nil || took >= 3*time.Millisecond {
				t.Fatalf("it took %v and gave %v", took, err)
			}
		}
		if asked > 2 {
			t.Errorf("the farther follower was asked %d times", asked)
		}
	}
}
