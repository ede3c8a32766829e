package fault

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"cellmend/api"
	"cellmend/internal/shard"
	"cellmend/internal/transport"
)

const (
	// hungAfter rides out overload and pauses, since the remedy is a kill.
	hungAfter = 5 * time.Second
	// startWithin is how long a new process has to recover its log and listen.
	startWithin = 20 * time.Second
	// announceWithin leaves a term change the time to announce its own record.
	announceWithin = 300 * time.Millisecond
	// laggingAfter is how old the newest entry that a follower has applied may be.
	laggingAfter = 10 * time.Second
	// steadyAfter is how long a stuck replica must run to count as cured, since a
	// start hides some faults for a while.
	steadyAfter = 10 * time.Second
)

// Recovering names the report on a follower that has no fault, but is not yet known to be healthy.
const Recovering = "recovering"

// Replica is what an agent has observed of one replica of its own cell.
type Replica struct {
	Registration *api.Registration
	// Record is the newest known from any source.
	Record *api.Record
	// Status is nil unless the latest request was answered.
	Status *api.Status
	// Unreachable is why it was not, and Silence for how long nothing has come.
	Unreachable error
	Silence     time.Duration
	// Process is its host's answer since then, or nil.
	Process *api.Process
	// HostGone: the host's lease ran out, it does not answer, and it is not drained.
	HostGone bool
	// Replaced: another replica, on a live host, has been made to take its place.
	Replaced bool
	// OriginalAnswers: the replica whose place this one was made to take is back.
	OriginalAnswers bool
	// Lag is how long it has had yet to apply an index that its source had.
	Lag time.Duration
	// Stuck: its remedies have kept failing. Up is how long its database has been seen to run.
	Stuck bool
	Up    time.Duration
}

func (r *Replica) id() string { return r.Registration.GetMember().GetId() }

func (r *Replica) member() bool { return shard.Member(r.Record, r.id()) != nil }

func (r *Replica) named() bool { return r.Record.GetPrimary() == r.id() }

// Promised is the highest token that the replica or its host reports.
func (r *Replica) Promised() *api.Token {
	if r.Status != nil {
		return r.Status.GetToken()
	}
	return r.Process.GetPromise().GetToken()
}

// Open reports whether the replica's promised term has no record yet.
func (r *Replica) Open() bool { return r.Promised().GetTerm() > r.Record.GetTerm() }

// fenced reports whether the newest term's own change has yet to announce it here.
func (r *Replica) fenced() bool {
	return r.Promised().GetTerm() == r.Record.GetTerm() && r.Promised().GetSeq() == 0 && !r.Status.GetStreaming()
}

// settable reports whether the cell tier may change the replica's settings.
func (r *Replica) settable() bool {
	return r.Status != nil && r.Record != nil && (!r.named() || r.Open())
}

// follower reports whether it should be following the newest record's primary.
func (r *Replica) follower() bool { return r.settable() && !r.Open() }

func (r *Replica) behind() bool {
	return r.follower() && min(r.Promised().GetTerm(), r.Status.GetRecord().GetTerm()) < r.Record.GetTerm()
}

func (r *Replica) settings() *api.Settings { return r.Status.GetSettings() }

func (r *Replica) sourceless() bool { return r.follower() && r.settings().GetSource() == "" }

func (r *Replica) surplus() bool {
	reg := r.Registration
	switch {
	case r.Record == nil || r.member() || r.Record.GetGeneration() < reg.GetGeneration():
		return false
	case reg.GetObserver() || slices.Contains(r.Record.GetWaived(), r.id()):
		return r.Replaced
	case shard.Member(r.Record, reg.GetReplaces()) != nil:
		return r.OriginalAnswers && !reg.GetRequested()
	default:
		return !replacesWaived(reg, r.Record)
	}
}

func (r *Replica) hung() string {
	uptime := time.Duration(r.Process.GetUptimeMs()) * time.Millisecond
	switch {
	case r.Status != nil || !r.Process.GetRunning() || r.Record == nil || r.named():
		return ""
	case r.Silence >= hungAfter && uptime >= hungAfter:
		return fmt.Sprintf("its process runs, but has not answered for %v", r.Silence.Round(time.Second))
	default:
		return when(!errors.Is(r.Unreachable, transport.ErrSilent) && uptime >= startWithin, "its process runs, but does not listen")
	}
}

// Working reports whether its database runs, and it is proven.
func (r *Replica) Working() bool { return r.Status.GetProven() && !r.Status.GetStarting() }

func (r *Replica) recovering() string {
	switch {
	case r.Status == nil || r.Record == nil || r.named():
		return ""
	case r.Working():
		return when(r.Stuck && r.Up < steadyAfter, "it has only just started, after remedies that kept failing")
	case r.Status.GetStarting():
		return "its database has applied nothing since it started"
	default:
		return "it has yet to catch up, and be proven"
	}
}

