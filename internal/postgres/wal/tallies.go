package wal

import (
	"cmp"
	"encoding/binary"
	"slices"
)

// The layout of clog.c and multixact.c.
const (
	newMultiInfo                                  = 0x20
	commitsPerPage, multisPerPage, membersPerPage = 32768, 2048, 1636
	committedStatus, abortedStatus                = 1, 2
	// Members come in groups, each with their flags and then their IDs.
	groupMembers, groupBytes = 4, 20
)

// Tally sums up what the log has put in one page of transactions' statuses, which has neither an LSN nor a checksum.
// An entry never changes once it is logged, so the sum holds however many others the server has written since.
type Tally struct {
	// Entries are the places in the page that Sum covers.
	Entries Blocks `json:"entries"`
	Sum     uint64 `json:"sum"`
	// First and Last are where the records begin that gave the first entry and the last.
	First LSN `json:"first"`
	Last  LSN `json:"last"`
}

// weigh mixes an entry's place with its value, by the last steps of SplitMix64, so that no two errors are likely to cancel.
func weigh(place uint32, value uint64) uint64 {
	z := value<<16 | uint64(place)
	z = (z ^ z>>30) * 0xBF58476D1CE4E5B9
	z = (z ^ z>>27) * 0x94D049BB133111EB
	return z ^ z>>31
}

// MetBy reports whether a page of a kind of file has every entry as it was logged.
func (t *Tally) MetBy(kind uint32, page []byte) bool {
	var sum uint64
	for _, run := range t.Entries {
		for place := run.From; place < run.To; place++ {
			sum += weigh(place, entryOf(kind, page, place))
		}
	}
	return sum == t.Sum
}

// entryOf gives only whether a transaction committed, since a checkpoint does not wait for an abort to be marked.
func entryOf(kind uint32, page []byte, place uint32) uint64 {
	switch kind {
	case CommitTimes:
		return timeEntry(page, place)
	case MultiOffsets:
		return uint64(binary.LittleEndian.Uint32(page[4*place:]))
	case MultiMembers:
		group, member := page[place/groupMembers*groupBytes:], place%groupMembers
		return memberEntry(binary.LittleEndian.Uint32(group[groupMembers+4*member:]), group[member])
	}
	return commitEntry(commitStatus(page, place) == committedStatus)
}

func memberEntry(id uint32, status byte) uint64 { return uint64(id)<<8 | uint64(status) }

func commitEntry(committed bool) uint64 {
	if committed {
		return 1
	}
	return 0
}

// tally takes a record of a server of that major version.
func (x Extents) tally(r *record, c cursor, version int) {
	switch {
	case r.header[recordManagerAt] == xactManager:
		e := r.ending(c)
		e.ended(version, func(id uint32) {
			x.count(CommitLog, id/commitsPerPage, id%commitsPerPage, commitEntry(e.commits), c.at)
		})
	case r.is(multiManager, newMultiInfo):
		body := r.data(c)
		multi, offset, members := body.number(), body.number(), body.number()
		x.count(MultiOffsets, multi/multisPerPage, multi%multisPerPage, uint64(offset), c.at)
		for ; members > 0 && len(body) > 0; members, offset = members-1, offset+1 {
			x.count(MultiMembers, offset/membersPerPage, offset%membersPerPage, memberEntry(body.number(), byte(body.number())), c.at)
		}
	}
}

// LearnCommits adds the statuses that a page of the commit log has for transactions that had ended before a checkpoint, and that
// the log has not given. Data from a backup, an adoption or an earlier version has those. It calls read only if there are any.
// Of those that had only begun by then, it adds the ones that the page itself shows as ended.
func (x Extents) LearnCommits(at Page, before Checkpoint, settled LSN, read func() []byte) {
	number := at.Number*StatusPages + at.Block
	place := func(id uint32) uint32 { return uint32(min(max(int32(id-number*commitsPerPage), 0), commitsPerPage)) } // IDs wrap around
	begun := Run{From: place(before.OldestTransaction), To: place(before.NextTransaction)}
	lag := number*commitsPerPage + begun.From - before.OldestTransaction
	if before.NextTransaction == 0 || begun.From >= begun.To || lag >= before.NextTransaction-before.OldestTransaction {
		return
	}
	if t := x[at.File].Tallies[at.Block]; t != nil && slices.Equal(t.Entries.Within(Blocks{begun}), Blocks{begun}) {
		return
	}
	page := read()
	if len(page) == 0 {
		return
	}
	t, ended := x.tallyOf(CommitLog, number, settled-1), place(cmp.Or(before.OldestRunning, before.OldestTransaction))
	for place := begun.From; place < begun.To; place++ {
		status := commitStatus(page, place)
		final := place < ended || status == committedStatus || status == abortedStatus
		if final && t.Entries.merge(Run{From: place, To: place + 1}) {
			t.Sum += weigh(place, entryOf(CommitLog, page, place))
		}
	}
	t.Last = max(t.Last, settled-1)
}

func commitStatus(page []byte, place uint32) byte { return page[place/4] >> (2 * (place % 4)) & 3 }

func (x Extents) count(kind, page, place uint32, value uint64, at LSN) {
	if t := x.tallyOf(kind, page, at); t.Entries.merge(Run{From: place, To: place + 1}) {
		t.Sum, t.Last = t.Sum+weigh(place, value), at
	}
}

// tallyOf returns a page's, which begins at an address if it is new.
func (x Extents) tallyOf(kind, page uint32, at LSN) *Tally {
	file := File{Database: kind, Number: page / StatusPages}
	extent := x[file]
	if extent.Tallies == nil {
		extent.Tallies = map[uint32]*Tally{}
		x[file] = extent
	}
	t := extent.Tallies[page%StatusPages]
	if t == nil {
		t = &Tally{First: at}
		extent.Tallies[page%StatusPages] = t
	}
	return t
}
