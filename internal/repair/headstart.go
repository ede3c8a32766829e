package repair

import (
	"errors"
	"maps"
	"slices"

	"cellmend/api"
	"cellmend/internal/sched"
	"cellmend/internal/shard"
	"cellmend/internal/store"
)

// HeadStart is step 1 of a failover, begun on one follower's word while step 0 asks the rest.
// Rule 1 wants each token's boot id to have been seen before its lock was taken. So
// the lock serves only for the runs that were known when it was asked for.
type HeadStart struct {
	sched sched.Scheduler
	claim store.Claim
	runs  []*api.Boot

	lock store.Reservation
	err  error
	// answered is set once the store has, and spent once the lock has been used or given up.
	answered, spent bool
	changed         sched.Signal
}

// LockAhead asks for a shard's lock in the background. The lock is given up unless a
// term change takes it before the next agent's turn comes. It does not yield.
func (t *Tools) LockAhead(record *api.Record, runs []*api.Boot) *HeadStart {
	name := record.GetShard()
	h := &HeadStart{sched: t.Sched, claim: store.Claim{Shard: name, Record: record, Promised: record.GetTerm(), Scopes: scopesOf(name, shard.Primary(record))}, runs: runs}
	t.Sched.Go(func() {
		lock, err := t.Global.Reserve(h.claim)
		h.lock, h.err, h.answered = lock, err, true
		h.changed.Broadcast()
		sched.Until(t.Sched, &h.changed, t.Timing.Turn, func() bool { return h.spent })
		if !h.spent && err == nil {
			lock.Release()
		}
		h.spent = true
	})
	return h
}

// take returns the lock, and the answers that it serves for, if those are enough for the plan. With neither
// a lock nor an error, the term change takes its own. The HeadStart may be nil.
func (h *HeadStart) take(plan *Plan, seen Answers, promised uint64) (store.Reservation, Answers, error) {
	if h == nil || h.spent {
		return nil, seen, nil
	}
	h.spent = true
	sched.Until(h.sched, &h.changed, sched.Forever, func() bool { return h.answered })
	h.changed.Broadcast()
	known := maps.Clone(seen)
	maps.DeleteFunc(known, func(id string, answer *api.Status) bool {
		return !slices.ContainsFunc(h.runs, func(run *api.Boot) bool { return run.GetReplica() == id && run.GetBootId() == answer.GetBootId() })
	})
	switch {
	case errors.Is(h.err, store.ErrLocked):
		return nil, seen, h.err
	case h.lock == nil:
		return nil, seen, nil
	case plan.Elective, plan.everyone != nil, plan.Record.GetTerm() != h.claim.Record.GetTerm(), promised > h.claim.Promised,
		len(known) < len(seen) && !plan.Suffice(known):
		h.lock.Release()
		return nil, seen, nil
	}
	return h.lock, known, nil
}
