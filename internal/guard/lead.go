package guard

import (
	"slices"
	"time"

	"cellmend/api"
	"cellmend/internal/sched"
	"cellmend/internal/shard"
)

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
	// awaited is an index on this disk, for which hedge is set. Overdue says that it has fired.
	awaited uint64
	hedge   sched.Timer
	overdue bool
	// durable and busySince are as the engine last said, and syncTook is how long its last sync took.
	durable   uint64
	busySince time.Time
	syncTook  time.Duration
	// eligible is a subset of followers, and never changes.
	followers, eligible []*follower
	cutOff              bool
	// bench is nil until a follower is first benched.
	bench *api.Bench

	// round numbers the reads: each waits for one that was first sent after it arrived.
	round, confirmedRound uint64
	roundSent             bool
	// canvasses counts the calls of ConfirmTerm.
	canvasses uint64
	// leases is the engine's, and leasedUntil the end of its latest lease.
	leases      bool
	leasedUntil time.Time

	commits commitWatch
	// batchBytes is about the size of its largest recent batch.
	batchBytes int

	// watched is when an agent last looked, which keeps every follower up to date for a while.
	watched time.Time

	// news wakes held fetches, and roused those of spares.
	news, roused sched.Signal
	// awaitingCommit counts the held fetches that a new commit index would answer.
	awaitingCommit int
	synced         sched.Signal // wakes witnessSyncs
	readable       sched.Signal // wakes reads
}

func (g *Guard) startLeading(record *api.Record) {
	state := g.engine.State()
	end := state.End.Index
	l := &leadership{g: g, term: record.GetTerm(), k: shard.K(record), spareRest: state.SpareRest, leases: state.Leases, inherited: end, end: end, roundSent: true}
	for _, m := range shard.Eligible(record) {
		l.eligible = append(l.eligible, &follower{member: m, eligible: true, heard: g.s.Now()})
	}
	l.followers = slices.Clone(l.eligible)
	g.lead, l.hedge = l, g.s.NewTimer(l.hedgeFired)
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
	l.hedge.Stop()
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
		l.entryArrived()
		l.news.Broadcast()
	}
	if l.unwitnessed(state) {
		// A sync usually ends before the acknowledgement comes, which then carries it to the witness.
		if l.overdue || l.quorumReached(acknowledged) > l.commit {
			l.synced.Broadcast()
		}
		l.watchQuorum()
	}
}

func (l *leadership) unwitnessed(state State) bool { return state.Durable != l.g.witness.kept.position }

func acknowledged(f *follower) uint64 { return f.acked }

// countSyncs carries the primary's own syncs to its witness, where they count, and commits what it then can.
func (l *leadership) countSyncs() error {
	err := l.g.updateWitness()
	l.g.report("updating the witness", err)
	l.advance()
	return err
}

