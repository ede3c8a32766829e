package guard

import (
	"slices"
	"time"

	"cellmend/api"
)

// A follower that has rebooted is unproven, so a failover could not do without the primary. But a primary can say
// beforehand that it has stopped counting a follower that is away: it benches it. Any follower that was told so, and has
// all that the benched one had acknowledged, then vouches for it (docs/protocol.md, rule 3).
//
// That word must stay true for as long as anyone holds it. So a follower that is back counts only once each that was told has
// said that it has a later bench. If one of those is gone, it takes a term change, which is why benching needs an agent's leave.

// benching is a follower's part in that, as its primary sees it.
type benching struct {
	// believes lists the replicas that it may believe to be benched.
	believes []string
	// withheld is since when it would have counted if no follower believed that of it, or zero.
	withheld time.Time
	// It was last called at called. calling is set until that ends, and deaf if it came to nothing.
	called        time.Time
	calling, deaf bool
}

// setBench changes the list, and has the followers told at once.
func (l *leadership) setBench(replicas []string, index uint64) {
	l.bench = &api.Bench{Term: l.term, Number: l.bench.GetNumber() + 1, Replicas: replicas, Index: index}
	l.roused.Broadcast()
	l.news.Broadcast()
}

// reviewBench calls the followers that may be away, and those that hold a bench which keeps another from counting.
// It clears the bench once the agents' leave has run out. It returns how soon it should run again.
func (l *leadership) reviewBench(now time.Time) (nap time.Duration) {
	g := l.g
	allowed, nap := now.Before(g.mayBenchUntil), g.t.Look()
	if !allowed && len(l.bench.GetReplicas()) > 0 {
		l.setBench(nil, 0)
	}
	for _, f := range l.eligible {
		mayBeAway := allowed && !f.listed && !l.benched(f.member.GetId())
		misinformed := slices.ContainsFunc(f.believes, func(id string) bool { return !l.benched(id) })
		if !mayBeAway && !misinformed {
			continue
		}
		nap = g.t.Heartbeat()
		if due := misinformed || g.awake(f.heard) >= g.t.Away(); due && !f.calling && now.Sub(f.called) >= g.t.Heartbeat() {
			f.calling, f.called = true, now
			g.s.Go(func() { l.callAboutBench(f) })
		}
	}
	return nap
}

// callAboutBench asks a follower's guard, which answers even if its disk is slow or it does not fetch. So only one that is really away is benched, or strands another.
func (l *leadership) callAboutBench(f *follower) {
	g, id, vote, heard := l.g, f.member.GetId(), new(api.Vote), f.heard
	request := g.question(f.member)
	request.Term, request.BenchFloor = l.term, l.bench.GetNumber()
	err := g.opts.Net.Call(endpointOf(f.member), request, vote, g.t.Call(0, f.roundTrip))
	f.calling, f.deaf = false, err != nil || vote.GetBenchFloor() != request.GetBenchFloor()
	switch {
	case !f.deaf && request.GetBenchFloor() == l.bench.GetNumber():
		l.believe(f, slices.DeleteFunc(slices.Clone(f.believes), func(other string) bool { return !l.benched(other) }))
	case err != nil && f.fetching == 0 && f.heard.Equal(heard) && !l.benched(id) && g.s.Now().Before(g.mayBenchUntil) && !g.pausedSince(f.called):
		f.counts, f.withheld = false, time.Time{}
		l.setBench(append(slices.Clip(l.bench.GetReplicas()), id), max(l.bench.GetIndex(), f.acked))
	}
}

func (l *leadership) benched(id string) bool { return slices.Contains(l.bench.GetReplicas(), id) }

// believe notes all that a follower may still believe, which may let another count.
func (l *leadership) believe(f *follower, replicas []string) {
	if !slices.Equal(f.believes, replicas) {
		f.believes = replicas
		l.roused.Broadcast()
		l.news.Broadcast()
	}
}

// admit takes an eligible follower's word on the bench and on itself, and reports whether it counts.
func (l *leadership) admit(f *follower, request *api.FetchRequest) bool {
	id := f.member.GetId()
	if f.deaf = false; request.GetNextBench() > l.bench.GetNumber() {
		l.believe(f, l.bench.GetReplicas())
	}
	if request.GetCounts() && l.benched(id) {
		l.setBench(slices.DeleteFunc(slices.Clone(l.bench.GetReplicas()), func(other string) bool { return other == id }), l.bench.GetIndex())
	}
	switch {
	case !request.GetCounts() || !l.believedBenched(f):
		f.withheld = time.Time{}
		return request.GetCounts()
	case f.withheld.IsZero():
		f.withheld = l.g.s.Now()
		l.g.lookWithin(l.g.t.Heartbeat())
	}
	return false
}

func (l *leadership) believedBenched(f *follower) bool {
	return slices.ContainsFunc(l.eligible, func(other *follower) bool { return slices.Contains(other.believes, f.member.GetId()) })
}

// benchNews returns the bench if the follower is to be told of it, or nil. One that is benched is told nothing, so that no other must wait for it.
func (l *leadership) benchNews(f *follower, request *api.FetchRequest) *api.Bench {
	next := request.GetNextBench()
	if !f.eligible || next == 0 || next > l.bench.GetNumber() || len(f.believes) == 0 && l.benched(f.member.GetId()) {
		return nil
	}
	return l.bench
}

// benchMoved reports whether a held fetch should be answered, for the follower to hear of the bench or to acknowledge again.
func (l *leadership) benchMoved(f *follower, request *api.FetchRequest) bool {
	return l.benchNews(f, request) != nil || !f.withheld.IsZero() && !l.believedBenched(f)
}

// tell notes that a bench, which may be nil, is being sent.
func (b *benching) tell(bench *api.Bench) *api.Bench {
	for _, id := range bench.GetReplicas() {
		if !slices.Contains(b.believes, id) {
			b.believes = append(slices.Clip(b.believes), id)
		}
	}
	return bench
}

// stranded lists the followers that only a new term would let count.
func (l *leadership) stranded() (ids []string) {
	for _, f := range l.eligible {
		unreachable := func(other *follower) bool { return other.deaf && slices.Contains(other.believes, f.member.GetId()) }
		if !f.withheld.IsZero() && f.listed && slices.ContainsFunc(l.eligible, unreachable) && l.g.s.Now().Sub(f.withheld) >= l.g.t.Stranded() {
			ids = append(ids, f.member.GetId())
		}
	}
	return ids
}

// hearBench keeps a primary's bench, which may be nil, unless a later one has come first.
func (g *Guard) hearBench(bench *api.Bench) {
	if bench.GetNumber() > g.following.bench.GetNumber() {
		g.following.bench = bench
	}
}

// forgetBench obeys a primary's floor, and returns it if it did. A replica that has been fenced may have vouched for another already.
func (g *Guard) forgetBench(request *api.ConfirmRequest) (floor uint64) {
	term, floor := request.GetTerm(), request.GetBenchFloor()
	if floor == 0 || max(g.term(), g.record().GetTerm()) > term {
		return 0
	}
	if g.record().GetTerm() == term && g.following.bench.GetNumber() < floor {
		g.following.bench = &api.Bench{Term: term, Number: floor - 1}
	}
	return floor
}
