package restore

import (
	"slices"
	"time"

	"cellmend/api"
	"cellmend/internal/postgres/wal"
	"cellmend/internal/shard"
)

// clockDoubt is how far a promotion's time may be from that of its waiver, for their clocks and for a long copy in between.
const clockDoubt = 24 * time.Hour

// promotions is Replica.Promotion.
type promotions func(term uint64) (wal.LSN, bool)

// locate narrows down each break whose place the record does not know, if the log does.
func locate(breaks []*api.Break, promotion promotions) []*api.Break {
	breaks = slices.Clone(breaks)
	for i, b := range breaks {
		// The first entry of a full list stands for several breaks.
		merged := i == 0 && len(breaks) >= shard.MaxBreaks-1
		if at, found := promotion(b.GetTerm()); found && !merged && b.GetLow() == 0 && uint64(at) <= b.GetHigh() {
			breaks[i] = &api.Break{Term: b.GetTerm(), Low: uint64(at), High: uint64(at), UnixMs: b.GetUnixMs()}
		}
	}
	return breaks
}

// waivedAt reports whether the promotion that follows a moment may be that of a waiver.
func waivedAt(moment *wal.Moment, waivers []*api.PastWaiver, promotion promotions) bool {
	return slices.ContainsFunc(waivers, func(w *api.PastWaiver) bool {
		if at, found := promotion(w.GetTerm()); found {
			return moment.End <= at && at <= moment.Later
		}
		return moment.Promoted.Sub(time.UnixMilli(w.GetUnixMs())).Abs() < clockDoubt
	})
}

// past is what the command knows of a shard's waivers, beside the breaks. An older command gives no watched terms, and then nothing is doubted.
type past struct {
	// waivers are those that the record has forgotten.
	waivers []*api.PastWaiver
	// watched has the terms that the record vouches for, and ordinary the earlier ones that the history shows to be no waiver's.
	watched  *api.Watched
	ordinary []uint64
}

func pastIn(request *api.RestoreStepRequest) past {
	return past{request.GetWaivers(), request.GetWatched(), request.GetOrdinaryTerms()}
}

// showsTerms reports whether a waiver in any term from first to last would be known.
func (p past) showsTerms(first, last uint64) bool {
	for term := first; term <= last && term < p.watched.GetFirst(); term++ {
		if !slices.Contains(p.ordinary, term) {
			return false
		}
	}
	return true
}

// showsTime is showsTerms for a promotion whose term is not known, as after a restore. An early one may be of any term before the watched ones.
func (p past) showsTime(promoted time.Time) bool {
	first := p.watched.GetFirst()
	return promoted.UnixMilli() >= p.watched.GetFirstUnixMs() || first > 1 && p.showsTerms(2, first)
}
