package fault

import (
	"slices"

	"cellmend/api"
	"cellmend/internal/shard"
)

// StandIns lists the replicas that answer and could take a place in the cohort: the one that each was made for, or
// its own after a waiver. They may have no data yet. Of several for one place, it lists one that has caught up.
func (s *Shard) StandIns() (found []*api.Registration) {
	for _, reg := range s.Registered {
		old := reg.GetReplaces()
		due := reg.GetRequested() || !WouldAcknowledge(s.Answers[old]) || slices.Contains(s.Failing, old)
		if !due || !s.hasPlace(reg) || !s.sound(reg) {
			continue
		}
		switch rival := slices.IndexFunc(found, func(other *api.Registration) bool { return old != "" && other.GetReplaces() == old }); {
		case rival < 0:
			found = append(found, reg)
		case !s.ready(found[rival]) && s.ready(reg):
			found[rival] = reg
		}
	}
	return found
}

// Joiners lists the stand-ins that are as ready to join as they can get under the present primary.
// The primary's own comes after the others, since its move may have to wait.
func (s *Shard) Joiners() []*api.Registration {
	ready := slices.DeleteFunc(s.StandIns(), func(reg *api.Registration) bool { return !s.ready(reg) })
	if len(ready) == 1 {
		return ready
	}
	return slices.DeleteFunc(ready, func(reg *api.Registration) bool { return reg.GetReplaces() == s.Record.GetPrimary() })
}

// SpecCohort is the cohort of a new spec. A replacement that overtook the spec
// takes its original's place there, or the spec would wait for the lost replica for ever.
func (s *Shard) SpecCohort() []*api.Member {
	var cohort []*api.Member
	at := func(id string) int {
		return slices.IndexFunc(cohort, func(m *api.Member) bool { return m.GetId() == id })
	}
	for _, m := range s.Spec.GetCohort() {
		if at(m.GetId()) < 0 { // one that is named twice would count twice in a cover
			cohort = append(cohort, m)
		}
	}
	for _, reg := range s.Registered {
		id, old := reg.GetMember().GetId(), reg.GetReplaces()
		gone := shard.Member(s.Record, old) == nil && (s.Answers[old] == nil || slices.Contains(s.Failing, old))
		fit := shard.Member(s.Record, id) != nil || s.sound(reg)
		if gone && fit && at(old) >= 0 && at(id) < 0 {
			cohort[at(old)] = reg.GetMember()
		}
	}
	return cohort
}

func (s *Shard) sound(reg *api.Registration) bool {
	id := reg.GetMember().GetId()
	return s.Answers[id] != nil && !slices.Contains(s.Failing, id)
}

// hasPlace reports whether a replica is outside the cohort, and belongs in it.
func (s *Shard) hasPlace(reg *api.Registration) bool {
	id := reg.GetMember().GetId()
	waived := !reg.GetObserver() && (slices.Contains(s.Record.GetWaived(), id) || replacesWaived(reg, s.Record))
	// A waiver can make a member of an observer, whose replacement must then join too.
	return shard.Member(s.Record, id) == nil && (waived || shard.Member(s.Record, reg.GetReplaces()) != nil)
}

func (s *Shard) ready(reg *api.Registration) bool {
	a, old := s.Answers[reg.GetMember().GetId()], s.Answers[reg.GetReplaces()]
	// A log can be streamed and proven with no server. Only a replica whose database runs is better than a member that still acknowledges.
	noBetter := a.GetHostUnfit() != "" || a.GetStarting()
	if noBetter && WouldAcknowledge(old) {
		return false
	}
	// If the lost member was in every write quorum, its replacement can't confirm the primary.
	parked := shard.Member(s.Record, reg.GetReplaces()) != nil && a.GetUnconfirmed() != "" && a.GetContact() == api.Contact_CONTACT_OK
	return a.GetStreaming() && a.GetProven() || parked
}

// awaitsPlace reports whether a replica outside the cohort needs a term change, which only its own cell knows.
func (s *Shard) awaitsPlace(id string) bool {
	return slices.ContainsFunc(s.Registered, func(reg *api.Registration) bool {
		if reg.GetMember().GetId() != id {
			return false
		}
		a := s.Answers[id]
		forSpec := reg.GetReplaces() != "" && reg.GetGeneration() > s.Record.GetGeneration() && a.GetStreaming()
		return forSpec || s.hasPlace(reg) && (s.ready(reg) || accuses(a, s.Record))
	})
}

// replacesWaived reports whether a replica was made to take a waived one's place,
// and no spec has chosen the cohort since.
func replacesWaived(reg *api.Registration, record *api.Record) bool {
	return slices.Contains(record.GetWaived(), reg.GetReplaces()) && reg.GetGeneration() >= record.GetGeneration()
}

// Ordered reports whether a replica was made for an operator's move of a member, which has yet to be carried out.
func Ordered(reg *api.Registration, record *api.Record) bool {
	return reg.GetRequested() && shard.Member(record, reg.GetMember().GetId()) == nil && shard.Member(record, reg.GetReplaces()) != nil
}
