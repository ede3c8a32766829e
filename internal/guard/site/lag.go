package site

import (
	"time"

	"cellmend/api"
	"cellmend/internal/guard/staleness"
)

// weighedBytes is about how much of the latest log says how large its entries are.
const weighedBytes = 64 << 20

// Lag measures how far a follower is behind its primary. The zero value has heard nothing.
type Lag struct {
	// ends has where the primary's log ended at each time, as far as that was confirmed. The measuring began at since.
	ends  staleness.History
	since time.Time
	// end is the latest that was heard, and confirmed says that no doubt has come since one was confirmed.
	end       uint64
	confirmed bool
	// quiet says that the confirmed end has stood for long enough since movedAt. Until it has, more writes may be on their way.
	quiet        bool
	confirmedEnd uint64
	movedAt      time.Time
	// bytes and indexes are those of the latest chunks, since an index need not count bytes.
	bytes, indexes uint64
}

// Begin says that the replica has a primary to follow.
func (l *Lag) Begin(now time.Time) {
	if l.since.IsZero() {
		l.since = now
	}
}

// Hear takes the end of the primary's log. By itself that can show that the follower is behind, but never that it is level.
func (l *Lag) Hear(end uint64) { l.end = end }

// Confirm takes the end of a primary that has a write quorum, and of whose log the follower's is a prefix.
// A busy primary also repeats its end, as when it passes on a commit. So it is idle only once the end has stood for quietAfter.
func (l *Lag) Confirm(end uint64, now time.Time, quietAfter time.Duration) {
	if end != l.confirmedEnd {
		l.confirmedEnd, l.movedAt = end, now
	}
	l.confirmed, l.quiet = true, now.Sub(l.movedAt) >= quietAfter
	l.ends.Note(end, now)
}

// Doubt says that either may no longer be so.
func (l *Lag) Doubt() { l.confirmed = false }

// Weigh takes a whole chunk, which may be nil.
func (l *Lag) Weigh(chunk *api.Chunk) {
	// A log's first index may be any number.
	if chunk.GetAfter() == 0 {
		return
	}
	l.bytes, l.indexes = l.bytes+uint64(len(chunk.GetData())), l.indexes+chunk.GetLast().GetIndex()-chunk.GetAfter()
	if l.bytes > weighedBytes {
		l.bytes, l.indexes = l.bytes/2, (l.indexes+1)/2
	}
}

// Bytes is about how much a log that ends at an index lacks of the primary's, as that was last heard of.
func (l *Lag) Bytes(index uint64) uint64 {
	return uint64(float64(l.end-min(index, l.end)) * max(float64(l.bytes)/float64(max(l.indexes, 1)), 1))
}

// Age is how long ago the primary was last known to have nothing beyond an index. It is zero for a follower
// that has all of an idle primary's log and is in touch, and grows for one that is out of touch, since the primary may be writing.
// If it is not known, it is the least that it can be.
func (l *Lag) Age(index uint64, inTouch bool, now time.Time) (age time.Duration, known bool) {
	if l.since.IsZero() || inTouch && l.confirmed && l.quiet && index >= l.end {
		return 0, l.confirmed
	}
	age = l.ends.Staleness(index, now)
	return max(min(age, now.Sub(l.since)), time.Microsecond), age != staleness.Unknown
}
