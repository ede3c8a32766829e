package server

import (
	"time"

	"cellmend/internal/command"
)

const (
	// alwaysAdmitted requests may wait for their quorum however slow that is, so that batches stay worth their sync.
	alwaysAdmitted = 4 * command.MaxPending
	// Beyond them, a request is refused if it would wait longer than this. Both are well within simdb.Options.Timeout.
	waitInBurst, usualWait = 2500 * time.Millisecond, time.Second
)

// admission keeps a primary from taking more than it can answer in time. It needs the turn.
type admission struct {
	running int
	backlog command.Backlog
}

// admit returns how many of n requests may run, for which the caller must call done.
func (a *admission) admit(n int) int {
	admitted := 0
	for ; admitted < n && (a.running < alwaysAdmitted || a.backlog.Admits(a.running, waitInBurst, usualWait)); admitted++ {
		a.running++
	}
	return admitted
}

func (a *admission) done(replies []command.Reply, now time.Time) {
	// With few waiting, the pace is that of the clients, and says nothing of what the shard can do.
	if a.running -= len(replies); a.running < command.MaxPending {
		a.backlog = command.Backlog{}
		return
	}
	answered := 0
	for i := range replies {
		if replies[i].Outcome == command.Done {
			answered++
		}
	}
	if answered > 0 {
		a.backlog.Answered(answered, now)
	}
}

// shedWrites remembers the last write with an ID that a connection had declined.
type shedWrites struct{ session, seq uint64 }

// blocks reports whether a write was sent before its client knew of that refusal. A
// session's writes apply in order, so it could only take up room in the log.
func (s shedWrites) blocks(id command.ID) bool {
	return id.Session != 0 && id.Session == s.session && id.Pending > 0 && id.Seq-id.Pending <= s.seq
}
