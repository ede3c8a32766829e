package postgres

import (
	"context"
	"errors"
	"io/fs"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"cellmend/api"
	"cellmend/internal/sched"
)

const (
	pulseEvery   = 500 * time.Millisecond
	pulseOverdue = 250 * time.Millisecond
	pulseFile    = "pulse"
	// leastFree is room for a segment in the log and another in pg_wal, at their usual size.
	leastFree = 32 << 20
)

// FreeSpace returns how many bytes an ordinary user may still write under dir.
func FreeSpace(dir string) (uint64, error) {
	var stats unix.Statfs_t
	err := unix.Statfs(dir, &stats)
	return stats.Bavail * uint64(stats.Bsize), err
}

// keepPulse tries the disk, which the server won't report on: on a stalled one it
// only writes no WAL, and on a full one it stays up and fails its clients' writes.
func (e *Engine) keepPulse(ctx context.Context) {
	for sched.Rest(ctx, pulseEvery) {
		e.get(func() { e.pulseSince = time.Now() })
		var err error
		if e.opts.Sched.Enter(func() { err = e.pulse() }) != nil {
			return
		}
		free, unknown := e.opts.FreeSpace(e.home.Name())
		full := errors.Is(e.checkSync(err), syscall.ENOSPC) || unknown == nil && free < leastFree
		e.announce(func() {
			if unknown == nil {
				e.noteRoom(free)
			}
			switch e.pulseSince = (time.Time{}); {
			case e.disk == api.Disk_DISK_DAMAGED:
			case full:
				e.disk = api.Disk_DISK_FULL
			default:
				e.disk = api.Disk_DISK_OK
			}
		})
	}
}

// diskStalled reports whether a pulse is overdue.
func (e *Engine) diskStalled() (stalled bool) {
	e.get(func() { stalled = !e.pulseSince.IsZero() && time.Since(e.pulseSince) > pulseOverdue })
	return stalled
}

// pulse syncs a byte. It needs the turn.
func (e *Engine) pulse() error {
	file, err := e.opts.Disk.Open(e.home.Path(pulseFile))
	if errors.Is(err, fs.ErrNotExist) {
		file, err = e.opts.Disk.Create(e.home.Path(pulseFile))
	}
	if err != nil {
		return err
	}
	_, err = file.WriteAt([]byte{formatVersion}, 0)
	return errors.Join(err, file.Sync(), file.Close())
}
