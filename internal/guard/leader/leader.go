package leader

import (
	"slices"
	"time"

	"cellmend/api"
	"cellmend/internal/engine"
	"cellmend/internal/guard/database"
	"cellmend/internal/guard/env"
	"cellmend/internal/guard/exclusion"
	"cellmend/internal/guard/health"
	"cellmend/internal/guard/peer"
	"cellmend/internal/guard/promise"
	"cellmend/internal/guard/revert"
	"cellmend/internal/guard/staleness"
	"cellmend/internal/guard/transfer"
	"cellmend/internal/sched"
	"cellmend/internal/shard"
)

// Parent is the guard as a Leader sees it. None of its methods yields.
type Parent interface {
	// Trouble is what the primary tells its followers is wrong with it, or nil.
	Trouble() *api.Trouble
	// Reverted says that this replica's machine has been reverted to a snapshot.
	Reverted(evidence string)
	// Publish says that the status may have changed.
	Publish()
}

// Parts are the rest of the guard, as far as a Leader uses it.
type Parts struct {
	*env.Env
	Promise   *promise.Keeper
	Peers     *peer.Peers
	Memory    *revert.Memory
	DB        *database.Database
	Disk      *health.Disk
	Flow      *health.Flow
	Links     *health.LinkProbes
	Sender    *transfer.Sender
	Notes     *exclusion.Notes
	Staleness *staleness.Survey
	Parent    Parent
}

// Leader leads one term. A replica has one from its promotion until its leadership ends, and never starts it again.
type Leader struct {
	Parts
	term    uint64
	k       int
	stopped bool

	// inherited is where the log ended before the term's first entry. Nothing is
	// committed until that entry is, since an older entry on a write quorum can
	// still lose to a higher position elsewhere.
	inherited   uint64
	end, commit uint64
	// shortened is set once the log has dropped an entry that a follower may have, as one that a full disk refused.
	shortened bool
	// round numbers the reads: each waits for one that was first sent after it arrived.
	round, confirmedRound uint64
	roundSent             bool
	// termChecks counts the calls of ConfirmTerm. race is the last to ask every follower, as it did at raced,
	// and hedged the last to turn to the fetches.
	termChecks, race, hedged uint64
	raced                    time.Time

	// eligible is a subset of followers, and never changes.
	followers, eligible []*follower
	// cutOff is set while too few of them have been heard from to form a write quorum.
	cutOff bool
	// batchBytes is about the size of its largest recent batch.
	batchBytes int

	pacing
	leasing
	exclusions exclusions
	meter      meter
	hush       hush
	floor      peer.Floor

	// news wakes held fetches, and roused those of spares.
	news, roused sched.Signal
	synced       sched.Signal // wakes witnessSyncs
	readable     sched.Signal // wakes reads
	// capacities has the most data that each member can hold, as it last said.
	capacities map[*follower]uint64
}

// Start begins to lead in a record's term, before the engine has opened it. It does not yield.
func Start(parts Parts, record *api.Record) *Leader {
	state := parts.DB.Engine.State()
	l := &Leader{
		Parts: parts, term: record.GetTerm(), k: shard.K(record),
		inherited: state.End.Index, end: state.End.Index, roundSent: true,
		leasing: leasing{leases: state.Leases, readsOnLease: shard.ReadsOnLease(record)},
	}
	for _, m := range shard.Eligible(record) {
		l.eligible = append(l.eligible, &follower{member: m, eligible: true, heard: l.Sched.Now()})
	}
	l.followers = slices.Clone(l.eligible)
	l.pacing = pacing{spareRest: state.SpareRest, hedge: l.Sched.NewTimer(l.hedgeFired)}
	l.exclusions.Leader, l.meter.Leader, l.hush.Leader = l, l, l
	l.Sched.Go(l.witnessSyncs)
	return l
}

// Stop acknowledges nothing more from this instant. It does not yield.
func (l *Leader) Stop() {
	l.stopped = true
	l.hedge.Stop()
	l.news.Broadcast()
	l.roused.Broadcast()
	l.synced.Broadcast()
	l.readable.Broadcast()
	l.extended.Broadcast()
}

