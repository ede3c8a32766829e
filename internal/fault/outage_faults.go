package fault

import (
	"fmt"
	"strings"

	"cellmend/api"
	"cellmend/internal/shard"
	"cellmend/internal/timing"
)

const (
	// NoPrimary names the fault of a shard that has yet to be bootstrapped.
	NoPrimary = "no-primary"
	// AbandonedTerm names the fault that a term change leaves if it fails after its fence.
	AbandonedTerm = "abandoned-term"
	// CutOff names the fault of a primary that the agent can reach, and its followers can't.
	CutOff = "primary-cut-off"
	// DatabaseDown names the fault of a primary whose guard answers, and whose server does not run. A restart may end it.
	DatabaseDown = "primary-database-down"
	// MembersSilent names the report that consoles make from every cell's word. No one agent has the evidence for it.
	MembersSilent = "members-silent"

	primaryDiskStalled = "primary-disk-stalled"

	wide  = api.Scope_SCOPE_SHARD
	needs = "A term change needs the global store, and answers from enough of the cohort. `cellmend explain` names those that are missing."
)

// outageFaults are the named causes of a shard's taking no writes.
func outageFaults(p timing.Policy) Faults {
	primaryDisk := func(name, test string, present func(*Shard) bool) Entry {
		return Entry{
			Name: name, Scope: wide, Remedy: Depose, Test: test, Advice: "Fix the disk, or `cellmend replace` the replica. " + needs,
			ofShard: func(s *Shard) string {
				if !present(s) {
					return ""
				}
				return withCause(test, when(name == primaryDiskStalled, s.speeds()))
			},
		}
	}
	return Faults{
		{
			Name: NoPrimary, Scope: wide, Remedy: Elect, Ordered: true, Down: true,
			Test: "the shard has no record yet", Advice: "Bootstrap needs every replica of the shard to answer, with no client data.",
			ofShard: func(s *Shard) string { return when(s.Record == nil, "no record has been committed") },
		},
		{
			Name: "primary-dead", Scope: wide, Remedy: Elect, Down: true, Advice: needs,
			Test: "its host reports its exit, or its followers' connections closed and a redial was refused",
			ofShard: func(s *Shard) string {
				if s.primary() != nil {
					return ""
				}
				if s.PrimaryExited {
					return "its host reports that it exited"
				}
				return s.desertion(s.deserted(), " found its port closed", api.Contact_CONTACT_DOWN)
			},
		},
		{
			Name: "primary-restarted", Scope: wide, Remedy: Elect, Down: true, Advice: needs,
			Test: "the primary runs under another boot id than the record's",
			ofShard: func(s *Shard) string {
				return when(s.primary() != nil && !shard.Synced(s.Record, s.Record.GetPrimary(), s.primary().GetBootId()), "it has a new boot id, and can't lead in its old term")
			},
		},
		{
			Name: "primary-silent", Scope: wide, Remedy: Elect, Down: true, Advice: needs,
			Test: "too few followers hear from the primary to form a write quorum, and the agent does not either",
			ofShard: func(s *Shard) string {
				return s.desertion(s.primary() == nil && s.deserted(), " had no answer from it", api.Contact_CONTACT_SILENT)
			},
		},
		primaryDisk(primaryDiskStalled, "a write to the primary's disk does not return, and the other members' disks are not as slow", (*Shard).stalledAlone),
		primaryDisk("primary-disk-full", "the primary's disk is full", func(s *Shard) bool { return s.primary().GetDisk() == api.Disk_DISK_FULL }),
		{
			Name: CutOff, Scope: wide, Remedy: Depose, Down: true, Suspect: true, Advice: needs,
			Test: "the primary answers the agent, but too few followers can reach it to form a write quorum",
			ofShard: func(s *Shard) string {
				// The primary's own word may be older than that of a follower which has just reached it.
				reached := s.eligible(func(a *api.Status) bool { return a.GetContact() == api.Contact_CONTACT_OK }) >= shard.K(s.Record)
				cutOff := s.primary().GetLeading() && (s.deserted() || s.primary().GetCutOff() && !reached)
				return s.desertion(cutOff, " can't reach it", api.Contact_CONTACT_SILENT, api.Contact_CONTACT_DOWN)
			},
		},
		{
			Name: AbandonedTerm, Scope: wide, Remedy: Renew, Down: true, Advice: needs,
			Test: fmt.Sprintf("a replica has promised a term that has no record, and has seen no progress for %v", p.Abandoned()),
			ofShard: func(s *Shard) string {
				// A primary that still has its write quorum is left for a time to an agent that can reach it, and so keep it.
				idle, open := s.OpenIdle()
				return when((open || s.HungTerm > s.Record.GetTerm()) && (idle > p.GiveUp() || !s.commitsOutOfReach()), "a term was reserved, and never committed")
			},
		},
		{
			Name: "primary-not-leading", Scope: wide, Remedy: Elect, Down: true, Suspect: true, Patience: p.Answer(), Advice: needs,
			Test: "the record's primary was never promoted, or has stopped leading",
			ofShard: func(s *Shard) string {
				if s.primary() != nil {
					promoting := s.primary().GetChanging() && s.TermAge < p.Answer()+s.DiskAllowance()
					return when(!s.primary().GetLeading() && !promoting, "it says that it does not lead")
				}
				return s.desertion(s.deserted(), " heard that it does not lead", api.Contact_CONTACT_NOT_LEADING)
			},
		},
		{
			Name: "member-hung", Scope: wide, Remedy: Revive, Down: true, Advice: "Check the machine's load and disk.",
			Test: "a member hangs in an open term, or while the shard has no primary or no write quorum, and its own cell may not or does not restart it",
			ofShard: func(s *Shard) string {
				// If every follower is lost, only their replacements are there to say so.
				unheard := s.anyAnswer(func(a *api.Status) bool {
					return accuses(a, s.Record) && a.GetContact() != api.Contact_CONTACT_NOT_LEADING
				}) &&
					!s.anyAnswer(func(a *api.Status) bool { return inTouch(a, s.Record) })
				// Its own cell has had its time to restart a follower that every write quorum needs.
				stalled := s.primary().GetCutOff() || s.primary().GetFlow() == api.Flow_FLOW_STALLED
				starved := stalled && max(micros(s.primary().GetVitals().GetCommitMicros()), s.StalledFor) > p.EndlessCommit()
				steppedDown := s.primary() != nil && !s.primary().GetLeading()
				down := unheard || starved || steppedDown || s.anyAnswer(s.open)
				needed := s.HungTerm > s.Record.GetTerm() || len(s.Hung) > 0 && down
				return when(needed, strings.Join(s.Hung, ", ")+" hangs, and only the holder of the shard's lock may restart it")
			},
		},
		{
			Name: "cover-out-of-reach", Scope: api.Scope_SCOPE_REPORT, Remedy: None, Wait: api.Wait_WAIT_REPLICAS, Patience: p.Answer(),
			Test:   "the followers that answer can't reach the primary, and too few answer for a safe failover",
			Advice: "Bring back a replica that the shard waits for. If none can return, `cellmend failover --accept-data-loss`.",
			ofShard: func(s *Shard) string {
				reach := s.eligible(func(a *api.Status) bool { return !accuses(a, s.Record) })
				return s.desertion(s.primary() == nil && reach < shard.K(s.Record), " can't reach the primary",
					api.Contact_CONTACT_DOWN, api.Contact_CONTACT_SILENT, api.Contact_CONTACT_NOT_LEADING)
			},
		},
		{
			Name: MembersSilent, Scope: api.Scope_SCOPE_REPORT, Remedy: None, Wait: api.Wait_WAIT_REPLICAS,
			Test:   "no member of the cohort answers its own cell's agents",
			Advice: "Bring back the members' machines, or the network to them.",
		},
		{
			Name: DatabaseDown, Scope: wide, Remedy: Elect, Down: true, Suspect: true, Advice: needs,
			Test:    "the primary's guard answers, but its database has stopped or hangs",
			ofShard: func(s *Shard) string { return databaseDown(s.primary()) },
		},
		{
			Name: "primary-misconfigured", Scope: wide, Remedy: Renew, Patience: p.Watch(),
			Test: "a setting of the primary is wrong, and its cell has not put that right in place", Advice: "If someone changed it on purpose, `cellmend hold` the shard first.",
			ofShard: func(s *Shard) string { return when(s.primary().GetLeading(), misconfigured(s.primary())) },
		},
		{
			Name: "follower-stranded", Scope: wide, Remedy: Renew, Advice: needs,
			Test: "a follower that was away is back, and can't count again, since another that was told of its absence has gone",
			ofShard: func(s *Shard) string {
				stranded := strings.Join(s.primary().GetStranded(), ", ")
				return when(stranded != "", stranded+" can't count toward a write quorum in this term")
			},
		},
		{
			Name: "primary-unconfirmed", Scope: wide, Remedy: Renew, Patience: p.Answer(), Advice: needs,
			Test: "followers reach the primary but can't confirm it, which leaves it without a write quorum",
			ofShard: func(s *Shard) string {
				usable := s.eligible(func(a *api.Status) bool {
					return a.GetProven() && !accuses(a, s.Record) || a.GetStreaming() || a.GetConfirmable()
				})
				blocked := s.eligible(func(a *api.Status) bool {
					return !a.GetProven() && a.GetUnconfirmed() != "" && a.GetContact() == api.Contact_CONTACT_OK
				})
				return when(s.primary() != nil && usable < shard.K(s.Record) && blocked > 0, "too few of its followers are proven for the others to confirm it")
			},
		},
	}
}
