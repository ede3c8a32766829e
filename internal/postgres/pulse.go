package postgres

import (
	"context"
	"errors"
	"syscall"
	"time"

	"cellmend/api"
	"cellmend/internal/disk"
)

const (
	// No commit waits for an idle follower's disk, so that is synced half as often.
	pulseEvery, followerPulseEvery = 500 * time.Millisecond, time.Second
	pulseFile                      = "pulse"
	// leastFree is room for a segment in the log and another in pg_wal, at their usual size.
	leastFree = 32 << 20
)

// keepPulse tries the disk, which the server won't report on: on a stalled one it
// only writes no WAL, and on a full one it stays up and fails its clients' writes.
func (h housekeeper) keepPulse(ctx context.Context) {
	e := h.e
	var synced time.Time
	var err error
	for rounds := e.home.Lull.Rounds(0); rounds.Beat(ctx, pulseEvery); {
		var leading bool
		if e.get(func() { leading = e.leading }); leading || err != nil || time.Since(synced) > followerPulseEvery-pulseEvery/2 {
			synced = time.Now()
			stopped := e.pulse.Take(func() error {
				return e.opts.Sched.Enter(func() { err = disk.SyncByte(e.opts.Disk, e.home.Path(pulseFile)) })
			})
			if stopped != nil {
				return
			}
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
			now = e.disk
		})
		if now != was {
			e.announce(func() {})
		}
	}
}
