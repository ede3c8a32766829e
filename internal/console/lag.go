package console

import (
	"time"

	"cellmend/api"
	"cellmend/internal/shard"
)

// A replica that is parted from its primary knows only where the primary's log ended before that, and so looks level.
// A lag is therefore known only on present word of that end. Without it, a lag is the least that it can be.

// logEnd is where the log of a record's primary ends.
type logEnd struct {
	record *api.Record
	// index is the furthest that any replica has held or heard of. Unless known is set, the log may go on beyond it.
	index uint64
	known bool
}

// hearsPrimary reports whether a replica takes its primary's log, and has no reason to think that it misses any news of it.
func hearsPrimary(s *api.Status) bool {
	return s.GetStreaming() && s.GetContact() == api.Contact_CONTACT_OK && !s.GetPrimaryOverdue() && !s.GetPrimaryDoubted() && !contactOld(s, 0)
}

func endOfLog(inspection *api.Inspection) logEnd {
	end := logEnd{record: inspection.GetRecord()}
	for _, seen := range shard.Answering(inspection.GetReplicas()) {
		s, primary := seen.GetStatus(), seen.GetMember().GetId() == end.record.GetPrimary()
		switch index := s.GetPosition().GetIndex(); {
		case s.GetPosition().GetTerm() != end.record.GetTerm():
			// An index of another term may belong to a history that has been given up.
		case primary && s.GetLeading():
			return logEnd{end.record, index, true}
		case primary:
			end.index, end.known = max(end.index, index), end.known || shard.StandingOf(s) == shard.Proven
		default:
			end.index, end.known = max(end.index, index, s.GetSourceIndex()), end.known || hearsPrimary(s)
		}
	}
	return end
}

// lagOf returns how far a replica's applied index is behind the end.
func (end logEnd) lagOf(seen *api.Sighting) (lag uint64, known bool) {
	s := seen.GetStatus()
	if seen.GetUnreachable() != "" || s.GetAppliedIndex() == 0 {
		return 0, false
	}
	// A log that ends in another term may have other entries under the same indexes.
	sameLog := s.GetPosition().GetTerm() == end.record.GetTerm()
	lag = end.index - min(s.GetAppliedIndex(), end.index)
	return lag, end.known && (sameLog || lag > 0 && hearsPrimary(s) && s.GetRecord().GetTerm() == end.record.GetTerm())
}

// farLagOf is a far replica's own account of its lag, unless the other replicas' answers show that account to be out of date.
func (end logEnd) farLagOf(seen *api.Sighting) *api.FarLag {
	lag, s := farLagOf(seen), seen.GetStatus()
	if lag == nil || s.GetRecord().GetTerm() != end.record.GetTerm() {
		return &api.FarLag{Unknown: 1}
	}
	if lag.GetMicros() == 0 && s.GetPosition().GetIndex() < end.index {
		lag.Micros = s.GetVitals().GetCompleteMicros()
	}
	return lag
}

// timeLagOf returns the age of the oldest entry that a follower is known to have yet to apply.
// It is not known if that would be zero only for want of news.
func timeLagOf(seen *api.Sighting) (lag time.Duration, known bool) {
	lag = time.Duration(seen.GetLagMs()) * time.Millisecond
	return lag, answers(seen) && !seen.GetStatus().GetLeading() && (lag > 0 || hearsPrimary(seen.GetStatus()))
}
