package fault

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"cellmend/api"
	"cellmend/internal/shard"
)

// AbandonedTerm names the fault that a term change leaves if it fails after its fence.
const AbandonedTerm = "abandoned-term"

// abandonedAfter is how long an open term may go without progress at seq 0.
const abandonedAfter = 1500 * time.Millisecond

// Shard is what an agent has observed of a shard by asking its replicas.
type Shard struct {
	// Record is the newest known, the answers' included. It is nil before bootstrap.
	Record *api.Record
	Spec   *api.Spec
	// Answers holds the replicas that answered, by id.
	Answers map[string]*api.Status
	// Local lists the replicas of the agent's own cell.
	Local []*api.Registration
	// PrimaryExited: the primary's host reports that it is not running.
	PrimaryExited bool
	// Drained: an operator wants no primary where this one is.
	Drained bool
	// GivenUp is a term that the agent itself reserved and abandoned.
	GivenUp uint64
}

func (s *Shard) primary() *api.Status { return s.Answers[s.Record.GetPrimary()] }

func (s *Shard) anyAnswer(test func(*api.Status) bool) bool {
	for _, answer := range s.Answers {
		if test(answer) {
			return true
		}
	}
	return false
}

func (s *Shard) open(answer *api.Status) bool {
	return answer.GetToken().GetTerm() > s.Record.GetTerm()
}

// Changing reports whether a term change is under way and making progress.
func (s *Shard) Changing() bool {
	return s.anyAnswer(func(a *api.Status) bool {
		return s.open(a) && a.GetToken().GetSeq() == 0 && a.GetToken().GetTerm() != s.GivenUp &&
			time.Duration(a.GetOpenIdleMs())*time.Millisecond < abandonedAfter
	})
}

// Serving reports whether the primary says that it takes writes, and enough
// followers say that they acknowledge them.
func (s *Shard) Serving() bool {
	return s.primary().GetServing() && !s.primary().GetSettings().GetReadOnly() && s.primary().GetSettings().GetApply() &&
		s.primary().GetDisk() == api.Disk_DISK_OK &&
		s.eligible(func(a *api.Status) bool { return a.GetStreaming() && a.GetProven() && a.GetUnready() == "" }) >= shard.K(s.Record)
}

// eligible counts the eligible followers that answered and pass a test.
func (s *Shard) eligible(test func(*api.Status) bool) int {
	return shard.Count(shard.Eligible(s.Record), func(id string) bool { return s.Answers[id] != nil && test(s.Answers[id]) })
}

// accuses reports whether a replica says that it can't use the record's primary.
func accuses(a *api.Status, record *api.Record) bool {
	contact := a.GetContact()
	return a.GetRecord().GetTerm() == record.GetTerm() && contact != api.Contact_CONTACT_OK && contact != api.Contact_CONTACT_UNKNOWN
}

// reporting names the members that have that contact with the record's primary.
func (s *Shard) reporting(contacts ...api.Contact) string {
	var ids []string
	for _, m := range s.Record.GetCohort() {
		if a := s.Answers[m.GetId()]; a != s.primary() && accuses(a, s.Record) && slices.Contains(contacts, a.GetContact()) {
			ids = append(ids, m.GetId())
		}
	}
	return strings.Join(ids, ", ")
}

// deserted reports whether, on the followers' own word, too few of them can
// reach the primary to form a write quorum. One that the agent can't hear from
// is assumed to reach it. One that never got the record can't.
func (s *Shard) deserted() bool {
	against := s.eligible(func(a *api.Status) bool {
		return accuses(a, s.Record) || a.GetRecord().GetTerm() < s.Record.GetTerm()
	})
	return len(shard.Eligible(s.Record))-against < shard.K(s.Record)
}

// testimony is the evidence of the members with one of those contacts, if they desert the primary.
func (s *Shard) testimony(deserted bool, finding string, contacts ...api.Contact) string {
	who := s.reporting(contacts...)
	return when(deserted && who != "", who+finding)
}

