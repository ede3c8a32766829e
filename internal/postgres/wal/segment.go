package wal

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"fmt"
	"slices"
)

// The rest of a page's header, as in xlog_internal.h.
const (
	pageFlagsAt, pageTimelineAt                          = 2, 4
	continuesFlag, longFlag, overwritesFlag, unusedFlags = 1, 2, 8, 0xFFF0
)

// Segment is the content of a WAL file that begins at Start, and whose pages were written on the timelines from Oldest to Newest.
type Segment struct {
	Content        []byte
	Start          LSN
	Oldest, Newest uint32
}

// CheckSegment returns ErrInvalid if a recovery would stop within the segment, at first or later. The log supplies the rest
// of the records that cross the segment's ends. If it has trimmed the beginning of one, that record goes unchecked.
func (l *Log) CheckSegment(s Segment, first LSN) error {
	end := s.Start + LSN(l.Size)
	if len(s.Content) != int(l.Size) {
		return fmt.Errorf("%w: the segment at %s is cut short", ErrInvalid, s.Start)
	}
	// Every segment's header names the same server version and cluster.
	model, err := l.Read(l.Size.Floor(l.End()-1), l.Size.Floor(l.End()-1)+longPageHeader)
	if err != nil {
		return err
	}
	if len(model) < longPageHeader || !bytes.Equal(model[shortPageHeader:], s.Content[shortPageHeader:longPageHeader]) {
		return fmt.Errorf("%w: the segment at %s has a wrong header", ErrInvalid, s.Start)
	}
	at, err := l.firstToCheck(s, first)
	if err != nil {
		return err
	}
	data, err := l.spliced(s, at, end)
	for err == nil && at < end {
		if reach := (l.Size.Reach(data, at) + 7) &^ 7; reach > end {
			if data, err = l.spliced(s, at, min(reach, l.End())); err != nil {
				return err
			}
		}
		r, unsound := l.Size.record(data, at)
		if unsound != nil && at+recordHeader > end { // a switch that crosses the end owns the next segment too
			if data, err = l.spliced(s, at, min(end+LSN(l.Size), l.End())); err != nil {
				return err
			}
			r, unsound = l.Size.record(data, at)
		}
		if unsound != nil || !s.headersFit(l.Size, at, r.length(), model) {
			return fmt.Errorf("%w at %s", ErrInvalid, at)
		}
		data, at = data[r.end-at:], r.end
	}
	return err
}

// firstToCheck returns the beginning of the earliest record that has bytes in the segment, and that can be checked.
func (l *Log) firstToCheck(s Segment, first LSN) (LSN, error) {
	remainder := int(binary.LittleEndian.Uint32(s.Content[pageRemainderAt:]))
	if first >= s.Start || remainder == 0 {
		return max(first, s.Start), nil
	}
	next := (l.Size.past(s.Start, min(remainder, maxRecord)) + 7) &^ 7
	data, err := l.spliced(s, next, l.Size.past(next, recordHeader))
	var r record
	c, header := cursor{size: l.Size, data: data, at: next}, r.header[:0]
	if err == nil && c.take(recordHeader, func(piece []byte) { header = append(header, piece...) }) == nil && r.previous() < s.Start {
		if r.previous() < l.Start() {
			return next, nil
		}
		return r.previous(), nil
	}
	// No record follows if the remainder is that of a switch, which is the last of the segment before.
	for at := s.Start - 8; err == nil && at > s.Start-recordHeader && at >= l.Start(); at -= 8 {
		if data, err = l.spliced(s, at, s.Start+LSN(l.Size)); l.Size.Begins(data, at) {
			return at, nil
		}
	}
	return 0, cmp.Or(err, fmt.Errorf("%w at %s", ErrInvalid, next))
}

// spliced reads the log, with the segment's content in place of the log's own. The result may be short.
func (l *Log) spliced(s Segment, from, to LSN) ([]byte, error) {
	if to <= from {
		return nil, nil
	}
	end := s.Start + LSN(l.Size)
	before, err := l.Read(min(from, s.Start), min(to, s.Start))
	if err != nil || LSN(len(before)) < min(to, s.Start)-min(from, s.Start) {
		return before, err
	}
	after, err := l.Read(max(from, end), max(to, end))
	within := func(at LSN) LSN { return min(max(at, s.Start), end) - s.Start }
	return slices.Concat(before, s.Content[within(from):within(to)], after), err
}

// headersFit checks the headers of the segment's pages that lie within one record, since no checksum covers them.
func (s *Segment) headersFit(size SegmentSize, at LSN, length int, model []byte) bool {
	le := binary.LittleEndian
	for left := length; left > 0; {
		headerLength := size.pageHeader(at)
		if headerLength > 0 && size.Floor(at) == s.Start {
			header := s.Content[at-s.Start:]
			flags, timeline, remainder := le.Uint16(header[pageFlagsAt:]), le.Uint32(header[pageTimelineAt:]), int(le.Uint32(header[pageRemainderAt:]))
			continues := left < length
			if le.Uint16(header) != le.Uint16(model) || flags&unusedFlags != 0 || timeline < s.Oldest || timeline > s.Newest ||
				(flags&longFlag != 0) != (at == s.Start) || (flags&continuesFlag != 0) != continues || continues && (remainder != left || flags&overwritesFlag != 0) {
				return false
			}
			s.Oldest = timeline
		}
		at += LSN(headerLength)
		piece := min(left, int(PageSize-at%PageSize))
		at, left = at+LSN(piece), left-piece
	}
	return true
}
