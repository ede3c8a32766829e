package simdb

import (
	"time"

	"cellmend/internal/sched"
)

// retryFull is how often a primary tries a full disk again.
const retryFull = 200 * time.Millisecond

// writer is a primary's group commit: it syncs whatever has been added since its last sync.
// Each flush is begun by a write or by the end of the last flush, so it takes a coroutine only to rest or to fail.
type writer struct {
	db    *DB
	lead  *leadership
	store *store
	// busy lasts from the start of a flush to the end of any rest after it. It stays set once the term's work is done.
	busy, resting bool
	began         time.Time
	// flushing is the length of the entries in that flush, and unsynced of those added since.
	flushing, unsynced int
	syncs              recentSyncs
	// work ends a wait between flushes.
	work sched.Signal
	// flushed holds the method value of ended, which each flush would otherwise allocate anew.
	flushed func(error)
}

func (w *writer) open(db *DB, lead *leadership) {
	w.db, w.lead, w.store, w.flushed = db, lead, db.store, w.ended
}

func (w *writer) leads() bool { return w.db.lead == w.lead }

// kick says that there are new entries, or that the term is over. It does not yield.
func (w *writer) kick() {
	if w.work.Broadcast(); !w.busy {
		w.next()
	}
}

func (w *writer) next() {
	db, current := w.db, w.store == w.db.store
	switch {
	case current && w.store.dirty():
		w.busy, w.began, w.flushing, w.unsynced = true, db.s.Now(), w.unsynced, 0
		w.store.startFlush(w.flushed)
	case current && w.leads():
		w.busy = false
	default:
		w.busy, db.writing = true, false
		db.progress.Broadcast()
	}
}

func (w *writer) ended(err error) {
	db := w.db
	if err != nil {
		db.s.Go(func() { w.failed(err) })
		return
	}
	var rest time.Duration
	if db.afterWrite(w.store, nil) == nil {
		rest = w.restAfter(w.flushing)
	}
	if rest <= 0 {
		w.next()
		return
	}
	db.s.Go(func() {
		w.rest(rest)
		w.next()
	})
}

func (w *writer) failed(err error) {
	if st := w.store; !w.leads() {
		// No write quorum lacks the primary, so none of these was acknowledged.
		st.rewind(st.durable.Index)
		st.commit = min(st.commit, st.end.Index)
	}
	if _ = w.db.afterWrite(w.store, err); w.leads() { // the failure shows in the state
		w.db.s.Wait(&w.work, retryFull)
	}
	w.next()
}
