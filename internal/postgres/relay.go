package postgres

import (
	"cmp"
	"context"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"cellmend/internal/postgres/server"
	"cellmend/internal/postgres/stream"
	"cellmend/internal/postgres/wal"
	"cellmend/internal/sched"
)

const relayRetry = 50 * time.Millisecond

// relaying is how a primary's log stands to its server.
type relaying struct {
	intake *intake
	// suspended keeps the server's WAL out of the log between two terms, and resumed is when that last ended.
	suspended bool
	resumed   time.Time
	// relay is nil while there is no stream.
	relay *stream.Relay
	// flushed is the last record that the stream has brought, and received how far any stream has got, which may be within
	// the next. That never falls, so streams that keep failing at one place show no progress.
	flushed, received wal.LSN
	// probed is how far the server had synced its WAL at the last probe.
	probed server.Flush
	// gated says that some sessions' commits wait only at the gate. synced is the last record that the log has synced for them.
	gated  bool
	synced wal.LSN
	// gatedSessions counts those sessions.
	gatedSessions int
	// told is what the stream has been told of the write quorum.
	told acknowledgement
	// applied is how far a write quorum's followers have replayed.
	applied wal.LSN
	// steps rises while the stream waits for a long record to be written to the log.
	steps uint64
	// drawn is the last draw in the log, and drawing has followed the log to its end.
	drawn   wal.LSN
	drawing wal.Drawing
	// commits are those in the log that may lack a write quorum.
	commits wal.Commits
	// changed is the end of the last commit in the log, whether or not it has one.
	changed wal.LSN
	// recent is the end of the log, so that a follower that keeps up costs no read.
	recent []byte
}

// acknowledgement is how far a write quorum has synced the log, and has replayed it.
type acknowledgement struct{ commit, applied wal.LSN }

// durable is the last record that is on disk, in the log or in a primary's
// pg_wal. The caller holds mu.
func (e *Engine) durable() wal.LSN { return cmp.Or(max(e.relaying.flushed, e.relaying.synced), e.end) }

// Commit implements engine.Engine.
func (e *Engine) Commit(index uint64) {
	e.set(func() {
		e.commit = max(e.commit, min(wal.LSN(index), e.durable()))
		e.replayLimit = max(e.replayLimit, e.commit)
	})
	e.acknowledge()
}

// AppliedByQuorum implements engine.ApplyWaiter.
func (e *Engine) AppliedByQuorum(index uint64) {
	var further bool
	e.get(func() {
		further = wal.LSN(index) > e.relaying.applied
		e.relaying.applied = max(e.relaying.applied, wal.LSN(index))
	})
	if further {
		e.acknowledge()
	}
}

// acknowledge tells a primary's server how far its write quorum has got, which ends the waits of its commits,
// unless those are held for want of room. It needs the turn, so that an older position can't overtake a newer one.
func (e *Engine) acknowledge() {
	var relay *stream.Relay
	var now acknowledgement
	e.get(func() {
		r := &e.relaying
		if now = (acknowledgement{e.streamedCommit(), min(r.applied, e.streamedCommit())}); r.relay != nil && now != r.told && !e.room.Holds() {
			relay, r.told = r.relay, now
		}
	})
	if relay != nil {
		relay.Acknowledge(now.commit, now.applied)
	}
}

// streamedCommit is the last record that has a write quorum, and that the server has flushed. No backend waits for a later one yet,
// so its WAL sender need not be woken for that, and its slot must keep what the stream has yet to bring. The caller holds mu.
func (e *Engine) streamedCommit() wal.LSN { return min(e.commit, cmp.Or(e.relaying.flushed, e.end)) }

func connectRelay(ctx context.Context, connector *server.Connector, name string) (*pgconn.PgConn, error) {
	return connector.Connect(ctx, server.Local+" replication=true application_name="+name)
}

// keepRelaying begins with a connection that was made ahead, unless that is nil.
func (in *intake) keepRelaying(ctx context.Context, conn *pgconn.PgConn, name string, opened era) {
	e := in.e
	e.get(func() { e.relaying.intake = in })
	var early task
	early.start(ctx, func(ctx context.Context) { in.readEarly(ctx, opened.Timeline) })
	defer early.stop()
	for reported := ""; ; conn = nil {
		var err error
		if conn == nil {
			conn, err = connectRelay(ctx, e.home.Connector, name)
		}
		if err == nil {
			err = e.checkSync(in.relay(ctx, conn, opened))
		}
		if !sched.Rest(ctx, relayRetry) {
			return
		}
		if err.Error() != reported {
			reported = err.Error()
			e.opts.Log.Warn("the stream from the server ended", "error", err)
		}
		e.announce(func() {
			e.server.relayFailures, e.server.relayRefusal = e.server.relayFailures+1, server.LockedOut(err)
		})
	}
}

// relay copies the server's WAL into the log until something goes wrong.
func (in *intake) relay(ctx context.Context, conn *pgconn.PgConn, opened era) error {
	e := in.e
	from := in.flushed()
	relay, err := stream.OpenRelay(ctx, conn, in.log.Size, opened.Timeline, from)
	if err != nil {
		return err
	}
	defer relay.Close()
	defer context.AfterFunc(ctx, relay.Close)()
	e.announce(func() {
		e.server.relayFailures, e.relaying.relay, e.relaying.told = 0, relay, acknowledgement{}
		e.relaying.received = max(e.relaying.received, from)
	})
	defer e.set(func() { e.relaying.relay = nil })
	// An earlier stream may have ended before it passed on the latest commit.
	if err := e.opts.Sched.Enter(e.acknowledge); err != nil {
		return err
	}
	for {
		records, err := relay.Next()
		if err == nil {
			err = in.takeFlushed(ctx, records, relay.Received())
		}
		// The records may have had their write quorum before the server flushed them.
		var owed bool
		if e.get(func() { owed = e.streamedCommit() > e.relaying.told.commit }); owed && err == nil {
			err = e.opts.Sched.Enter(e.acknowledge)
		}
		if err != nil {
			return err
		}
	}
}
