package health

import (
	"slices"
	"time"

	"cellmend/api"
	"cellmend/internal/guard/env"
	"cellmend/internal/guard/peer"
	"cellmend/internal/guard/promise"
	"cellmend/internal/sched"
	"cellmend/internal/shard"
	"cellmend/internal/timing"
	"cellmend/internal/transport"
)

const (
	// maxPadding bounds a probe, and paddingRate the bytes that probes put on a link in a second.
	maxPadding  = 256 << 10
	paddingRate = 256 << 10
	// QuickProbes in a row show that a link is sound. One that loses a fifth of its packets hardly ever has so many.
	QuickProbes = 32
	// fewestProbes is the shortest run that counts for anything.
	fewestProbes = 6
	// A probe of largeProbe bytes is many packets, and so competes with the log on a thin link.
	largeProbe = 16 << 10
	// A first probe that has taken longProbe says something of its link, though it has not ended.
	longProbe = 250 * time.Millisecond
)

// LinkProbes measures a member's disk and its links to the others while the primary
// is troubled, so that an agent can tell whether another primary would do better.
type LinkProbes struct {
	*env.Env
	Promise *promise.Keeper
	Peers   *peer.Peers
	Disk    *Disk
	Parent  Parent

	// run is nil while nothing is measured.
	run *probeRun
}

// probeRun is the measuring of one spell of trouble, under one record.
type probeRun struct {
	record *api.Record
	began  time.Time
	links  []*link
	// hurried ends the rest between probes. probing counts the disk and links that are not resting.
	hurried, rested sched.Signal
	probing         int
}

// link is what has been measured of the way to one other member.
type link struct {
	peer      *api.Member
	roundTrip mean
	// worst is the longest that a lost packet has held up a probe, and fades slowly. Such waits
	// vary so much that by their means one lossy link would often look far better than another.
	worst time.Duration
	// askedAt is when the probe under way was sent, or zero.
	askedAt time.Time
	// quick counts the latest probes in a row that took far less than the mean, or were the first.
	quick int
	// known is set once a run of probes has ended.
	known bool
	// last is how long the latest probe took.
	last time.Duration
	// retest is a second run of probes that is under way, or nil.
	retest *link
	// tried is set once the port has been.
	tried, portOpen bool
}

// Running reports whether the disk and the links are being measured.
func (p *LinkProbes) Running() bool { return p.run != nil }

// TriedEveryPort reports whether every other member's database port has been tried in the present run.
func (p *LinkProbes) TriedEveryPort() bool {
	return p.run != nil && !slices.ContainsFunc(p.run.links, func(l *link) bool { return !l.tried })
}

// Keep measures for as long as the primary is troubled. It does not yield.
func (p *LinkProbes) Keep(troubled bool) {
	if !troubled || p.Promise.InOpenTerm() || shard.Member(p.Promise.Record(), p.ID()) == nil {
		p.run = nil
		return
	}
	if p.run != nil && p.run.record.GetTerm() == p.Promise.Record().GetTerm() {
		return
	}
	s := &probeRun{record: p.Promise.Record(), began: p.Sched.Now()}
	p.run = s
	p.repeat(s, p.measureDisk)
	for _, m := range s.record.GetCohort() {
		if m.GetId() != p.ID() {
			s.links = append(s.links, &link{peer: m})
		}
	}
	p.Sched.Go(func() {
		// The disk comes first, since it decides how much the links are worth.
		sched.Until(p.Sched, &s.rested, p.Timing.SlowCommit(), func() bool { return p.Disk.syncs.ended.After(s.began) })
		for _, l := range s.links {
			p.repeat(s, func() time.Duration { return max(p.measureLink(s, l), p.slowDiskRest()) })
			p.Sched.Go(func() { p.measurePort(s, l) })
		}
	})
}

// slowDiskRest is the least rest between the probes of a member whose own disk is slow, and zero for any other. Such a member is
// of little help, however good its links. And when a machine's disk is slow, the probes of all its replicas would keep it so.
func (p *LinkProbes) slowDiskRest() time.Duration {
	return p.Timing.SlowDiskRest(max(p.Disk.syncs.recent[0], p.Waited(p.Disk.probingSince)))
}

