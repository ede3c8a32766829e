package wal

import (
	"encoding/binary"
	"iter"
)

// The layout of xlogrecord.h, xact.h and sinval.h.
const (
	shortDataID, longDataID, originID, topTransactionID = 255, 254, 253, 252

	hasMoreInfo                                                 = 0x80
	hasDatabase, hasSubtransactions, hasFiles, hasInvalidations = 1 << 0, 1 << 1, 1 << 2, 1 << 3
	hasStatistics                                               = 1 << 8

	invalidationBytes = 16
	snapshotMessage   = -5
	// sharedComments is pg_shdescription, which has the comments on roles.
	sharedComments = 2396
	// roleSettings is pg_db_role_setting.
	roleSettings = 2964
	// Most commits are shorter than any with an invalidation.
	shortestInvalidating = recordHeader + 2 + 8 + 4 + 8 + 4 + invalidationBytes
)

// LastRoleChange returns the end of the last commit that may change who can log in, or 0, among whole records that begin at
// the boundary at. Such a commit tells sessions to forget what they know of a catalog that all databases share, as the roles,
// their members, settings and comments, and the databases are. version gives the server's major version, and is seldom called.
func (s SegmentSize) LastRoleChange(records []byte, at LSN, version func() int) (changed LSN) {
	for commit := range s.RoleChanges(records, at, version) {
		changed = commit.End
	}
	return changed
}

// RoleChanges gives all those commits. That of a prepared transaction has no ID.
func (s SegmentSize) RoleChanges(records []byte, at LSN, version func() int) iter.Seq[Commit] {
	return func(yield func(Commit) bool) {
		for r, c := range s.detailedCommits(records, at) {
			if r.length() >= shortestInvalidating && invalidates(c.gather(nil, r.length())[recordHeader:], version, decidesLogins) &&
				!yield(Commit{ID: r.transaction(), End: r.end}) {
				return
			}
		}
	}
}

// AwaitsReplay reports whether whole records that begin at the boundary at have a commit with remote_apply.
func (s SegmentSize) AwaitsReplay(records []byte, at LSN) bool {
	const wantsReply = 1 << 29
	for r, c := range s.detailedCommits(records, at) {
		if body := r.head(c); !body.skipHeaders() || binary.LittleEndian.Uint32(body.take(12)[8:])&wantsReply != 0 {
			return true
		}
	}
	return false
}

// detailedCommits gives the commit records that hold more than their time.
func (s SegmentSize) detailedCommits(records []byte, at LSN) iter.Seq2[record, cursor] {
	return func(yield func(record, cursor) bool) {
		for end := at; ; {
			r, err := s.outline(records[end-at:], end)
			if err != nil {
				return
			}
			c, info := cursor{size: s, data: records[end-at:], at: end}, r.header[recordInfoAt]
			end = r.end
			commits := r.commits() || r.header[recordManagerAt] == xactManager && info&xactOperation == commitPreparedInfo
			if commits && info&hasMoreInfo != 0 && !yield(r, c) {
				return
			}
		}
	}
}

// ChangesRole reports whether whole records that begin at the boundary at have a commit that may have made, altered, renamed or dropped a role.
// Such a commit has sessions forget the role by the hash of its name, which is what the server's hashname gives.
func (s SegmentSize) ChangesRole(records []byte, at LSN, version func() int, nameHash uint32) bool {
	for r, c := range s.detailedCommits(records, at) {
		if r.length() >= shortestInvalidating && invalidates(c.gather(nil, r.length())[recordHeader:], version,
			func(m invalidation) bool { return m.database == 0 && m.kind >= 0 && m.key == nameHash }) {
			return true
		}
	}
	return false
}

// decidesLogins is true of every cached shared catalog, and of the two others that a login reads.
func decidesLogins(m invalidation) bool {
	return m.database == 0 && (m.kind >= 0 || m.kind == snapshotMessage && (m.key == sharedComments || m.key == roleSettings))
}

// invalidation tells sessions to forget something. A kind from 0 up is a cache, and its key is a hash. A shared catalog's database is 0.
type invalidation struct {
	kind          int8
	database, key uint32
}

// invalidates reports whether the body of a commit record has a message that matches. It also says yes to one that it does not understand.
func invalidates(body fields, version func() int, matches func(invalidation) bool) bool {
	if !body.skipHeaders() {
		return true
	}
	body.take(8) // the time
	has := body.number()
	if has&hasInvalidations == 0 {
		return false
	}
	if has&hasDatabase != 0 {
		body.take(8)
	}
	if has&hasSubtransactions != 0 {
		body.skipList(4)
	}
	if has&hasFiles != 0 {
		body.skipList(12)
	}
	if has&hasStatistics != 0 && version() >= 18 {
		body.skipList(16)
	} else if has&hasStatistics != 0 {
		body.skipList(12)
	}
	for range body.number() {
		if matches(invalidation{int8(body.take(4)[0]), body.number(), body.number()}) {
			return true
		}
		body.take(invalidationBytes - 12)
	}
	return body == nil
}

// fields is what is left of a record. It is nil once more has been taken than there was, and then gives zeros.
type fields []byte

func (f *fields) take(n int) []byte {
	if len(*f) < n {
		*f = nil
		return make([]byte, n)
	}
	head := (*f)[:n]
	*f = (*f)[n:]
	return head
}

func (f *fields) number() uint32 { return binary.LittleEndian.Uint32(f.take(4)) }

// skipList passes a count, and that many items.
func (f *fields) skipList(itemBytes int) {
	size := int(f.number()) * itemBytes
	f.take(min(size, len(*f)+1))
}
