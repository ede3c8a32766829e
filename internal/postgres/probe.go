package postgres

import (
	"context"
	"errors"
	"strconv"
	"time"

	"cellmend/internal/postgres/server"
	"cellmend/internal/postgres/subscriptions"
	"cellmend/internal/postgres/wal"
)

// stateColumns call only functions, so that no lock on a catalog holds them up once the session has
// looked those up. They take no notice of a database or role that an administrator has made read-only.
const stateColumns = `pg_is_in_recovery(), case when pg_is_in_recovery() then pg_is_wal_replay_paused() end,
	current_setting('primary_conninfo'), case when current_setting('default_transaction_read_only') = 'on' then
		(select source = 'configuration file' from pg_show_all_settings() where name = 'default_transaction_read_only') end,
	coalesce(pg_last_wal_replay_lsn(), '0/0'), (select redo_lsn from pg_control_checkpoint()),
	case when pg_is_in_recovery() then '0/0' else pg_current_wal_flush_lsn() end,
	coalesce((select min(flush_lsn) from pg_stat_get_wal_senders() where sync_priority > 0), '0/0'), ` + subscriptions.FileQuery

// reading is a server's answer to one probe.
type reading struct {
	// asked is when the probe began.
	asked                      time.Time
	promoted, paused, readOnly bool
	conninfo                   string
	// redo is where its recovery would begin.
	replayed, redo wal.LSN
	// written is how much WAL a primary has synced, and acknowledged how much of that it knows to have a write quorum.
	written, acknowledged wal.LSN
	subscriptionsFile     uint32
	// These are the waitColumns, or false if those were not asked for.
	receiverIdle, replayIdle, unasked, yielding, contended bool
	// cataloged says that the rest was read: the loginColumns, and whether a subscription commits asynchronously.
	cataloged             bool
	verifier              string
	strayed, asynchronous bool
}

// probe asks for the waitColumns only of a slow server, since they cost it a copy of every session's state.
func probe(ctx context.Context, process *server.Process, session *server.Session, slow bool) (reading, error) {
	ctx, cancel := process.WithTimeout(ctx, probeTimeout)
	defer cancel()
	r := reading{asked: time.Now(), cataloged: true}
	waits := "false, false, false, false, false"
	if slow {
		waits = waitColumns
	}
	query := server.Briefly + "select " + stateColumns + ", " + waits
	row, err := session.Row(ctx, query+", "+loginColumns+", exists (select from "+server.AsynchronousSubscriptions+")")
	if server.Blocked(err) {
		r.cataloged = false
		row, err = session.Row(ctx, query+", '', false, false")
	}
	if err != nil {
		return r, errors.Join(err, context.Cause(ctx))
	}
	text := func() (value string) { value, row = row[0], row[1:]; return value }
	flag := func() bool { return text() == "t" }
	position := func() wal.LSN {
		at, malformed := wal.ParseLSN(text())
		err = errors.Join(err, malformed)
		return at
	}
	r.promoted, r.paused, r.conninfo, r.readOnly = !flag(), flag(), text(), flag()
	r.replayed, r.redo, r.written, r.acknowledged = position(), position(), position(), position()
	file, malformed := strconv.ParseUint(text(), 10, 32)
	r.subscriptionsFile, r.receiverIdle, r.replayIdle, r.unasked, r.yielding, r.contended = uint32(file), flag(), flag(), flag(), flag(), flag()
	r.verifier, r.strayed, r.asynchronous = text(), flag(), flag()
	return r, errors.Join(err, malformed)
}

// examine probes the server, after a ping if asked to. It is silent if it gave no answer, and no lock of a user's is the reason.
func (w *watcher) examine(ctx context.Context, ping bool) (r reading, silent bool, err error) {
	if ping {
		limited, cancel := w.process.WithTimeout(ctx, probeTimeout)
		defer cancel()
		if err := w.e.home.Ping(limited); err != nil {
			return r, limited.Err() != nil, errors.Join(err, context.Cause(limited))
		}
	}
	session := w.e.session
	// The last probe may only have queued behind other work of the guard's. That is no hang, unless a process has been stopped.
	if len(w.silences) > 0 && !w.process.Stopped() {
		session = w.e.home.NewSession()
		defer session.Close()
	}
	r, err = probe(ctx, w.process, session, w.moving.inquire(ping))
	return r, errors.Is(err, context.DeadlineExceeded) && !w.process.GuardWaitsForLock(), err
}