// Joiner returns a replica of this cell that is ready to take a place in the
// cohort: the one that it was made for, or its own after a waiver.
func (s *Shard) Joiner() *api.Registration {
	for _, reg := range s.Local {
		if id := reg.GetMember().GetId(); joins(reg, s.Record, s.Answers[id]) && (reg.GetRequested() || s.Answers[reg.GetReplaces()] == nil) {
			return reg
		}
	}
	return nil
}

func joins(reg *api.Registration, record *api.Record, status *api.Status) bool {
	id := reg.GetMember().GetId()
	// A waiver can make a member of an observer, whose replacement must then join too.
	replacesMember := shard.Member(record, reg.GetReplaces()) != nil
	if reg.GetObserver() && !replacesMember || shard.Member(record, id) != nil {
		return false
	}
	caughtUp := status.GetStreaming() && status.GetProven()
	if replacesMember {
		// If the lost member was in every write quorum, its replacement can't confirm the primary.
		return caughtUp || status.GetUnconfirmed() != "" && status.GetContact() == api.Contact_CONTACT_OK
	}
	waived := slices.Contains(record.GetWaived(), id) || replacesWaived(reg, record)
	return waived && caughtUp
}

// replacesWaived reports whether a replica was made to take a waived one's place,
// and no spec has chosen the cohort since.
func replacesWaived(reg *api.Registration, record *api.Record) bool {
	return slices.Contains(record.GetWaived(), reg.GetReplaces()) && reg.GetGeneration() >= record.GetGeneration()
}

// misconfigured names a primary's wrong settings.
func misconfigured(settings *api.Settings) string {
	wrong := slices.Clone(settings.GetDrifted())
	for _, setting := range []struct {
		name  string
		wrong bool
	}{
		{"read-only", settings.GetReadOnly()}, {"fetch", !settings.GetFetch()}, {"apply", !settings.GetApply()},
		{"ack", !settings.GetAck()}, {"source", settings.GetSource() != ""},
	} {
		if setting.wrong {
			wrong = append(wrong, setting.name)
		}
	}
	return strings.Join(wrong, ", ")
}

