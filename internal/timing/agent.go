package timing

import "time"

// CheapCopy is the most data whose copy costs less than waiting for a lost host.
const CheapCopy = 64 << 20

// restartRate is about how many bytes a database loads in a second.
const restartRate = 64 << 20

// Watch is how long a replica holds an agent's request when nothing changes.
func (p Policy) Watch() time.Duration { return 2 * p.Pause }

// Hung is the silence after which a follower is restarted. The wait is about
// what the restart would cost, and longer if no one else has missed the follower.
func (p Policy) Hung(dataBytes uint64, corroborated bool) time.Duration {
	wait := p.Pause
	if !corroborated {
		wait *= 5
	}
	return min(max(wait, time.Duration(dataBytes/restartRate)*time.Second), p.GiveUp())
}

// Missed is the least time for which a follower has been silent when its primary stops listing it.
func (p Policy) Missed() time.Duration { return p.Pause / 3 }

// Starved is the longest that a follower's silence is put down to its waiting for a processor.
func (p Policy) Starved() time.Duration { return p.GiveUp() }

// PrimaryStarved is the same for a primary, from when its followers find it silent.
func (p Policy) PrimaryStarved() time.Duration { return 5 * p.Pause }

// PollGap is the time between an agent's questions about replicas and shards that have long been as they are.
func (p Policy) PollGap() time.Duration { return p.Turn / 10 }

// HostGone is the silence after which a machine is taken to be lost.
func (p Policy) HostGone() time.Duration { return 6 * p.Pause }

// ReplaceAfter is how long after that the machine may still return.
func (p Policy) ReplaceAfter(dataBytes uint64) time.Duration {
	if dataBytes <= CheapCopy {
		return 0
	}
	return p.Repair/2 - p.Pause
}

// GiveUp is how long a replica may fail to advance where it is. The rest of a repair's time is its replacement's.
func (p Policy) GiveUp() time.Duration { return p.Repair / 2 }

// Cured is how long a replica must work for its fault to count as over.
func (p Policy) Cured() time.Duration { return p.Repair / 3 }

// LongestBackoff bounds the pause before another attempt at anything that keeps failing.
func (p Policy) LongestBackoff() time.Duration { return p.Repair / 3 }

// LongestPoll bounds the time between questions about a replica or a shard that has not changed.
func (p Policy) LongestPoll() time.Duration { return p.Repair / 3 }

// ChronicPoll bounds the time between inspections of a shard that serves, but has long been slow.
func (p Policy) ChronicPoll() time.Duration { return 5 * p.Pause }

// FarHostPoll is the time between questions about the host of another cell's member that has been silent.
func (p Policy) FarHostPoll() time.Duration { return 5 * p.Pause }

// ModeRecheck is how soon a fault that a shard's mode leaves alone is looked at again.
func (p Policy) ModeRecheck() time.Duration { return 5 * p.Pause }

// BurstGap is the lull after which an agent forgets how many repairs at once proved safe.
func (p Policy) BurstGap() time.Duration { return p.Repair / 3 }

// ReseedQueue is the longest that a reseed waits for others to finish.
func (p Policy) ReseedQueue() time.Duration { return p.Repair / 3 }

// CommandRetry is how long an operator's restart tries again while the replica is locked or its host is down.
func (p Policy) CommandRetry() time.Duration { return p.Repair / 3 }

// Relapse is how soon a fault must return to be the same one.
func (p Policy) Relapse() time.Duration { return 2 * p.Repair }

// Retry is the pause before the nth attempt at a remedy that keeps failing, counted from 0.
func (p Policy) Retry(n int) time.Duration { return Backoff(p.Turn/2, n, p.LongestBackoff()) }

// Trial is how long a remedy that could do harm has to show that it did none.
func (p Policy) Trial() time.Duration { return 3 * p.Pause }

// Announce leaves a term change the time to announce its own record.
func (p Policy) Announce() time.Duration { return 3 * p.Turn }

// Crossing is how long after hearing of a new term an agent waits for its announcement, before it looks for itself.
func (p Policy) Crossing() time.Duration { return p.Turn / 4 }

// Settling is how long after that a shard's second agent asks its replicas nothing.
func (p Policy) Settling() time.Duration { return p.Turn }

// Abandoned is how long an open term may go without progress before it is a fault.
func (p Policy) Abandoned() time.Duration { return 3 * p.RoundTrip }

// OpenTermGrace is how long the cell tier leaves a replica to such a term.
func (p Policy) OpenTermGrace() time.Duration { return p.Abandoned() + p.RoundTrip }

// ForDisk is what to add to a wait for a change, which takes several syncs, on a disk that is slow but not stalled.
func (p Policy) ForDisk(sync time.Duration) time.Duration { return min(5*sync, p.Repair/3) }

// CopyStalled ends a term change's copy that moves no byte.
func (p Policy) CopyStalled() time.Duration { return 3 * p.Answer() }

// AskPeer is how long an agent waits for the one ahead of it before it asks whether that runs, and the least
// that it then waits for the answer. Most repairs of a replica, or of a whole shard, are over before it asks.
func (p Policy) AskPeer(shardWide bool) (after, silence time.Duration) {
	if shardWide {
		return p.Turn / 4, p.Turn / 2
	}
	return p.Turn / 10, 2 * p.Turn / 5
}

// Stagger separates the agents that see the same shard-wide fault.
func (p Policy) Stagger() time.Duration { return 2 * p.Turn }

// SlowTurn takes the place of Turn and Stagger for work that is not urgent, or is queued at an agent that is advancing.
func (p Policy) SlowTurn() time.Duration { return 5 * p.Pause }

// TermOpening is how long a change of cohort waits for a new term to open, so that it can be made while the shard serves.
func (p Policy) TermOpening() time.Duration { return 5 * p.Pause }

// Grace is how long a planned move gives each open transaction, unless the operator says.
func (p Policy) Grace() time.Duration { return p.Repair / 6 }

// Objections is how long a planned move waits for the replicas to say what it would lose.
func (p Policy) Objections() time.Duration { return p.Repair / 3 }

// CutMoveTrial is how soon after a move for a cut another cut shows that the move did not help.
func (p Policy) CutMoveTrial() time.Duration { return p.Repair / 3 }

// Seize is how long a lock is left to a holder that shows no progress. It doubles
// with each earlier holder, so that two agents can't duel.
func (p Policy) Seize(earlier int) time.Duration { return Backoff(p.Turn, earlier, p.LongestBackoff()) }

// Cooldown is the wait before the nth term change too many in a row, counted from 0.
func (p Policy) Cooldown(n int) time.Duration { return Backoff(p.Pause, n, p.LongestBackoff()) }

// BacklogTurn takes the place of Stagger for each of n term changes that waited for the global store, since they slow each other down.
func (p Policy) BacklogTurn(n int) time.Duration { return min(time.Duration(n)*p.Turn/25, 2*p.Pause) }

// Verdict is how long an inspection waits for a follower that is about to find its primary silent.
func (p Policy) Verdict() time.Duration { return p.Turn / 2 }
