package detector

import (
	"cmp"
	"errors"
	"time"

	"cellmend/api"
	"cellmend/internal/guard/env"
	"cellmend/internal/guard/health"
	"cellmend/internal/guard/peer"
	"cellmend/internal/guard/promise"
	"cellmend/internal/shard"
	"cellmend/internal/transport"
)

// A port is closed after portTries in a row have failed. It is reported as failing after reportTries.
const portTries, reportTries = 4, 2

// Port tries the primary's database port as a new client would, since replication goes on without it.
type Port struct {
	*env.Env
	Promise  *promise.Keeper
	Peers    *peer.Peers
	Detector *Detector
	Links    *health.LinkProbes
	Parent   Parent

	tried  time.Time
	trying bool
	// watched is set while the primary says that another follower tries it. One that gets in is enough.
	watched bool
	// failures counts this round's tries, which go on while they fail, so that a
	// lossy link soon clears its port. closed says why a whole round failed.
	failures int
	closed   string
	// failed counts the tries since the last that got in. closed can depose
	// a primary, so its count leaves out each failure that may have another cause. failed does not.
	failed int
	// asked is when the try that is under way began, or zero.
	asked time.Time
}

// Closed says why new connections to the port keep failing, or is empty.
func (p *Port) Closed() string { return p.closed }

// SetWatched takes the primary's word on whether another follower tries its port. If that one has stopped, nobody may have for some time.
func (p *Port) SetWatched(watched bool) {
	handedOver := p.watched && !watched
	if p.watched = watched; handedOver {
		p.Watch(p.Sched.Now())
	}
}

func (p *Port) gotIn() { p.failures, p.closed, p.failed = 0, "", 0 }

// NewTerm forgets what is no longer known under a new record.
func (p *Port) NewTerm(samePrimary bool) {
	p.trying, p.watched, p.failures, p.closed = false, false, 0, ""
	if !samePrimary {
		p.tried, p.failed = time.Time{}, 0
	}
}

// Recheck tries a closed port once more. A try that fails leaves the evidence as it was.
func (p *Port) Recheck(record *api.Record, timeout time.Duration) {
	if p.Peers.DialPort(shard.Primary(record).GetDbAddr(), timeout) == nil && p.Promise.Record().GetTerm() == record.GetTerm() {
		p.gotIn()
	}
}

// Watch starts a round of tries when one is due, and returns how soon the next is. It does not yield.
func (p *Port) Watch(now time.Time) time.Duration {
	switch left := p.ReportTiming().Look() - now.Sub(p.tried); {
	case !p.matters():
		p.failures, p.closed = 0, ""
	case p.leftToAnother() && p.closed == "" && p.failed == 0:
	case left > 0:
		return left
	default:
		p.BeginRound(0)
	}
	return p.ReportTiming().Look()
}

func (p *Port) leftToAnother() bool { return p.watched && p.Parent.Streaming() }

// Doubted reports whether the shard must not be called healthy, since nothing shows that a new client gets in.
func (p *Port) Doubted() bool {
	return p.missed() > 0 && !p.Parent.Leading() && !p.leftToAnother() && !p.firewalled()
}

// Failing reports whether the shard must not be called serving, unless another follower gets in.
func (p *Port) Failing() bool { return p.missed() >= reportTries && p.Doubted() && p.Peers.EverGotIn() }

// missed is how many tries in a row would have failed by the timing of reports. A shortage of processors makes one last as long as several.
func (p *Port) missed() int {
	return p.failed + int(p.Waited(p.asked)/p.ReportTiming().Port(p.Peers.RoundTrip()))
}

// firewalled reports whether this replica has tried every member's port and has never got
// in to one. Its tries then say nothing of what a client would find.
func (p *Port) firewalled() bool { return !p.Peers.EverGotIn() && p.Links.TriedEveryPort() }

// matters is false while the primary is out of reach altogether.
func (p *Port) matters() bool {
	return p.Detector.Verdict() == api.Contact_CONTACT_OK && !p.Promise.InOpenTerm() && !p.Parent.Leading()
}

// BeginRound starts a round of tries, counting the failures that another follower has just had. It does not yield.
func (p *Port) BeginRound(failures int) {
	record := p.Promise.Record()
	if p.Peers.DialPort == nil || p.trying || !p.matters() || shard.Member(record, p.ID()) == nil {
		return
	}
	p.tried, p.trying, p.failures = p.Sched.Now(), true, failures
	p.Sched.Go(func() {
		for p.retry(record) {
			p.Sched.Sleep(p.Timing.Retry(0))
		}
		if p.Promise.Record().GetTerm() == record.GetTerm() {
			p.trying = false
			p.Parent.Publish()
		}
	})
}

// retry tries the port, and reports whether the matter is still in doubt.
func (p *Port) retry(record *api.Record) bool {
	began := p.Sched.Now()
	p.asked = began
	err := p.Peers.TryPort(shard.Primary(record), p.Peers.RoundTrip())
	p.asked = time.Time{}
	switch {
	case p.Promise.Record().GetTerm() != record.GetTerm(), errors.Is(err, transport.ErrNotTried):
		return false
	case err == nil:
		p.gotIn()
		return false
	}
	p.failed++
	p.Parent.Publish()
	switch {
	case p.Detector.Accused():
		return false
	case p.PausedSince(began), p.mayHaveGone(began):
		return true // this try does not count, and the round goes on
	}
	if p.failures == 0 {
		p.Detector.tellFollowers(record, func(request *api.ConfirmRequest) { request.PortFailed = true })
	}
	if p.failures++; p.failures >= portTries {
		p.closed = cmp.Or(p.closed, err.Error())
	}
	return p.failures < portTries
}

// mayHaveGone reports whether the primary itself may have been away for the whole of a try that began at an instant.
func (p *Port) mayHaveGone(began time.Time) bool {
	unheard := began.Sub(p.Detector.Settled())
	return unheard >= 0 && p.Detector.Suspected() || unheard > p.Timing.IdleHeartbeat()+p.Timing.Overrun()+p.Peers.RoundTrip()
}
