package integrity

import (
	"context"
	"slices"
	"sync"

	"cellmend/internal/postgres/wal"
)

// Templates keeps a Check's logins apart from the replay of clones. A login may write a file in its database's directory
// and rename it. Replay of a clone lists that directory with no lock, and stops the server if a file has gone since.
type Templates struct {
	replica Replica
	mu      sync.Mutex
	// cloned has where the latest clone of each was made, of those that the server may have been fed.
	cloned map[uint32]wal.LSN
	// entering has the database of each login that is under way.
	entering []*uint32
}

// cloning reports whether replay has a clone of that database before it. The caller holds mu.
func (t *Templates) cloning(s Snapshot, database uint32) bool {
	at, cloned := t.cloned[database]
	return cloned && s.Replayed <= at && !s.Promoted
}

// Reserve returns once the server may be fed the clones that have been read.
func (t *Templates) Reserve(ctx context.Context, clones *wal.Clones) error {
	cloned := clones.Templates()
	return t.replica.Await(ctx, func(s Snapshot) bool {
		t.mu.Lock()
		defer t.mu.Unlock()
		t.cloned = cloned
		return !slices.ContainsFunc(t.entering, func(database *uint32) bool { return t.cloning(s, *database) })
	})
}

// BetweenClones calls login while no clone of that database can be replayed.
func (t *Templates) BetweenClones(ctx context.Context, database uint32, login func() error) error {
	err := t.replica.Await(ctx, func(s Snapshot) bool {
		t.mu.Lock()
		defer t.mu.Unlock()
		free := !t.cloning(s, database)
		if free {
			t.entering = append(t.entering, &database)
		}
		return free
	})
	if err != nil {
		return err
	}
	defer t.replica.Wake()
	defer func() {
		t.mu.Lock()
		defer t.mu.Unlock()
		t.entering = slices.DeleteFunc(t.entering, func(d *uint32) bool { return d == &database })
	}()
	return login()
}
