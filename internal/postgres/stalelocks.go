package postgres

import (
	"context"
	"time"

	"cellmend/internal/sched"
)

const (
	// unlockPatience bounds the wait for a restartpoint before such a restart, since the dead lock may keep every login out.
	unlockPatience = 5 * time.Second
	// unlockEvery is the least time between two of them.
	unlockEvery = 5 * time.Second
)

// freeDeadLocks restarts a standby whose replay holds the lock of a transaction that died with its primary (see wal.Locks).
// Readers of that table would wait for as long as an older prepared transaction is in doubt, and nothing else frees the lock.
func (h housekeeper) freeDeadLocks(ctx context.Context) {
	e := h.e
	stuck := func() bool {
		s := &e.server
		return s.lockStuck != 0 && max(s.Replayed, s.reported) >= s.lockStuck && !e.leading && e.ledger != nil && !e.ledger.Led && e.ledger.Data == sound
	}
	for ; e.await(ctx, stuck) == nil && ctx.Err() == nil; sched.Rest(ctx, unlockEvery) {
		h.hurryRestartpoint(ctx)
		if !e.changing.TryLock() {
			continue
		}
		var still bool
		if e.get(func() { still = stuck() }); still && ctx.Err() == nil {
			e.opts.Log.Warn("the standby is restarted, to free the lock of a transaction that died with its primary")
			e.front.Drop()
			runner{e}.shutDown()
			_ = e.standBy() // it fails only for a former primary
		}
		e.changing.Unlock()
	}
}

// hurryRestartpoint leaves the shutdown, for which a promotion would have to wait, little to write.
func (h housekeeper) hurryRestartpoint(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, unlockPatience)
	defer cancel()
	session := h.e.home.NewSession()
	defer session.Close()
	_, _ = session.Row(ctx, "checkpoint") // the shutdown makes one in any case
}