func replicaFaults() Faults {
	const replica, report = api.Scope_SCOPE_REPLICA, api.Scope_SCOPE_REPORT
	const retries = "The agent keeps trying. `cellmend history` shows why each attempt failed."
	setting := func(name, test string, wrong func(*Replica) bool) Entry {
		return Entry{
			Name: name, Scope: replica, Remedy: Mend, Test: test,
			Advice:    "If someone changed it on purpose, `cellmend hold` the replica first.",
			ofReplica: func(r *Replica) string { return when(r.settable() && wrong(r), test) },
		}
	}
	return Faults{
		{
			Name: "surplus", Scope: replica, Remedy: Retire, Patience: time.Second,
			Test:   "it is neither in the cohort nor an observer, and is not about to join",
			Advice: "Its host keeps the retired data until you delete it.",
			ofReplica: func(r *Replica) string {
				// It can't be retired in an open term, whose cure may need its answer.
				return when(!r.HostGone && !r.Open() && r.surplus(), "the newest record has no place for it")
			},
		},
		{
			Name: "host-gone", Scope: replica, Remedy: Replace,
			Test:   "its host's lease ran out, neither answers, and the host is not drained",
			Advice: "Bring the machine back, or make sure that the cell has a host with no replica of this shard.",
			ofReplica: func(r *Replica) string {
				wanted := r.member() || r.Registration.GetObserver()
				return when(r.Status == nil && r.HostGone && wanted && !r.Replaced, "neither it nor its host answers, and the host's lease ran out")
			},
		},
		{
			Name: "never-started", Scope: replica, Remedy: Start, Ordered: true,
			Test: "it has been placed, and has never run", Advice: "Read the replica's log on its host.",
			ofReplica: func(r *Replica) string {
				return when(r.Status == nil && r.Process != nil && !r.Process.GetRunning() && r.Process.GetPromise().GetBootId() == 0, "its host has never run it")
			},
		},
		{
			Name: "exited", Scope: replica, Remedy: Start,
			Test: "its host reports that its process is not running", Advice: "If it keeps exiting, read the replica's log on its host.",
			ofReplica: func(r *Replica) string {
				return when(r.Status == nil && r.Process != nil && !r.Process.GetRunning(), "its host reports that it exited")
			},
		},
		{
			Name: "hung", Scope: replica, Remedy: Restart,
			Test:      fmt.Sprintf("a follower's process runs, but is silent for %v or does not listen %v after its start", hungAfter, startWithin),
			Advice:    "Check the machine's load, and the network between the agent and the replica.",
			ofReplica: (*Replica).hung,
		},
		{
			Name: "unreachable", Scope: report, Remedy: None, Wait: api.Wait_WAIT_HOST, Patience: time.Second, Interim: true,
			Test: "it does not answer, and its host does not say that it exited", Advice: "Check its host, and the network to it.",
			ofReplica: func(r *Replica) string {
				if r.Unreachable == nil || r.HostGone && (r.Replaced || r.surplus()) {
					return ""
				}
				return r.Unreachable.Error()
			},
		},
		{
			Name: "reseeding", Scope: report, Remedy: None, Interim: true,
			Test: "it is receiving a whole copy", Advice: "Wait: it follows as soon as the copy is whole. `cellmend history` shows why any earlier one failed.",
			ofReplica: func(r *Replica) string {
				failure := r.Status.GetReseedError()
				return when(r.Status.GetReseeding(), "a whole copy is under way"+when(failure != "", ", after one that failed: "+failure))
			},
		},
		{
			Name: "disk-stalled", Scope: report, Remedy: None, Wait: api.Wait_WAIT_OPERATOR,
			Test: "a follower's write or sync does not return", Advice: "Check the disk, or `cellmend replace` the replica.",
			ofReplica: func(r *Replica) string {
				return when(r.settable() && r.Status.GetDisk() == api.Disk_DISK_STALLED, "a write to its disk has not returned")
			},
		},
		{
			Name: "disk-lost", Scope: replica, Remedy: Reseed,
			Test: "a follower's disk is empty, old or corrupt, and the log can't bring it back", Advice: "Check the disk. " + retries,
			ofReplica: func(r *Replica) string {
				return when(r.follower() && r.Status.GetNeedsReseed() && r.Status.GetLostData(), "it lost data, and needs a whole copy")
			},
		},
		{
			Name: "too-far-behind", Scope: replica, Remedy: Reseed,
			Test: "the entries that a follower needs have been trimmed, or an operator waived it", Advice: retries,
			ofReplica: func(r *Replica) string {
				return when(r.follower() && r.Status.GetNeedsReseed(), "its log can't be joined to the primary's")
			},
		},
		{
			Name: "unannounced", Scope: replica, Remedy: Mend, Patience: announceWithin,
			Test: "a term change fenced it and committed, but its announcement has not arrived", Advice: retries,
			ofReplica: func(r *Replica) string {
				promotable := r.named() && !r.Open() && !r.Status.GetLeading() && shard.Synced(r.Record, r.id(), r.Status.GetBootId())
				return when(promotable || r.behind() && r.fenced(), "it has yet to act on the record of its promised term")
			},
		},
		{
			Name: "deposed-primary", Scope: replica, Remedy: Mend,
			Test: "it leads, or led, in a term that has been superseded", Advice: "Entries that only it had are kept in a side file in its data directory.",
			ofReplica: func(r *Replica) string {
				return when(r.behind() && r.Status.GetRecord().GetPrimary() == r.id(), "it was the primary of an older term")
			},
		},
		{
			Name: "behind-term", Scope: replica, Remedy: Mend,
			Test: "its promised term or its record is older than the newest record", Advice: retries,
			ofReplica: func(r *Replica) string { return when(r.behind(), "it is in an older term") },
		},
		setting("writable", "a follower is not read-only", func(r *Replica) bool { return !r.settings().GetReadOnly() && !r.named() }),
		setting("fetch-stopped", "fetch is off", func(r *Replica) bool { return !r.settings().GetFetch() }),
		setting("apply-stopped", "apply is off", func(r *Replica) bool { return !r.settings().GetApply() }),
		setting("ack-off", "acknowledgements are off", func(r *Replica) bool { return !r.settings().GetAck() }),
		setting("wrong-source", "its source is not the primary", func(r *Replica) bool {
			return r.follower() && !r.sourceless() && r.settings().GetSource() != shard.Primary(r.Record).GetDbAddr()
		}),
		{
			Name: "setting-drifted", Scope: replica, Remedy: Mend,
			Test: "one of the engine's own settings is not as it should be", Advice: retries,
			ofReplica: func(r *Replica) string {
				// On a full disk a database stops for want of space, which no repair gives it.
				return when(r.settable() && r.Status.GetDisk() != api.Disk_DISK_FULL, strings.Join(r.settings().GetDrifted(), ", "))
			},
		},
		{
			Name: "parked", Scope: replica, Remedy: None, Wait: api.Wait_WAIT_PARKED,
			Test:   "its settings are right, but it can't confirm that the primary is current",
			Advice: "It is attached as soon as it can confirm one. `cellmend explain` the shard to see which members are missing.",
			ofReplica: func(r *Replica) string {
				return when(r.follower() && !r.Status.GetStreaming() && !r.Status.GetConfirmable(), r.Status.GetUnconfirmed())
			},
		},
		{
			Name: "unproven", Scope: replica, Remedy: Mend,
			Test: "it may have forgotten something, and has no source to catch up from", Advice: retries,
			ofReplica: func(r *Replica) string {
				return when(r.sourceless() && !r.Status.GetProven(), "it is unproven, and has no source")
			},
		},
		setting("no-source", "a follower has no source", (*Replica).sourceless),
		{
			Name: "disk-full", Scope: report, Remedy: None, Wait: api.Wait_WAIT_OPERATOR,
			Test: "a follower's disk is full", Advice: "Free some space, or `cellmend replace` the replica.",
			ofReplica: func(r *Replica) string {
				return when(r.settable() && r.Status.GetDisk() == api.Disk_DISK_FULL, "its disk is full")
			},
		},
		{
			Name: "detached", Scope: replica, Remedy: Mend, Patience: 2500 * time.Millisecond,
			Test: "its settings are right, but it is not streaming", Advice: retries,
			ofReplica: func(r *Replica) string { return when(r.follower() && !r.Status.GetStreaming(), "it is not streaming") },
		},
		{
			Name: "unready", Scope: report, Remedy: None, Interim: true,
			Test:      "its database is being rebuilt, or does not start, so it neither acknowledges nor can lead",
			Advice:    "It rebuilds itself from the primary. If that goes on failing, read the replica's log on its host.",
			ofReplica: func(r *Replica) string { return r.Status.GetUnready() },
		},
		{
			Name: "database-alert", Scope: report, Remedy: None, Wait: api.Wait_WAIT_OPERATOR,
			Test:      "its engine reports something that only a person can put right, such as a replication slot that is filling the disk",
			Advice:    "The evidence names each cause.",
			ofReplica: func(r *Replica) string { return strings.Join(r.Status.GetAlerts(), "; ") },
		},
		{
			Name: "lagging", Scope: report, Remedy: None,
			Test: fmt.Sprintf("a follower is %v or more behind", laggingAfter), Advice: "Check its disk and its network. A failover to it would take longer.",
			ofReplica: func(r *Replica) string {
				return when(r.follower() && r.Lag >= laggingAfter, "it applies entries more slowly than they come")
			},
		},
		{
			Name: Recovering, Scope: report, Remedy: None, Patience: 5 * time.Second, Interim: true,
			Test:      fmt.Sprintf("a follower's database is starting, or it is catching up to be proven, or its remedies kept failing and it has run for under %v", steadyAfter),
			Advice:    "Wait. If it lasts, read the replica's log on its host.",
			ofReplica: (*Replica).recovering,
		},
		{
			Name: "fragile-cohort", Scope: report, Remedy: None, Wait: api.Wait_WAIT_OPERATOR,
			Test:   "the cohort has only k+1 members",
			Advice: "Add a member with `cellmend apply`. Until then, losing the primary for good takes `cellmend failover --accept-data-loss`.",
			ofReplica: func(r *Replica) string {
				return when(r.named() && len(r.Record.GetCohort()) == shard.K(r.Record)+1, "no failover is possible without this primary's answer")
			},
		},
	}
}
