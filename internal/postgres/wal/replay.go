package wal

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math"
)

// The layout of pg_control.h and rmgrlist.h.
const (
	shutdownCheckpointInfo, onlineCheckpointInfo, checkpointRedoInfo = 0x00, 0x10, 0xE0
	standbyManager                                                   = 8
)

// longestHead is more than the headers of any record.
const longestHead = 1 << 10

// Checkpoint is what a checkpoint's record says.
type Checkpoint struct {
	// Redo is where replay from it begins.
	Redo     LSN
	Timeline uint32
	// NextTransaction is the first ID that had not been given out, without its epoch.
	NextTransaction uint32
	// Every transaction from OldestTransaction up to OldestRunning had ended. A shutdown's checkpoint has 0 for the second.
	OldestTransaction, OldestRunning uint32
	// KeepsTimes says that its server had track_commit_timestamp.
	KeepsTimes bool
}

func (r *record) is(manager, info byte) bool {
	return r.header[recordManagerAt] == manager && r.header[recordInfoAt]&0xF0 == info
}

func (r *record) isCheckpoint() bool {
	return r.is(xlogManager, shutdownCheckpointInfo) || r.is(xlogManager, onlineCheckpointInfo)
}

// head returns the start of a whole record's body: all its headers, or the first fields of one that has no blocks.
// It is a copy only if a page's header comes within it.
func (r *record) head(c cursor) fields {
	length := min(r.length(), longestHead)
	if length <= min(len(c.data), int(-c.at%PageSize)) {
		return c.data[recordHeader:length:length]
	}
	return c.gather(nil, length)[recordHeader:]
}

// skipHeaders passes those of a record that has no blocks, and reports whether it understood them.
func (f *fields) skipHeaders() bool {
	_, understood := f.mainLength()
	return understood
}

// mainLength is skipHeaders, and also returns the length of the data that they announce.
func (f *fields) mainLength() (length int, understood bool) {
	for {
		switch f.take(1)[0] {
		case shortDataID:
			return int(f.take(1)[0]), true
		case longDataID:
			return int(f.number()), true
		case originID:
			f.take(2)
		case topTransactionID:
			f.take(4)
		default:
			return 0, false
		}
	}
}

func parseCheckpoint(body fields) (c Checkpoint) {
	body.skipHeaders()
	c.Redo, c.Timeline = LSN(binary.LittleEndian.Uint64(body.take(8))), body.number()
	body.take(12)
	c.NextTransaction = body.number()
	body.take(16)
	c.OldestTransaction = body.number()
	body.take(24)
	c.KeepsTimes = body.number() != 0
	body.take(4)
	c.OldestRunning = body.number()
	return c
}

// Checkpoint reads the checkpoint whose record begins at an address, or returns ErrInvalid if none does.
func (f Files) Checkpoint(at, until LSN) (Checkpoint, error) {
	if at >= until {
		return Checkpoint{}, fmt.Errorf("%w at %s: the log ends at %s", ErrInvalid, at, until)
	}
	data, err := f.Records(at, until, PageSize)
	if err != nil {
		return Checkpoint{}, err
	}
	r, _ := f.Size.record(data, at) // Records has checked it
	if !r.isCheckpoint() {
		return Checkpoint{}, fmt.Errorf("%w at %s: it is no checkpoint", ErrInvalid, at)
	}
	return parseCheckpoint(r.head(cursor{size: f.Size, data: data, at: at})), nil
}

// ChangesAfter reports whether the files of any timeline in dir go on from the boundary at with a record that may change
// the data. Checkpoints and the notes for standbys don't, and a server's control file may stop short of them.
func (s SegmentSize) ChangesAfter(dir string, at LSN) (bool, error) {
	timelines, err := s.timelinesAt(dir, at)
	for _, timeline := range timelines {
		for files, from := (Files{Dir: dir, Size: s, Timeline: timeline}), at; ; {
			// A file that has been recycled may have a sound old record at this very offset, which only its page's header gives away.
			if written, err := files.HasPage(from); err != nil {
				return false, err
			} else if !written {
				break
			}
			data, err := files.Records(from, math.MaxUint64, PageSize)
			if errors.Is(err, ErrInvalid) {
				break
			}
			if err != nil {
				return false, err
			}
			r, _ := s.record(data, from) // Records has checked it
			if !r.isCheckpoint() && !r.is(xlogManager, checkpointRedoInfo) && r.header[recordManagerAt] != standbyManager {
				return true, nil
			}
			from = r.end
		}
	}
	return false, err
}
