package timing

import (
	"cmp"
	"time"
)

// The bounds of a group's failover-after.
const (
	LeastFailoverAfter = 200 * time.Millisecond
	MostFailoverAfter  = time.Minute
)

// Guard is the policy as a replica's guard applies it.
type Guard struct {
	// policy is usual, unless it has been slowed. What others count on goes by usual.
	policy, usual Policy
	// failoverAfter is the longest that this shard's primary may stand still.
	failoverAfter time.Duration
}

// Guard applies the policy to a shard with a failover-after, which is Pause if it is zero.
func (p Policy) Guard(failoverAfter time.Duration) Guard {
	return Guard{p, p, min(max(cmp.Or(failoverAfter, p.Pause), LeastFailoverAfter), MostFailoverAfter)}
}

// Slowed returns the timing of a guard that is short of processors. The slack is added
// to Pause and to the failover-after, and the shorter times grow in proportion.
func (t Guard) Slowed(slack time.Duration) Guard {
	p := &t.policy
	grown := func(d time.Duration) time.Duration { return t.usual.Grown(d, slack) }
	p.Pause, p.RoundTrip, p.Turn, t.failoverAfter = grown(p.Pause), grown(p.RoundTrip), grown(p.Turn), t.failoverAfter+slack
	return t
}

// FailoverAfter is how long an answer from the primary must be overdue for its last chance to come.
func (t Guard) FailoverAfter() time.Duration { return t.failoverAfter }

// pace is what the detector's steps are parts of. A patient shard has no need of slower ones.
func (t Guard) pace() time.Duration { return min(t.failoverAfter, t.policy.Pause) }

// Heartbeat is how long an idle primary holds a follower's request.
func (t Guard) Heartbeat() time.Duration { return t.pace() * 2 / 5 }

// BusyHeartbeat takes its place for the followers of the write quorum, for BusyFor after a write.
func (t Guard) BusyHeartbeat() time.Duration { return min(t.pace()/5, t.policy.Pause/10) }

// IdleHeartbeat takes its place after IdleAfter with no write, since heartbeats are most of an idle replica's work.
// A group that has chosen a short wait has chosen to pay for them.
func (t Guard) IdleHeartbeat() time.Duration {
	if t.failoverAfter < t.policy.Pause {
		return t.Heartbeat()
	}
	return t.Heartbeat() * 3 / 2
}

// IdleAfter is how long a shard goes with no write before none is expected.
func (t Guard) IdleAfter() time.Duration { return 5 * t.policy.Pause }

// BusyFor is how long after one write another is expected.
func (t Guard) BusyFor() time.Duration { return t.policy.Pause }

// Suspect is how late an answer must be for a follower to start probing.
func (t Guard) Suspect() time.Duration { return min(t.pace()/8, t.policy.Pause/20) }

// Unsteady puts off the probes of a primary whose last n answers came late, since they would only add to the
// load that delays it. It does not put off the verdict, and one late answer is taken for a pause.
func (t Guard) Unsteady(n int) time.Duration {
	if n < 2 {
		return 0
	}
	return Backoff(2*t.Suspect(), n-2, t.pace()/2)
}

// ProbeGap is the time between those probes. So many can hardly all be lost by chance.
func (t Guard) ProbeGap() time.Duration { return t.failoverAfter / 10 }

// Forewarning is how long before a primary's last chance a failover is prepared for.
func (t Guard) Forewarning() time.Duration { return t.pace() * 3 / 5 }

// Complaint is how long a client goes with no answer before it asks the followers. A busy primary is often slower than a heartbeat, and seldom this slow.
func (t Guard) Complaint() time.Duration { return t.pace() * 2 / 5 }

// Hearsay is the most of a silence that a follower takes on a client's word.
func (t Guard) Hearsay() time.Duration { return t.pace() * 3 / 5 }

// LastChance is the timeout of the final probe, which makes a new connection.
func (t Guard) LastChance(roundTrip time.Duration) time.Duration {
	return t.Suspect() + tripsPerCall*roundTrip
}

// Silence is the least time for which a primary gives no answer before it is called silent.
func (t Guard) Silence(roundTrip time.Duration) time.Duration {
	return t.failoverAfter + t.LastChance(roundTrip)
}

