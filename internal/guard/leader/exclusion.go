package leader

import (
	"maps"
	"slices"
	"time"

	"cellmend/api"
	"cellmend/internal/transport"
)

// exclusions is the primary's side of what package exclusion describes: it stops counting the followers that are away,
// tells the others so, and counts one that is back only when no follower can still believe that it is excluded.
type exclusions struct {
	*Leader
	// list is nil until a follower is first excluded.
	list *api.Bench
}

// exclusionState is what the primary knows of one follower's part in that.
type exclusionState struct {
	// believes lists the replicas that it may believe to be excluded.
	believes []string
	// withheld is since when it would have counted if no follower believed that of it, or zero.
	withheld time.Time
	// It was last called at called. calling is set until that ends, and deaf if it came to nothing.
	called        time.Time
	calling, deaf bool
	// excludedUnder is the identity that its cell's store had when it was excluded. If that was ever unknown, a failover
	// can't tell whether the store has lost a revocation, so the exclusion is irrevocable in this term.
	excludedUnder uint64
	irrevocable   bool
	// storesTold is the version of the cells' stores that storesToldTo, a run of it, was last sent.
	storesTold, storesToldTo uint64
	// lastListed is the number of the last list that had it.
	lastListed uint64
}

// setList changes the list, and has the followers told at once.
func (x *exclusions) setList(replicas []string, index uint64) {
	x.list = &api.Bench{Term: x.term, Number: x.list.GetNumber() + 1, Replicas: replicas, Index: index}
	for _, id := range replicas {
		f := x.follower(id)
		f.lastListed, x.list.CellStores = x.list.GetNumber(), append(x.list.CellStores, f.excludedUnder)
	}
	x.roused.Broadcast()
	x.news.Broadcast()
}

// review calls the followers that may be away, and those that hold a list which keeps another from counting.
// It clears the list once the agents' leave has run out. It returns how soon it should run again.
func (x *exclusions) review(now time.Time) (nap time.Duration) {
	nap = x.Timing.Look()
	if !x.Notes.Stand(now) && len(x.list.GetReplicas()) > 0 {
		x.setList(nil, 0)
	}
	for _, f := range x.eligible {
		mayBeAway := x.Notes.Allowed(f.member.GetId(), now) && !f.listed && !x.excluded(f.member.GetId())
		misinformed := slices.ContainsFunc(f.believes, func(id string) bool { return !x.excluded(id) })
		if !mayBeAway && !misinformed {
			continue
		}
		nap = x.Timing.Heartbeat()
		if due := misinformed || x.Awake(f.heard) >= x.Timing.Away(); due && !f.calling && now.Sub(f.called) >= x.Timing.Heartbeat() {
			f.calling, f.called = true, now
			x.Sched.Go(func() { x.call(f) })
		}
	}
	return nap
}

// call asks a follower's guard, which answers even if its disk is slow or it does not fetch.
// So only one that is really away is excluded, or strands another.
func (x *exclusions) call(f *follower) {
	id, vote, heard := f.member.GetId(), new(api.Vote), f.heard
	request := x.Peers.Question(f.member)
	request.Term, request.BenchFloor = x.term, x.list.GetNumber()
	err := x.Peers.Call(f.member, transport.Prompt, request, vote, x.Timing.Call(0, f.roundTrip))
	f.calling, f.deaf = false, err != nil || vote.GetBenchFloor() != request.GetBenchFloor()
	switch away := err != nil && f.fetching == 0 && f.heard.Equal(heard); {
	case !f.deaf && request.GetBenchFloor() == x.list.GetNumber():
		x.believe(f, slices.DeleteFunc(slices.Clone(f.believes), func(other string) bool { return !x.excluded(other) }))
	case away && !x.excluded(id) && x.Notes.Allowed(id, x.Sched.Now()) && !x.PausedSince(f.called):
		stores, _ := x.Notes.Stores()
		f.counts, f.withheld, f.excludedUnder = false, time.Time{}, stores[f.member.GetCell()]
		f.irrevocable = f.irrevocable || f.excludedUnder == 0
		x.setList(append(slices.Clip(x.list.GetReplicas()), id), max(x.list.GetIndex(), f.acked))
	}
}

