package simdb

import (
	"cmp"
	"slices"
	"time"

	"cellmend/internal/sched"
)

// Replicas that each sync as fast as they can fill a shared disk's queue, and a
// term change then waits in it several times over. So a primary whose syncs are
// all slowed by a queue rests between them, and the load waits outside the queue, in larger
// batches. Its followers are sent nothing meanwhile, so they rest too.
//
// A disk that is slow with no queue gains nothing by it. It is told apart in two ways: it has
// never been much quicker, or the kernel counts few requests in it. See journal/disk-queue.md.
const (
	// A sync is slow by what it takes beyond promptSync, and the rest is restFactor times that.
	// The two together take longestRest at most, since a longer sync gathers a batch by itself.
	promptSync  = 2 * time.Millisecond
	restFactor  = 12
	longestRest = 100 * time.Millisecond
	// restBytes of entries are worth a sync of their own.
	restBytes = 32 << 10
	// Rests begin with shortQueue requests in the device, and have their whole length with longQueue.
	shortQueue, longQueue = 12, 36
	// queueEvery is how often the queue is looked at, while syncs are slow.
	queueEvery = 250 * time.Millisecond
)

// recentSyncs is how long a primary's latest syncs took. Only the quickest counts,
// so one hiccup causes no rest, and nor do a term's first syncs.
type recentSyncs [4]time.Duration

// rest notes a sync, and returns how long to wait before the next if the queue is long.
func (r *recentSyncs) rest(took, quickestEver time.Duration) time.Duration {
	copy(r[1:], r[:])
	r[0] = took
	usual := slices.Min(r[:])
	return min(restFactor*(usual-max(promptSync, 2*quickestEver)), longestRest-usual)
}

// device is what a replica knows of its disk's speed.
type device struct {
	// quickest is the shortest time that a flush has taken in this run, or zero.
	quickest time.Duration
	// queue is the mean number of requests in the device between the last two looks.
	queue  int
	waited time.Duration
	looked time.Time
}

func (d *device) flushed(took time.Duration) { d.quickest = min(cmp.Or(d.quickest, took), took) }

// shorten scales a rest by the device's queue. It may yield.
func (db *DB) shorten(rest time.Duration) time.Duration {
	d, now := &db.device, db.s.Now()
	if since := now.Sub(d.looked); since >= queueEvery {
		waited := db.fs.Waited(db.dir)
		d.queue, d.waited, d.looked = int((waited-d.waited)/since), waited, now
	}
	return rest * time.Duration(min(d.queue, longQueue)-shortQueue) / (longQueue - shortQueue)
}

// restAfter notes a sync that has just ended, and returns the rest that it earns if the device's queue is long.
func (w *writer) restAfter(bytes int) time.Duration {
	if w.store.longSnapshot {
		return 0 // a rest would only multiply a delay that this replica has caused itself
	}
	length := w.syncs.rest(w.db.s.Now().Sub(w.began), w.db.device.quickest)
	if bytes >= restBytes {
		return 0
	}
	return length
}

// rest holds back the next batch.
func (w *writer) rest(length time.Duration) {
	db := w.db
	if length = db.shorten(length); length <= 0 {
		return
	}
	w.resting = true
	sched.Until(db.s, &w.work, length, func() bool { return !w.leads() || w.unsynced >= restBytes })
	w.resting = false
	db.gate.Changed()
}
