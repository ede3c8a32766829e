package postgres

import (
	"context"
	"errors"
	"syscall"
	"time"

	"cellmend/api"
	"cellmend/internal/disk"
	"cellmend/internal/postgres/room"
	"cellmend/internal/postgres/server"
)

const (
	// A follower's appends time its disk whenever a commit depends on it, so one with ample room takes its pulse half as often.
	pulseEvery, followerPulseEvery = 500 * time.Millisecond, time.Second
	pulseFile                      = disk.PulseFile
	// leastFree is room for a segment in the log and another in pg_wal, at their usual size.
	leastFree = 32 << 20
)

// keepPulse tries the disk, which the server won't report on: on a stalled one it
// only writes no WAL, and on a full one it stays up and fails its clients' writes.
func (h housekeeper) keepPulse(ctx context.Context) {
	e := h.e
	for rounds, pace := e.home.Lull.Rounds(server.PulseLoop, 0), pulseEvery; rounds.Beat(ctx, pace); {
		var err error
		stopped := e.pulse.Take(func() error {
			return e.opts.Sched.Enter(func() { err = disk.SyncByte(e.opts.Disk, e.home.Path(pulseFile)) })
		})
		if stopped != nil {
			return
		}
		free, unknown := e.opts.FreeSpace(e.home.Name())
		full := errors.Is(e.checkSync(err), syscall.ENOSPC) || unknown == nil && free < leastFree
		var was, now api.Disk
		e.get(func() {
			if was = e.disk; unknown == nil {
				h.noteRoom(free)
			}
			switch {
			case e.disk == api.Disk_DISK_DAMAGED:
			case full:
				e.disk = api.Disk_DISK_FULL
			default:
				e.disk = api.Disk_DISK_OK
			}
			if now, pace = e.disk, pulseEvery; !e.leading && free > room.Ample {
				pace = followerPulseEvery
			}
		})
		if now != was {
			e.announce(func() {})
		}
	}
}
