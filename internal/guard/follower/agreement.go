package follower

import "cellmend/api"

// agrees reports whether the log is known to be a prefix of the primary's. Until then an index of the primary's says nothing
// about it, since it may have a dead tail or another history under the same numbers. So nothing is committed, and no horizon
// or lag is taken, without this. An answer that merely does not contradict the log, as a heartbeat, is no evidence.
//
// A term's entries all come from its primary, and are sent only to a log that it continues. Both kinds of evidence thus last while the stream does.
func (s *stream) agrees() bool {
	return s.continued || s.Promise.Position().Term == s.record.GetTerm()
}

// noteAgreement takes what a batch, of the primary or of a feeder, shows of that.
func (s *stream) noteAgreement(batch *api.Batch) {
	s.continued = (s.continued || batch.GetChunk() != nil) && !batch.GetDiverged()
}
