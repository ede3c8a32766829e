package postgres

import (
	"cmp"
	"context"

	"cellmend/internal/postgres/archive"
	"cellmend/internal/postgres/wal"
	"cellmend/internal/sched"
)

// Every replica keeps the WAL that the archive lacks, and only a running primary can archive it. If that WAL filled the disks,
// the shard would stay down even once the archive worked again. So a primary stops completing commits while it and a write quorum still have room.

const (
	// usualArrears is how many segments a working archive may lack.
	usualArrears = 4
	// The room that is kept is half of what the archive lacks, within these bounds.
	leastRoom, mostRoom = 128 << 20, 8 << 30

	commitsHeld = "commits wait, since the WAL that the archive lacks is about to fill the primary's disk or its followers': mend the archive, give it up, or make room"
)

// outOfRoom says whether a disk with so many bytes free is too full for the archive to fall further behind.
func outOfRoom(m archive.Mark, size wal.SegmentSize, commit wal.LSN, free uint64) bool {
	lacking := uint64(commit - min(commit, m.Segment))
	return m.Kept() && lacking > usualArrears*uint64(size) && free < min(max(lacking/2, leastRoom), mostRoom)
}

// noteRoom takes a measure of the disk. WAL goes to the log, and to pg_wal as the server is fed. The caller holds mu.
func (e *Engine) noteRoom(free uint64) {
	fed := min(cmp.Or(e.server.flushed, e.end), e.end)
	e.roomUntil = (e.end + fed + wal.LSN(free)) / 2
}

// RoomUntil implements guard.RoomKeeper.
func (e *Engine) RoomUntil() (until uint64) {
	e.get(func() { until = uint64(e.roomUntil) })
	return until
}

// QuorumHasRoom implements guard.RoomKeeper. With too few followers no commit returns anyway, and the last figure stays.
func (e *Engine) QuorumHasRoom(until uint64) {
	e.get(func() { e.quorumRoom = cmp.Or(wal.LSN(until), e.quorumRoom) })
}

// leastOfQuorum lowers a primary's free space to what its write quorum will have left, once that has all of the log. The caller holds mu.
func (e *Engine) leastOfQuorum(free uint64) uint64 {
	if left := uint64(e.quorumRoom - min(e.quorumRoom, e.end)); e.quorumRoom != 0 && left < free/2 {
		return 2 * left
	}
	return free
}

// keepRoom holds a primary's commits for as long as it is out of room. Reads go on, and so does ALTER SYSTEM.
func (e *Engine) keepRoom(ctx context.Context) {
	defer e.get(func() { e.commitsHeld, e.quorumRoom = false, 0 })
	session := e.home.NewSession()
	defer session.Close()
	for held := false; sched.Rest(ctx, probeEvery); {
		free, unknown := e.opts.FreeSpace(e.home.Name())
		var short bool
		e.get(func() {
			short = unknown == nil && outOfRoom(e.archive.Mark(), e.ledger.SegmentSize, e.commit, e.leastOfQuorum(free))
		})
		if short == held {
			continue
		}
		if held = short; held {
			e.opts.Log.Error(commitsHeld)
		} else if _, err := session.Row(ctx, "checkpoint"); err != nil && ctx.Err() == nil { // only that removes archived files from pg_wal
			e.opts.Log.Warn("the checkpoint after the archive caught up failed", "error", err)
		}
		e.get(func() { e.commitsHeld = held })
		_ = e.opts.Sched.Enter(func() { e.Commit(0) }) // it fails only if the guard has stopped
	}
}
