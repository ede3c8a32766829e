package agent

import (
	"time"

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

	// ended is when the last repair did, and narrowed when the places were last halved.
	ended, narrowed time.Time
}

// newAdmission is for repairs that far cells, slow disks and silent replicas can make late too.
// Those hold nothing up, since a place lapses as a question's does.
func newAdmission(s sched.Scheduler, d *delay, t timing.Policy) *admission {
	return &admission{window: newWindow(s, d, firstAdmitted), timing: t, delay: d, first: firstAdmitted}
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
		ad.places = ad.first
	}
	ad.ended = now
	switch {
	case took < ad.timing.Answer() || ad.delay.slack() == 0:
		if len(ad.waiting) > 0 || ad.places < ad.first {
			ad.places = min(ad.places+1, mostAdmitted)
		}
	case began.After(ad.narrowed): // those that were let in together narrow it once
		ad.places, ad.narrowed = max(ad.places/2, fewestAdmitted), now
	}
}
