package revert

import (
	"time"

	"cellmend/api"
)

// MostUnstamped is how many fetches a follower may have under way, and so how many
// answers a reverted primary can give before it is shown a stamp that it has forgotten.
const MostUnstamped = 32

// keptStamps outlasts those answers.
const keptStamps = 2 * MostUnstamped

// Stamps number a primary's answers to one follower, which sends back the latest that it has taken.
// A position would not do, since a reverted primary's clients soon fill its log
// up again, with other entries.
type Stamps struct {
	issued uint64
	// first is when the first was issued.
	first  time.Time
	recent [keptStamps]stamp
}

type stamp struct {
	nonce uint64
	// at is counted from the first.
	at time.Duration
}

// Issue fills in the stamp of the next answer, from a log that ends at an index. It returns the nonce of the stamp before.
func (s *Stamps) Issue(now time.Time, end uint64, into *api.Stamp) (follows uint64) {
	if s.issued == 0 {
		s.first = now
	}
	follows = s.recent[s.issued%keptStamps].nonce
	s.issued++
	// A reverted machine repeats its random numbers, but hardly its timing.
	into.Number, into.Nonce = s.issued, uint64(now.UnixNano())^end<<32
	s.recent[s.issued%keptStamps] = stamp{into.GetNonce(), now.Sub(s.first)}
	return follows
}

// Explain reports whether a stamp, which may be absent, can be one of these.
func (s *Stamps) Explain(stamp *api.Stamp) bool {
	number := stamp.GetNumber()
	return number <= s.issued && (!s.keeps(number) || s.recent[number%keptStamps].nonce == stamp.GetNonce())
}

// IssuedAt returns when a stamp that Explain accepts was given, unless that is forgotten.
func (s *Stamps) IssuedAt(stamp *api.Stamp) (at time.Time, known bool) {
	return s.first.Add(s.recent[stamp.GetNumber()%keptStamps].at), s.keeps(stamp.GetNumber())
}

func (s *Stamps) keeps(number uint64) bool { return number > 0 && number+keptStamps > s.issued }
