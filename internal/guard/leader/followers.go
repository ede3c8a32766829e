package leader

import (
	"cmp"
	"math"
	"slices"
	"time"

	"cellmend/api"
	"cellmend/internal/guard/env"
	"cellmend/internal/guard/revert"
	"cellmend/internal/sched"
	"cellmend/internal/shard"
	"cellmend/internal/transport"
)

// maxFollowers bounds the replicas that a primary tracks, apart from the members of its cohort.
// A fleet file allows 64 observers in each cell, and replacements come on top of them.
const maxFollowers = 4096

// follower is a replica as its primary sees it.
type follower struct {
	member   *api.Member
	eligible bool
	// index is the end of its log.
	index uint64
	// acked and round are the highest that it sent while it counted.
	acked, round uint64
	// applied is the last index that its database shows, as it last said while it counted.
	applied uint64
	// roomUntil is the index at which its disk would be full, as it last said while it counted, or 0.
	roomUntil uint64
	// heard is when a fetch or probe of its last came or was answered.
	heard time.Time
	// spoke is when a request last came from it. Unlike heard, it does not move when a held one is answered.
	spoke time.Time
	// listed is set from a fetch until the next is overdue. fetching counts those that are held,
	// the last of which was answered at answeredAt.
	listed     bool
	fetching   int
	answeredAt time.Time
	overdue    env.Reminder
	// late is the longest that this run of it has lately taken to fetch again, as it did at lateAt.
	late   time.Duration
	lateAt time.Time
	bootID uint64
	// idleRound is the primary's round at its last answer. Any read since then has raised that.
	idleRound uint64
	// patience is how long it promised, with its round, not to call this primary silent.
	patience time.Duration
	// forgetsLease says that it does not know the record's mode of reads, and so would not have a term change wait that long.
	forgetsLease bool
	// leasedUntil is how long its latest promise is sure to last.
	leasedUntil time.Time
	// counts is set if its latest fetch counted toward the write quorum.
	counts bool
	// spare is set while the write quorum does without it.
	spare bool
	// backlog is set if its last batch did not reach the end of the log.
	backlog bool
	// fed is when it was last sent entries.
	fed time.Time
	// fedStamp numbers that answer, and takenStamp the latest that it is known to have taken.
	fedStamp, takenStamp uint64
	// eagerSince begins the time that it is kept up to date, whether it is needed or not.
	eagerSince time.Time
	// roundTrip is as it last said.
	roundTrip time.Duration
	// offset is how much it has of a chunk that comes in parts.
	offset uint64
	// portClosed is set while it can't connect to this primary's database port.
	portClosed bool
	// told is when it was last sent the marks.
	told      time.Time
	stamps    revert.Stamps
	sent      sent
	termCheck termCheck
	exclusionState
	siteState
}

func (l *Leader) follower(id string) *follower {
	for _, f := range l.followers {
		if f.member.GetId() == id {
			return f
		}
	}
	return nil
}

// membersHave returns how much of the log every member of the cohort has, or 0 if that is not known.
// One that has yet to fetch in this term has at least what all were last known to have.
func (l *Leader) membersHave() uint64 {
	least := l.end
	for _, m := range l.Promise.Record().GetCohort() {
		if f := l.follower(m.GetId()); f != nil && f.index > 0 {
			least = min(least, f.index)
		} else if m.GetId() != l.ID() {
			least = min(least, l.DB.MembersHave())
		}
	}
	return least
}

// enrol notes a fetch from a replica, which may be new to this primary.
func (l *Leader) enrol(m *api.Member, bootID uint64) (*follower, error) {
	f := l.follower(m.GetId())
	if f != nil && f.member.GetHost() != m.GetHost() && !f.listed && shard.Member(l.Promise.Record(), m.GetId()) == nil {
		// It was retired, and a new replica on another host has its name.
		l.followers, f = slices.DeleteFunc(l.followers, func(other *follower) bool { return other == f }), nil
	}
	switch {
	case m.GetId() == "":
		return nil, api.Refuse(api.Code_CODE_INVALID, "the fetch names no follower")
	case f == nil && len(l.followers) >= maxFollowers && shard.Member(l.Promise.Record(), m.GetId()) == nil:
		return nil, api.Refuse(api.Code_CODE_BUSY, "a primary takes %d followers at most", maxFollowers)
	case f == nil:
		f = &follower{member: m}
		l.followers = append(l.followers, f)
	case f.member.GetHost() != m.GetHost():
		return nil, api.Refuse(api.Code_CODE_DENIED, "%s is on %s, not %s", m.GetId(), f.member.GetHost(), m.GetHost())
	}
	l.heardFrom(f)
	switch took := l.Awake(f.answeredAt) - f.roundTrip; {
	case f.bootID != bootID:
		f.bootID, f.late = bootID, 0
		if greeter := l.DB.Features.Greeter; greeter != nil {
			greeter.Greet()
		}
	case f.fetching == 0 && (took > f.late || f.heard.Sub(f.lateAt) > l.Timing.LatenessLasts()):
		f.late, f.lateAt = min(max(took, f.late/2), l.Timing.Gone()), f.heard
	}
	f.fetching++
	f.overdue.Stop()
	if !f.listed {
		f.listed = true
		l.Parent.Publish()
	}
	return f, nil
}