// witnessSyncs counts the syncs that no acknowledgement comes after.
func (l *leadership) witnessSyncs() {
	for s := l.g.s; l.current(); {
		if l.countSyncs() != nil {
			s.Sleep(l.g.t.Heartbeat())
		} else if l.current() && !l.unwitnessed(l.g.engine.State()) {
			s.Wait(&l.synced, sched.Forever)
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
	commit := min(l.g.position().Index, l.quorumReached(acknowledged))
	if commit <= max(l.commit, l.inherited) || !l.current() {
		return
	}
	opens := !l.serving()
	l.commit = commit
	l.g.engine.Commit(commit)
	l.committed()
	if l.awaitingCommit > 0 {
		l.news.Broadcast()
	}
	l.watchQuorum()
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
	round, asked := l.nextRound(), g.s.Now()
	settled := func() bool { return !l.current() || l.serving() && l.confirmedRound >= round }
	inTime := sched.Until(g.s, &l.readable, min(timeout, hedgeAfter), settled)
	if !inTime {
		l.rouseSpares()
		inTime = sched.Until(g.s, &l.readable, timeout-hedgeAfter, settled)
	}
	err := l.unconfirmed(inTime, timeout)
	if err == nil && l.leases {
		l.leasedUntil = latest(l.leasedUntil, asked.Add(g.Lease()))
	}
	return err
}

// nextRound returns a round that has not been sent yet.
func (l *leadership) nextRound() uint64 {
	if l.roundSent {
		l.round, l.roundSent = l.round+1, false
		l.noteWaiting()
		l.news.Broadcast()
	}
	return l.round
}

// Lease implements Gate.
func (g *Guard) Lease() time.Duration {
	l := g.lead
	if l == nil {
		return 0
	}
	return time.Duration(l.quorumReached(func(f *follower) uint64 {
		if f.round < l.confirmedRound {
			return 0
		}
		return uint64(g.t.Lease(f.patience))
	}))
}

func (g *Guard) serveFetch(request *api.FetchRequest, answer *batchBuffer) (*api.Batch, error) {
	if err := g.addressed(request.GetTarget()); err != nil {
		return nil, err
	}
	if l := g.lead; l != nil && l.term == request.GetTerm() {
		arrived := g.s.Now()
		// The engine's log may be another term's by the time that it has been read.
		if batch, err := l.fetch(request, answer); l.current() {
			if err == nil {
				batch.HeldMicros = g.heldSince(arrived)
			}
			return batch, err
		}
	}
	return &api.Batch{NotLeading: true, Record: g.newerRecord(request.GetTerm())}, nil
}

func (l *leadership) fetch(request *api.FetchRequest, answer *batchBuffer) (*api.Batch, error) {
	f, err := l.enrol(request.GetFrom(), request.GetBootId())
	if err != nil {
		return nil, err
	}
	defer l.awaitFetch(f)
	if !f.stamps.explain(request.GetStamp()) {
		l.g.reverted(f.member.GetId() + " has an answer from it that it does not remember")
		return nil, errNotLeading()
	}
	if shard.Member(l.g.record(), f.member.GetId()) != nil {
		l.g.distances.note(f.member.GetId(), fromMicros(request.GetRoundTripMicros()))
		l.g.memory.hear(mark{f.member.GetId(), request.GetBootId(), l.term, shard.PositionOf(request.GetPosition())})
	}
	f.roundTrip = fromMicros(request.GetRoundTripMicros())
	if f.portClosed != request.GetPortClosed() {
		f.portClosed = request.GetPortClosed()
		l.g.publish()
	}
	admitted := f.eligible && l.admit(f, request)
	position, state := shard.PositionOf(request.GetPosition()), l.g.engine.State()
	if (outline{state.Terms, state.End}).holds(position) {
		l.followerMoved(f, position.Index, request.GetWant().GetHave())
		if f.counts = admitted; f.counts {
			l.acknowledge(f, position.Index, request)
		}
		if l.hold(f, request) {
			answer.ending(l.g.engine.State().End)
			return l.sign(f, request, answer), nil
		}
	} else if !sched.Until(l.g.s, &l.news, l.g.t.Heartbeat(), func() bool { return l.end > l.inherited || !l.current() }) {
		// Only the term's first entry contradicts a longer log.
		return nil, api.Refuse(api.Code_CODE_BUSY, "the primary is still opening its term")
	}
	if !l.current() {
		return nil, errNotLeading()
	}
	batch, err := l.g.give(position, request.GetWant(), answer)
	if err != nil {
		return nil, err
	}
	batch.Round, l.roundSent = l.round, true
	l.answered(f, request, batch)
	return l.sign(f, request, answer), nil
}

// sign adds what every answer to a fetch says.
func (l *leadership) sign(f *follower, request *api.FetchRequest, answer *batchBuffer) *api.Batch {
	g, now, batch := l.g, l.g.s.Now(), &answer.batch
	if size := len(batch.GetChunk().GetData()); size > 0 {
		l.batchBytes = max(size, l.batchBytes*7/8)
	}
	g.memory.reach(shard.PositionOf(batch.GetEnd()))
	// Without a lease, it may have been deposed long before it takes itself for cut off.
	batch.Commit, batch.CutOff, batch.Trouble = l.commit, l.cutOff || l.leases && sched.Passed(l.leasedUntil, now) >= 0, g.trouble()
	if batch.GetCommit() > 0 && !batch.GetCutOff() {
		g.staleness.Note(l.commit, now)
	}
	batch.PortWatched, batch.Bench, batch.StrandedBy = l.portWatchedFor(f), f.tell(l.benchNews(f, request)), l.strandedBy(f)
	batch.CellStores = l.storesNews(f)
	switch quiet := now.Sub(l.commits.endSince); {
	case f.counts && !f.spare && quiet < g.t.BusyFor():
		batch.NextWaitMs = millis(g.t.BusyHeartbeat())
	case quiet > g.t.IdleAfter() && l.round == f.idleRound && batch.GetTrouble() == nil:
		batch.NextWaitMs = millis(g.t.IdleHeartbeat())
	}
	f.idleRound = l.round
	if f.eligible {
		batch.Stamp = f.stamps.issue(now, l.end, &answer.stamp)
	}
	// A follower that has gone backward is told at once, before it can catch up.
	if g.memory.beyond(f.member.GetId(), shard.PositionOf(request.GetPosition())) || now.Sub(f.told) >= l.g.t.Heartbeat() {
		f.told, batch.Heard = now, append(g.memory.marks(), g.ownMark())
	}
	return batch
}

// acknowledge may yield.
func (l *leadership) acknowledge(f *follower, index uint64, request *api.FetchRequest) {
	if waiter := l.g.features.ApplyWaiter; waiter != nil {
		f.applied = index - min(index, request.GetUnapplied())
		waiter.AppliedByQuorum(l.quorumReached(func(f *follower) uint64 { return f.applied }))
	}
	if keeper := l.g.features.RoomKeeper; keeper != nil {
		f.roomUntil = request.GetRoomUntil()
		keeper.QuorumHasRoom(l.quorumReached((*follower).room))
	}
	if round := request.GetRound(); round > f.round {
		f.round, f.patience = round, waitOf(request.GetPatienceMs())
		if confirmed := l.quorumReached(func(f *follower) uint64 { return f.round }); confirmed > l.confirmedRound {
			l.confirmedRound = confirmed
			l.readConfirmed()
		}
		l.readable.Broadcast()
	}
	if index > f.acked {
		if f.acked = index; l.countSyncs() != nil {
			l.synced.Broadcast()
		}
	}
}
