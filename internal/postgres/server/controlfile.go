package server

import (
	"encoding/binary"
	"errors"
	"hash/crc32"
	"os"
	"path/filepath"
	"time"

	"cellmend/internal/postgres/wal"
)

// The positions in ControlFileData, which are the same from version 15 to 18 but for the checksum's.
const (
	controlTimeAt, controlCheckpointTimeAt                           = 24, 104
	controlStateAt, controlReachedAt, controlTimelineAt              = 16, 136, 144
	controlSumAt, laterControlSumAt, laterControlSince, controlBytes = 288, 292, 18, 512

	shutDownInRecovery = 2
)

// SetReached stores how far a stopped server must replay before its data is consistent.
func (d *Dir) SetReached(data string, at wal.LSN, timeline uint32) error {
	return d.editControl(data, func(control []byte) { putReached(control, at, timeline) })
}

// MarkStoppedAt gives the data of a server that crashed the control file of a standby that was shut down with its WAL unreplayed.
// A server that starts on that still replays from the last checkpoint, but syncs nothing first.
func (d *Dir) MarkStoppedAt(data string, end wal.LSN, timeline uint32) error {
	return d.editControl(data, func(control []byte) {
		putReached(control, end, timeline)
		binary.LittleEndian.PutUint32(control[controlStateAt:], shutDownInRecovery)
	})
}

// checkpointTime returns a time before which the server had synced no WAL beyond the checkpoint in its control file.
// That is when the checkpoint began, unless another machine has made it, whose clock may be ahead.
func (d *Dir) checkpointTime(data string) (time.Time, error) {
	control, err := d.ReadFile(filepath.Join(data, controlFile))
	if len(control) < controlBytes {
		return time.Time{}, err
	}
	return time.Unix(int64(min(binary.LittleEndian.Uint64(control[controlTimeAt:]), binary.LittleEndian.Uint64(control[controlCheckpointTimeAt:]))), 0), nil
}

func putReached(control []byte, at wal.LSN, timeline uint32) {
	binary.LittleEndian.PutUint64(control[controlReachedAt:], uint64(at))
	binary.LittleEndian.PutUint32(control[controlTimelineAt:], timeline)
}

// editControl durably changes the control file as the server does: in place, with one write within a sector.
func (d *Dir) editControl(data string, edit func(control []byte)) error {
	version, sumAt := d.Version(data), controlSumAt
	if err := CheckVersion(version); err != nil {
		return err
	}
	if version >= laterControlSince {
		sumAt = laterControlSumAt
	}
	file, err := d.OpenFile(filepath.Join(data, controlFile), os.O_RDWR, 0)
	if err != nil {
		return err
	}
	defer file.Close()
	control := make([]byte, controlBytes)
	if _, err := file.ReadAt(control, 0); err != nil {
		return err
	}
	sum := func() uint32 { return crc32.Checksum(control[:sumAt], crc32.MakeTable(crc32.Castagnoli)) }
	if binary.LittleEndian.Uint32(control[sumAt:]) != sum() {
		return errors.New("the control file is damaged, or has an unknown format")
	}
	edit(control)
	binary.LittleEndian.PutUint32(control[sumAt:], sum())
	if _, err := file.WriteAt(control, 0); err != nil {
		return err
	}
	return file.Sync()
}
