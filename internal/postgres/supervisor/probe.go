package supervisor

import (
	"context"
	"errors"
	"strings"
	"time"

	"cellmend/internal/cpu"
	"cellmend/internal/postgres/server"
	"cellmend/internal/postgres/wal"
)

// stateColumns call only functions, so that no lock on a catalog holds them up once the session has
// looked those up. They take no notice of a database or role that an administrator has made read-only.
const stateColumns = `pg_is_in_recovery(), case when pg_is_in_recovery() then pg_is_wal_replay_paused() end,
	current_setting('primary_conninfo'), case when current_setting('default_transaction_read_only') = 'on' then
		(select source = 'configuration file' from pg_show_all_settings() where name = 'default_transaction_read_only') end,
	coalesce(pg_last_wal_replay_lsn(), '0/0'), (select redo_lsn from pg_control_checkpoint()),
	case when pg_is_in_recovery() then '0/0' else pg_current_wal_flush_lsn() end,
	(select concat(coalesce(min(flush_lsn), '0/0'), ' ', count(*) > 1) from pg_stat_get_wal_senders() where sync_priority > 0)`

// Reading is a server's answer to one probe.
type Reading struct {
	// Asked is when the probe began.
	Asked time.Time
	// Paused says that its replay is, and ReadOnly that its files set default_transaction_read_only. Conninfo is its primary_conninfo.
	Promoted, Paused, ReadOnly bool
	Conninfo                   string
	// Redo is where its recovery would begin.
	Replayed, Redo wal.LSN
	// OtherStreams says that the guard's is not the only stream that commits wait for.
	OtherStreams bool
	// Yielding says that replay waits for a reader. It and the next are false unless the server was asked what it waits for.
	Yielding                                     bool
	receiverIdle, replayIdle, unasked, contended bool
	// Written is how much WAL a primary has synced, and acknowledged how much of that it knows to have a write quorum.
	Written, acknowledged wal.LSN
	// cataloged says that the rest was read, which is the loginColumns.
	cataloged bool
	verifier  string
	strayed   bool
}

// A probe is the stateColumns, with or without each of two more sets of columns.
const (
	noWaits        = ", false, false, false, false, false"
	catalogColumns = ", " + loginColumns
	noCatalog      = ", '', false"
)

// probe reads the catalog only if that may have changed. waits is one of noWaits, standbyWaits and primaryWaits.
func probe(ctx context.Context, process *server.Process, session *server.Session, waits string, catalog bool) (r Reading, err error) {
	ctx, cancel := process.WithTimeout(ctx, ProbeTimeout)
	defer cancel()
	r = Reading{Asked: time.Now()}
	var row []string
	if catalog {
		row, err = session.Routine(ctx, "select "+stateColumns+waits+catalogColumns)
		r.cataloged = !server.Blocked(err)
	}
	if !r.cataloged {
		row, err = session.Routine(ctx, "select "+stateColumns+waits+noCatalog)
	}
	if err != nil {
		return r, errors.Join(err, context.Cause(ctx))
	}
	text := func() (value string) { value, row = row[0], row[1:]; return value }
	flag := func() bool { return text() == "t" }
	position := func(text string) wal.LSN {
		at, malformed := wal.ParseLSN(text)
		err = errors.Join(err, malformed)
		return at
	}
	r.Promoted, r.Paused, r.Conninfo, r.ReadOnly = !flag(), flag(), text(), flag()
	r.Replayed, r.Redo, r.Written = position(text()), position(text()), position(text())
	acknowledged, several, _ := strings.Cut(text(), " ")
	r.acknowledged, r.OtherStreams = position(acknowledged), several == "t"
	r.receiverIdle, r.replayIdle, r.unasked, r.Yielding, r.contended = flag(), flag(), flag(), flag(), flag()
	r.verifier, r.strayed = text(), flag()
	return r, err
}

// examine probes the server, now and then after a ping if its postmaster is not plainly listening.
// It counts a silence if there was no answer, and no lock of a user's is the reason.
func (w *watch) examine(ctx context.Context) (r Reading, err error) {
	var silent bool
	defer func() { w.silences.Note(err, silent) }()
	doubted := len(w.silences) > 0
	ping := doubted || time.Since(w.pinged) > pingEvery-ProbeEvery/2
	if ping {
		w.pinged = time.Now()
	}
	if doubted || ping && !cpu.WaitsForSockets(w.Process.PID()) {
		limited, cancel := w.Process.WithTimeout(ctx, ProbeTimeout)
		defer cancel()
		if err := w.Connector.Ping(limited); err != nil {
			silent = limited.Err() != nil
			return r, errors.Join(err, context.Cause(limited))
		}
	}
	session := w.Session
	// The last probe may only have queued behind other work of the guard's. That is no hang, unless a process has been stopped.
	if doubted && !w.Process.Stopped() {
		session = w.Connector.NewSession()
		defer session.Close()
	}
	waits := noWaits
	switch {
	case !w.moving.inquire(ping && w.Process.HasClients()):
	case w.status.Promoted:
		waits = primaryWaits
	default:
		waits = standbyWaits
	}
	r, err = probe(ctx, w.Process, session, waits, w.uncataloged)
	silent = errors.Is(err, context.DeadlineExceeded) && !w.Process.GuardWaitsForLock()
	return r, err
}