// repeat runs a probe while the run lasts. The probe returns the least rest that it needs.
func (p *LinkProbes) repeat(s *probeRun, probe func() time.Duration) {
	p.Sched.Go(func() {
		for p.run == s {
			s.probing++
			rest := probe()
			s.probing--
			s.rested.Broadcast()
			p.Sched.Wait(&s.hurried, max(rest, p.Timing.LinkProbeGap(p.Sched.Now().Sub(s.began))))
		}
	})
}

// Hurry measures everything again now, and waits for as much of that as is quick. A primary
// is moved for what is said of its own links, so those are waited for while they seem to have healed.
func (p *LinkProbes) Hurry() {
	s := p.run
	if s == nil {
		return
	}
	s.hurried.Broadcast()
	for _, l := range s.links {
		if l.retest == nil && (p.Waited(l.askedAt) > p.Timing.Resend() || p.ofPrimary(l) && p.figure(l) > p.Timing.Resend()) {
			l.retest = &link{peer: l.peer}
			p.Sched.Go(func() { p.retest(s, l) })
		}
	}
	began := p.Sched.Now()
	p.Sched.Wait(&s.rested, p.Timing.SlowCommit())
	sched.Until(p.Sched, &s.rested, p.Timing.SlowCommit()-p.Sched.Now().Sub(began), func() bool { return s.probing == 0 })
	healing := func(l *link) bool {
		return p.ofPrimary(l) && l.retest != nil && p.Waited(l.retest.askedAt) < p.healedBelow(l)
	}
	for slices.ContainsFunc(s.links, healing) {
		p.Sched.Wait(&s.rested, p.Timing.Suspect())
	}
}

func (p *LinkProbes) ofPrimary(l *link) bool {
	return p.Parent.Leading() || l.peer.GetId() == p.Promise.Record().GetPrimary()
}

// figure is what is reported of a link.
func (p *LinkProbes) figure(l *link) time.Duration {
	return max(l.roundTrip.value, l.worst, p.Waited(l.askedAt))
}

// healedBelow bounds a probe that has lost no packet, and is far quicker than the link has been.
func (p *LinkProbes) healedBelow(l *link) time.Duration { return min(p.figure(l)/2, p.Timing.Resend()) }

// retest forgets a link's trouble if a whole run of new probes is quick. One that is far has time for
// only a short run, which luck can give. That is enough to keep a primary, and too little to choose one.
func (p *LinkProbes) retest(s *probeRun, l *link) {
	again, began, limit := l.retest, p.Sched.Now(), p.healedBelow(l)
	defer func() {
		l.retest = nil
		s.rested.Broadcast()
	}()
	probes := 0
	for rest := time.Duration(0); probes < QuickProbes && max(rest, p.Sched.Now().Sub(began)) < p.Timing.LinkProbeGap(env.MaxWait); probes++ {
		again.last = limit // if it can't be timed
		if rest += p.probeLink(again); again.last >= limit || p.run != s {
			return
		}
	}
	if probes == QuickProbes || p.ofPrimary(l) && probes >= fewestProbes {
		l.roundTrip, l.worst, l.quick, l.askedAt, l.known = again.roundTrip, 0, 0, time.Time{}, true
	}
}

// measureDisk probes the disk, and returns how long to rest. It rests least
// while a primary's disk is slow, since the primary is moved on that evidence, and nothing else shows its recovery.
func (p *LinkProbes) measureDisk() (rest time.Duration) {
	syncs, took := &p.Disk.syncs, p.Disk.Probe()
	for range syncs.recent {
		if syncs.recovering() {
			took = p.Disk.Probe()
		}
	}
	if p.Parent.Leading() && syncs.lately() > p.Timing.SlowCommit() {
		return 0
	}
	return max(took, p.slowDiskRest(), p.Timing.LinkProbeGap(env.MaxWait)/2)
}

