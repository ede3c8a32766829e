package shard

import "cellmend/api"

// LastBreak returns the latest term that a record shows to have begun with an operator's leave to give up acknowledged writes, or 0.
func LastBreak(r *api.Record) (term uint64) {
	if r.GetCause() == WaivedCause || r.GetCause() == RestoreCause {
		return r.GetTerm()
	}
	for _, fork := range r.GetForks() {
		term = fork.GetTerm()
	}
	return max(term, r.GetLossyTerm())
}
