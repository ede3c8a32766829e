package simdb

import (
	"errors"

	"github.com/cespare/xxhash/v2"

	"cellmend/api"
	"cellmend/internal/simdb/table"
)

// These read what this replica has applied, with no quorum. It was committed,
// but may be stale by any amount.

// Status is the replica's status, as its guard reports it.
func (db *DB) Status() *api.Status { return db.gate.Status() }

// CheckLocal returns an error if this replica's own data is not to be shown.
func (db *DB) CheckLocal() error {
	if db.damage == nil && !db.Status().GetProven() {
		return errors.New("this replica is unproven")
	}
	return db.damage
}

// LocalGet returns a key's value.
func (db *DB) LocalGet(key string) (value string, found bool) {
	reply := db.store.machine.get([]byte(key))
	return reply.Value, reply.Found
}

// scanBytes ends a page of a scan early.
const scanBytes = 4 << 20

// Scan returns about count keys, each followed by its value, and the cursor to go
// on from. A scan begins and ends at cursor 0, and returns at least once each
// key that exists throughout.
func (db *DB) Scan(cursor, count int) (next int, pairs []string) {
	size := 0
	next = db.store.machine.data.Scan(cursor, func(key, value []byte) bool {
		pairs, size = append(pairs, string(key), string(value)), size+len(key)+len(value)
		return len(pairs) < 2*count && size < scanBytes
	})
	return next, pairs
}

// Keys is the number of keys.
func (db *DB) Keys() int { return db.store.machine.data.Len() }

// Digest returns the applied index and a hash of the keys and values at that
// index, whatever their order. It yields.
func (db *DB) Digest() (applied, sum uint64) {
	for {
		m := db.store.machine
		applied = m.applied
		// If the data is replaced meanwhile, or changes too fast, a later index will do.
		if sum, err := db.sumOf(m.data.View()); err == nil {
			return applied, sum
		}
	}
}

func (db *DB) sumOf(view *table.View) (sum uint64, err error) {
	defer view.Close()
	var run []byte
	for {
		if run, err = view.Append(run[:0], stepBytes); err != nil || len(run) == 0 {
			return sum, err
		}
		for record := range table.Records(run) {
			sum += xxhash.Sum64(record)
		}
		if len(run) >= stepBytes && !view.Behind() {
			db.pause()
		}
	}
}
