package agent

import (
	"testing"
	"time"

	"cellmend/api"
	"cellmend/internal/fault"
)

func TestOnlyACopyThatGetsNoFurtherCountsAsAFailedAttempt(t *testing.T) {
	const gb = 1 << 30
	retry := &retryState{entry: new(fault.Entry)}
	r, now := &repairer{episode: new(episode), retries: retries{"disk-lost": retry}}, time.Unix(0, 0)
	interruptAt := func(done uint64) (advanced bool) {
		e := r.episode
		c := &wholeCopy{attempt: &attempt{entry: &api.Repair{Fault: "disk-lost"}}, furthestBefore: e.copied.furthest}
		retry.attempts, e.attempts, e.reseeds, now = retry.attempts+1, e.attempts+1, e.reseeds+1, now.Add(time.Hour)
		e.hearCopy(&api.CopyProgress{DoneBytes: done}, now)
		e.hearCopy(nil, now)
		r.excuseCopy(c, false)
		return e.copied.advanced.Equal(now)
	}
	for done := uint64(gb); done <= 20*gb; done += gb {
		if !interruptAt(done) || retry.attempts != 0 || r.episode.reseeds != 0 {
			t.Fatalf("a copy that got further, to %d, counts against the replica: %+v", done, r.episode)
		}
	}
	for i := 1; i <= stuckAfter; i++ {
		if advanced := interruptAt(20 * gb); advanced != (i < stuckAfter) || retry.attempts != i {
			t.Fatalf("after %d copies that failed at one place: %+v", i, r.episode)
		}
	}
}
