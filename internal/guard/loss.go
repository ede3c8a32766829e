package guard

import (
	"cmp"
	"slices"
	"time"

	"cellmend/api"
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
func (l *leadership) suspectLoss(commit time.Duration) {
	g, w := l.g, &l.commits.loss
	if commit < g.t.Resend() || w.checking || g.s.Now().Sub(w.cleared) < g.t.LossRest() {
		return
	}
	w.checking = true
	g.s.Go(func() {
		for began := g.s.Now(); l.current(); g.s.Sleep(g.t.Survey(g.s.Now().Sub(began))) {
			wait, unsure := l.checkLinks()
			w.wait = wait
			if g.judgeFlow(); wait == 0 && !unsure {
				break
			}
		}
		w.checking, w.cleared = false, g.s.Now()
	})
}

// checkLinks returns the wait for a lost packet if no write quorum has sound links. It is
// unsure if some link is lossy, and too few of the others have shown what they are.
func (l *leadership) checkLinks() (wait time.Duration, unsure bool) {
	var waits []time.Duration
	sched.Each(l.g.s, l.eligible, func(f *follower) {
		if wait, known := l.checkLink(f.member); known {
			waits = append(waits, wait)
		}
	})
	if slices.Sort(waits); len(waits) < l.k || l.k == 0 {
		return 0, len(waits) > 0 && waits[len(waits)-1] > 0
	}
	return waits[l.k-1], false
}

// checkLink returns the shortest wait for a lost packet, or zero if the link is sound.
func (l *leadership) checkLink(m *api.Member) (wait time.Duration, known bool) {
	g := l.g
	to, timeout := endpointOf(m).By(transport.Bulk), g.t.Stretched(g.t.MeanOver(), g.roundTrip())
	quick, slow, losses := 0, 0, 0
	for quick < quickProbes && slow < slowProbes && losses < lossesToTell && l.current() {
		asked := g.s.Now()
		err := g.opts.Net.Call(to, g.question(m), new(api.Vote), timeout)
		switch took := g.s.Now().Sub(asked); {
		case g.pausedSince(asked):
		case err == nil && took < g.t.Resend()+g.distances.to(m.GetId()):
			if quick++; slow > 0 {
				quick, slow, losses = 1, 0, losses+1
			}
		default:
			slow, wait = slow+1, min(cmp.Or(wait, took), took)
		}
	}
	if losses < lossesToTell {
		return 0, quick == quickProbes
	}
	return wait, true
}
