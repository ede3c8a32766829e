package pace

import (
	"time"

	"cellmend/internal/sched"
	"cellmend/internal/timing"
)

// fewestAdmitted is the least places in an admission's window.
const fewestAdmitted = 4

// Size has the places that a window begins with after each calm, and the most that it grows to.
// Running bounds the repairs under way, those whose places have lapsed included.
type Size struct{ First, Most, Running int }

// Admission lets in one kind of repair as quickly as earlier ones complete, as TCP lets
// in packets. Repairs that all start together would all miss their deadlines together.
// Each that is on time adds a place, and one that is late for want of processors halves them.
type Admission struct {
	*Window
	timing timing.Policy
	delay  *Delay
	Size
	limiter *sched.Limiter

	// ended is when the last repair did, and narrowed when the places were last halved.
	ended, narrowed time.Time
}

// NewAdmission is for repairs that far cells, slow disks and silent replicas can make late too.
// Those hold nothing up, since a place lapses as a question's does.
func NewAdmission(s sched.Scheduler, d *Delay, t timing.Policy, size Size) *Admission {
	return &Admission{Window: NewWindow(s, d, size.First), timing: t, delay: d, Size: size, limiter: sched.NewLimiter(s, size.Running)}
}

// admit waits for a place.
func (ad *Admission) admit() (leave func()) {
	came := ad.sched.Now()
	leave = ad.Enter()
	if now := ad.sched.Now(); now.Sub(came) > ad.timing.Pause {
		ad.delay.queued = now
	}
	return leave
}

// completed takes the end of a repair that was let in at an instant.
func (ad *Admission) completed(began time.Time) {
	now := ad.sched.Now()
	took := now.Sub(began)
	if began.Sub(ad.ended) > ad.timing.BurstGap() {
		ad.places = ad.First
	}
	ad.ended = now
	switch {
	case took < ad.timing.Answer() || ad.delay.Slack() == 0:
		if len(ad.waiting) > 0 || ad.places < ad.First {
			ad.places = min(ad.places+1, ad.Most)
		}
	case began.After(ad.narrowed): // those that were let in together narrow it once
		ad.places, ad.narrowed = max(ad.places/2, fewestAdmitted), now
	}
}
