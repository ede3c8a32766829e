package sessionstate

import (
	"crypto/rand"
	"encoding/binary"
	"strconv"
)

// Stamp stands for one state of all of a primary's catalogs. Sessions of one login that got the same stamp have the same [Marks],
// so only the first need read them. A stamp is taken once the login's answer has passed the commit gate, so the log has shown
// every commit that the login could see. journal/gateway-links.md has the argument.
type Stamp struct {
	// id is drawn anew at each commit that changes any catalog.
	id [16]byte
	// newest is at least the ID of each such transaction. One is in the log before it shows, so marks that were read meanwhile lack it.
	newest uint32
}

// horizonQuery gives the oldest transaction that is still running.
const horizonQuery = "select 'horizon', '', pg_catalog.pg_snapshot_xmin(pg_catalog.pg_current_snapshot())::pg_catalog.text, ''"

// Restamp is told that a catalog may have changed, before that is acknowledged, and of the newest transaction in the log.
func (l *CodeLog) Restamp(newest uint32) {
	l.mu.Lock()
	defer l.mu.Unlock()
	_, _ = rand.Read(l.stamp.id[:]) // it never fails
	l.stamp.newest = newest
}

// Stamp returns the present one, encoded for ReadStamp.
func (l *CodeLog) Stamp() []byte {
	l.mu.Lock()
	defer l.mu.Unlock()
	return append(binary.BigEndian.AppendUint32(nil, l.stamp.newest), l.stamp.id[:]...)
}

// ReadStamp returns the zero Stamp, under which nothing is shared, for anything that is none.
func ReadStamp(encoded []byte) (s Stamp) {
	if len(encoded) == 4+len(s.id) {
		s.newest = binary.BigEndian.Uint32(encoded)
		copy(s.id[:], encoded[4:])
	}
	return s
}

// SharedMarks returns what a survey from Mark has read, and whether that holds for every session with the stamp of its login.
func (s *Survey) SharedMarks(stamp Stamp) (_ Marks, shared bool) {
	horizon, err := strconv.ParseUint(s.horizon, 10, 64)
	shown := stamp.newest == 0 || int32(uint32(horizon)-stamp.newest) > 0
	return s.state.marks, err == nil && shown && s.stays == nil && stamp != Stamp{}
}
