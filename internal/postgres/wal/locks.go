package wal

import "maps"

// The layout of standbydefs.h and pg_control.h.
const lockInfo, endOfRecoveryInfo = 0x00, 0x90

// Locks follows the transactions for which replay holds exclusive locks. One that dies with its primary logs no abort.
// Replay frees its locks only once every older transaction has ended, and a prepared one may never do that.
type Locks struct {
	// Stuck is 0, or the end of a checkpoint's record at which replay still holds such a lock. A replay that begins there never takes it.
	Stuck LSN
	// dead says of each transaction with a lock whether it was last heard of before a server took over, as one last did at tookOver.
	dead     map[uint32]bool
	tookOver LSN
}

func (l *Locks) note(r *record, c cursor) {
	switch {
	case r.is(standbyManager, lockInfo):
		if l.dead == nil {
			l.dead = map[uint32]bool{}
		}
		body := r.data(c)
		for range min(int(body.number()), len(body)) {
			l.dead[body.number()] = false
			body.take(8) // the database and the relation
		}
	case len(l.dead) == 0:
		l.Stuck = 0
	case r.header[recordManagerAt] == xactManager:
		r.ending(c).transactions(func(id uint32) { delete(l.dead, id) })
	case r.is(standbyManager, runningInfo):
		l.noteRunning(r.data(c))
	case r.is(xlogManager, endOfRecoveryInfo), r.is(xlogManager, shutdownCheckpointInfo):
		l.tookOver = c.at
		for id := range l.dead {
			l.dead[id] = true
		}
	case r.is(xlogManager, onlineCheckpointInfo) && l.Stuck == 0 && parseCheckpoint(r.head(c)).Redo > l.tookOver:
		for _, dead := range l.dead {
			if dead {
				l.Stuck = r.end
			}
		}
	}
}

func (l *Locks) noteRunning(body fields) {
	body.take(16) // two counts, whether the list is whole, and the next ID
	oldest := body.number()
	maps.DeleteFunc(l.dead, func(id uint32, _ bool) bool { return int32(id-oldest) < 0 })
	for body.take(4); len(body) >= 4; {
		if id := body.number(); l.dead[id] {
			l.dead[id] = false
		}
	}
}
