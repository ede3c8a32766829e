package agent

import (
	"time"

	"cellmend/api"
	"cellmend/internal/fault"
	"cellmend/internal/shard"
)

// A replica's token shows each repair that reaches it. So the second agent needs
// no word from the first to know that it advances, or how far up its ladder it is.

// noteToken takes the highest token that the replica or its host has reported.
func (r *repairer) noteToken(token *api.Token) {
	if shard.CompareTokens(token, r.token) <= 0 {
		return
	}
	a, e := r.shard.agent, r.episode
	known := r.token != nil
	r.token = token
	r.stands(fault.Mend) // so that the standing lock is above this token before the next fault
	if !known || e == nil || heldBy(token, a.self.GetName()) {
		return
	}
	r.ready, e.turnCame, e.locked = time.Time{}, time.Time{}, time.Time{}
	if c := r.retries[r.reported()]; c != nil && token.GetSeq() > 0 && c.entry.Remedy != fault.None {
		r.rivals++
		e.count(a, c, a.Timing.LongestBackoff())
	}
}

// awaitTurn leaves a remedy that is due to the first agent, until that is absent or has let its turn go by.
func (r *repairer) awaitTurn(remedy fault.Remedy) *pause {
	a, e := r.shard.agent, r.episode
	if r.ready.IsZero() {
		r.ready = a.Sched.Now()
	}
	if remedy == fault.Start && r.process.GetQueued() {
		r.ready, e.locked = time.Time{}, time.Time{} // the turn counts from its leaving the queue
		return &pause{api.Wait_WAIT_TURN, "its start, which is in its host's queue", a.Timing.Pause}
	}
	changing := func() bool {
		// A replica that is to be replaced may never finish one.
		inTime := a.Sched.Now().Sub(r.ready) < a.Timing.Answer()+r.diskAllowance()+2*r.slack()
		return remedy != fault.Replace && r.answering() && r.status.GetChanging() && inTime
	}
	if contested := !e.locked.IsZero() || changing(); !contested && (len(r.shard.before) == 0 || !e.turnCame.IsZero()) {
		return nil
	}
	if e.turnCame.IsZero() {
		if p := a.peers.awaitTurn(r.shard.before, api.Scope_SCOPE_REPLICA, r.ready, r.patience(remedy)); p != nil {
			return p
		}
	}
	// A change under way, and a process that has been started, are not pushed.
	if r.lookAgain() {
		return &pause{}
	}
	if changing() {
		e.locked = time.Time{}
		return &pause{api.Wait_WAIT_TURN, "a change to it that is under way", a.Timing.Turn}
	}
	e.turnCame = a.Sched.Now()
	return nil
}

// patience is how long another agent may take to get a remedy to the replica.
// A copy looks for its source first, and a placement leaves no token.
func (r *repairer) patience(remedy fault.Remedy) time.Duration {
	t := r.shard.agent.Timing
	switch remedy {
	case fault.Reseed, fault.Replace:
		return max(t.Watch(), t.Seize(r.rivals))
	case fault.Restart, fault.SetAside:
		return t.Seize(r.rivals + 2)
	case fault.Mend:
		return t.Seize(r.rivals) + r.slack()
	default:
		return t.Seize(r.rivals)
	}
}

// stands reports whether a remedy can do without the store, under the agent's standing lock. That is for the two
// quick remedies, and for the first agent only. A start also yields to another agent's token, which may be a restart under way.
func (r *repairer) stands(remedy fault.Remedy) bool {
	a, seq := r.shard.agent, r.token.GetSeq()
	quick := remedy == fault.Mend || remedy == fault.Start && (seq == 0 || heldBy(r.token, a.self.GetName()))
	// A refusal shows a higher token that the replica has yet to report.
	outranked := r.episode != nil && api.Refused(r.episode.lastError, api.Code_CODE_STALE_TOKEN)
	return quick && !outranked && len(r.shard.before) == 0 && a.Cell.Stands(r.member().GetId(), seq)
}

// maySeize reports whether the lock's holder, if it has one, is not advancing.
func (r *repairer) maySeize(remedy fault.Remedy) bool {
	a := r.shard.agent
	for _, first := range r.shard.before {
		if r.rivals == 0 && a.peers.availabilityOf(first, api.Scope_SCOPE_REPLICA, false) == absent {
			return true
		}
	}
	return r.episode.maySeize(a.Sched.Now(), r.patience(remedy)+a.delay.ChangeSlack())
}

// lookAgain asks the replica or its host once more, unless that has just been done, and reports whether it did.
func (r *repairer) lookAgain() bool {
	a := r.shard.agent
	if a.Sched.Now().Sub(r.looked) < a.Timing.Turn/2 {
		return false
	}
	if r.answering() {
		r.askNow(a.Timing.Answer() + r.slack())
	} else if r.process != nil {
		r.consultHost(nil)
	}
	r.looked = a.Sched.Now()
	return true
}
