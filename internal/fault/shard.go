package fault

import (
	"slices"
	"strings"
	"time"

	"cellmend/api"
	"cellmend/internal/shard"
	"cellmend/internal/timing"
)

// Shard is what an agent has observed of a shard by asking its replicas.
type Shard struct {
	// Record is the newest known, the answers' included. It is nil before bootstrap.
	Record *api.Record
	Spec   *api.Spec
	// Answers holds the replicas that answered, by id.
	Answers map[string]*api.Status
	// Registered lists the replicas of the agent's own cell, and any replacements that it has found in others.
	Registered []*api.Registration
	// PrimaryStopped: the primary's host reports that it is not running. PrimaryExited: that is news of the run that led.
	PrimaryStopped, PrimaryExited bool
	// Drained: an operator wants no primary where this one is.
	Drained bool
	// GivenUp is an open term whose holder is known to have stopped work on it.
	GivenUp uint64
	// Hung lists the members that hang, and HungTerm is the highest that they have promised.
	Hung     []string
	HungTerm uint64
	// Failing lists the replicas of the agent's own cell that are to be replaced though they may answer.
	Failing []string
	// Held lists the members that an operator's hold covers.
	Held []string
	// Leaving lists those that are drained, and so may be switched off at any moment.
	Leaving []string
	// StalledFor is how long this cell's replicas have said, without a break, that the primary takes no writes.
	StalledFor time.Duration
	// Machines, if set, returns the verdict on a host's machine, or nil.
	Machines func(host string) *api.Machine
	// NeighboursSync is how long most other replicas of the primary's machine have just taken to sync, if they were asked to.
	NeighboursSync time.Duration
	// Epoch is the global store's, and TermAge the time since the record was committed.
	Epoch   uint64
	TermAge time.Duration
	Timing  timing.Policy
}

func (s *Shard) primary() *api.Status { return s.Answers[s.Record.GetPrimary()] }

func (s *Shard) newSpec() bool { return shard.Pending(s.Record, s.Spec) }

func (s *Shard) exposed() bool { return shard.ReopenedSince(s.Record.GetTerm(), s.Epoch) }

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
			time.Duration(a.GetOpenIdleMs())*time.Millisecond < s.Timing.Abandoned()+s.DiskAllowance()
	})
}

// OpenIdle is the least time for which a replica in an open term has seen no progress. It is false if none is in one.
func (s *Shard) OpenIdle() (idle time.Duration, open bool) {
	for _, a := range s.Answers {
		if own := time.Duration(a.GetOpenIdleMs()) * time.Millisecond; s.open(a) && (!open || own < idle) {
			idle, open = own, true
		}
	}
	return idle, open
}

// DiskAllowance is how much longer a step of a term change may take, for the disks that a write quorum needs.
func (s *Shard) DiskAllowance() time.Duration {
	var syncs []uint32
	// An observer's quick disk is of no help to members that can do without it.
	enough := len(s.members(func(string, *api.Status) bool { return true })) > shard.K(s.Record)
	for id, a := range s.Answers {
		if !enough || shard.Member(s.Record, id) != nil {
			syncs = append(syncs, a.GetVitals().GetSyncMicros())
		}
	}
	if len(syncs) == 0 {
		return 0
	}
	slices.Sort(syncs)
	return s.Timing.ForDisk(micros(syncs[min(shard.K(s.Record), len(syncs)-1)]))
}

// Followed reports whether a write quorum streams from the primary, however slowly, so that other replicas can catch up with it.
func (s *Shard) Followed() bool {
	return s.primary().GetLeading() && s.eligible(func(a *api.Status) bool { return a.GetStreaming() && a.GetProven() && inTouch(a, s.Record) }) >= shard.K(s.Record)
}

// eligible counts the eligible followers that answered and pass a test.
func (s *Shard) eligible(test func(*api.Status) bool) int {
	return shard.Count(shard.Eligible(s.Record), func(id string) bool { return s.Answers[id] != nil && test(s.Answers[id]) })
}

// inTouch reports whether a replica says that it reaches the record's primary, and not some older one.
func inTouch(a *api.Status, record *api.Record) bool {
	return a.GetRecord().GetTerm() == record.GetTerm() && a.GetContact() == api.Contact_CONTACT_OK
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
// is assumed to reach it. One that never got the record can't, and one that is stuck on its disk does not try.
func (s *Shard) deserted() bool {
	against := s.eligible(func(a *api.Status) bool {
		stuck := s.primary() == nil && a.GetDisk() == api.Disk_DISK_STALLED
		return accuses(a, s.Record) || a.GetRecord().GetTerm() < s.Record.GetTerm() || stuck
	})
	return len(shard.Eligible(s.Record))-against < shard.K(s.Record)
}

// commitsOutOfReach reports whether a primary that does not answer seems to have its write quorum. If one
// follower streams from it and has heard of no outage, those that the agent can't hear from are assumed to do so too.
func (s *Shard) commitsOutOfReach() bool {
	follows := func(a *api.Status) bool {
		return a.GetStreaming() && inTouch(a, s.Record) && !heardOfOutage(a, s.Record)
	}
	others := s.eligible(func(a *api.Status) bool { return !follows(a) })
	return s.primary() == nil && s.anyAnswer(follows) && len(shard.Eligible(s.Record))-others >= shard.K(s.Record)
}

// desertion words the evidence that the followers have lost their primary: it names the members that report one of those
// contacts, and adds the finding. It returns "" unless deserted is true and some member reports such a contact.
func (s *Shard) desertion(deserted bool, finding string, contacts ...api.Contact) string {
	who := s.reporting(contacts...)
	return when(deserted && who != "", who+finding)
}

// misconfigured names a primary's wrong settings.
func misconfigured(primary *api.Status) string {
	settings := primary.GetSettings()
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
	return when(primary != nil && len(wrong) > 0, "wrong on the primary: "+strings.Join(wrong, ", "))
}

// members lists those of the cohort that answered and pass a test.
func (s *Shard) members(test func(id string, a *api.Status) bool) []string {
	return membersThat(s.Record, s.Answers, test)
}

func membersThat(record *api.Record, answers map[string]*api.Status, test func(id string, a *api.Status) bool) (ids []string) {
	for _, m := range record.GetCohort() {
		if a := answers[m.GetId()]; a != nil && test(m.GetId(), a) {
			ids = append(ids, m.GetId())
		}
	}
	return ids
}
