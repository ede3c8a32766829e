package brake

import (
	"sync/atomic"
	"time"
)

const (
	// A round begins with one window in which the writers run free, which shows how much they want. They are paced in the rest.
	window, round = time.Second, 10 * time.Second
	// The round may have measured them in a lull, so they also run free for a glance at the start of each window.
	// If they are then faster than measured by the factor surge, the round begins again.
	glance, surge = 100 * time.Millisecond, 1.5
	// They are left alone for hopelessRest after so many rounds in a row in which the follower has not gained.
	// One would not do, since a follower's return may itself lower what the shard can take.
	hopelessRounds, hopelessRest = 2, 2 * time.Minute
	// leastShare of their free rate is always left to them, and the follower is to gain the rest at least.
	leastShare = 0.5
	// longestPace bounds a pause. To halve the rate of many writers that each wait for their commit, it must be as long as their transactions.
	longestPace = 500 * time.Millisecond
)

// Pacer slows a primary for the follower that is furthest behind, which the write quorum may do without. One that applies no faster
// than the primary writes would otherwise never catch up after a restart, and could neither serve reads nor take over.
type Pacer struct {
	roomUntil atomic.Uint64

	// The rest belongs to the caller of Pause. No round begins before rested.
	rested time.Time
	// fruitless counts the rounds in a row in which the follower has not gained.
	fruitless int
	// began is the start of this round, and is zero between rounds. Opened is that of this window, and paced that of the round's second.
	began, opened, paced sample
	// glancing says that this window's glance has not ended.
	glancing bool
	// free is the writers' own rate, and allowed theirs for now, in entries a second. It is 0 for no limit.
	free, allowed float64
	// due is when the entries up to end may have been written.
	due time.Time
	end uint64
}

// sample is where the log ended at some time, and up to where the follower had room.
type sample struct {
	at        time.Time
	end, room uint64
}

// writtenSince is a rate, in entries a second.
func (s sample) writtenSince(earlier sample) float64 {
	return float64(s.end-earlier.end) / s.at.Sub(earlier.at).Seconds()
}

// SlowestHasRoom takes the index up to which every eligible follower that is applying has room, or 0 for no limit.
func (p *Pacer) SlowestHasRoom(until uint64) { p.roomUntil.Store(until) }

// Pause says how long the next batch must wait to enter a log that has this end.
func (p *Pacer) Pause(now time.Time, end uint64) time.Duration {
	present := sample{now, end, p.roomUntil.Load()}
	written := float64(end - min(end, p.end))
	switch p.end = end; {
	case present.room == 0 || end <= present.room || now.Before(p.rested):
		p.began, p.allowed, p.fruitless = sample{}, 0, 0
	case p.began.at.IsZero() || now.Sub(p.opened.at) > round:
		p.begin(present)
	case now.Sub(p.opened.at) >= window:
		p.adjust(present)
	case p.glancing && now.Sub(p.opened.at) >= glance:
		if p.glancing = false; present.writtenSince(p.opened) > surge*p.free {
			p.begin(present)
		}
	}
	if p.allowed == 0 {
		return 0
	}
	// Neither an idle time nor one huge batch counts for long.
	pause := min(max(p.due.Sub(now)+time.Duration(written/p.allowed*float64(time.Second)), -longestPause), longestPace)
	if p.due = now.Add(pause); p.glancing {
		return 0
	}
	return max(pause, 0)
}

func (p *Pacer) begin(present sample) {
	p.began, p.opened, p.free, p.allowed, p.glancing = present, present, 0, 0, false
}

// adjust ends a window.
func (p *Pacer) adjust(present sample) {
	seconds := present.at.Sub(p.began.at).Seconds()
	applying := (float64(present.room) - float64(p.began.room)) / seconds
	if p.free == 0 {
		p.free, p.paced, p.due = present.writtenSince(p.began), present, present.at
	} else if present.at.Sub(p.began.at) >= round {
		if p.fruitless++; present.end-present.room < p.paced.end-p.paced.room {
			p.fruitless = 0
		} else if p.fruitless >= hopelessRounds {
			p.rested = present.at.Add(hopelessRest)
		}
		p.begin(present)
		return
	}
	p.opened, p.glancing = present, true
	if p.allowed = max(leastShare*p.free, applying-(1-leastShare)*p.free); p.allowed >= p.free {
		p.allowed = 0
	}
}
