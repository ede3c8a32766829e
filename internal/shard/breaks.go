package shard

import (
	"cmp"
	"math"
	"slices"

	"cellmend/api"
)

// A break is a term that a restore, a promotion or a waiver began with no proof that it had every acknowledged write.
// Sessions, logical slots, the archive and later restores all learn of them here.

// MaxBreaks bounds the entries in a record. The oldest are merged, so none is forgotten.
const MaxBreaks = 16

// Breaks lists a shard's breaks, oldest first.
func Breaks(r *api.Record) []*api.Break {
	var noted uint64
	for _, b := range r.GetBreaks() {
		noted = b.GetTerm()
	}
	breaks := slices.DeleteFunc(slices.Clone(r.GetBreaks()), (*api.Break).GetLossless)
	// An agent that keeps no such list leaves only these signs, which do not say whether anything was lost.
	for _, fork := range r.GetForks() {
		if index := fork.GetFrom().GetIndex(); fork.GetTerm() > noted {
			breaks, noted = append(breaks, &api.Break{Term: fork.GetTerm(), Low: index, High: index}), fork.GetTerm()
		}
	}
	switch {
	case r.GetTerm() <= noted:
	case r.GetCause() == WaivedCause:
		breaks = append(breaks, &api.Break{Term: r.GetTerm(), High: math.MaxUint64})
	case r.GetCause() == RestoreCause:
		breaks = append(breaks, &api.Break{Term: r.GetTerm()})
	}
	return breaks
}

// LastBreak returns the term of the latest, or 0.
func LastBreak(r *api.Record) (term uint64) {
	for _, b := range Breaks(r) {
		term = b.GetTerm()
	}
	return term
}

// BrokeBetween reports whether a promotion or a waiver may have gone on from a log that ended at an index from low to high.
func BrokeBetween(breaks []*api.Break, low, high uint64) bool {
	return slices.ContainsFunc(breaks, func(b *api.Break) bool { return b.GetLow() <= high && low <= b.GetHigh() })
}

// Watched returns the terms of which Breaks leaves out no waiver. An older agent's record shows only its own.
func Watched(r *api.Record) *api.Watched {
	if w := r.GetWatched(); w != nil && w.GetLast() == r.GetTerm() {
		return w
	}
	return &api.Watched{First: r.GetTerm(), Last: r.GetTerm(), FirstUnixMs: r.GetCommittedUnixMs()}
}

// NoteBreaks gives a record that is about to be committed the breaks of the one before, and its own if its cause may be one.
// lossless says that its primary's log is known to have every acknowledged write.
func NoteBreaks(old, next *api.Record, primary *api.Status, lossless bool) {
	breaks, from := Breaks(old), PositionOf(primary.GetPosition())
	for i, b := range breaks {
		if b.GetHigh() == math.MaxUint64 && b.GetTerm() == old.GetTerm() && lossless {
			breaks[i] = &api.Break{Term: b.GetTerm(), High: from.Index}
		}
	}
	// A restore that was cut short takes effect in whichever term goes on from its log.
	last := LastBreak(old)
	if b := primary.GetBackups(); b.GetRestored().GetTerm() != b.GetUpgraded().GetTerm() { // a major upgrade gives nothing up
		last = max(last, b.GetRestored().GetTerm())
	}
	if last > LastBreak(old) && last < next.GetTerm() {
		breaks = append(breaks, &api.Break{Term: last})
	}
	switch next.GetCause() {
	case WaivedCause, PromotedCause:
		breaks = append(breaks, &api.Break{Term: next.GetTerm(), Low: from.Index, High: from.Index, Lossless: lossless, UnixMs: next.GetCommittedUnixMs()})
	case RestoreCause:
		breaks = append(breaks, &api.Break{Term: next.GetTerm()})
	default:
		if i := slices.IndexFunc(old.GetBreaks(), (*api.Break).GetLossless); i >= 0 && old.GetBreaks()[i].GetTerm() > last {
			breaks = append(breaks, old.GetBreaks()[i])
		}
	}
	for ; len(breaks) > MaxBreaks; breaks = breaks[1:] {
		a, b := breaks[0], breaks[1]
		breaks[1] = &api.Break{Term: b.GetTerm(), Low: min(a.GetLow(), b.GetLow()), High: max(a.GetHigh(), b.GetHigh())}
	}
	since := Watched(cmp.Or(old, next))
	next.Breaks, next.Watched = breaks, &api.Watched{First: since.GetFirst(), Last: next.GetTerm(), FirstUnixMs: since.GetFirstUnixMs()}
}
