package wal

import (
	"encoding/binary"
	"errors"
	"fmt"
)

// pageRemainderAt is where a page's header says how much is left of a record that began before the page.
const pageRemainderAt = 16

// ErrNoBoundary means that a sound log has no record that ends at some address.
var ErrNoBoundary = errors.New("no record ends there")

// Begins reports whether data, which is at an address, begins with a whole record.
func (s SegmentSize) Begins(data []byte, at LSN) bool {
	_, err := s.record(data, at)
	return err == nil
}

// CheckBoundary reads up to an address that someone else has named, from a boundary that the log itself shows, or else from
// first, where its records begin. It returns ErrNoBoundary if a record spans that address, and ErrInvalid if the log is at fault.
func (l *Log) CheckBoundary(first, at LSN) error {
	from, err := l.boundaryBefore(first, at)
	for err == nil && from < at {
		var records []byte
		if records, err = l.Records(from, l.End(), int(min(at-from, walkWindow))); err == nil {
			from += LSN(len(records))
		}
	}
	if err == nil && from != at {
		return ErrNoBoundary
	}
	return err
}

// boundaryBefore returns the first boundary of the latest segment that has one at or before an address.
func (l *Log) boundaryBefore(first, at LSN) (LSN, error) {
	for segment := l.Size.Floor(at); segment >= l.Start(); segment -= LSN(l.Size) {
		if segment <= first {
			return first, nil
		}
		if boundary, err := l.firstBoundary(segment); err != nil || boundary <= at {
			return boundary, err
		}
	}
	return 0, ErrNoBoundary // the record that spans it began in a segment that was trimmed
}

// firstBoundary returns the first that is not before a segment, as the header of that gives it.
func (f Files) firstBoundary(segment LSN) (LSN, error) {
	header, err := f.Read(segment, segment+longPageHeader)
	if err != nil {
		return 0, err
	}
	if len(header) < longPageHeader || LSN(binary.LittleEndian.Uint64(header[pageAddressAt:])) != segment {
		return 0, fmt.Errorf("%w at %s: the segment has no header", ErrInvalid, segment)
	}
	return (f.Size.past(segment, int(binary.LittleEndian.Uint32(header[pageRemainderAt:]))) + 7) &^ 7, nil
}

// Continues reports whether whole records were written right after the log's last one, and not after another that ends at the same address.
// It looks only until it has said yes once since the log was opened or truncated.
func (l *Log) Continues(records []byte) (bool, error) {
	if l.joined.Load() {
		return true, nil
	}
	r, err := l.Size.record(records, l.End())
	if err != nil || r.previous() < l.Start() {
		return true, nil //nolint:nilerr // there is nothing to compare
	}
	if err = l.endsAt(r.previous(), l.End()); errors.Is(err, ErrInvalid) {
		return false, nil
	}
	l.joined.Store(err == nil)
	return err == nil, err
}
