package copying

import "time"

const (
	// leastAnswer is many packets, so a link that loses all large ones shows as stalled.
	leastAnswer = 2 * blockBytes
	// The largest window fills a link of 60 ms at 550 MB a second.
	firstWindow, largestWindow = 8 * leastAnswer, 32 << 20
	// mostCalls bounds the requests under way, and usualCalls is how many a window is divided into while it is small.
	mostCalls, usualCalls = 64, 8
	// nearCalls keep the processors of both ends busy. A link holds another for each tripPerCall of its round trip.
	nearCalls, tripPerCall = 12, time.Millisecond
	// mostAhead bounds the blocks in one page of a source that holds them in memory.
	mostAhead = largestWindow / blockBytes

	// A window grows until its answers queue for a round trip and shortQueue. Commits that share the link or a disk wait as long.
	shortQueue = 8 * time.Millisecond
	// Below modestWindow they may queue for longQueue, or a busy machine or a lost packet would bring a copy to a crawl.
	modestWindow, longQueue = 2 << 20, 250 * time.Millisecond
	// fastestGrowth bounds how many times larger a window gets in one round trip.
	fastestGrowth = 4
	// slowestAnswer bounds the time that an answer is expected to take, however many have been lost.
	slowestAnswer = 2 * time.Second
)

// window decides how many bytes may be on their way, by how long answers take. It counts bytes on the link, so
// runs that the receiver has already, or that compress well, go many at a time.
type window struct {
	size float64
	// reserved is the most that the calls under way can bring.
	reserved, calls int
	// roundTrip is the least time that an answer has been on the link, and latency about the most that a run has lately taken.
	roundTrip, latency time.Duration
	// share is how many bytes have lately crossed the link for each that was asked for.
	share float64
}

func newWindow(roundTrip time.Duration) window {
	return window{size: firstWindow, roundTrip: roundTrip, latency: roundTrip, share: 1}
}

// hasRoom also bounds a copy's memory. Each call holds about three times its run at either end, however little crosses the link.
func (w *window) hasRoom() bool {
	return w.calls < min(nearCalls+int(w.roundTrip/tripPerCall), mostCalls) && float64(w.reserved) < w.size
}

// nextRun returns how many blocks to ask for, given the most bytes that an answer should have.
func (w *window) nextRun(limit float64) int {
	answer := max(min(w.size/usualCalls, limit), leastAnswer)
	return int(min(answer/w.share/blockBytes, longestRun))
}

// reserve begins a call for a run, and returns the most that its answer may carry. Where the blocks suddenly
// differ, or stop compressing, the source cuts its answers short, and a thin link is not flooded.
func (w *window) reserve(r run) int {
	whole := r.blocks() * blockBytes
	bytes := min(max(int(2*w.share*float64(whole)), leastAnswer), whole)
	w.reserved, w.calls = w.reserved+bytes, w.calls+1
	return bytes
}

func (w *window) release(reserved int) { w.reserved, w.calls = w.reserved-reserved, w.calls-1 }

// trip is how one run went.
type trip struct {
	// covered is the bytes that the answer stood for, differed those of them that it had to carry, and wire its length.
	covered, differed, wire int
	// took is from the request until the run was stored. It includes the time on the link, and that for which the source held it.
	took, onLink, held time.Duration
	strained           bool
}

// note takes a run that has been stored, and has yet to be released.
func (w *window) note(t trip) {
	w.roundTrip, w.latency = min(w.roundTrip, t.onLink), max(t.took, w.latency-w.latency/16)
	w.share += (min(float64(t.wire)/float64(t.covered), 1) - w.share) / 4
	queue := shortQueue
	if w.size < modestWindow {
		queue = longQueue
	}
	// Over one round trip, these steps scale the window by the ratio of the wanted time to the real one.
	step := float64(t.wire) * (min(float64(2*w.roundTrip+queue)/float64(max(t.took, 1)), fastestGrowth) - 1)
	if used := 2*float64(w.reserved) >= w.size; used || step < 0 {
		w.size = min(max(w.size+step, leastAnswer), largestWindow)
	}
}

// missed takes a call that got no answer in time.
func (w *window) missed() {
	w.size, w.latency = max(w.size/2, leastAnswer), max(min(2*w.latency+longQueue, slowestAnswer), w.latency)
}

// patience is how much longer than a small call a run may take. A new connection needs a few round trips first.
func (w *window) patience() time.Duration { return 4 * w.latency }
