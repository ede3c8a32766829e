package postgres

import (
	"time"

	"cellmend/internal/child"
	"cellmend/internal/postgres/port"
	"cellmend/internal/postgres/server"
	"cellmend/internal/postgres/wal"
)

// standing is what decides which routine checks a replica needs.
type standing struct {
	process                        *server.Process
	data                           condition
	up, promoted, leading, serving bool
}

// news is what the routine checks have been told of the engine's own state.
type news struct {
	standing standing
	redo     wal.LSN
	rewrites int
	// catalog is the end of the last commit that changes a shared catalog, until the server shows that.
	catalog wal.LSN
	// shown is when the last such commit was found to be shown.
	shown time.Time
	// writers has the transactions of such commits, until they are known to have ended.
	writers roleWriters
}

// roleWriters is a range of transactions. The zero value has none.
type roleWriters struct {
	oldest, newest uint32
	// prepared says that there is also a prepared one, whose ID is not known.
	prepared bool
	end      wal.LSN
}

func (w *roleWriters) add(commit wal.Commit) {
	switch w.end = commit.End; {
	case commit.ID == 0:
		w.prepared = true
	case w.oldest == 0:
		w.oldest, w.newest = commit.ID, commit.ID
	case int32(commit.ID-w.oldest) < 0: // IDs wrap round
		w.oldest = commit.ID
	case int32(commit.ID-w.newest) > 0:
		w.newest = commit.ID
	}
}

// newsroom wakes the routine checks for what happens in the engine and in its log. Package server does so for the server's files and
// its log.
type newsroom struct{ e *Engine }

// observe is called under mu after each change.
func (n newsroom) observe() {
	e, s := n.e, &n.e.server
	now := standing{process: s.process, up: s.Up, promoted: s.Promoted, leading: e.leading, serving: e.leading && e.commits.Serving()}
	if e.ledger != nil {
		now.data = e.ledger.Data
	}
	switch {
	case now != e.news.standing:
		e.home.Lull.Stir(child.AllNews)
	case s.Redo != e.news.redo:
		e.home.Lull.Stir(server.FilesChanged)
	}
	if e.rewrites != e.news.rewrites {
		e.news.catalog = min(e.news.catalog, e.end) // it may have been cut
	}
	e.news.standing, e.news.redo, e.news.rewrites = now, s.Redo, e.rewrites
}

// inspect takes whole records that begin at the boundary at, and returns the end of the last commit that changes a shared catalog, or 0.
func (n newsroom) inspect(size wal.SegmentSize, records []byte, at wal.LSN) (changed wal.LSN) {
	e := n.e
	version := func() int { return e.home.Version(currentData) }
	e.front.Pools.Changes.Take(size, records, at, version)
	for commit := range size.RoleChanges(records, at, version) {
		changed = commit.End
		e.get(func() { e.news.catalog = changed; e.news.writers.add(commit) })
	}
	if changed != 0 {
		e.home.Lull.Stir(server.CatalogChanged)
	}
	return changed
}

// followCatalog is called under mu after each probe. It keeps such a commit in the news until it has its quorum, or has been replayed.
func (n newsroom) followCatalog() {
	e := n.e
	if e.news.catalog == 0 {
		return
	}
	e.home.Lull.Stir(server.CatalogChanged)
	shown := e.server.Replayed
	if e.server.Promoted && !e.room.Holds() {
		shown = e.commit
	}
	if shown >= e.news.catalog {
		e.news.catalog, e.news.shown = 0, time.Now()
	}
}

// watchLogin is the port's port.LoginWatcher.
func (n newsroom) watchLogin(login port.Login) (ended func()) {
	if n.e.home.NoteLogin(login.Refusal == nil); n.e.opts.Logins == nil {
		return func() {}
	}
	return n.e.opts.Logins(login)
}