// Untimed returns the policy and round trip to assume of a primary that has never been timed, which may be far.
func (t Guard) Untimed() (Guard, time.Duration) {
	t.failoverAfter = max(t.failoverAfter, t.policy.Pause)
	return t, t.policy.RoundTrip / tripsPerCall
}

// LongestPatience is the most that a follower promises. One that restarts forgets, but takes its primary as untimed.
func (t Guard) LongestPatience() time.Duration { return t.usual.Pause + t.usual.RoundTrip }

// Lease is how long a primary can count on followers that have promised some patience, or
// have not said. It leaves room for clocks that drift.
func (t Guard) Lease(patience time.Duration) time.Duration {
	return cmp.Or(patience, t.usual.Pause) * 9 / 10
}

// Overrun is how late a timer must be to show that this process was paused.
func (t Guard) Overrun() time.Duration { return t.pace() / 4 }

// Fresh is how long a failed probe spares a recheck its own. An agent needs that to hear of it and ask again, with a cell's worth of other shards ahead.
func (t Guard) Fresh(roundTrip time.Duration) time.Duration {
	return max(t.policy.Turn, t.pace()*2/5) + tripsPerCall*roundTrip
}

// Missed is how long a primary waits for a follower's next fetch, if it has lately had to wait for late.
func (t Guard) Missed(late, roundTrip time.Duration) time.Duration {
	return min(t.policy.Missed()+2*late, t.Gone()) + roundTrip
}

// CutOff is how long a primary goes without a write quorum of such followers before it says so.
func (t Guard) CutOff(late, roundTrip time.Duration) time.Duration {
	return max(t.Silence(roundTrip), t.Missed(late, roundTrip))
}

// LatenessLasts is how long it takes a primary to forget half of how late a follower has been.
func (t Guard) LatenessLasts() time.Duration { return t.policy.Repair }

// Gone is how long a primary hears nothing of a replica before it forgets it, or calls it.
func (t Guard) Gone() time.Duration { return t.policy.Pause * 19 / 10 }

// Receiving is the longest that a primary takes a follower's heartbeats to mean that a batch is still on its way.
func (t Guard) Receiving() time.Duration { return t.policy.Repair / 3 }

// A call that needs a new connection takes three round trips. Timeouts allow this many.
const tripsPerCall = 4

// LongestRoundTrip bounds how far a measurement can stretch a timeout.
func (t Guard) LongestRoundTrip() time.Duration { return 2 * t.policy.RoundTrip }

// Call is the timeout of a small request, which may be held for wait. It is no evidence of a death.
func (t Guard) Call(wait, roundTrip time.Duration) time.Duration {
	if wait > 0 {
		return max(t.policy.Answer(), wait+max(t.policy.RoundTrip, 2*roundTrip))
	}
	return max(t.policy.Answer()-t.policy.Turn, tripsPerCall*roundTrip)
}

// Recheck is ample for a call on a new connection.
func (t Guard) Recheck(roundTrip time.Duration) time.Duration {
	return t.policy.Turn + tripsPerCall*roundTrip
}

// Refetch is ample for a follower to try its primary on a new connection, confirm it, and acknowledge what a lost fetch had.
func (t Guard) Refetch(roundTrip time.Duration) time.Duration {
	return min(t.Change()+2*tripsPerCall*roundTrip, t.usual.FirstAnswer())
}

// Stretched lengthens a timeout, where round trips are long, to cover a lost call and its repeat.
func (t Guard) Stretched(timeout, roundTrip time.Duration) time.Duration {
	return max(timeout, t.Call(t.Heartbeat(), roundTrip)+t.Call(0, roundTrip))
}

// Stalled is how long work may stand still. It leaves a named cause the time to show first.
func (t Guard) Stalled(usualSync time.Duration) time.Duration {
	return t.forDisk(max(t.failoverAfter, t.policy.Pause)+t.policy.Pause, usualSync)
}

// DiskStalled is how long a write to a primary's log may take.
func (t Guard) DiskStalled(usualSync time.Duration) time.Duration {
	return t.forDisk(t.Silence(0), usualSync)
}

// forDisk allows a disk that is slow as a rule the several syncs that one write can take.
func (t Guard) forDisk(limit, usualSync time.Duration) time.Duration {
	return max(limit, t.policy.ForDisk(usualSync))
}

// SlowCommit is what a commit or a sync may take, beyond the round trips that it needs.
func (t Guard) SlowCommit() time.Duration { return t.policy.Turn }

