package simdb

import (
	"bytes"
	"fmt"
	"math"
	"slices"
	"sort"

	"cellmend/internal/engine"
)

// read returns a run of the entries after one index and up to another: about
// maxBytes of them, and at least one if there is one. It also returns the index
// of the last, and yields only if they are not in memory.
func (l *log) read(after, until uint64, maxBytes int) (run []byte, last uint64, err error) {
	for {
		if until = min(until, l.end.Index); after >= until {
			return nil, after, nil
		}
		if cached := l.cached(after); cached != nil {
			n, size := 1, len(cached[0])
			for ; uint64(n) < until-after && size < maxBytes; n++ {
				size += len(cached[n])
			}
			if n == 1 {
				return cached[0], after + 1, nil
			}
			return bytes.Join(cached[:n], nil), after + uint64(n), nil
		}
		next := sort.Search(len(l.segments), func(i int) bool { return l.segments[i].after.Index > after })
		if next == 0 {
			return nil, 0, engine.ErrNeedsCopy
		}
		g, rewinds, end := l.segments[next-1], l.rewinds, l.durable.Index
		if next < len(l.segments) {
			end = l.segments[next].after.Index
		}
		run, last, err = l.readSegment(g, after, min(until, end), maxBytes)
		if rewinds == l.rewinds && slices.Contains(l.segments, g) {
			return run, last, err
		}
	}
}

// readBatch is read, but goes on past the end of a file. A follower syncs each batch, so on a slow disk a short one costs it as much as a full one.
func (l *log) readBatch(after uint64, maxBytes int) (run []byte, last uint64, err error) {
	run, last, err = l.read(after, math.MaxUint64, maxBytes)
	run = slices.Clip(run) // it may be an entry of the cache
	for rewinds, end := l.rewinds, l.end.Index; err == nil && last < end && len(run) < maxBytes; {
		var more []byte
		more, last, err = l.read(last, end, maxBytes-len(run))
		if rewinds != l.rewinds {
			return l.readBatch(after, maxBytes)
		}
		run = append(run, more...)
	}
	return run, last, err
}

func (l *log) readSegment(g *segment, after, until uint64, maxBytes int) (run []byte, last uint64, err error) {
	next := sort.Search(len(g.marks), func(i int) bool { return g.marks[i].first > after+1 })
	at, end := place{g.salt, g.marks[next-1].offset}, g.size
	for _, m := range g.marks[next:] {
		if m.first > until || m.offset-at.offset >= int64(maxBytes) {
			end = m.offset
			break
		}
	}
	data, err := readAt(l.fs, l.path(g), at.offset, end-at.offset)
	run = make([]byte, 0, min(len(data), maxBytes))
	for last = after; err == nil && at.offset < end; {
		frame := at.frame(data)
		if frame == nil {
			err = corrupt("bad checksum at offset %d", at.offset)
			break
		}
		data, at.offset = data[len(frame):], at.offset+int64(len(frame))
		entries := frame[frameHeader+1:]
		// The next frame says where this one ends, so one that is wanted whole need not be decoded.
		if next := at.frame(data); next != nil && firstIndex(frame) == last+1 && firstIndex(next) <= until+1 && len(run)+len(entries) <= maxBytes {
			run, last = append(run, entries...), firstIndex(next)-1
			continue
		}
		err = eachEntry(entries, func(e entry) error {
			if e.Index == last+1 && last < until && (len(run) < maxBytes || last == after) {
				run, last = append(run, e.encoded...), e.Index
			}
			return nil
		})
	}
	if err == nil && last == after {
		err = corrupt("entry %d is missing", after+1)
	}
	if err != nil {
		return nil, 0, fmt.Errorf("%s: %w", l.path(g), err)
	}
	return run, last, nil
}

func firstIndex(frame []byte) uint64 { return (&decoder{rest: frame[frameHeader+1:]}).position().Index }