// measureLink probes a link again and again while it seems sound, to find out whether it is.
// On a lossy link each run thus ends with a loss, and no luck can make it look quick.
func (p *LinkProbes) measureLink(s *probeRun, l *link) (rest time.Duration) {
	for again := true; again; {
		rest += p.probeLink(l)
		if again = l.quick > 0 && p.run == s && p.slowDiskRest() == 0; again && rest > p.Timing.LinkProbeGap(env.MaxWait) {
			break // large probes go on after a rest
		}
	}
	l.known = true
	return rest
}

// probeLink sends about a batch's bytes to a peer, as this replica would if it led.
// A probe that fails counts for its whole timeout.
func (p *LinkProbes) probeLink(l *link) (rest time.Duration) {
	timeout := p.Timing.Stretched(p.Timing.MeanOver(), p.Peers.RoundTrip())
	request := p.Peers.Question(l.peer)
	l.askedAt = p.Sched.Now()
	var err error
	if l.roundTrip.weight == 0 {
		// The time that it takes to connect is not the link's.
		if err = p.Peers.Call(l.peer, transport.Bulk, request, new(api.Vote), timeout); err == nil {
			l.askedAt = p.Sched.Now()
		}
	}
	padding := min(p.Parent.BatchBytes(), maxPadding)
	if err == nil {
		request = p.Peers.Question(l.peer)
		request.Padding = make([]byte, padding)
		err = p.Peers.Call(l.peer, transport.Bulk, request, new(api.Vote), timeout)
	}
	took := p.Sched.Now().Sub(l.askedAt)
	if !l.askedAt.IsZero() && !p.PausedSince(l.askedAt) {
		if err != nil {
			took = timeout
		}
		l.note(p.Timing, took)
	}
	l.askedAt = time.Time{}
	if rest = time.Duration(padding) * time.Second / paddingRate; padding >= largeProbe {
		rest = max(rest, min(2*took, p.Timing.MeanOver())) // leaves most of a thin link to the log
	}
	return rest
}

// note takes the time of a probe. A run of quick ones makes it forget an outage.
func (l *link) note(t timing.Guard, took time.Duration) {
	inRun := l.quick > 0
	l.last = took
	if l.quick++; 4*took >= max(l.roundTrip.value, min(l.worst, 4*t.SlowCommit())) && (l.known || 4*took >= t.SlowCommit()) {
		l.quick, l.worst = 0, l.worst-l.worst/QuickProbes
		if (inRun || l.worst > 0) && took > t.SlowCommit() {
			l.worst = max(l.worst, took)
		}
	}
	if l.quick == QuickProbes {
		l.roundTrip, l.worst, l.quick = mean{}, 0, 0
	}
	if l.quick > 0 {
		l.roundTrip.add(t, took, took) // a run stands for little time
	} else {
		l.roundTrip.add(t, took, took+t.LinkProbeGap(0))
	}
}

func (p *LinkProbes) measurePort(s *probeRun, l *link) {
	for p.run == s {
		// The peer may be much farther than the other end of replication.
		getsIn := func() bool {
			return p.Peers.TryPort(l.peer, max(p.Peers.RoundTrip(), min(l.roundTrip.value, p.Timing.LongestRoundTrip()/2))) == nil
		}
		l.portOpen = p.Peers.DialPort == nil || getsIn() || getsIn()
		l.tried = true
		p.Sched.Sleep(max(p.Timing.Look()/2, p.slowDiskRest(), p.Timing.LinkProbeGap(p.Sched.Now().Sub(s.began))))
	}
}

// Links is what the status reports. It leaves out those that are too new to say anything of.
func (p *LinkProbes) Links() (links []*api.Link) {
	if p.run == nil {
		return nil
	}
	for _, l := range p.run.links {
		if l.tried && (l.known || p.Waited(l.askedAt) > longProbe) {
			links = append(links, &api.Link{Peer: l.peer.GetId(), RoundTripMicros: env.Micros(p.figure(l)), PortOpen: l.portOpen})
		}
	}
	return links
}
