package access

import (
	"context"
	"errors"
	"net/netip"
	"time"

	"cellmend/internal/engine"
	"cellmend/internal/postgres/hba"
	"cellmend/internal/postgres/wal"
	"cellmend/internal/sched"
)

// A standby judges a client by the rules, roles and passwords that it has replayed. So that it admits nobody whom the primary
// now refuses, it must hold all the log that the primary is known to have committed, and have replayed each change of access
// in that log.

const (
	// maxUnheard is how old its news of the primary may be. That is longer than an idle primary's heartbeat.
	maxUnheard = time.Second
	// A client waits for catchUpPatience while the standby catches up, which is looked at every catchUpPoll.
	catchUpPatience, catchUpPoll = 3 * time.Second, 10 * time.Millisecond
)

// The reasons for which a standby can't judge a client.
var (
	ErrUnheard    = errors.New("this standby has lost touch with its primary, or has fallen behind it, so it can't tell who may log in")
	ErrUnreplayed = errors.New("this standby has yet to replay a change to the roles or the access rules")
	ErrRulesLost  = errors.New("this standby is waiting for its primary to put the access rules in the log")
)

// NoteChange is given the end of a commit that may change who can log in, before that enters a follower's log.
func (k *Keeper) NoteChange(end wal.LSN) { k.changedAt.Store(uint64(end)) }

// HasReplayedChanges reports whether the server shows every change of access that its replica's log has.
func (k *Keeper) HasReplayedChanges() bool {
	now := k.replica.Snapshot()
	return now.Serving || now.Replayed >= min(wal.LSN(k.changedAt.Load()), now.End)
}

// awaitCurrent holds a standby's client until the standby can judge it as the primary would, and refuses it if the files are damaged.
// A superuser on the replica's own machine is judged by what it has, so that someone can look into what holds the standby up.
func (k *Keeper) awaitCurrent(ctx context.Context, from netip.Addr, roles func() (hba.Roles, error)) error {
	ctx, cancel := context.WithTimeout(ctx, catchUpPatience)
	defer cancel()
	var horizon engine.Horizon
	var goal wal.LSN
	for arrived := time.Now(); ; {
		// The goals stay once they are set, or a standby that is always a little behind would never reach them.
		if arrived.Sub(horizon.At) > maxUnheard {
			var err error
			if horizon, err = k.replica.Horizon(); err != nil {
				return err
			}
		}
		now := k.replica.Snapshot()
		behind := now.Damage
		if behind == nil && (arrived.Sub(horizon.At) > maxUnheard || now.End < wal.LSN(horizon.Commit)) {
			behind = ErrUnheard
		}
		if behind == nil && goal == 0 {
			goal = wal.LSN(k.changedAt.Load())
		}
		if behind == nil && now.Replayed < min(goal, now.End) {
			behind = ErrUnreplayed
		}
		if behind == nil {
			if behind = k.checkCatalog(context.WithoutCancel(ctx)); !errors.Is(behind, ErrRulesLost) {
				return behind
			}
		}
		if hba.SameHost(from) {
			if own, err := roles(); err != nil || own.Superuser {
				return err
			}
		}
		if now.Damage != nil || !sched.Rest(ctx, catchUpPoll) {
			return behind
		}
	}
}
