package engine

import "sync/atomic"

// MemberKeeper is implemented by an engine that keeps more log while a member of the cohort lacks it, so that a reboot costs no whole copy.
type MemberKeeper interface {
	// MembersHave says that every member has the log up to an index, which is not 0. That stands until the next call. It does not yield.
	MembersHave(index uint64)
}

// Members is a MemberKeeper for an engine to consult as it trims its log. Its zero value is ready.
type Members struct{ have atomic.Uint64 }

// MembersHave implements MemberKeeper.
func (m *Members) MembersHave(index uint64) { m.have.Store(index) }

// Have returns the latest index that it was given, or 0.
func (m *Members) Have() uint64 { return m.have.Load() }

// LogForAbsent is the most bytes of log to keep for a member that is away: the usual amount, and as much more as its whole copy would be.
func LogForAbsent(usual, data, free uint64) uint64 {
	affordable := AffordableLog(free)
	return max(usual, min(usual+min(data, affordable), affordable))
}

// AffordableLog is how much log that nobody needs may stay on a disk with so much free. A share of what is free, and not of the disk,
// leaves room however many replicas take one, and gives way as anything else grows.
func AffordableLog(free uint64) uint64 {
	const reserve, share = 256 << 20, 4
	return (free - min(free, reserve)) / share
}
