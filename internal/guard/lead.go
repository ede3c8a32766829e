package guard

import (
	"slices"
	"time"

	"cellmend/api"
	"cellmend/internal/sched"
	"cellmend/internal/shard"
	"cellmend/internal/transport"
)

// maxFollowers bounds the replicas, observers too, that a primary tracks.
const maxFollowers = 64

// leadership is a primary's side of replication, for one term.
type leadership struct {
	g    *Guard
	term uint64
	k    int
	// spareRest is the engine's. If it is zero, spares go by spareLag.
	spareRest time.Duration
	// inherited is where the log ended before the term's first entry. Nothing is
	// committed until that entry is, since an older entry on a write quorum can
	// still lose to a higher position elsewhere.
	inherited   uint64
	end, commit uint64
	// awaited is an index that has been on this disk since awaitedSince.
	awaited      uint64
	awaitedSince time.Time
	// durable and busySince are as the engine last said, and syncTook is how long its last sync took.
	durable   uint64
	busySince time.Time
	syncTook  time.Duration
	// eligible is a subset of followers, and never changes.
	followers, eligible []*follower
	cutOff              bool

	// round numbers the reads: each waits for one that was first sent after it arrived.
	round, confirmedRound uint64
	roundSent             bool

	// watched is when an agent last looked, which keeps every follower up to date for a while.
	watched time.Time

	// news wakes held fetches, and roused those of spares.
	news, roused sched.Signal
	// awaitingCommit counts the held fetches that a new commit index would answer.
	awaitingCommit int
	synced         sched.Signal // wakes witnessSyncs
	readable       sched.Signal // wakes reads
}

type follower struct {
	member   *api.Member
	eligible bool
	index    uint64
	// acked and round are the highest that it sent while it counted.
	acked, round uint64
	// heard is its last fetch or probe. Fetched is zero unless it fetched lately.
	heard, fetched time.Time
	// counts is as its latest fetch said.
	counts bool
	// spare is set while the write quorum does without it.
	spare bool
	// backlog is set if its last batch did not reach the end of the log.
	backlog bool
	// fed is when it was last sent entries.
	fed time.Time
	// eagerSince begins the time that it is kept up to date, whether it is needed or not.
	eagerSince time.Time
}

func (g *Guard) startLeading(record *api.Record) {
	state := g.engine.State()
	end := state.End.Index
	l := &leadership{g: g, term: record.GetTerm(), k: shard.K(record), spareRest: state.SpareRest, inherited: end, end: end, roundSent: true}
	for _, m := range shard.Eligible(record) {
		l.eligible = append(l.eligible, &follower{member: m, eligible: true, heard: g.s.Now()})
	}
	l.followers = slices.Clone(l.eligible)
	g.lead = l
	g.s.Go(l.witnessSyncs)
	g.publish()
}

// stopLeading acknowledges nothing more from this instant, and then stops the engine.
func (g *Guard) stopLeading() {
	l := g.lead
	if l == nil {
		return
	}
	g.lead = nil
	l.news.Broadcast()
	l.roused.Broadcast()
	l.synced.Broadcast()
	l.readable.Broadcast()
	g.s.Go(func() { g.report("stepping down", g.settle()) })
}

func (l *leadership) current() bool { return l.g.lead == l }

func (l *leadership) serving() bool { return l.commit > l.inherited }

// logMoved offers new entries to followers, without waiting for the primary's own sync.
func (l *leadership) logMoved(state State) {
	l.timeSync(state)
	if state.End.Index != l.end {
		if l.spareRest == 0 && l.end/spareLag != state.End.Index/spareLag {
			l.roused.Broadcast()
		}
		l.end = state.End.Index
		l.news.Broadcast()
	}
	if state.Durable != l.g.witness.kept.position {
		l.synced.Broadcast()
	}
}

// witnessSyncs carries the primary's own syncs to its witness, where they count.
func (l *leadership) witnessSyncs() {
	g := l.g
	for l.current() {
		if err := g.updateWitness(); err != nil {
			g.report("updating the witness", err)
			g.s.Sleep(heartbeat)
			continue
		}
		l.advance()
		if l.current() && g.engine.State().Durable == g.witness.kept.position {
			l.awaitSync()
		}
	}
}

// quorumReached returns the highest value that k eligible followers have reached.
func (l *leadership) quorumReached(value func(*follower) uint64) uint64 {
	var best uint64
	for _, f := range l.eligible {
		v, reached := value(f), 0
		for _, other := range l.eligible {
			if value(other) >= v {
				reached++
			}
		}
		if reached >= l.k {
			best = max(best, v)
		}
	}
	return best
}

// advance is rule 4: it commits what a write quorum has on disk.
func (l *leadership) advance() {
	commit := min(l.g.position().Index, l.quorumReached(func(f *follower) uint64 { return f.acked }))
	if commit <= max(l.commit, l.inherited) || !l.current() {
		return
	}
	opens := !l.serving()
	l.commit = commit
	l.g.engine.Commit(commit)
	if l.awaitingCommit > 0 {
		l.news.Broadcast()
	}
	if commit == l.g.position().Index {
		l.synced.Broadcast() // nothing is overdue now
	}
	if opens {
		l.readable.Broadcast()
		l.g.publish()
	}
}