func (l *Leader) current() bool { return !l.stopped }

// Term is the one that it leads.
func (l *Leader) Term() uint64 { return l.term }

// End is the last index of its log.
func (l *Leader) End() uint64 { return l.end }

// Serving reports whether the term's first entry has a write quorum.
func (l *Leader) Serving() bool { return l.commit > l.inherited }

// Watch notices followers that have gone quiet, and an idle disk that is due to be timed. It does not yield.
func (l *Leader) Watch(look *env.Look) {
	l.dropOverdue(look)
	look.AgainWithin(l.exclusions.review(look.Now))
	l.callQuiet(look.Now)
	l.hush.consider(look.Now)
	l.cutOff = !l.holdsQuorum() && look.Expired(l.quorumHeard(), l.cutOffAfter())
	look.AgainWithin(l.meter.watchDisk(look.Now))
}

// LogMoved offers new entries to followers, without waiting for the primary's own sync.
func (l *Leader) LogMoved(state engine.Positions) {
	l.timeSync(state)
	if state.End.Index != l.end {
		if l.spareRest == 0 && l.end/spareLag != state.End.Index/spareLag {
			l.roused.Broadcast()
		}
		l.shortened = l.shortened || state.End.Index < l.end
		l.end = state.End.Index
		l.meter.entryArrived()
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

func (l *Leader) unwitnessed(state engine.Positions) bool {
	return state.Durable != l.Promise.Witnessed()
}

func acknowledged(f *follower) uint64 { return f.acked }

// countSyncs carries the primary's own syncs to its witness, where they count, and commits what it then can.
func (l *Leader) countSyncs() error {
	err := l.Promise.UpdateWitness()
	l.Report("updating the witness", err)
	l.advance()
	return err
}

// witnessSyncs counts the syncs that no acknowledgement comes after.
func (l *Leader) witnessSyncs() {
	for s := l.Sched; l.current(); {
		if l.countSyncs() != nil {
			s.Sleep(l.Timing.Heartbeat())
		} else if l.current() && !l.unwitnessed(l.DB.Positions()) {
			s.Wait(&l.synced, sched.Forever)
		}
	}
}

// quorumReached returns the highest value that k eligible followers have reached.
func (l *Leader) quorumReached(value func(*follower) uint64) uint64 {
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
func (l *Leader) advance() {
	commit := min(l.Promise.Position().Index, l.quorumReached(acknowledged))
	if commit <= max(l.commit, l.inherited) || !l.current() {
		return
	}
	opens := !l.Serving()
	l.commit = commit
	l.DB.Engine.Commit(commit)
	l.meter.committed()
	if l.awaitingCommit > 0 {
		l.news.Broadcast()
	}
	l.watchQuorum()
	if opens {
		l.readable.Broadcast()
		l.Parent.Publish()
	}
}

// ConfirmRead is that of engine.Gate.
func (l *Leader) ConfirmRead(timeout time.Duration) error {
	round, asked := l.nextRound(), l.Sched.Now()
	settled := func() bool { return !l.current() || l.Serving() && l.confirmedRound >= round }
	inTime := sched.Until(l.Sched, &l.readable, min(timeout, hedgeAfter), settled)
	if !inTime {
		l.rouseSpares()
		inTime = sched.Until(l.Sched, &l.readable, timeout-hedgeAfter, settled)
	}
	err := l.unconfirmed(inTime, timeout)
	if err == nil && l.leases {
		l.extendLease(asked.Add(l.Lease()))
	}
	return err
}

// nextRound returns a round that has not been sent yet.
func (l *Leader) nextRound() uint64 {
	if l.roundSent {
		l.round, l.roundSent = l.round+1, false
		l.meter.noteWaiting()
		l.news.Broadcast()
	}
	return l.round
}

// unconfirmed says why a wait for a confirmation has failed, if it has.
func (l *Leader) unconfirmed(inTime bool, timeout time.Duration) error {
	switch {
	case !l.current():
		return peer.NotLeading()
	case !inTime:
		return api.Refuse(api.Code_CODE_UNAVAILABLE, "no write quorum confirmed the term in %v", timeout)
	}
	return nil
}