func (x *exclusions) excluded(id string) bool { return slices.Contains(x.list.GetReplicas(), id) }

// believe notes all that a follower may still believe, which may let another count.
func (x *exclusions) believe(f *follower, replicas []string) {
	if !slices.Equal(f.believes, replicas) {
		f.believes = replicas
		x.roused.Broadcast()
		x.news.Broadcast()
	}
}

// admit takes an eligible follower's word on the list and on itself, and reports whether it counts.
func (x *exclusions) admit(f *follower, request *api.FetchRequest) bool {
	id := f.member.GetId()
	x.Notes.NoteStore(f.member.GetCell(), request.GetCellStore())
	if f.deaf = false; request.GetNextBench() > x.list.GetNumber() {
		x.believe(f, x.list.GetReplicas())
	}
	if request.GetCounts() && x.excluded(id) {
		x.setList(slices.DeleteFunc(slices.Clone(x.list.GetReplicas()), func(other string) bool { return other == id }), x.list.GetIndex())
	}
	switch {
	case !request.GetCounts() || !x.believedExcluded(f) || !f.irrevocable && request.GetRecalledBench() >= f.lastListed:
		f.withheld = time.Time{}
		return request.GetCounts()
	case f.withheld.IsZero():
		f.withheld = x.Sched.Now()
		x.LookWithin(x.Timing.Heartbeat())
	}
	return false
}

func (x *exclusions) believedExcluded(f *follower) bool {
	return slices.ContainsFunc(x.eligible, func(other *follower) bool { return slices.Contains(other.believes, f.member.GetId()) })
}

// newsFor returns the list if the follower is to be told of it, or nil.
// One that is excluded is told nothing, so that no other must wait for it.
func (x *exclusions) newsFor(f *follower, request *api.FetchRequest) *api.Bench {
	next := request.GetNextBench()
	if isNews := next != 0 && next <= x.list.GetNumber(); !f.eligible || !isNews || len(f.believes) == 0 && x.excluded(f.member.GetId()) {
		return nil
	}
	return x.list
}

// moved reports whether a held fetch should be answered, for the follower to hear of the list or to acknowledge again.
func (x *exclusions) moved(f *follower, request *api.FetchRequest) bool {
	return x.newsFor(f, request) != nil || !f.withheld.IsZero() && !x.believedExcluded(f)
}

// sign adds to an answer what its follower should be told, and notes that the follower may believe it from now on.
func (x *exclusions) sign(f *follower, request *api.FetchRequest, batch *api.Batch) {
	batch.Bench = x.newsFor(f, request)
	for _, id := range batch.GetBench().GetReplicas() {
		if !slices.Contains(f.believes, id) {
			f.believes = append(slices.Clip(f.believes), id)
		}
	}
	batch.StrandedBy = x.strandedBy(f)
	if stores, version := x.Notes.Stores(); f.storesTold != version || f.storesToldTo != f.bootID {
		f.storesTold, f.storesToldTo, batch.CellStores = version, f.bootID, maps.Clone(stores)
	}
}

// strandedBy returns the number of the list that keeps a follower from counting until a new term or a revocation, or 0.
func (x *exclusions) strandedBy(f *follower) uint64 {
	unreachable := func(other *follower) bool { return other.deaf && slices.Contains(other.believes, f.member.GetId()) }
	longWithheld := !f.withheld.IsZero() && x.Sched.Now().Sub(f.withheld) >= x.Timing.Stranded()
	if longWithheld && f.listed && slices.ContainsFunc(x.eligible, unreachable) {
		return f.lastListed
	}
	return 0
}

func (x *exclusions) stranded() (ids []string) {
	for _, f := range x.eligible {
		if x.strandedBy(f) > 0 {
			ids = append(ids, f.member.GetId())
		}
	}
	return ids
}
