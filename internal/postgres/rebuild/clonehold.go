package rebuild

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"cellmend/internal/postgres/server"
	"cellmend/internal/postgres/wal"
)

// Where clones are frequent, each copy could span one and a change to its template. PostgreSQL clones no database
// that has a session, so the copy after one that was spoiled keeps a session of the guard's in those templates.

const (
	// spoilersLast is how long after a spoiled copy another counts as its retry.
	spoilersLast = time.Hour
	// holdPatience bounds the wait for a clone that is under way, and for a standby to replay it. The copy then takes its chance.
	holdPatience = 10 * time.Second

	templateQuery = "select encode(textsend(datname), 'hex') from pg_database where oid = %d and datallowconn"
)

// spoilers are the templates whose clones have spoiled a copy, and when one last did.
type spoilers struct {
	templates []uint32
	at        time.Time
}

// noteSpoilers takes the templates that clones knows of, at a change to one of them.
func (r *Rebuilder) noteSpoilers(clones *wal.Clones) {
	r.mu.Lock()
	defer r.mu.Unlock()
	s := &r.spoilers
	for template := range clones.Templates() {
		if s.at = time.Now(); !slices.Contains(s.templates, template) {
			s.templates = append(s.templates, template)
		}
	}
}

// FindSpoilers moves clones on to goal, in the log up to end that a copy is given.
// Its receiver judges that, and does not say what it found.
func (r *Rebuilder) FindSpoilers(ctx context.Context, log *wal.Log, clones *wal.Clones, goal, end wal.LSN) {
	for {
		made, _ := r.readClones(ctx, log, clones, goal, end) // the receiver meets the same error
		if made == 0 {
			return
		}
		r.noteSpoilers(clones)
		clones.Forget(made + 1)
	}
}

func (r *Rebuilder) recentSpoilers() []uint32 {
	r.mu.Lock()
	defer r.mu.Unlock()
	if time.Since(r.spoilers.at) > spoilersLast {
		r.spoilers = spoilers{}
	}
	return slices.Clone(r.spoilers.templates)
}

// holdTemplates keeps the recent spoilers from being cloned on the primary that conninfo leads to, as far as it can, until
// release is called. Their earlier clones are all before the position that it returns.
func (r *Rebuilder) holdTemplates(ctx context.Context, conninfo string) (since wal.LSN, release func()) {
	var held []*pgconn.PgConn
	release = func() {
		for _, conn := range held {
			_ = conn.Conn().Close() // the server may be gone
		}
	}
	templates := r.recentSpoilers()
	if len(templates) == 0 {
		return 0, release
	}
	ctx, cancel := context.WithTimeout(ctx, holdPatience)
	defer cancel()
	asked, err := r.opts.Home.Connect(ctx, conninfo)
	if err != nil {
		return 0, release
	}
	defer asked.Close(ctx)
	for _, template := range templates {
		row, _ := server.Row(ctx, asked, fmt.Sprintf(templateQuery, template))
		if row == nil {
			continue
		}
		// The login waits for a clone that is under way.
		if conn, err := r.opts.Home.Connect(ctx, conninfo+server.InDatabase(server.DecodeName(row[0]))); err == nil {
			held = append(held, conn)
			r.opts.Log.Warn("clones of a database have spoiled a copy, so none can be made during this one", "database", server.DecodeName(row[0]))
		}
	}
	if row, err := server.Row(ctx, asked, "select pg_current_wal_flush_lsn()"); err == nil {
		since, _ = wal.ParseLSN(row[0]) // the server's
	}
	return since, release
}

// WithoutClones runs give, which sends a copy, while it keeps databases from being cloned if clones have lately spoiled a copy. It
// runs give whether or not the templates could be held.
func (r *Rebuilder) WithoutClones(ctx context.Context, give func() error) error {
	v := r.opts.Replica.Snapshot()
	switch {
	case v.Log == nil || len(r.recentSpoilers()) == 0:
		return give()
	case v.Led:
		_, release := r.holdTemplates(ctx, server.Local)
		defer release()
		return give()
	}
	// A primary that is gone must not hold the copy up.
	asking, cancel := context.WithCancel(ctx)
	defer cancel()
	timeout := time.AfterFunc(holdPatience, cancel)
	source, err := r.OpenSource(asking, v.Source)
	if err != nil {
		return give()
	}
	defer source.Close(asking)
	since, release := r.holdTemplates(asking, source.conninfo)
	defer release()
	_ = r.opts.Replica.Await(asking, func(s Snapshot) bool { return s.Server.Replayed >= since }) // the copy is checked in the end
	timeout.Stop()
	return give()
}
