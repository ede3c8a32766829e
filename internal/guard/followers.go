package guard

import (
	"slices"
	"time"

	"cellmend/api"
)

// maxFollowers bounds the replicas, observers too, that a primary tracks.
const maxFollowers = 64

// follower is a replica as its primary sees it.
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
	// roundTrip is as it last said.
	roundTrip time.Duration
	// offset is how much it has of a chunk that comes in parts.
	offset uint64
	// portClosed is set while it can't connect to this primary's database port.
	portClosed bool
	// told is when it was last sent the marks.
	told   time.Time
	stamps stamps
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
		l.outageEnded()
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
		if now.Sub(f.fetched) >= silence && (!f.backlog || now.Sub(f.heard) >= silence) {
			f.fetched, f.portClosed = time.Time{}, false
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
			request := g.question(m)
			request.Term, request.Record = l.term, record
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

// quorumRoundTrip returns the k-th shortest round trip of the eligible followers that have told one, or zero.
func (l *leadership) quorumRoundTrip(of func(*follower) time.Duration) time.Duration {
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
