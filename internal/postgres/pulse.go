package postgres

import (
	"context"
	"errors"
	"io/fs"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"cellmend/api"
	"cellmend/internal/disk"
)

const (
	pulseEvery = 500 * time.Millisecond
	pulseFile  = "pulse"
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
func (h housekeeper) keepPulse(ctx context.Context) {
	e := h.e
	pulse := &pulseWriter{on: e.opts.Disk, path: e.home.Path(pulseFile)}
	defer func() { _ = e.opts.Sched.Enter(pulse.close) }() // a replica that has stopped closes all its files
	for rounds := e.home.Lull.Rounds(0); rounds.Beat(ctx, pulseEvery); {
		var err error
		stopped := e.pulse.Take(func() error {
			return e.opts.Sched.Enter(func() { err = pulse.sync() })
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
			now = e.disk
		})
		if now != was {
			e.announce(func() {})
		}
	}
}

// pulseWriter keeps the pulse's file open between writes. Its methods need the turn.
type pulseWriter struct {
	on   disk.FS
	path string
	file disk.File
}

func (p *pulseWriter) sync() error {
	if p.file == nil {
		file, err := p.on.Open(p.path)
		if errors.Is(err, fs.ErrNotExist) {
			file, err = p.on.Create(p.path)
		}
		if err != nil {
			return err
		}
		p.file = file
	}
	_, err := p.file.WriteAt([]byte{formatVersion}, 0)
	if err = errors.Join(err, p.file.Sync()); err != nil {
		p.close()
	}
	return err
}

func (p *pulseWriter) close() {
	if file := p.file; file != nil {
		p.file = nil
		_ = file.Close() // it holds no data
	}
}
