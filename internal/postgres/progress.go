package postgres

import (
	"errors"
	"time"

	"cellmend/internal/postgres/server"
	"cellmend/internal/postgres/wal"
)

const (
	// slowAfter is how long a stage may stand still before the server is asked why.
	slowAfter = 500 * time.Millisecond
	// A stage is stuck once it has claimed for idleLimit to be waiting for WAL that it has been
	// given. One that says anything else may be waiting for its disk, or for a reader's query.
	idleLimit = 2*probeTimeout - slowAfter
	// receiverLimit is how long a WAL receiver may stand still, whatever it says.
	receiverLimit = 10 * time.Second
)

// idleColumns say whether the WAL receiver, and replay, are waiting for more WAL, and whether
// no receiver has been started, which is replay's job at each new timeline.
const idleColumns = `exists (select from pg_stat_activity where wait_event = 'WalReceiverMain'),
	exists (select from pg_stat_activity where wait_event in ('RecoveryWalStream', 'RecoveryRetrieveRetryInterval')),
	not exists (select from pg_stat_activity where backend_type = 'walreceiver' and wait_event is distinct from 'WalReceiverWaitStart')`

// stage is one of the two processes that a standby's WAL passes through.
type stage struct {
	at wal.LSN
	// still is how long it has had work and not moved, and idle for how much of that it has lately claimed to have none.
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

// progress follows one run of a standby's server, from probe to probe.
type progress struct {
	receiver, replay stage
	// due is the end of a record that replay had yet to reach when it last moved.
	due    wal.LSN
	looked time.Time
}

// note takes the server's state after a probe, and the end of what it may be fed.
func (p *progress) note(s serverState, exposed wal.LSN, answered bool) {
	passed := min(time.Since(p.looked), probeEvery) // a long gap could be this process's own pause
	p.looked = time.Now()
	if s.replayed != p.replay.at || s.replayed >= p.due {
		p.due = exposed
	}
	standby, sourced := s.up && !s.promoted, s.conninfo == server.Conninfo
	p.receiver.note(s.flushed, standby && s.flushed < s.sent && sourced, answered && s.receiverIdle, passed)
	// Replay is held up by WAL that the receiver has yet to bring too, but is right to be idle once it has asked for that.
	atFault := s.promoting || p.due <= s.flushed || sourced && s.unasked
	p.replay.note(s.replayed, standby && (s.promoting || !s.paused && s.replayed < p.due), answered && atFault && s.replayIdle, passed)
}

func (p *progress) slow() bool { return max(p.receiver.still, p.replay.still) > slowAfter }

// stuck returns the fault of a server that only a restart will get moving, or none.
func (p *progress) stuck() (fault string, why error) {
	switch {
	case p.receiver.idle > idleLimit || p.receiver.still > receiverLimit:
		return faultReceiver, errors.New("it takes no more WAL")
	case p.replay.idle > idleLimit:
		return faultReplay, errors.New("it waits for WAL that it has or has not asked for, or ignores its promotion")
	}
	return "", nil
}
