package simdb

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math"
	"path/filepath"
	"slices"

	"cellmend/internal/disk"
	"cellmend/internal/shard"
)

// maxSegmentFile refuses a file that no log can have written, before reading it.
const maxSegmentFile = 1 << 30

// maxSegmentHeader is ample for the frame that opens a segment, in a later format too.
const maxSegmentHeader = 4 << 10

// header is the frame that opens a segment, or a side file.
func (g *segment) header() []byte {
	return binary.AppendUvarint(beginFile(nil, kindLog, g.after), uint64(g.salt))
}

// load returns a file's content, and fills in what its header says.
func (g *segment) load(fsys disk.FS, path string) ([]byte, error) {
	size, err := fsys.Size(path)
	if err != nil {
		return nil, err
	}
	if size > maxSegmentFile {
		return nil, corrupt("it is %d bytes long", size)
	}
	content, err := readAt(fsys, path, 0, size)
	if err != nil {
		return nil, err
	}
	return content, g.readHeader(content)
}

func (g *segment) readHeader(content []byte) error {
	frame := place{}.frame(content)
	if frame == nil {
		return corrupt("bad checksum in its header")
	}
	after, d, err := openFile(frame[frameHeader:], kindLog)
	if err != nil {
		return err
	}
	g.after, g.salt = after, uint32(d.uint())
	g.size, g.last = int64(len(frame)), fingerprintOf(0, frame)
	return d.err()
}

// scan reads the frames after the header, and calls take with each entry. It
// reports whether they are followed by a torn one.
func (g *segment) scan(content []byte, take func(entry) error) (torn bool, err error) {
	previous := g.after
	for {
		frame := place{g.salt, g.size}.frame(content[g.size:])
		if frame == nil {
			break
		}
		first := previous.Index + 1
		err := eachEntry(frame[frameHeader+1:], func(e entry) error {
			if err := e.follows(previous); err != nil {
				return err
			}
			previous = e.Position
			return take(e)
		})
		if err != nil {
			return false, err
		}
		g.grow(first, frame)
	}
	// A frame is begun only once the one before is synced. So any header further
	// on shows that this frame was whole once, and may have been acknowledged.
	written := g.size + int64(len(bytes.TrimRight(content[g.size:], "\x00")))
	for offset := g.size + 1; offset < written; offset++ {
		if (place{g.salt, offset}).length(content[offset:]) > 0 {
			return false, corrupt("bad checksum at offset %d, with later entries after it", g.size)
		}
	}
	return written > g.size, nil
}

// recover reads the segments that continue the log's history, which so far is a
// snapshot's, and deletes the others. It holds one in memory at a time.
func (l *log) recover(names []string) error {
	var unused []*segment
	for _, number := range slices.Backward(numbers(names, logPrefix)) {
		g := &segment{number: number}
		if len(l.segments) > 0 && l.segments[0].after.Index <= l.end.Index {
			unused = append(unused, g)
			continue
		}
		start, err := readAt(l.fs, l.path(g), 0, maxSegmentHeader)
		if err == nil {
			err = g.readHeader(start)
		}
		switch {
		case err != nil:
			return fmt.Errorf("%s: %w", l.path(g), err)
		case len(l.segments) > 0 && g.after.Index >= l.segments[0].after.Index:
			unused = append(unused, g)
		default:
			l.segments = slices.Insert(l.segments, 0, g)
		}
	}
	if len(l.segments) == 0 {
		if l.end.Index > 0 {
			return corrupt("%s has a snapshot and no log", l.dir)
		}
		return nil
	}
	// This comes before the reading, since it waits for what a killed process was still writing.
	file, err := l.fs.OpenLog(l.path(l.active()))
	if err != nil {
		return err
	}
	l.file = file
	torn := false
	for i, g := range l.segments {
		until := uint64(math.MaxUint64)
		if i+1 < len(l.segments) {
			until = l.segments[i+1].after.Index
		}
		content, err := g.load(l.fs, l.path(g))
		if err == nil {
			torn, err = l.replay(g, content, until)
		}
		if err != nil {
			return fmt.Errorf("%s: %w", l.path(g), err)
		}
		l.allocated = int64(len(content))
	}
	if err := l.resume(torn); err != nil {
		return err
	}
	l.remove(unused)
	return nil
}

// replay adds a segment's entries up to an index to the history.
func (l *log) replay(g *segment, content []byte, until uint64) (torn bool, err error) {
	known := func(p shard.Position) bool { return p.Index <= l.end.Index && l.until(p.Index).end == p }
	if !known(g.after) {
		return false, corrupt("it begins after %v, and the entries before it end at %v", g.after, l.end)
	}
	reached := g.after
	torn, err = g.scan(content, func(e entry) error {
		if e.Index > until {
			return nil
		}
		if reached == l.end {
			l.note(&e)
		}
		reached = e.Position
		return nil
	})
	if err == nil && reached != l.end {
		err = corrupt("it ends at %v, which does not continue the snapshot at %v", reached, l.end)
	}
	return torn, err
}

// resume readies the last segment for writing. What a killed process wrote may
// not have reached the disk, so it is synced before it is called durable.
func (l *log) resume(torn bool) error {
	if torn {
		l.Log.Warn("dropping a torn write", "file", l.path(l.active()), "after", l.end)
		l.allocated = l.active().size
		if err := l.file.Truncate(l.allocated); err != nil {
			return err
		}
	}
	if err := l.file.Sync(); err != nil {
		return corrupt("syncing %s: %v", l.path(l.active()), err)
	}
	if err := l.fs.SyncDir(l.dir); err != nil {
		return err
	}
	l.durable = l.end
	return l.fs.SyncDir(filepath.Dir(l.dir))
}
