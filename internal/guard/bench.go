package guard

import (
	"maps"
	"slices"
	"time"

	"cellmend/api"
	"cellmend/internal/shard"
)

// A follower that has rebooted is unproven, so a failover could not do without the primary. But a primary can say
// beforehand that it has stopped counting a follower that is away: it benches it. Any follower that was told so, and has
// all that the benched one had acknowledged, then vouches for it (docs/protocol.md, rule 3).
//
// That word must stay true for as long as anyone holds it. So a follower that is back counts only once each that was told has
// said that it has a later bench. If one of those is gone, it takes a term change, or else a recall: the follower's cell notes in
// its store that the bench is void, and no failover believes a bench until that store has been read.

// benching is a follower's part in that, as its primary sees it.
type benching struct {
	// believes lists the replicas that it may believe to be benched.
	believes []string
	// withheld is since when it would have counted if no follower believed that of it, or zero.
	withheld time.Time
	// It was last called at called. calling is set until that ends, and deaf if it came to nothing.
	called        time.Time
	calling, deaf bool
	// benchedUnder is the identity that its cell's store had when it was benched. If that was ever unknown, a failover
	// can't tell whether the store has lost a recall, so it is irrevocable: none is taken in this term.
	benchedUnder uint64
	irrevocable  bool
	// storesTold is the version of the cells' stores that storesToldTo, a run of it, was last sent.
	storesTold, storesToldTo uint64
	// lastBench is the number of the last bench that listed it.
	lastBench uint64
}

// setBench changes the list, and has the followers told at once.
func (l *leadership) setBench(replicas []string, index uint64) {
	l.bench = &api.Bench{Term: l.term, Number: l.bench.GetNumber() + 1, Replicas: replicas, Index: index}
	for _, id := range replicas {
		f := l.follower(id)
		f.lastBench, l.bench.CellStores = l.bench.GetNumber(), append(l.bench.CellStores, f.benchedUnder)
	}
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
		f.counts, f.withheld, f.benchedUnder = false, time.Time{}, g.following.cellStores.byCell[f.member.GetCell()]
		f.irrevocable = f.irrevocable || f.benchedUnder == 0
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
	l.g.following.cellStores.note(f.member.GetCell(), request.GetCellStore())
	if f.deaf = false; request.GetNextBench() > l.bench.GetNumber() {
		l.believe(f, l.bench.GetReplicas())
	}
	if request.GetCounts() && l.benched(id) {
		l.setBench(slices.DeleteFunc(slices.Clone(l.bench.GetReplicas()), func(other string) bool { return other == id }), l.bench.GetIndex())
	}
	switch {
	case !request.GetCounts() || !l.believedBenched(f) || !f.irrevocable && request.GetRecalledBench() >= f.lastBench:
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

// strandedBy returns the bench that keeps a follower from counting until a new term or a recall, or 0.
func (l *leadership) strandedBy(f *follower) uint64 {
	unreachable := func(other *follower) bool { return other.deaf && slices.Contains(other.believes, f.member.GetId()) }
	if !f.withheld.IsZero() && f.listed && slices.ContainsFunc(l.eligible, unreachable) && l.g.s.Now().Sub(f.withheld) >= l.g.t.Stranded() {
		return f.lastBench
	}
	return 0
}

func (l *leadership) stranded() (ids []string) {
	for _, f := range l.eligible {
		if l.strandedBy(f) > 0 {
			ids = append(ids, f.member.GetId())
		}
	}
	return ids
}

// hearBench keeps a primary's bench, if the batch has one, unless a later one has come first.
func (g *Guard) hearBench(batch *api.Batch) {
	f := &g.following
	if bench := batch.GetBench(); bench.GetNumber() > f.bench.GetNumber() {
		f.bench = bench
	}
	for cell, identity := range batch.GetCellStores() { // the outcome is the same in any order
		if cell != g.opts.Member.GetCell() {
			f.cellStores.note(cell, identity)
		}
	}
	if f.strandedBy != batch.GetStrandedBy() {
		f.strandedBy = batch.GetStrandedBy()
		g.publish()
	}
}

// hearCellStore takes an agent's word on the store of this replica's cell.
func (g *Guard) hearCellStore(request *api.StatusRequest) {
	f := &g.following
	f.cellStores.note(g.opts.Member.GetCell(), request.GetCellStore())
	if recall := request.GetRecall(); recall.GetBootId() == g.promise.GetBootId() && !shard.Recalled(recall).Before(shard.Recalled(g.recall())) {
		f.recall = recall
	}
}

// recall is the latest that this run has been given, or nil.
func (g *Guard) recall() *api.Recall {
	if recall := g.following.recall; recall.GetBootId() == g.promise.GetBootId() {
		return recall
	}
	return nil
}

// recalledBench is the last bench of a term that this replica's cell has recalled, or 0.
func (g *Guard) recalledBench(term uint64) uint64 {
	if recall := g.recall(); recall.GetTerm() == term {
		return recall.GetBench()
	}
	return 0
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

// cellStores is the identity of each cell's store, as last heard in any term. One that is out of date only keeps a bench from being believed.
type cellStores struct {
	byCell  map[string]uint64
	version uint64
}

func (c *cellStores) note(cell string, identity uint64) {
	if identity == 0 || c.byCell[cell] == identity {
		return
	}
	if c.byCell == nil {
		c.byCell = map[string]uint64{}
	}
	c.byCell[cell] = identity
	c.version++
}

// storesNews returns the cells' stores if a member's run has yet to be told of them, or nil.
func (l *leadership) storesNews(f *follower) map[string]uint64 {
	known := &l.g.following.cellStores
	if f.storesTold == known.version && f.storesToldTo == f.bootID {
		return nil
	}
	f.storesTold, f.storesToldTo = known.version, f.bootID
	return maps.Clone(known.byCell)
}
