package wal

import (
	"errors"
	"io/fs"
	"math"
)

// GoesBeyond reports whether a stopped server had synced a record after the boundary end, at which a walk of its files has stopped.
// That is then a hole, and not the end of its WAL. The server is known to have synced as far as flushed, which may be within a record.
// A hole with nothing after it may leave no such evidence.
func (f Files) GoesBeyond(end, flushed LSN) (bool, error) {
	head, err := f.Read(end, end+longPageHeader+lengthField)
	if err != nil {
		return false, err
	}
	// A server that dies may have synced only the head of its last record.
	reach := max(f.Size.Reach(head, end), end+1)
	if flushed > end+longPageHeader {
		if written, err := f.HasPage(flushed - 1); err != nil || !written || flushed >= reach {
			return err == nil, err
		}
	}
	// A power cut can leave gaps in the last segment. But a server syncs each segment before it writes the next.
	segments, err := f.segments()
	for _, segment := range segments {
		if segment <= f.Size.Floor(reach-1) {
			continue
		}
		if found, err := f.hasRecord(segment); found || err != nil {
			return found, err
		}
	}
	if errors.Is(err, fs.ErrNotExist) {
		err = nil // data that is gone shows when its server starts
	}
	return false, err
}

// hasRecord reports whether a whole record follows a segment's header, or the rest of an earlier record.
// The pages alone prove nothing, since a restart leaves those of an unfinished record in place.
func (f Files) hasRecord(segment LSN) (bool, error) {
	first, err := f.firstBoundary(segment)
	if err == nil {
		_, err = f.Records(first, math.MaxUint64, PageSize)
	}
	if errors.Is(err, ErrInvalid) {
		return false, nil
	}
	return err == nil, err
}
