package leader

import (
	"time"

	"cellmend/api"
	"cellmend/internal/guard/env"
	"cellmend/internal/sched"
)

// leasing is a primary's lease: the time until which no later term can be committed, unless it is fenced.
//
// With each fetch, a follower promises not to call its primary silent for some time from sending it. The fetch also names the
// last answer that the follower had by then. So the promise lasts at least that long from when this primary gave that answer.
type leasing struct {
	// leases is the engine's, and readsOnLease the mode of the record.
	leases, readsOnLease bool
	leasedUntil          time.Time
	// extended is broadcast once the lease ends after leaseAwaited.
	leaseAwaited time.Time
	extended     sched.Signal
}

// hearPromise takes the patience in a fetch that counts.
func (l *Leader) hearPromise(f *follower, request *api.FetchRequest) {
	f.forgetsLease = l.readsOnLease && !l.leases && !request.GetKeepsLease()
	answered, known := f.stamps.IssuedAt(request.GetStamp())
	if !known || f.forgetsLease || !l.leases && !l.readsOnLease {
		return
	}
	now := l.Sched.Now()
	f.leasedUntil = answered.Add(l.Timing.Lease(env.WaitOf(request.GetPatienceMs())))
	left := l.quorumReached(func(f *follower) uint64 { return uint64(-min(sched.Passed(f.leasedUntil, now), 0)) })
	l.extendLease(now.Add(time.Duration(left)))
}

func (l *Leader) extendLease(until time.Time) {
	if l.leasedUntil = env.Latest(l.leasedUntil, until); l.leasedUntil.After(l.leaseAwaited) {
		l.extended.Broadcast()
	}
}

// AwaitLease is that of engine.Gate.
func (l *Leader) AwaitLease(beyond time.Time, timeout time.Duration) time.Time {
	l.leaseAwaited = beyond
	sched.Until(l.Sched, &l.extended, timeout, func() bool { return !l.current() || l.leasedUntil.After(beyond) })
	if !l.current() || !l.Serving() {
		return time.Time{}
	}
	return l.leasedUntil
}

// Lease is that of engine.Gate.
func (l *Leader) Lease() time.Duration {
	return time.Duration(l.quorumReached(func(f *follower) uint64 {
		if f.round < l.confirmedRound || f.forgetsLease {
			return 0
		}
		return uint64(l.Timing.Lease(f.patience))
	}))
}

// ReadsOnLease is that of engine.Gate.
func (l *Leader) ReadsOnLease() bool { return l.readsOnLease }
