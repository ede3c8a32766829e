package fault

import (
	"fmt"
	"strings"

	"cellmend/api"
	"cellmend/internal/shard"
	"cellmend/internal/timing"
)

// Unannounced names the fault of a replica that has yet to act on the record of the term that fenced it.
const Unannounced = "unannounced"

// followerFaults are those that a replica's own status shows, and that its cell can deal with.
func followerFaults(p timing.Policy) Faults {
	const replica, report = api.Scope_SCOPE_REPLICA, api.Scope_SCOPE_REPORT
	const retries = "The agent keeps trying. `cellmend history` shows why each attempt failed."
	const onPurpose = "If someone changed it on purpose, `cellmend hold` the replica first."
	mendThenRestart := []Rung{{Mend, 8}, {Restart, 1}}
	setting := func(name, test string, wrong func(*Replica) bool) Entry {
		return Entry{
			Name: name, Scope: replica, Remedy: Mend, Ladder: mendThenRestart, Test: test, Advice: onPurpose,
			ofReplica: func(r *Replica) string { return when(r.settable() && wrong(r), test) },
		}
	}
	return Faults{
		{
			Name: "primary-setting", Scope: replica, Remedy: Mend, Advice: onPurpose,
			Test: "a primary that still leads is read-only, or another of its settings is wrong",
			ofReplica: func(r *Replica) string {
				leads := r.leads() && databaseDown(r.Status) == "" && r.Status.GetDisk() == api.Disk_DISK_OK
				return when(leads, misconfigured(r.Status))
			},
		},
		{
			// A failover is quicker than any recovery, and the patience lets one go first.
			Name: "primary-crashed", Scope: replica, Remedy: Mend, Patience: p.RoundTrip,
			Test:      "a primary's database server has stopped, its guard and log are whole, and no failover has replaced it",
			Advice:    "If it keeps stopping, read the replica's log on its host.",
			ofReplica: func(r *Replica) string { return when(r.leads() && r.Status.GetRestartable(), databaseDown(r.Status)) },
		},
		{
			Name: "abandoned-log", Scope: replica, Remedy: SetAside,
			Test:      "its log has entries that had not reached a site when that was promoted",
			Advice:    "Its host keeps the data in its retired/ directory until you delete it. docs/regions.md says how to read it.",
			ofReplica: func(r *Replica) string { return when(r.follower(), r.Status.GetAbandoned()) },
		},
		{
			Name: "reseeding", Scope: report, Remedy: None, Interim: true,
			Test: "it is receiving a whole copy", Advice: "Wait: it follows as soon as the copy is whole. `cellmend history` shows why any earlier one failed.",
			ofReplica: func(r *Replica) string {
				if !r.Status.GetReseeding() {
					return ""
				}
				return copyEvidence(r.Status)
			},
		},
		{
			Name: "disk-stalled", Scope: replica, Remedy: Replace, Replaceable: true,
			Test: "its write or sync does not return", Advice: "Check the disk, or `cellmend replace` the replica.",
			ofReplica: func(r *Replica) string {
				return when(r.Record != nil && r.Status.GetDisk() == api.Disk_DISK_STALLED, "a write to its disk has not returned")
			},
		},
		{
			Name: "disk-lost", Scope: replica, Remedy: Reseed, Replaceable: true,
			Test: "a follower's disk is empty, old or corrupt, and the log can't bring it back", Advice: "Check the disk. " + retries,
			ofReplica: func(r *Replica) string {
				return when(r.follower() && r.Status.GetNeedsReseed() && r.Status.GetLostData(), "it lost data, and needs a whole copy")
			},
		},
		{
			Name: "too-far-behind", Scope: replica, Remedy: Reseed, Replaceable: true, Relapses: true,
			Test: "the entries that a follower needs have been trimmed, or its large data can't be rewound, or an operator waived it", Advice: retries,
			ofReplica: func(r *Replica) string {
				if r.Status.GetStreaming() && r.Status.GetUnready() != "" {
					return when(r.follower() && r.Status.GetNeedsReseed(), "its data can't be rewound, and needs a whole copy")
				}
				return when(r.follower() && r.Status.GetNeedsReseed(), "its log can't be joined to the primary's")
			},
		},
		{
			Name: Unannounced, Scope: replica, Remedy: Mend, Ladder: mendThenRestart, Patience: p.Announce(),
			Test: "a term change fenced it and committed, but its announcement has not arrived", Advice: retries,
			ofReplica: func(r *Replica) string {
				// The record may have come sooner than the status that shows the fence.
				synced := shard.Synced(r.Record, r.id(), r.Status.GetBootId())
				promotable := r.named() && !r.Open() && !r.Status.GetLeading() && synced
				return when(promotable || r.behind() && (r.fenced() || synced), "it has yet to act on the record of its promised term")
			},
		},
		{
			Name: "deposed-primary", Scope: replica, Remedy: Mend, Ladder: mendThenRestart,
			Test: "it leads, or led, in a term that has been superseded", Advice: "Entries that only it had are kept in a side file in its data directory.",
			ofReplica: func(r *Replica) string {
				return when(r.behind() && r.Status.GetRecord().GetPrimary() == r.id(), "it was the primary of an older term")
			},
		},
		{
			Name: "behind-term", Scope: replica, Remedy: Mend, Ladder: mendThenRestart,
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
			Name: "setting-drifted", Scope: replica, Remedy: Mend, Ladder: mendThenRestart,
			Test: "one of the engine's own settings is not as it should be", Advice: retries,
			ofReplica: func(r *Replica) string {
				// On a full disk a database stops for want of space, which no repair gives it.
				// Nor does another start help one that has stopped on damaged files.
				damaged := r.follower() && r.Status.GetDamage() != "" && databaseDown(r.Status) != ""
				return when(r.settable() && r.Status.GetDisk() != api.Disk_DISK_FULL && !damaged, drift(r.Status))
			},
		},
		notAsDeclared(),
		{
			Name: "parked", Scope: replica, Remedy: None, Wait: api.Wait_WAIT_PARKED,
			Test:   "its settings are right, but it can't confirm that the primary is current",
			Advice: "It is attached as soon as it can confirm one. `cellmend explain` the shard to see which members are missing.",
			ofReplica: func(r *Replica) string {
				return when(r.follower() && !r.Status.GetStreaming() && !r.Status.GetConfirmable(), r.Status.GetUnconfirmed())
			},
		},
		{
			Name: "unproven", Scope: replica, Remedy: Mend, Ladder: mendThenRestart,
			Test: "it may have forgotten something, and has no source to catch up from", Advice: retries,
			ofReplica: func(r *Replica) string {
				return when(r.sourceless() && !r.Status.GetProven(), "it is unproven, and has no source")
			},
		},
		setting("no-source", "a follower has no source", (*Replica).sourceless),
		{
			Name: "disk-full", Scope: replica, Remedy: Replace, Replaceable: true,
			Test: "its disk is full", Advice: "Free some space, or `cellmend replace` the replica.",
			ofReplica: func(r *Replica) string {
				return when(r.Record != nil && r.Status.GetDisk() == api.Disk_DISK_FULL, "its disk is full")
			},
		},
		{
			Name: "host-unfit", Scope: replica, Remedy: Replace, Replaceable: true,
			Test:   "a follower's database does not start, since its machine has lost a library that it ran with",
			Advice: "Install that again. The replica keeps its data and its place until another has started and caught up.",
			ofReplica: func(r *Replica) string {
				return when(r.follower() && r.Status.GetStreaming(), r.Status.GetHostUnfit())
			},
		},
		{
			Name: "detached", Scope: replica, Remedy: Mend, Ladder: mendThenRestart, Patience: 5 * p.RoundTrip,
			Test: "its settings are right, but it is not streaming", Advice: retries,
			ofReplica: func(r *Replica) string { return when(r.follower() && !r.Status.GetStreaming(), "it is not streaming") },
		},
		{
			Name: "files-damaged", Scope: replica, Remedy: Reseed, Relapses: true, Replaceable: true,
			Test:      "a follower's log is sound, but its database's files are missing, short, invalid or have gone backward, so it acknowledges but can't lead",
			Advice:    "Check the disk. The copy needs room beside the old data, and a member whose files are sound. " + retries,
			ofReplica: func(r *Replica) string { return when(r.follower(), r.Status.GetDamage()) },
		},
		{
			Name: "unready", Scope: report, Remedy: None, Interim: true,
			Test:      "its database is being rebuilt, so it neither acknowledges nor can lead",
			Advice:    "It rebuilds itself from the primary. If that goes on failing, read the replica's log on its host.",
			ofReplica: func(r *Replica) string { return withCause(r.Status.GetUnready(), r.Status.GetDatabaseError()) },
		},
		{
			Name: "database-unusable", Scope: replica, Remedy: Mend, Ladder: []Rung{{Mend, 1}, {Restart, 1}, {Reseed, 1}}, Relapses: true, Replaceable: true, Patience: p.Pause,
			Test: "a follower's database runs, but can't serve a client", Advice: "The evidence has the database's own error. " + retries,
			ofReplica: func(r *Replica) string { return when(r.follower() && !r.Status.GetStarting(), r.Status.GetUnusable()) },
		},
		{
			Name: notAdvancing, Scope: replica, Remedy: Mend, Ladder: []Rung{{Mend, 1}, {Restart, 1}}, Relapses: true, Replaceable: true, Patience: p.Pause,
			Test:   "a follower has entries to fetch or apply, and none has moved for a while, for no cause that is known",
			Advice: "Check its machine, and whether large packets get from the primary to it. " + retries,
			ofReplica: func(r *Replica) string {
				return when(r.follower() && r.Status.GetFlow() == api.Flow_FLOW_STALLED && !r.Status.GetStarting(), "it has work to do, and is not moving")
			},
		},
		{
			Name: "log-filling-disk", Scope: report, Remedy: None, Wait: api.Wait_WAIT_OPERATOR,
			Test:      "log that a primary must keep, for an archive or a replication slot, is over half as large as the room that is left",
			Advice:    "The evidence names what to mend, consume or drop. Nothing is given up, and commits wait before a disk is full.",
			ofReplica: func(r *Replica) string { return r.Status.GetFillingDisk() },
		},
		{
			Name: "database-alert", Scope: report, Remedy: None, Wait: api.Wait_WAIT_OPERATOR,
			Test:      "its engine reports something that only a person can put right, such as a replication slot that is filling the disk",
			Advice:    "The evidence names each cause.",
			ofReplica: func(r *Replica) string { return strings.Join(r.Status.GetAlerts(), "; ") },
		},
		declarationRefused(),
		{
			Name: "lagging", Scope: report, Remedy: None,
			Test: fmt.Sprintf("a follower is %v or more behind", p.MaxLag()), Advice: "Check its disk and its network. A failover to it would take longer.",
			ofReplica: func(r *Replica) string {
				return when(r.follower() && r.Lag >= p.MaxLag(), "it applies entries more slowly than they come")
			},
		},
		{
			Name: Recovering, Scope: report, Remedy: None, Patience: p.Recovery(), Interim: true,
			Test:      fmt.Sprintf("a follower's database is starting, or it is catching up to be proven, or its remedies kept failing and it has run for under %v", p.Cured()),
			Advice:    "Wait. If it lasts, read the replica's log on its host.",
			ofReplica: func(r *Replica) string { return r.recovering(p) },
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
