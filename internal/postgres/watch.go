package postgres

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"cellmend/internal/postgres/server"
	"cellmend/internal/postgres/wal"
)

const (
	probeEvery    = 100 * time.Millisecond
	startingEvery = 20 * time.Millisecond
	// After the server logs a change, the waits between probes begin at soonest, and double.
	soonest = time.Millisecond
	// pingEvery is longer, since each ping costs the server a fork.
	pingEvery = 500 * time.Millisecond
	// A server is hung after two timeouts in a row. One could be this process's own pause.
	probeTimeout = 1250 * time.Millisecond
	// starvedAfter is how long a diverged server gets to answer once it has asked
	// for WAL. After that it must be waiting for some that was cut.
	starvedAfter = 10 * time.Second
)

// probeQuery takes no notice of a database or role that an administrator has made read-only.
const probeQuery = `select pg_is_in_recovery(), case when pg_is_in_recovery() then pg_is_wal_replay_paused() end,
	current_setting('primary_conninfo'), case when current_setting('default_transaction_read_only') = 'on' then
		(select source = 'configuration file' from pg_settings where name = 'default_transaction_read_only') end,
	coalesce(pg_last_wal_replay_lsn(), '0/0'), (select redo_lsn from pg_control_checkpoint()), ` + loginColumns

// reading is a server's answer to one probe.
type reading struct {
	// asked is when the probe began.
	asked                      time.Time
	promoted, paused, readOnly bool
	conninfo                   string
	// redo is where its recovery would begin.
	replayed, redo wal.LSN
	// verifier and strayed are the loginColumns.
	verifier string
	strayed  bool
	// receiverIdle, replayIdle and unasked are the idleColumns, or false if those were not asked for.
	receiverIdle, replayIdle, unasked bool
}

// probe asks for the idleColumns only of a slow server, since they cost it a copy of every session's state.
func (e *Engine) probe(ctx context.Context, ping, slow bool) (reading, error) {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	r := reading{asked: time.Now()}
	var row []string
	var err error
	if ping {
		err = e.home.Ping(ctx)
	}
	idle := "false, false, false"
	if slow {
		idle = idleColumns
	}
	if err == nil {
		row, err = e.session.Row(ctx, probeQuery+", "+idle)
	}
	if err != nil {
		return r, errors.Join(err, ctx.Err())
	}
	r.promoted, r.paused, r.conninfo, r.readOnly = row[0] == "f", row[1] == "t", row[2], row[3] == "t"
	replayed, err1 := wal.ParseLSN(row[4])
	redo, err2 := wal.ParseLSN(row[5])
	r.replayed, r.redo, r.verifier, r.strayed = replayed, redo, row[6], row[7] == "t"
	r.receiverIdle, r.replayIdle, r.unasked = row[8] == "t", row[9] == "t", row[10] == "t"
	return r, errors.Join(err1, err2)
}

// ahead reports whether data that is taken to be sound has gone past the log, as
// it has if the log lost its tail. The caller holds mu.
func (e *Engine) ahead() bool { return e.ledger.Data == sound && e.server.replayed > e.exposed }

// watch probes the server until it has a fault, or is ready to be rebuilt.
func (e *Engine) watch(ctx context.Context, process *server.Process) (fault string, err error) {
	var timeouts int
	var steady bool
	var moving progress
	var pinged, fed time.Time
	wait := probeEvery
	for wasUp := false; ; {
		ping := timeouts > 0 || time.Since(pinged) > pingEvery
		if ping {
			pinged = time.Now()
		}
		r, err := e.probe(ctx, ping, moving.slow())
		if timeouts++; !errors.Is(err, context.DeadlineExceeded) {
			timeouts = 0
		}
		login := lockedOut(err)
		if err == nil {
			login = e.keepLogin(ctx, r)
		}
		var now serverState
		var book *ledger
		var ahead bool
		e.announce(func() {
			if err == nil {
				e.server.up, e.server.upSince, e.server.reading = true, cmp.Or(e.server.upSince, r.asked), r
				e.rebuildFailure = nil
			}
			moving.note(e.server, e.exposed, err == nil)
			e.server.lockedOut, e.server.heldUp = login, moving.slow()
			now, book, ahead = e.server, e.ledger, e.ahead()
		})
		if !steady && now.up && time.Since(now.upSince) > steadyAfter {
			steady = true
			e.forgetRecopy()
		}
		if now.up && !wasUp {
			if _, err := process.Abandoned(context.WithoutCancel(ctx)); err != nil {
				return faultExited, fmt.Errorf("its commits can't be watched: %w", err)
			}
			if err := process.Tether(); err != nil {
				e.opts.Log.Warn("the server's shared memory may outlive it", "error", err)
			}
		}
		if wasUp = now.up; now.sent == 0 || book.Data == sound {
			fed = time.Now()
		}
		switch {
		case timeouts >= 2:
			return faultHung, err
		case now.promoted && !book.Led:
			return faultPromoted, errors.New("it left recovery with no term")
		case ahead:
			return e.giveUpData(errors.New("it has replayed WAL that it was not fed"))
		case book.Data == lost || book.Data == diverged && now.up:
			return "", nil
		case book.Data == diverged && time.Since(fed) > starvedAfter:
			return e.giveUpData(errors.New("it can't become consistent without the tail that was cut"))
		}
		if fault, why := moving.stuck(); fault != "" {
			return fault, why
		}
		if !now.up {
			wait = startingEvery
		}
		var changed <-chan struct{}
		if wait == probeEvery { // so a client that fills the log with false news can't cause many probes
			changed = process.Changed()
		}
		select {
		case <-ctx.Done():
			return "", ctx.Err()
		case <-process.Exited():
			return faultExited, errors.New("its own log has the cause")
		case <-e.probeNow:
		case <-changed:
			wait = soonest
		case <-time.After(wait):
			wait = min(2*wait, probeEvery)
		}
	}
}
