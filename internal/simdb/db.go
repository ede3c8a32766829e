package simdb

import (
	"errors"
	"fmt"
	"path/filepath"
	"strings"
	"time"

	"cellmend/api"
	"cellmend/internal/disk"
	"cellmend/internal/engine"
	"cellmend/internal/sched"
)

// checkEvery is how soon deleted files, or room on a full disk, are noticed.
const checkEvery = time.Second

// maxBacklog is about how many entries are applied in the time that a promotion should take at most.
const maxBacklog = 200_000

// DB is one replica's database. Its methods need the scheduler's turn.
type DB struct {
	env
	dir  string
	gate engine.Gate
	// store is empty while the data is damaged.
	store *store
	// generation is the highest number that a directory has been given.
	generation uint64
	damage     error
	// unreadable is why the entries that are next to apply could not be read, at the latest try.
	unreadable error
	full       bool
	// wanted is the size of the latest entries that a follower was to write.
	wanted   int
	memory   memory
	settings *api.Settings
	// lead is nil unless this replica takes writes.
	lead *leadership
	// writing lasts from Lead until that term's entries are on disk, and catchingUp while that coroutine runs.
	writing, catchingUp bool
	// gathering is set during Gather.
	gathering bool
	// progress is broadcast when serving begins, and when the writer ends.
	progress    sched.Signal
	maintenance sched.Signal
}

var _ engine.Engine = (*DB)(nil)

// Open reads the database in dir, which need not exist. Damaged data is no
// error, but a format from a later version is.
func Open(s sched.Scheduler, fsys disk.FS, dir string, gate engine.Gate, options Options) (*DB, error) {
	db := &DB{
		env:      env{Options: options.withDefaults(), s: s, fs: fsys},
		dir:      dir,
		gate:     gate,
		settings: &api.Settings{Fetch: true, Apply: true, Ack: true, ReadOnly: true},
	}
	names, err := list(fsys, dir)
	if err != nil {
		return nil, err
	}
	db.generation = max(highest(names, dataPrefix), 1)
	db.store = newStore(&db.env, filepath.Join(dir, numbered(dataPrefix, db.generation)))
	switch err := db.store.open(); {
	case err == nil:
		db.removeOthers(names, dataPrefix, incomingPrefix)
	case disk.IsDamage(err):
		db.abandon(err).discard()
	default:
		db.store.discard()
		return nil, err
	}
	s.Go(db.maintain)
	return db, nil
}

// removeOthers deletes the names with those prefixes, but for the store's.
func (db *DB) removeOthers(names []string, prefixes ...string) {
	for _, name := range names {
		path := filepath.Join(db.dir, name)
		for _, prefix := range prefixes {
			if strings.HasPrefix(name, prefix) && path != db.store.dir {
				if err := db.fs.Remove(path); err != nil {
					db.Log.Warn("old data stays until the next start", "error", err)
				}
			}
		}
	}
}

// State implements engine.Engine.
func (db *DB) State() engine.State {
	st := db.store
	state := engine.State{
		End:           st.end,
		Durable:       st.durable,
		Applied:       st.machine.applied,
		Terms:         st.terms,
		Settings:      db.settings,
		BusySince:     st.busySince,
		HasClientData: st.firstWrite != 0,
		DataBytes:     uint64(st.machine.data.Bytes()),
		Alerts:        db.memory.alerts,
	}
	if db.serving() {
		state.Opened = st.end.Term
	}
	if db.unreadable != nil {
		state.Report(engine.Unusable, "the log can't be read: "+db.unreadable.Error())
	}
	// A replica that has just started has not been told what is committed, so all of its log counts.
	state.Backlogged = !db.serving() && st.durable.Index > st.machine.applied+maxBacklog
	if db.damage != nil {
		state.Disk = api.Disk_DISK_DAMAGED
		state.Report(engine.Stopped, db.damage.Error())
	} else if db.full {
		state.Disk = api.Disk_DISK_FULL
	}
	return state
}

// abandon stops using damaged data, and returns it.
func (db *DB) abandon(cause error) *store {
	db.Log.Error("the data is damaged, and needs a reseed", "error", cause)
	old := db.store
	db.damage, db.store = fmt.Errorf("the data is damaged: %w", cause), newStore(&db.env, old.dir)
	db.resign("the data is damaged")
	return old
}

// errReplaced ends work on data that has since been replaced, or found damaged.
var errReplaced = errors.New("the data was replaced or found damaged meanwhile")

// afterRead takes note of how a use of a store ended, and returns the error to report.
func (db *DB) afterRead(st *store, err error) error {
	if st != db.store {
		return errReplaced
	}
	if disk.IsDamage(err) {
		db.abandon(err)
		db.gate.Changed()
		st.discard()
	}
	return err
}

// afterWrite is afterRead for a change, whose failure is a full disk if it is not damage.
func (db *DB) afterWrite(st *store, err error) error {
	if st != db.store || disk.IsDamage(err) {
		return db.afterRead(st, err)
	}
	if err != nil && !db.full {
		db.Log.Error("the disk takes no writes", "error", err)
	}
	db.full = err != nil
	db.applyCached()
	db.gate.Changed()
	return err
}

func (db *DB) maintain() {
	defer func() { db.store.close() }()
	for {
		db.s.Wait(&db.maintenance, checkEvery)
		db.reviewMemory()
		st := db.store
		if db.damage != nil {
			continue
		}
		if err := db.afterRead(st, st.maintain()); err != nil && st == db.store {
			db.Log.Warn("maintenance failed, and will be tried again", "error", err)
			db.s.Sleep(checkEvery)
		}
		if db.full && !db.store.dirty() && db.hasRoom() {
			db.full = false
			db.gate.Changed()
		}
	}
}

// hasRoom tries the disk, for a replica that has nothing of its own to write. It must have room for what failed.
func (db *DB) hasRoom() bool {
	probe := db.newDraft(filepath.Join(db.dir, "probe"))
	probe.add(append(beginFrame(nil, kindEnd), make([]byte, max(2*db.PreallocateBytes, int64(db.wanted)))...))
	room := probe.err == nil && probe.file.Sync() == nil
	probe.discard()
	return room
}
