package postgres

import (
	"context"
	"errors"
	"net/netip"
	"time"

	"cellmend/internal/guard"
	"cellmend/internal/postgres/hba"
	"cellmend/internal/postgres/wal"
	"cellmend/internal/sched"
)

// A standby judges a client by the rules, roles and passwords that it has replayed. So that it admits nobody whom the primary
// now refuses, it must have all that the primary is known to have committed, and have replayed each change of access in that.

var (
	errUnheard    = errors.New("this standby has lost touch with its primary, or has fallen behind it, so it can't tell who may log in")
	errUnreplayed = errors.New("this standby has yet to replay a change to the roles or the access rules")
	errRulesLost  = errors.New("this standby is waiting for its primary to put the access rules in the log")
)

// noteRoleChanges is given a follower's records before they enter its log.
func (e *Engine) noteRoleChanges(size wal.SegmentSize, records []byte, at wal.LSN) {
	if changed := size.LastRoleChange(records, at, func() int { return e.home.Version(currentData) }); changed != 0 {
		e.get(func() { e.access.changedAt = changed })
	}
}

// awaitCurrentAccess holds a standby's client until the standby can judge it as the primary would, and refuses it if the files are damaged. A superuser
// on the replica's own machine is judged by what it has, so that someone can look into what holds the standby up.
func (e *Engine) awaitCurrentAccess(ctx context.Context, from netip.Addr, roles func() (hba.Roles, error)) error {
	ctx, cancel := context.WithTimeout(ctx, accessPatience)
	defer cancel()
	var horizon guard.Horizon
	var goal wal.LSN
	for arrived := time.Now(); ; {
		// The goals stay once they are set, or a standby that is always a little behind would never reach them.
		if arrived.Sub(horizon.At) > maxUnheard {
			if err := e.opts.Sched.Enter(func() { horizon = e.gate.Horizon() }); err != nil {
				return err
			}
		}
		var behind error
		var damaged bool
		e.get(func() {
			if behind = e.damage(); behind != nil {
				damaged = true
				return
			}
			if arrived.Sub(horizon.At) > maxUnheard || e.end < wal.LSN(horizon.Commit) {
				behind = errUnheard
				return
			}
			if goal == 0 {
				goal = e.access.changedAt
			}
			if e.server.replayed < min(goal, e.end) {
				behind = errUnreplayed
			}
		})
		if behind == nil {
			if behind = e.checkShardRules(context.WithoutCancel(ctx)); !errors.Is(behind, errRulesLost) {
				return behind
			}
		}
		if hba.SameHost(from) {
			if own, err := roles(); err != nil || own.Superuser {
				return err
			}
		}
		if damaged || !sched.Rest(ctx, accessPoll) {
			return behind
		}
	}
}
