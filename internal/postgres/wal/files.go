package wal

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math"
	"os"
	"path/filepath"

	"cellmend/internal/disk"
)

// walkWindow is how much Walk reads at a time.
const walkWindow = 1 << 20

// Files is a directory of segments under PostgreSQL's names for one timeline.
type Files struct {
	Dir      string
	Size     SegmentSize
	Timeline uint32
	// appends is nil unless these are a Log's files. It has their latest bytes, which the page cache may not.
	appends *disk.Appender
}

// Name returns the name of the file that holds at.
func (f Files) Name(at LSN) string {
	return fmt.Sprintf("%08X%08X%08X", f.Timeline, uint32(at>>32), uint64(uint32(at))/uint64(f.Size))
}

// Path returns the file that holds at.
func (f Files) Path(at LSN) string { return filepath.Join(f.Dir, f.Name(at)) }

// ParseName returns the timeline and the start of the segment that a file's name begins with.
func (s SegmentSize) ParseName(name string) (timeline uint32, start LSN, ok bool) {
	var high, number uint32
	_, err := fmt.Sscanf(name, "%08X%08X%08X", &timeline, &high, &number)
	return timeline, LSN(high)<<32 + LSN(number)*LSN(s), err == nil
}

// Read returns the bytes from one address to another, or as many as there are
// before a file is missing or short.
func (f Files) Read(from, to LSN) ([]byte, error) {
	var segment held
	defer segment.release()
	data := make([]byte, to-from)
	n, err := f.readInto(&segment, data, from)
	return data[:n], err
}

// HasPage reports whether the page that holds at has been written.
func (f Files) HasPage(at LSN) (bool, error) {
	page := at &^ (PageSize - 1)
	header, err := f.Read(page, page+shortPageHeader)
	return len(header) == shortPageHeader && LSN(binary.LittleEndian.Uint64(header[pageAddressAt:])) == page, err
}

func (f Files) readInto(segment *held, data []byte, from LSN) (int, error) {
	for at, to := from, from+LSN(len(data)); at < to; {
		stop := min(to, f.Size.Floor(at)+LSN(f.Size))
		start, left := f.Size.Floor(at), data[at-from:stop-from]
		if f.appends != nil {
			left = f.appends.Recall(uint64(start), left, int64(at-start))
		}
		var n int
		var err error
		if len(left) > 0 {
			err = segment.use(f, at, os.O_RDONLY, func(file *os.File) (err error) {
				n, err = file.ReadAt(left, int64(at-start))
				return err
			})
		}
		if errors.Is(err, fs.ErrNotExist) || errors.Is(err, io.EOF) {
			return int(at-from) + n, nil
		}
		if err != nil {
			return 0, err
		}
		at = stop
	}
	return len(data), nil
}

// Records returns whole records from the boundary after, up to the boundary
// until: about want bytes of them, but at least one, or else ErrInvalid.
func (f Files) Records(after, until LSN, want int) ([]byte, error) {
	return f.RecordsBehind(0, after, until, want)
}

// RecordsBehind is Records with room for a header before them. Copying a long
// record to make that room would double its memory, and hold up every goroutine.
func (f Files) RecordsBehind(room int, after, until LSN, want int) ([]byte, error) {
	var segment held
	defer segment.release()
	for window := LSN(want); ; {
		to := after + min(window, until-after)
		buffer := make([]byte, room+int(to-after))
		n, err := f.readInto(&segment, buffer[room:], after)
		if err != nil {
			return nil, err
		}
		data := buffer[room : room+n]
		end, err := f.Size.Scan(data, after, after+LSN(want))
		switch {
		case end > after:
			return buffer[:room+int(end-after)], nil
		case err != nil:
			return nil, err
		case to == until || after+LSN(len(data)) < to:
			return nil, fmt.Errorf("%w at %s: it is cut short", ErrInvalid, after)
		}
		// Only a sound page vouches for a length, and so for the memory that it takes.
		reach := f.Size.Reach(data, after)
		if sound, err := f.HasPage(reach - 1); err != nil || !sound {
			return nil, cmp.Or(err, fmt.Errorf("%w at %s: it is cut short", ErrInvalid, after))
		}
		if window = reach - after + PageSize; reach <= to {
			window = 2*(to-after) + PageSize // a switch's padding
		}
	}
}

// Walk passes use every record from the boundary after on, in runs, and returns
// where they end.
func (f Files) Walk(after LSN, use func(records []byte) error) (LSN, error) {
	for {
		records, err := f.Records(after, math.MaxUint64, walkWindow)
		if errors.Is(err, ErrInvalid) {
			return after, nil
		}
		if err == nil {
			err = use(records)
		}
		if err != nil {
			return 0, err
		}
		after += LSN(len(records))
	}
}

// segments returns the start of each segment that has a file, in order.
func (f Files) segments() ([]LSN, error) {
	entries, err := os.ReadDir(f.Dir)
	var starts []LSN
	for _, entry := range entries {
		if timeline, start, ok := f.Size.ParseName(entry.Name()); ok && timeline == f.Timeline {
			starts = append(starts, start)
		}
	}
	return starts, err
}

// timelinesAt returns the timelines that have a file in dir for an address.
func (s SegmentSize) timelinesAt(dir string, at LSN) ([]uint32, error) {
	entries, err := os.ReadDir(dir)
	var timelines []uint32
	for _, entry := range entries {
		if timeline, start, ok := s.ParseName(entry.Name()); ok && start == s.Floor(at) {
			timelines = append(timelines, timeline)
		}
	}
	return timelines, err
}
