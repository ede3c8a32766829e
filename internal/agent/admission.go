package agent

import (
	"time"

	"cellmend/internal/fault"
	"cellmend/internal/sched"
	"cellmend/internal/timing"
)

// fewestAdmitted is the least places in an admission's window.
const fewestAdmitted = 4

// admissionSize has the places that a window begins with after each calm, and the most that it grows to.
// running bounds the repairs under way, those whose places have lapsed included.
type admissionSize struct{ first, most, running int }

// admission lets in one kind of repair as quickly as earlier ones complete, as TCP lets
// in packets. Repairs that all start together would all miss their deadlines together.
// Each that is on time adds a place, and one that is late for want of processors halves them.
type admission struct {
	*window
	timing timing.Policy
	delay  *delay
	admissionSize
	limiter *sched.Limiter

	// ended is when the last repair did, and narrowed when the places were last halved.
	ended, narrowed time.Time
}

// newAdmission is for repairs that far cells, slow disks and silent replicas can make late too.
// Those hold nothing up, since a place lapses as a question's does.
func newAdmission(s sched.Scheduler, d *delay, t timing.Policy, size admissionSize) *admission {
	return &admission{window: newWindow(s, d, size.first), timing: t, delay: d, admissionSize: size, limiter: sched.NewLimiter(s, size.running)}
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
			ad.places = min(ad.places+1, ad.most)
		}
	case began.After(ad.narrowed): // those that were let in together narrow it once
		ad.places, ad.narrowed = max(ad.places/2, fewestAdmitted), now
	}
}

// admissionOfRemedy returns what lets a replica's remedy in. It is nil for a start, which waits at its host, unless
// the shard is new: those can be a hundred thousand at once, and each that waits at a host costs requests.
func (a *Agent) admissionOfRemedy(remedy fault.Remedy, observed *fault.Replica) *admission {
	switch {
	case remedy != fault.Start:
		return a.mends
	case observed.Record == nil:
		return a.firstStarts
	}
	return nil
}