// SlowSync is what a disk's syncs may take, if it is to get a primary's work or new neighbours. It is half
// of what makes a primary slow, so that a move made for balance is not undone as a repair.
func (t Guard) SlowSync() time.Duration { return t.SlowCommit() / 2 }

// SlowAfter is how much time slow commits must take up to make a primary slow.
func (t Guard) SlowAfter() time.Duration { return max(t.failoverAfter, t.policy.Pause) }

// SlowestLasts is how long a disk is expected to repeat its slowest sync.
func (t Guard) SlowestLasts() time.Duration { return t.usual.Repair / 3 }

// Resend is the least time that TCP takes to send a lost packet again.
func (t Guard) Resend() time.Duration { return 2 * t.policy.Turn }

// LossRest is how long a primary that has found its links sound leaves them unchecked.
func (t Guard) LossRest() time.Duration { return t.policy.Repair / 3 }

// MeanOver is about how far back a mean reaches.
func (t Guard) MeanOver() time.Duration { return 2 * t.policy.Pause }

// Backlog is the most that a promotion should wait for a replica to catch up.
func (t Guard) Backlog() time.Duration { return 3 * t.policy.Turn }

// Look is how often the guard looks for what no event announces, and tries the primary's port and an idle primary's disk.
func (t Guard) Look() time.Duration { return t.Gone() }

// BusyLook takes its place while there is work to watch.
func (t Guard) BusyLook() time.Duration { return t.pace() / 4 }

// CheckFiles is how soon the guard notices a replaced data directory, if its engine does not.
func (t Guard) CheckFiles() time.Duration { return 5 * t.policy.Pause }

// Port is the timeout of a try at a database's port.
func (t Guard) Port(roundTrip time.Duration) time.Duration {
	return max(4*t.policy.Turn, 2*roundTrip)
}

// LinkProbeGap is the time between probes of a link, once its trouble has lasted for age. It lengthens with the age, since the
// trouble may be an overload.
func (t Guard) LinkProbeGap(age time.Duration) time.Duration {
	return min(max(age/10, t.policy.Turn), t.policy.Pause)
}

// SlowDiskRest is the least time between the probes of a replica whose last sync took so long. It is zero unless that is slow.
func (t Guard) SlowDiskRest(sync time.Duration) time.Duration {
	if sync < t.usual.Turn {
		return 0
	}
	return min(20*sync, t.usual.ChronicPoll())
}

// Change is the longest that a change under way holds back an answer.
func (t Guard) Change() time.Duration { return t.usual.RoundTrip / 2 }

// TermChange is the longest that a term change holds back an agent's watch, so that its steps need not each be reported.
func (t Guard) TermChange() time.Duration { return t.usual.RoundTrip }

// Suspension is how long a suspended primary's clients wait for a term change that does not advance.
func (t Guard) Suspension() time.Duration { return t.policy.Repair / 3 }

// Retry is the pause after the nth failure in a row to follow, counted from 0.
func (t Guard) Retry(n int) time.Duration { return Backoff(t.policy.Turn, n, t.policy.Abandoned()) }

// Source is how long a copy or a pull goes on with no byte from its source, and how long the source keeps it.
func (t Guard) Source() time.Duration { return t.policy.Repair }

// GiveWay is how long one in a term change can do so and not be replaced by a shorter.
func (t Guard) GiveWay() time.Duration { return t.policy.Answer() }

// ExclusionLeave is how long an agent's leave to exclude followers lasts. It outlasts the time between two of its requests.
func (t Guard) ExclusionLeave() time.Duration { return t.usual.Watch() * 3 / 2 }

// Steady is how long requests must have been coming, with no gap longer than WriteGap, for a primary not to count as idle.
func (t Guard) Steady() time.Duration { return 5 * t.usual.Pause }

// WriteGap is that gap. A shortage does not stretch it, or a few requests would pass for a load on the very machines that are drained.
func (t Guard) WriteGap() time.Duration { return 2 * t.usual.Pause }

// Away is how long a primary hears nothing of a follower before it calls it, and excludes it if that fails.
func (t Guard) Away() time.Duration { return t.policy.Pause }

// Stranded is how long a follower that is back waits for the others to hear of it, before a term change is asked for.
func (t Guard) Stranded() time.Duration { return t.policy.Answer() }
