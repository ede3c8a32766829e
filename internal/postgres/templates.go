package postgres

import (
	"context"
	"slices"

	"cellmend/internal/postgres/wal"
)

// templates keeps the census's logins apart from the replay of clones. A login may write a file in its database's directory
// and rename it. Replay of a clone lists that directory with no lock, and stops the server if a file has gone since.
type templates struct {
	// cloned has where the latest clone of each was made, of those that the server may have been fed.
	cloned map[uint32]wal.LSN
	// entering has the database of each login that is under way.
	entering []*uint32
}

// cloning reports whether replay has a clone of that database before it.
func (s *serverState) cloning(database uint32) bool {
	at, cloned := s.templates.cloned[database]
	return cloned && s.replayed <= at && !s.promoted
}

// reserveTemplates returns once the server may be fed the clones that have been read.
func (e *Engine) reserveTemplates(ctx context.Context, clones *wal.Clones) error {
	cloned := clones.Templates()
	return e.await(ctx, func() bool {
		e.server.templates.cloned = cloned
		return !slices.ContainsFunc(e.server.templates.entering, func(database *uint32) bool { return e.server.cloning(*database) })
	})
}

// betweenClones calls login while no clone of that database can be replayed.
func (e *Engine) betweenClones(ctx context.Context, database uint32, login func() error) error {
	t := &e.server.templates
	err := e.await(ctx, func() bool {
		free := !e.server.cloning(database)
		if free {
			t.entering = append(t.entering, &database)
		}
		return free
	})
	if err != nil {
		return err
	}
	defer e.set(func() { t.entering = slices.DeleteFunc(t.entering, func(d *uint32) bool { return d == &database }) })
	return login()
}
