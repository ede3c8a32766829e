package simdb

import "cellmend/internal/simdb/table"

// applyBytes is how much is applied in one turn.
const applyBytes = fullFrame

// Commit implements engine.Engine.
func (db *DB) Commit(index uint64) {
	st := db.store
	if index = min(index, st.end.Index); index > st.commit {
		st.commit = index
		if db.applyCached() {
			db.gate.Changed()
		}
	}
}

// applicable is the index up to which entries may be applied now.
func (db *DB) applicable() uint64 {
	if st := db.store; db.settings.GetApply() {
		return min(st.commit, st.durable.Index)
	}
	return 0
}

// applyCached applies what it can without yielding, leaves the rest to a
// coroutine, and reports whether it applied anything.
func (db *DB) applyCached() bool {
	st, until := db.store, db.applicable()
	before := st.machine.applied
	for _, encoded := range st.cached(before) {
		if st.machine.applied >= until {
			break
		}
		e := (&decoder{rest: encoded}).entry()
		db.apply(&e)
	}
	st.evict(st.machine.applied)
	if st.machine.applied < until && !db.catchingUp {
		db.catchingUp = true
		db.s.Go(db.catchUp)
	}
	return st.machine.applied > before
}

// catchUp applies entries that are only on disk: after a start, or after apply
// has been off.
func (db *DB) catchUp() {
	for db.store.machine.applied < db.applicable() {
		st := db.store
		run, _, err := st.read(st.machine.applied, db.applicable(), applyBytes)
		if err == nil && st == db.store {
			err = db.applyRun(run)
			db.gate.Changed()
		}
		if err := db.afterRead(st, err); err != nil && st == db.store {
			db.setUnreadable(err)
			db.Log.Warn("reading the log failed, and will be tried again", "error", err)
			db.s.Sleep(checkEvery)
		} else {
			db.setUnreadable(nil)
		}
	}
	db.catchingUp = false
	db.setUnreadable(nil)
}

// applyRun applies those of a run's entries that are next and may be applied.
func (db *DB) applyRun(run []byte) error {
	var entries [table.WarmKeys]entry
	var keys [table.WarmKeys][]byte
	m, until := db.store.machine, db.applicable()
	for d := (decoder{rest: run}); d.more(); {
		n := 0
		for ; n < len(entries) && d.more(); n++ {
			entries[n] = d.entry()
			keys[n] = entries[n].Key
		}
		if err := d.err(); err != nil {
			return err
		}
		m.data.Warm(keys[:n])
		for i := range n {
			if e := &entries[i]; e.Index == m.applied+1 && e.Index <= until {
				db.apply(e)
			}
		}
	}
	return nil
}

func (db *DB) setUnreadable(err error) {
	if err != nil || db.unreadable != nil {
		db.unreadable = err
		db.gate.Changed()
	}
}

func (db *DB) apply(e *entry) {
	st := db.store
	reply := st.machine.apply(e)
	if st.sinceSnapshot += int64(len(e.encoded)); st.snapshotDue() {
		db.maintenance.Broadcast()
	}
	if db.lead != nil {
		if e.Index == db.lead.opening {
			db.progress.Broadcast()
		}
		db.lead.answer(st.machine, reply)
	}
}
