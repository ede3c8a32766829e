package agent

import (
	"time"

	"cellmend/internal/fault"
	"cellmend/internal/sched"
	"cellmend/internal/timing"
)

// The places in an admission's window.
const fewestAdmitted, firstAdmitted, mostAdmitted = 4, 16, 64

// admission lets in one kind of repair as quickly as earlier ones complete, as TCP lets
// in packets. Repairs that all start together would all miss their deadlines together.
// Each that is on time adds a place, and one that is late for want of processors halves them.
type admission struct {
	*window
	timing timing.Policy
	delay  *delay
	// first is the number of places that it begins with, after each calm.
	first int
	// crowded reports whether a late repair waited for other work, given how long it and the quickest of late took.
	crowded func(took, quickest time.Duration) bool

	quickest time.Duration
	// ended is when the last repair did, and narrowed when the places were last halved.
	ended, narrowed time.Time
}

// newAdmission is for repairs that far cells, slow disks and silent replicas can make late too.
// Those hold nothing up, since a place lapses as a question's does.
func newAdmission(s sched.Scheduler, d *delay, t timing.Policy) *admission {
	crowded := func(_, _ time.Duration) bool { return d.slack() > 0 }
	return &admission{window: newWindow(s, d, firstAdmitted), timing: t, delay: d, first: firstAdmitted, crowded: crowded}
}

// newStartAdmission is for one machine's starts. They are alike, and need only its processors
// and its disk, so one that takes twice as long as another has waited for those.
func newStartAdmission(s sched.Scheduler, d *delay, t timing.Policy) *admission {
	ad := newAdmission(s, d, t)
	ad.hold, ad.places, ad.first = t.Change, fewestAdmitted, fewestAdmitted
	ad.crowded = func(took, quickest time.Duration) bool { return took > 2*quickest || d.slack() > 0 }
	return ad
}

// admit waits for a place.
func (ad *admission) admit() (leave func()) {
	came := ad.sched.Now()
	leave = ad.enter()
	if now := ad.sched.Now(); now.Sub(came) > ad.timing.Pause {
		ad.delay.queued = now
	}
	return leave
}

// completed takes the end of a repair that was let in at an instant.
func (ad *admission) completed(began time.Time) {
	now := ad.sched.Now()
	took := now.Sub(began)
	if began.Sub(ad.ended) > ad.timing.BurstGap() {
		ad.quickest, ad.places = took, ad.first
	}
	ad.quickest, ad.ended = min(ad.quickest, took), now
	switch {
	case took < ad.timing.Answer() || !ad.crowded(took, ad.quickest):
		if len(ad.waiting) > 0 || ad.places < ad.first {
			ad.places = min(ad.places+1, mostAdmitted)
		}
	case began.After(ad.narrowed): // those that were let in together narrow it once
		ad.places, ad.narrowed = max(ad.places/2, fewestAdmitted), now
	}
}

func (r *repairer) admission(remedy fault.Remedy) *admission {
	if remedy == fault.Start || remedy == fault.Restart {
		return r.machine.starts
	}
	return r.shard.agent.mends
}

func (s *shardWatch) admission() *admission {
	if s.record() == nil {
		return s.agent.bootstraps
	}
	return s.agent.failovers
}
