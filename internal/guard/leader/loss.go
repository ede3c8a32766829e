package leader

import (
	"cmp"
	"slices"
	"time"

	"cellmend/api"
	"cellmend/internal/guard/health"
	"cellmend/internal/sched"
	"cellmend/internal/transport"
)

// lossWatch finds out whether a primary's own links lose packets. Its commits hide that, since
// the quickest follower's acknowledgement will do. A client has only one link, and meets every loss.
type lossWatch struct {
	// wait is how long a lost packet holds up the links that a write quorum needs. It is zero if they are sound.
	wait     time.Duration
	checking bool
	// cleared is when a check last found them sound.
	cleared time.Time
}

const (
	// A link is lossy once its probes have turned slow and then quick again so many times.
	lossesToTell = 2
	// So many slow probes in a row show a link that is slow or cut, which commits show too.
	slowProbes = 4
)

// suspectLoss checks the links after a commit that took as long as a lost packet does, and
// goes on while they are lossy. After a false alarm it rests, since the cause may be an overload.
func (m *meter) suspectLoss(commit time.Duration) {
	w := &m.loss
	if commit < m.Timing.Resend() || w.checking || m.Sched.Now().Sub(w.cleared) < m.Timing.LossRest() {
		return
	}
	w.checking = true
	m.Sched.Go(func() {
		for began := m.Sched.Now(); m.current(); m.Sched.Sleep(m.Timing.LinkProbeGap(m.Sched.Now().Sub(began))) {
			wait, unsure := m.checkLinks()
			w.wait = wait
			if m.Flow.Judge(); wait == 0 && !unsure {
				break
			}
		}
		w.checking, w.cleared = false, m.Sched.Now()
	})
}

// checkLinks returns the wait for a lost packet if no write quorum has sound links. It is
// unsure if some link is lossy, and too few of the others have shown what they are.
func (m *meter) checkLinks() (wait time.Duration, unsure bool) {
	var waits []time.Duration
	sched.Each(m.Sched, m.eligible, func(f *follower) {
		if wait, known := m.checkLink(f.member); known {
			waits = append(waits, wait)
		}
	})
	if slices.Sort(waits); len(waits) < m.k || m.k == 0 {
		return 0, len(waits) > 0 && waits[len(waits)-1] > 0
	}
	return waits[m.k-1], false
}

// checkLink returns the shortest wait for a lost packet, or zero if the link is sound.
func (m *meter) checkLink(member *api.Member) (wait time.Duration, known bool) {
	timeout := m.Timing.Stretched(m.Timing.MeanOver(), m.Peers.RoundTrip())
	quick, slow, losses := 0, 0, 0
	for quick < health.QuickProbes && slow < slowProbes && losses < lossesToTell && m.current() {
		asked := m.Sched.Now()
		err := m.Peers.Call(member, transport.Bulk, m.Peers.Question(member), new(api.Vote), timeout)
		switch took := m.Sched.Now().Sub(asked); {
		case m.PausedSince(asked):
		case err == nil && took < m.Timing.Resend()+m.Peers.Distances.To(member.GetId()):
			if quick++; slow > 0 {
				quick, slow, losses = 1, 0, losses+1
			}
		default:
			slow, wait = slow+1, min(cmp.Or(wait, took), took)
		}
	}
	if losses < lossesToTell {
		return 0, quick == health.QuickProbes
	}
	return wait, true
}
