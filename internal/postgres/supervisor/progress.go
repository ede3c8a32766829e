package supervisor

import (
	"errors"
	"time"

	"cellmend/internal/postgres/server"
	"cellmend/internal/postgres/wal"
)

// standbyWaits say whether the WAL receiver, and replay, are waiting for more WAL; whether no receiver has been started, which is
// replay's job at each new timeline; and whether replay waits for a reader. Such columns cost a copy of every session's state.
const standbyWaits = `, exists (select from pg_stat_get_activity(null) where wait_event = 'WalReceiverMain'),
	exists (select from pg_stat_get_activity(null) where wait_event in ('RecoveryWalStream', 'RecoveryRetrieveRetryInterval')),
	not exists (select from pg_stat_get_activity(null) where backend_type = 'walreceiver' and wait_event is distinct from 'WalReceiverWaitStart'),
	exists (select from pg_stat_get_activity(null) where backend_type = 'startup' and
		(wait_event_type ~ '^(Lock|Buffer)' or wait_event ~ '^RecoveryConflict')), false`

// primaryWaits say whether a session waits for what every commit needs.
const primaryWaits = `, false, false, false, false,
	exists (select from pg_stat_get_activity(null) where wait_event_type in ('LWLock', 'IO') and
		(wait_event ~* '^(WAL(Write|Sync|Insert|BufMapping|Init)|XidGen|SyncRep)' or wait_event ~ '^(ProcArray|Xact)' and backend_xid is not null))`

// stage is one of the steps that WAL passes through in a server.
type stage struct {
	at wal.LSN
	// still is how long it has had work and not moved, and idle for how much of that it has lately said that it waits.
	still, idle time.Duration
}

func (s *stage) note(at wal.LSN, hasWork, idle bool, passed time.Duration) {
	if !hasWork || at != s.at {
		*s = stage{at: at}
		return
	}
	if s.still, s.idle = s.still+passed, s.idle+passed; !idle {
		s.idle = 0
	}
}

// observation is what progress is told after a probe.
type observation struct {
	Status
	Snapshot
	answered bool
	// recovery is zero unless the server is slow, or does not answer yet.
	recovery server.Recovery
	// excused is how much of the time since the last probe the server waited for a processor or a disk. It is zero unless the server is slow.
	excused time.Duration
}

// recovering follows a server up to its first answer, which it can't be asked about.
type recovering struct {
	last server.Recovery
	// segment is the latest that it has reached, and still how long it has slept since.
	segment string
	still   time.Duration
	// starved says that it has all the WAL that there is for it.
	starved bool
}

// note reports whether the startup process did some work. One that only retries is hardly ever caught at it.
func (r *recovering) note(o observation, passed time.Duration) (advanced bool) {
	now := o.recovery
	// Before it replays, it syncs its files.
	onward := now.Segment > r.segment || r.segment == "" && (now.Syncing || now.Steps != r.last.Steps)
	advanced, r.last, r.segment = onward || now.Working && now.Steps != r.last.Steps, now, max(r.segment, now.Segment)
	starved := now.Asleep && o.Sent > 0 && (!o.Sound || o.Sent >= o.ReplayLimit)
	switch {
	case o.Up || onward || r.starved && !starved: // time for which it lacked WAL is not held against it
		r.still = 0
	case !now.Working:
		r.still += passed
	}
	r.starved = starved
	return advanced
}

// progress follows one run of a server, from probe to probe.
type progress struct {
	recovery recovering
	// A standby's WAL passes through receiver and replay, and a primary's through writer and sender.
	receiver, replay, writer, sender stage
	// acknowledged is the most that a primary has heard of. It forgets that whenever its stream ends, and hearing it again is no progress.
	acknowledged wal.LSN
	// due is the end of a record that replay had yet to reach when it last moved.
	due wal.LSN
	// busy says that WAL may have been held up in the server at the last probe, and limit is how far a standby was then to replay.
	limit  wal.LSN
	busy   bool
	looked time.Time
}

// note reports whether the server has got on with its recovery.
func (p *progress) note(o observation) (advanced bool) {
	passed := min(max(time.Since(p.looked)-o.excused, 0), ProbeEvery) // a long gap could be this process's own pause
	p.looked = time.Now()
	advanced = p.recovery.note(o, passed) || o.Replayed != p.replay.at
	if o.Replayed != p.replay.at || o.Replayed >= p.due {
		p.due = o.expected()
	}
	standby, sourced := o.Up && !o.Promoted, o.Conninfo == server.Conninfo
	p.receiver.note(o.Flushed, standby && o.Flushed < o.Sent && sourced, o.answered && o.receiverIdle, passed)
	// Replay is held up by WAL that the receiver has yet to bring too, but is right to be idle once it has asked for that.
	atFault := o.Promoting || p.due <= o.Flushed || sourced && o.unasked
	p.replay.note(o.Replayed, standby && (o.Promoting || !o.Paused && o.Replayed < p.due), o.answered && atFault && o.replayIdle, passed)

	primary := o.answered && o.Promoted && o.Received > 0
	p.writer.note(o.Written, primary, o.contended, passed)
	unsent := o.Received < o.Written || o.acknowledged < o.Commit
	p.acknowledged = max(p.acknowledged, o.acknowledged)
	p.sender.note(o.Received+p.acknowledged+wal.LSN(o.RelaySteps), primary && unsent, false, passed)
	p.busy = primary && (unsent || o.contended)
	if standby {
		p.busy = o.Replayed < min(p.limit, o.ReplayLimit)
	}
	p.limit = o.expected()
	return advanced
}

func (p *progress) slow() bool { return max(p.receiver.still, p.replay.still) > slowAfter }

// suspect reports whether a stage is on its way to a limit, so that only the server's own time should count.
func (p *progress) suspect() bool { return p.slow() || max(p.writer.idle, p.sender.still) > slowAfter }

// inquire reports whether the next probe should ask what the server's processes wait for. A primary that
// writes nothing is most likely idle, so it is asked only now and then.
func (p *progress) inquire(seldom bool) bool {
	return p.slow() || p.writer.idle > 0 || seldom && p.writer.still > 0
}

// stalled says why a primary's commits do not return, if that is the server's own doing.
func (p *progress) stalled() error {
	switch {
	case p.sender.still > CommitLimit:
		return errors.New("commits wait for the server's WAL sender, which is stuck, or whose WAL the log can't take")
	case p.writer.idle > CommitLimit:
		return errors.New("commits wait inside the server, which writes no WAL")
	}
	return nil
}

// stuck returns the fault of a standby that only a restart will get moving, or nil.
func (p *progress) stuck() *ending {
	switch {
	case p.recovery.still > recoveryLimit && !p.recovery.starved:
		return endWith(ReplayStuck, errors.New("its recovery has stopped advancing"))
	case p.receiver.idle > IdleLimit || p.receiver.still > receiverLimit:
		return endWith(ReceiverStuck, errors.New("it takes no more WAL"))
	case p.replay.idle > IdleLimit:
		return endWith(ReplayStuck, errors.New("it waits for WAL that it has or has not asked for, or ignores its promotion"))
	}
	return nil
}
