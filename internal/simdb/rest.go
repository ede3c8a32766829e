package simdb

import (
	"slices"
	"time"

	"cellmend/internal/sched"
)

// Replicas that each sync as fast as they can fill a shared disk's queue, and a
// term change then waits in it several times over. So a primary whose syncs are
// all slow rests between them, and the load waits outside the queue, in larger
// batches. Its followers are sent nothing meanwhile, so they rest too.
const (
	// A sync is slow by what it takes beyond promptSync, and the rest is restFactor times that.
	// The two together take longestRest at most, since a longer sync gathers a batch by itself.
	promptSync  = 2 * time.Millisecond
	restFactor  = 12
	longestRest = 100 * time.Millisecond
	// restBytes of entries are worth a sync of their own.
	restBytes = 32 << 10
)

// recentSyncs is how long a primary's latest syncs took. Only the quickest counts,
// so one hiccup causes no rest, and nor do a term's first syncs.
type recentSyncs [4]time.Duration

// rest notes a sync, and returns how long to wait before the next.
func (r *recentSyncs) rest(took time.Duration) time.Duration {
	copy(r[1:], r[:])
	r[0] = took
	usual := slices.Min(r[:])
	return min(restFactor*(usual-promptSync), longestRest-usual)
}

// rest holds back the next batch, after a sync that began at the given time.
func (db *DB) rest(lead *leadership, began time.Time, bytes int) {
	if db.store.longSnapshot {
		return // a rest would only multiply a delay that this replica has caused itself
	}
	length := lead.syncs.rest(db.s.Now().Sub(began))
	if length <= 0 || bytes >= restBytes {
		return
	}
	lead.resting = true
	sched.Until(db.s, &lead.work, length, func() bool { return db.lead != lead || lead.unsynced >= restBytes })
	lead.resting = false
	db.gate.Changed()
}
