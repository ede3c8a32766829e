package wal

import (
	"bytes"
	"slices"
)

// maxCommits bounds a Commits. Half of it is more than a server can have waiting for their standby.
const maxCommits = 1 << 15

// ownPrefix is that of the logical messages that the guard writes, with the zero that ends it.
const ownPrefix = "cellmend\x00"

// originManager's records move a replication origin, which shows at once and belongs to no transaction.
const originManager = 19

// Commit is the record that commits a transaction which may have changed something, or that prepares one, or moves an origin.
type Commit struct {
	// ID is the transaction's. It is zero if that is not known.
	ID uint32
	// Applied says that it moves an origin, as a subscription's does. Its worker would make it again if it were lost.
	Applied bool
	End     LSN
}

// Commits are in the order of the log. No element is ever changed, so a copy may be read while the original grows.
type Commits []Commit

// With adds later commits. If that makes too many, one with no ID stands for the older half.
func (c Commits) With(later ...Commit) Commits {
	if c = append(c, later...); len(c) > maxCommits {
		c = slices.Clone(c[len(c)-maxCommits/2:])
		c[0] = Commit{End: c[0].End}
	}
	return c
}

// After drops those that end at or before a position.
func (c Commits) After(at LSN) Commits {
	for len(c) > 0 && c[0].End <= at {
		c = c[1:]
	}
	return c
}

// LastShown returns the end of the last commit that other sessions may see, or 0. A server shows
// a commit once its transaction no longer runs. The running IDs are sorted, and none is zero.
func (c Commits) LastShown(running []uint32, skipApplied bool) LSN {
	for _, commit := range slices.Backward(c) {
		if _, hidden := slices.BinarySearch(running, commit.ID); !hidden && (!skipApplied || !commit.Applied) {
			return commit.End
		}
	}
	return 0
}

// changes picks out the commits whose loss a client could notice. It leaves out, where it can tell, those of transactions that
// wrote only to temporary or unlogged tables, for which the server never waits, and the guard's own messages. Its zero value is ready.
type changes struct {
	// newest is the highest ID in a record that changed something, once any is set.
	newest uint32
	any    bool
}

// commit takes the next record, and reports whether it is such a commit.
func (ch *changes) commit(r *record, c cursor) (Commit, bool) {
	id := r.transaction()
	later := !ch.any || int32(id-ch.newest) > 0 // IDs wrap around
	switch manager, operation := r.header[recordManagerAt], r.header[recordInfoAt]&xactOperation; {
	case r.commits():
		// A subtransaction's ID is above its parent's, so its changes count too.
		applied := r.movesOrigin(c)
		return Commit{ID: id, Applied: applied, End: r.end}, !later || applied
	case manager == originManager:
		return Commit{End: r.end}, true
	case manager == xactManager && (operation == commitPreparedInfo || operation == abortPreparedInfo):
		return Commit{End: r.end}, true // its header has no ID
	case manager == xactManager && operation == prepareInfo:
		return Commit{End: r.end}, true // its transaction still runs, so nothing tells whether its backend waits
	case id != 0 && later && (manager != messageManager || !r.isOwnMessage(c)):
		ch.newest, ch.any = id, true
	}
	return Commit{}, false
}

// movesOrigin reports whether a commit record names a replication origin. It relies on such a record's having no blocks.
func (r *record) movesOrigin(c cursor) bool {
	body := r.head(c)
	return body.take(1)[0] == originID
}

func (r *record) isOwnMessage(c cursor) bool {
	const prefixAt = 24 // in xl_logical_message
	body := r.head(c)
	body.skipHeaders()
	body.take(prefixAt)
	return bytes.HasPrefix(body, []byte(ownPrefix))
}
