package revert

import (
	"time"

	"cellmend/api"
)

// Stamps number a primary's answers to one follower, which sends the latest back.
// A position would not do, since a reverted primary's clients soon fill its log
// up again, with other entries.
type Stamps struct {
	issued uint64
	// at is when the latest was issued.
	at     time.Time
	nonces [8]uint64
}

// Issue fills in the stamp of the next answer, from a log that ends at an index.
func (s *Stamps) Issue(now time.Time, end uint64, into *api.Stamp) *api.Stamp {
	s.issued, s.at = s.issued+1, now
	// A reverted machine repeats its random numbers, but hardly its timing.
	nonce := uint64(now.UnixNano()) ^ end<<32
	s.nonces[s.issued%uint64(len(s.nonces))] = nonce
	into.Number, into.Nonce = s.issued, nonce
	return into
}

// Explain reports whether a stamp, which may be absent, can be one of these.
func (s *Stamps) Explain(stamp *api.Stamp) bool {
	number, kept := stamp.GetNumber(), uint64(len(s.nonces))
	return number == 0 || number+kept <= s.issued || number <= s.issued && s.nonces[number%kept] == stamp.GetNonce()
}

// Latest reports whether a stamp that Explain accepts is that of the latest answer, and when that was given.
func (s *Stamps) Latest(stamp *api.Stamp) (at time.Time, latest bool) {
	return s.at, s.issued > 0 && stamp.GetNumber() == s.issued
}