// awaitFetch begins the wait for a follower's next fetch, as one is answered.
func (l *Leader) awaitFetch(f *follower) {
	f.heard = l.Sched.Now()
	if f.fetching--; f.fetching == 0 {
		f.answeredAt = f.heard
		f.overdue.Set(l.Env, l.Timing.Missed(f.late, f.roundTrip)-l.Timing.Suspect())
	}
}

// heardFrom notes that a follower, which may be nil, can reach the primary.
func (l *Leader) heardFrom(f *follower) {
	if f == nil {
		return
	}
	f.heard = l.Sched.Now()
	f.spoke = f.heard
	if l.cutOff && f.heard.Sub(l.quorumHeard()) < l.cutOffAfter() {
		l.cutOff = false
		l.meter.outageEnded()
		l.Parent.Publish()
	}
}

// HoldQuestion notes that a replica with no stream can reach the primary, and then holds its question
// for as long as it wants, so that it learns at once if the leadership ends.
func (l *Leader) HoldQuestion(request *api.ConfirmRequest) {
	l.heardFrom(l.follower(request.GetFrom()))
	sched.Until(l.Sched, &l.StatusChanged, min(env.WaitOf(request.GetWaitMs()), l.Timing.Heartbeat()), func() bool { return !l.current() })
	if f := l.follower(request.GetFrom()); f != nil {
		f.heard = l.Sched.Now()
	}
}

// quorumHeard returns the latest time since which k eligible followers have been heard.
func (l *Leader) quorumHeard() time.Time {
	return l.quorumTime(func(f *follower) time.Time { return f.heard })
}

// quorumTime returns the latest instant that a time of each follower in some write quorum has reached.
func (l *Leader) quorumTime(of func(*follower) time.Time) time.Time {
	if len(l.eligible) < l.k || l.k == 0 {
		return time.Time{}
	}
	byAge := slices.SortedFunc(slices.Values(l.eligible), func(a, b *follower) int { return of(b).Compare(of(a)) })
	return of(byAge[l.k-1])
}

// portWatchedFor reports whether a follower need not try the primary's database port, since an earlier one does and gets in.
func (l *Leader) portWatchedFor(f *follower) bool {
	i := slices.IndexFunc(l.eligible, func(other *follower) bool { return other.listed && !other.portClosed })
	return i >= 0 && l.eligible[i] != f
}

// holdsQuorum reports whether the primary is holding the fetches of a write quorum, which is then in touch however old they are.
func (l *Leader) holdsQuorum() bool {
	return l.quorumReached(func(f *follower) uint64 { return uint64(f.fetching) }) > 0
}

// cutOffAfter is how long the primary may go without a write quorum before it says so.
// It allows for followers that have been late, as they are with slow disks.
func (l *Leader) cutOffAfter() time.Duration {
	return l.Timing.CutOff(l.quorumRoundTrip(func(f *follower) time.Duration { return f.late }), l.Peers.RoundTrip())
}

// dropOverdue stops listing the followers whose wait has expired.
func (l *Leader) dropOverdue(look *env.Look) {
	t := l.Timing
	for _, f := range l.followers {
		since, timeout := f.answeredAt, t.Missed(f.late, f.roundTrip)
		// Its heartbeats show that it is still receiving, but one that has stopped fetching sends them too.
		if f.backlog && l.Awake(f.answeredAt) < t.Receiving() {
			since, timeout = f.heard, t.Gone()
		}
		if f.listed && f.fetching == 0 && look.Expired(since, timeout) {
			f.listed, f.portClosed = false, false
		}
	}
	l.followers = slices.DeleteFunc(l.followers, func(f *follower) bool { return !f.eligible && !f.listed && l.Awake(f.heard) > t.Gone() })
}

// callQuiet sends the record to the members that have not been heard from.
func (l *Leader) callQuiet(now time.Time) {
	record := l.Promise.Record()
	for _, m := range record.GetCohort() {
		if f := l.follower(m.GetId()); m.GetId() == l.ID() || f != nil && now.Sub(f.heard) < l.Timing.Gone() {
			continue
		}
		l.Sched.Go(func() {
			request := l.Peers.Question(m)
			request.Term, request.Record = l.term, record
			_ = l.Peers.Call(m, transport.Prompt, request, new(api.Vote), l.Timing.Call(0, 0)) // the next round tries again
		})
	}
}

// quorumRoundTrip returns the k-th shortest round trip of the eligible followers that have told one, or zero.
func (l *Leader) quorumRoundTrip(of func(*follower) time.Duration) time.Duration {
	negated := l.quorumReached(func(f *follower) uint64 {
		if of(f) == 0 {
			return 0
		}
		return ^uint64(of(f))
	})
	if negated == 0 {
		return 0
	}
	return time.Duration(^negated)
}

// room is how far its disk can serve a write quorum. One that has not said is taken to have plenty.
func (f *follower) room() uint64 {
	if !f.counts || !f.listed {
		return 0
	}
	return cmp.Or(f.roomUntil, math.MaxUint64)
}
