package shard

// A term is made of an era, an epoch's number in that era, and a count, in that order of weight (docs/protocol.md, rule 7).
// Reopening the global store raises the epoch within its era, and only the promotion of a site begins another era. So a
// region that was left behind can't reach the new terms, however many it goes through, and however often it reopens its store.
const (
	// eraShift places the era in an epoch's high bits, above any number that a clock gives.
	eraShift = 30
	// The first era counts each epoch's terms in 32 bits, and later ones in 22, which leaves room for the era.
	firstCountBits, countBits = 32, 22
	firstEraEpochs            = 1 << eraShift
	firstEraTerms             = firstEraEpochs << firstCountBits

	// LastEra keeps every term below 2^63.
	LastEra = 1024
)

// Epoch returns the epoch of the global store in which term was reserved.
func Epoch(term uint64) uint64 {
	if term < firstEraTerms {
		return term >> firstCountBits
	}
	return firstEraEpochs + (term-firstEraTerms)>>countBits
}

// EpochStart is below every term of the epoch, and above all earlier ones.
func EpochStart(epoch uint64) uint64 {
	if epoch < firstEraEpochs {
		return epoch << firstCountBits
	}
	return firstEraTerms + (epoch-firstEraEpochs)<<countBits
}

// Era returns an epoch's era.
func Era(epoch uint64) uint64 { return epoch >> eraShift }

// InEra returns the epoch that has the same number in another era.
func InEra(era, epoch uint64) uint64 { return era<<eraShift | epoch%firstEraEpochs }

// ReopenedSince reports whether a global store that is in an epoch has been reopened since it gave out
// a term. A new era keeps the epoch's number, since the store that begins it has forgotten nothing.
func ReopenedSince(term, epoch uint64) bool {
	return Epoch(term) < epoch && InEra(Era(epoch), Epoch(term)) != epoch
}
