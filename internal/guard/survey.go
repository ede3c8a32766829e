package guard

import (
	"errors"
	"io/fs"
	"path/filepath"
	"slices"
	"time"

	"cellmend/api"
	"cellmend/internal/shard"
	"cellmend/internal/transport"
)

const (
	// maxPadding bounds a probe, and paddingRate the bytes that probes put on a link in a second.
	maxPadding  = 256 << 10
	paddingRate = 256 << 10
	// quickProbes in a row show that a link has recovered.
	quickProbes = 10
	// probeFile is written in the data directory, to time its disk.
	probeFile = "guard.probe"
)

// survey measures a member's disk and its links to the others while the primary
// is troubled, so that an agent can tell whether another primary would do better.
type survey struct {
	record *api.Record
	began  time.Time
	links  []*link
}

type link struct {
	peer      *api.Member
	roundTrip mean
	// askedAt is when the probe under way was sent, or zero.
	askedAt time.Time
	// quick counts the latest probes in a row that took far less than the mean.
	quick int
	// tried is set once the port has been.
	tried, portOpen bool
}

func (g *Guard) wantsSurvey() bool {
	if g.inOpenTerm() || shard.Member(g.record(), g.id()) == nil {
		return false
	}
	if l := g.lead; l != nil {
		return g.health.own.cause != "" || slices.ContainsFunc(l.followers, func(f *follower) bool { return f.portClosed })
	}
	return g.health.ofPrimary != nil || g.port.closed != ""
}

// keepSurvey starts or ends the survey. It does not yield.
func (g *Guard) keepSurvey() {
	if !g.wantsSurvey() {
		g.survey = nil
		return
	}
	if g.survey != nil && g.survey.record.GetTerm() == g.record().GetTerm() {
		return
	}
	s := &survey{record: g.record(), began: g.s.Now()}
	g.survey = s
	g.repeat(s, func() time.Duration { return max(g.probeDisk(), lastSurveyEvery/2) })
	for _, m := range s.record.GetCohort() {
		if m.GetId() != g.id() {
			l := &link{peer: m}
			s.links = append(s.links, l)
			g.s.Go(func() { g.watchLink(s, l) })
			g.repeat(s, func() time.Duration { return g.probePort(l) })
		}
	}
}

// repeat runs a probe while the survey lasts. The probe returns the least rest that it needs.
func (g *Guard) repeat(s *survey, probe func() time.Duration) {
	g.s.Go(func() {
		for g.survey == s {
			rest := probe()
			g.s.Sleep(max(rest, s.every(g.s.Now())))
		}
	})
}

// watchLink hurries while the link seems to have recovered, to find out whether it has.
func (g *Guard) watchLink(s *survey, l *link) {
	for g.survey == s {
		rest := max(g.probeLink(s, l), firstSurveyEvery)
		if l.quick == 0 {
			rest = max(rest, s.every(g.s.Now()))
		}
		g.s.Sleep(rest)
	}
}

// every lengthens with the trouble, which may be an overload that probes add to.
func (s *survey) every(now time.Time) time.Duration {
	return min(max(now.Sub(s.began)/10, firstSurveyEvery), lastSurveyEvery)
}

// probeLink sends about a batch's bytes to a peer, as this replica would if it led.
// A probe that fails counts for its whole timeout.
func (g *Guard) probeLink(s *survey, l *link) (rest time.Duration) {
	to, timeout := endpointOf(l.peer).By(transport.Bulk), stretched(stallAfter, g.roundTrip())
	request := g.question(l.peer)
	l.askedAt = g.s.Now()
	var err error
	if l.roundTrip.weight == 0 {
		// The time that it takes to connect is not the link's.
		if err = g.opts.Net.Call(to, request, new(api.Vote), timeout); err == nil {
			l.askedAt = g.s.Now()
		}
	}
	padding := min(g.batchBytes(), maxPadding)
	if err == nil {
		request = g.question(l.peer)
		request.Padding = make([]byte, padding)
		err = g.opts.Net.Call(to, request, new(api.Vote), timeout)
	}
	took := g.s.Now().Sub(l.askedAt)
	if !g.pausedSince(l.askedAt) {
		if err != nil {
			took = timeout
		}
		l.note(took, s.every(g.s.Now()))
	}
	l.askedAt = time.Time{}
	if rest = time.Duration(padding) * time.Second / paddingRate; padding >= leastWindow {
		rest = max(rest, min(2*took, stallAfter)) // leaves most of a thin link to the log
	}
	return rest
}

// note forgets an outage after a run of quick probes that a lossy link would hardly have.
func (l *link) note(took, every time.Duration) {
	if l.quick++; 4*took >= l.roundTrip.value {
		l.quick = 0
	}
	if l.quick == quickProbes {
		l.roundTrip, l.quick = mean{}, 0
	}
	l.roundTrip.add(took, took+max(firstSurveyEvery, every/4))
}

func (g *Guard) probePort(l *link) (rest time.Duration) {
	l.portOpen = g.opts.TryPort == nil || g.tryPort(l.peer) == nil || g.tryPort(l.peer) == nil
	l.tried = true
	return probeEvery / 2
}

// links leaves out those that are too new to say anything of.
func (g *Guard) links() (links []*api.Link) {
	if g.survey == nil {
		return nil
	}
	for _, l := range g.survey.links {
		if waited := g.waited(l.askedAt); l.tried && (l.roundTrip.weight > 0 || waited > partTime) {
			links = append(links, &api.Link{Peer: l.peer.GetId(), RoundTripMicros: micros(max(l.roundTrip.value, waited)), PortOpen: l.portOpen})
		}
	}
	return links
}

// probeDisk times a small write. One that fails says nothing of speed, and the engine reports its cause.
func (g *Guard) probeDisk() (took time.Duration) {
	h := &g.health
	if !h.probingSince.IsZero() {
		return 0
	}
	h.probingSince = g.s.Now()
	path := filepath.Join(g.opts.DataDir, probeFile)
	file, err := g.opts.Data.Open(path)
	if errors.Is(err, fs.ErrNotExist) {
		file, err = g.opts.Data.Create(path)
	}
	if err == nil {
		_, err = file.WriteAt([]byte{0}, 0)
		err = errors.Join(err, file.Sync(), file.Close())
	}
	if err == nil {
		took = g.awake(h.probingSince)
		g.timeSync(h.probingSince)
	}
	h.probingSince = time.Time{}
	return took
}