// ConfirmRead implements Gate.
func (g *Guard) ConfirmRead(timeout time.Duration) error {
	l := g.lead
	if l == nil {
		return errNotLeading()
	}
	if l.roundSent {
		l.round, l.roundSent = l.round+1, false
		l.news.Broadcast()
	}
	round := l.round
	settled := func() bool { return !l.current() || l.serving() && l.confirmedRound >= round }
	inTime := sched.Until(g.s, &l.readable, min(timeout, hedgeAfter), settled)
	if !inTime {
		l.rouseSpares()
		inTime = sched.Until(g.s, &l.readable, timeout-hedgeAfter, settled)
	}
	switch {
	case !l.current():
		return errNotLeading()
	case !inTime:
		return api.Refuse(api.Code_CODE_UNAVAILABLE, "no write quorum confirmed the term in %v", timeout)
	}
	return nil
}

func (g *Guard) serveFetch(_ transport.Peer, request *api.FetchRequest) (*api.Batch, error) {
	if err := g.addressed(request.GetTarget()); err != nil {
		return nil, err
	}
	if l := g.lead; l != nil && l.term == request.GetTerm() {
		// The engine's log may be another term's by the time that it has been read.
		if batch, err := l.fetch(request); l.current() {
			return batch, err
		}
	}
	return &api.Batch{NotLeading: true, Record: g.newerRecord(request.GetTerm())}, nil
}

func (l *leadership) fetch(request *api.FetchRequest) (*api.Batch, error) {
	f, err := l.enrol(request.GetFrom())
	if err != nil {
		return nil, err
	}
	position, state := shard.PositionOf(request.GetPosition()), l.g.engine.State()
	if (outline{state.Terms, state.End}).holds(position) {
		f.index = position.Index
		if f.counts = f.eligible && request.GetCounts(); f.counts {
			l.acknowledge(f, position.Index, request.GetRound())
		}
		if l.hold(f, request) {
			return &api.Batch{End: l.g.engine.State().End.Proto(), Commit: l.commit}, nil
		}
	} else if !sched.Until(l.g.s, &l.news, heartbeat, func() bool { return l.end > l.inherited || !l.current() }) {
		// Only the term's first entry contradicts a longer log.
		return nil, api.Refuse(api.Code_CODE_BUSY, "the primary is still opening its term")
	}
	if !l.current() {
		return nil, errNotLeading()
	}
	batch, err := l.g.give(position)
	if err == nil {
		batch.Commit, batch.Round, l.roundSent = l.commit, l.round, true
		l.answered(f, request, batch)
	}
	return batch, err
}

func (l *leadership) acknowledge(f *follower, index, round uint64) {
	if index > f.acked {
		f.acked = index
		l.advance()
	}
	if round > f.round {
		f.round = round
		l.confirmedRound = l.quorumReached(func(f *follower) uint64 { return f.round })
		l.readable.Broadcast()
	}
}

func (l *leadership) follower(id string) *follower {
	for _, f := range l.followers {
		if f.member.GetId() == id {
			return f
		}
	}
	return nil
}

// enrol notes a fetch from a replica, which may be new to this primary.
func (l *leadership) enrol(m *api.Member) (*follower, error) {
	f := l.follower(m.GetId())
	switch {
	case m.GetId() == "":
		return nil, api.Refuse(api.Code_CODE_INVALID, "the fetch names no follower")
	case f == nil && len(l.followers) >= maxFollowers:
		return nil, api.Refuse(api.Code_CODE_BUSY, "a primary takes %d followers at most", maxFollowers)
	case f == nil:
		f = &follower{member: m}
		l.followers = append(l.followers, f)
	case f.member.GetHost() != m.GetHost():
		return nil, api.Refuse(api.Code_CODE_DENIED, "%s is on %s, not %s", m.GetId(), f.member.GetHost(), m.GetHost())
	}
	l.heardFrom(f)
	joined := f.fetched.IsZero()
	if f.fetched = f.heard; joined {
		l.g.publish()
	}
	return f, nil
}

// heardFrom notes that a follower, which may be nil, can reach the primary.
func (l *leadership) heardFrom(f *follower) {
	if f == nil {
		return
	}
	f.heard = l.g.s.Now()
	if l.cutOff && f.heard.Sub(l.quorumHeard()) < silence {
		l.cutOff = false
		l.g.publish()
	}
}

// quorumHeard returns the latest time since which k eligible followers have been heard.
func (l *leadership) quorumHeard() time.Time {
	if len(l.eligible) < l.k || l.k == 0 {
		return time.Time{}
	}
	byAge := slices.SortedFunc(slices.Values(l.eligible), func(a, b *follower) int { return b.heard.Compare(a.heard) })
	return byAge[l.k-1].heard
}

func (l *leadership) forgetQuiet(now time.Time) {
	for _, f := range l.followers {
		if now.Sub(f.fetched) >= silence {
			f.fetched = time.Time{}
		}
	}
	l.followers = slices.DeleteFunc(l.followers, func(f *follower) bool { return !f.eligible && f.fetched.IsZero() })
}

// callQuiet sends the record to the members that have not been heard from.
func (l *leadership) callQuiet(now time.Time) {
	g, record := l.g, l.g.record()
	for _, m := range record.GetCohort() {
		if f := l.follower(m.GetId()); m.GetId() == g.id() || f != nil && now.Sub(f.heard) < silence {
			continue
		}
		g.s.Go(func() {
			request := &api.ConfirmRequest{Target: g.identityOf(m), From: g.id(), Term: l.term, Record: record}
			_ = g.opts.Net.Call(endpointOf(m), request, new(api.Vote), promptTimeout) // the next round tries again
		})
	}
}

func (l *leadership) listFollowers(withIndexes bool) []*api.Follower {
	var list []*api.Follower
	for _, f := range l.followers {
		if f.fetched.IsZero() {
			continue
		}
		entry := &api.Follower{Member: f.member}
		if withIndexes {
			entry.Index = f.index
		}
		list = append(list, entry)
	}
	return list
}