func shardFaults() Faults {
	const wide = api.Scope_SCOPE_SHARD
	const needs = "A term change needs the global store, and answers from enough of the cohort. `cellmend explain` names those that are missing."
	primaryDisk := func(name, test string, state api.Disk) Entry {
		return Entry{
			Name: name, Scope: wide, Remedy: Depose, Test: test, Advice: "Fix the disk, or `cellmend replace` the replica. " + needs,
			ofShard: func(s *Shard) string { return when(s.primary().GetDisk() == state, test) },
		}
	}
	return Faults{
		{
			Name: "no-primary", Scope: wide, Remedy: Elect, Ordered: true, Down: true,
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
				return s.testimony(s.deserted(), " found its port closed", api.Contact_CONTACT_DOWN)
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
				return s.testimony(s.primary() == nil && s.deserted(), " had no answer from it", api.Contact_CONTACT_SILENT)
			},
		},
		primaryDisk("primary-disk-stalled", "a write to the primary's disk does not return", api.Disk_DISK_STALLED),
		primaryDisk("primary-disk-full", "the primary's disk is full", api.Disk_DISK_FULL),
		{
			Name: "primary-cut-off", Scope: wide, Remedy: Depose, Down: true, Advice: needs,
			Test: "the primary answers the agent, but too few followers can reach it to form a write quorum",
			ofShard: func(s *Shard) string {
				cutOff := s.primary().GetLeading() && (s.deserted() || s.primary().GetCutOff())
				return s.testimony(cutOff, " can't reach it", api.Contact_CONTACT_SILENT, api.Contact_CONTACT_DOWN)
			},
		},
		{
			Name: AbandonedTerm, Scope: wide, Remedy: Renew, Down: true, Advice: needs,
			Test:    fmt.Sprintf("a replica has promised a term that has no record, and has seen no progress for %v", abandonedAfter),
			ofShard: func(s *Shard) string { return when(s.anyAnswer(s.open), "a term was reserved, and never committed") },
		},
		{
			Name: "primary-not-leading", Scope: wide, Remedy: Elect, Down: true, Patience: time.Second, Advice: needs,
			Test: "the record's primary was never promoted, or has stopped leading",
			ofShard: func(s *Shard) string {
				if s.primary() != nil {
					return when(!s.primary().GetLeading(), "it says that it does not lead")
				}
				return s.testimony(s.deserted(), " heard that it does not lead", api.Contact_CONTACT_NOT_LEADING)
			},
		},
		{
			Name: "cover-out-of-reach", Scope: api.Scope_SCOPE_REPORT, Remedy: None, Wait: api.Wait_WAIT_REPLICAS, Patience: time.Second,
			Test:   "the followers that answer can't reach the primary, and too few answer for a safe failover",
			Advice: "Bring back a replica that the shard waits for. If none can return, `cellmend failover --accept-data-loss`.",
			ofShard: func(s *Shard) string {
				reach := s.eligible(func(a *api.Status) bool { return !accuses(a, s.Record) })
				return s.testimony(s.primary() == nil && reach < shard.K(s.Record), " can't reach the primary",
					api.Contact_CONTACT_DOWN, api.Contact_CONTACT_SILENT, api.Contact_CONTACT_NOT_LEADING)
			},
		},
		{
			Name: "primary-database-down", Scope: wide, Remedy: Elect, Down: true, Advice: needs,
			Test: "the primary's guard answers, but its database has stopped or hangs",
			ofShard: func(s *Shard) string {
				drifted := s.primary().GetSettings().GetDrifted()
				return when(len(drifted) > 0 && s.primary().GetAppliedIndex() == 0, "its database does not run: "+strings.Join(drifted, ", "))
			},
		},
		{
			Name: "primary-misconfigured", Scope: wide, Remedy: Renew,
			Test: "the primary is read-only, or another of its settings is wrong", Advice: "If someone changed it on purpose, `cellmend hold` the shard first.",
			ofShard: func(s *Shard) string {
				wrong := misconfigured(s.primary().GetSettings())
				return when(s.primary() != nil && wrong != "", "wrong on the primary: "+wrong)
			},
		},
		{
			Name: "primary-unconfirmed", Scope: wide, Remedy: Renew, Patience: time.Second, Advice: needs,
			Test: "followers reach the primary but can't confirm it, which leaves it without a write quorum",
			ofShard: func(s *Shard) string {
				usable := s.eligible(func(a *api.Status) bool { return a.GetProven() || a.GetStreaming() || a.GetConfirmable() })
				blocked := s.eligible(func(a *api.Status) bool {
					return !a.GetProven() && a.GetUnconfirmed() != "" && a.GetContact() == api.Contact_CONTACT_OK
				})
				return when(s.primary() != nil && usable < shard.K(s.Record) && blocked > 0, "too few of its followers are proven for the others to confirm it")
			},
		},
		{
			Name: "spec-changed", Scope: wide, Remedy: ChangeTeam, Ordered: true,
			Test:   "`cellmend apply` changed the cohort or the policy",
			Advice: "Every replica that joins must answer, and the new cohort must be able to meet the policy.",
			ofShard: func(s *Shard) string {
				return when(s.primary() != nil && s.Spec.GetGeneration() > s.Record.GetGeneration(), "the record has an older cohort or policy than the spec")
			},
		},
		{
			Name: "swap-ready", Scope: wide, Remedy: ChangeTeam, Patience: 200 * time.Millisecond, Advice: needs,
			Test: "a replacement has caught up, and can take its place in the cohort",
			ofShard: func(s *Shard) string {
				joiner := s.Joiner()
				return when(s.primary() != nil && joiner != nil, joiner.GetMember().GetId()+" is ready to join")
			},
		},
		{
			Name: "primary-drained", Scope: wide, Remedy: Depose, Ordered: true,
			Test: "the primary is on a drained host or cell, or is never to be promoted", Advice: "Another member must be able to lead. `cellmend undrain` ends a drain.",
			ofShard: func(s *Shard) string {
				return when(s.primary() != nil && s.Drained, "no primary is wanted where it is")
			},
		},
	}
}
