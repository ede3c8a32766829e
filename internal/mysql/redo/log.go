package redo

import (
	"cmp"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
)

// Dir is the log's directory within a data directory.
const Dir = "#innodb_redo"

const (
	blockBytes, headerBytes, trailerBytes = 512, 12, 4
	payloadBytes                          = blockBytes - headerBytes - trailerBytes
	// A file begins with four blocks of its own, of which the second and the fourth take checkpoints in turn.
	fileHeaderBytes = 4 * blockBytes
	readBytes       = 64 << 10
)

// block is one of a file's.
type block []byte

func (b block) sound() bool {
	const sumAt = blockBytes - trailerBytes
	return crc32.Checksum(b[:sumAt], crc32.MakeTable(crc32.Castagnoli)) == binary.BigEndian.Uint32(b[sumAt:])
}

// position comes from the block's number and the count of times that the numbers have run out. Both begin at 1.
func (b block) position() uint64 {
	number, epoch := binary.BigEndian.Uint32(b)&^(1<<31), binary.BigEndian.Uint32(b[8:])
	return (uint64(epoch-1)<<30 + uint64(number-1)) * blockBytes
}

// used is where the block's records end.
func (b block) used() int {
	return min(max(int(binary.BigEndian.Uint16(b[4:])), headerBytes), blockBytes-trailerBytes)
}

// firstGroup is 0 if none begins in the block.
func (b block) firstGroup() int {
	if at := int(binary.BigEndian.Uint16(b[6:])); at >= headerBytes && at <= b.used() {
		return at
	}
	return 0
}

type file struct {
	*os.File
	start uint64
}

// Log is a redo log as it was when it was opened. Its server may be running.
type Log struct {
	// Checkpoint is 0 if there is no log.
	Checkpoint uint64
	// files are in order. They include those that the server has set aside to use again, which keep their blocks until it does.
	files []file
}

// Open returns the log of a data directory. The caller must Close it.
func Open(data string) (*Log, error) {
	const tries = 10
	for try := 1; ; try++ {
		l := new(Log)
		names, err := fs.Glob(os.DirFS(data), Dir+"/#ib_redo*")
		for _, name := range names {
			err = errors.Join(err, l.add(filepath.Join(data, name)))
		}
		if err == nil {
			slices.SortFunc(l.files, func(a, b file) int { return cmp.Compare(a.start, b.start) })
			return l, nil
		}
		// The server may have renamed a file since it was listed.
		if l.Close(); !errors.Is(err, fs.ErrNotExist) || try == tries {
			return nil, err
		}
	}
}

func (l *Log) add(path string) error {
	opened, err := os.Open(path)
	if err != nil {
		return err
	}
	var head [fileHeaderBytes + blockBytes]byte
	if _, err := opened.ReadAt(head[:], 0); err != nil && !errors.Is(err, io.EOF) {
		return errors.Join(err, opened.Close())
	}
	for _, checkpoint := range []block{head[blockBytes:], head[3*blockBytes:]} {
		if checkpoint.sound() && !strings.HasSuffix(path, "_tmp") {
			l.Checkpoint = max(l.Checkpoint, binary.BigEndian.Uint64(checkpoint[8:]))
		}
	}
	first := block(head[fileHeaderBytes:])
	if !first.sound() {
		return opened.Close()
	}
	l.files = append(l.files, file{opened, first.position()})
	return nil
}

// Close closes its files.
func (l *Log) Close() {
	for _, f := range l.files {
		_ = f.Close() // It was only read.
	}
}

// Progress is how far a Scan has got.
type Progress struct {
	// Next is where a later Scan should begin. That may visit a few records again.
	Next uint64
	// Gap says that some records were missed, since they had been overwritten or could not be understood.
	Gap bool
}

// Scan visits, in order, the records from the first group of one position's block up to the last group that begins before another.
func (l *Log) Scan(from, until uint64, visit func(Record)) (Progress, error) {
	s := scan{Progress: Progress{Next: from}, at: from - from%blockBytes, until: until, visit: visit, buffer: make([]byte, readBytes)}
	for _, f := range l.files {
		if s.done {
			break
		}
		if f.start > s.at && f.start <= l.Checkpoint {
			s.Gap, s.at, s.began = true, f.start, 0
		}
		if err := s.read(f); err != nil {
			return s.Progress, err
		}
	}
	s.deliver(false)
	s.Gap = s.Gap || s.at+headerBytes < l.Checkpoint
	return s.Progress, nil
}

type scan struct {
	Progress
	// at is the position of the next block.
	at, until uint64
	visit     func(Record)
	done      bool
	buffer    []byte
	// groups has the bytes from the position began on, at which a group begins. Began is 0 until one has been found.
	began   uint64
	groups  []byte
	records []Record
}

// read takes a file's blocks for as long as it has the next.
func (s *scan) read(f file) error {
	for more := s.at >= f.start; more; {
		n, err := f.ReadAt(s.buffer, fileHeaderBytes+int64(s.at-f.start))
		if more = err == nil; !more && !errors.Is(err, io.EOF) {
			return err
		}
		for b := range slices.Chunk(block(s.buffer[:n-n%blockBytes]), blockBytes) {
			if s.done || !b.sound() || b.position() != s.at {
				return nil
			}
			s.take(b)
		}
	}
	return nil
}

func (s *scan) take(b block) {
	switch first := b.firstGroup(); {
	case first != 0:
		s.groups = append(s.groups, b[headerBytes:first]...)
		s.deliver(true)
		s.began, s.groups = s.at+uint64(first), append(s.groups[:0], b[first:b.used()]...)
		if s.began <= s.until {
			s.Next = s.began
		}
	case s.began != 0:
		s.groups = append(s.groups, b[headerBytes:b.used()]...)
	}
	s.at += blockBytes
	s.done = s.began >= s.until || b.used() < blockBytes-trailerBytes
}

// deliver visits the records of the groups that have been gathered. Unless they are whole, the last may be cut short.
func (s *scan) deliver(whole bool) {
	if s.began == 0 {
		return
	}
	s.records = s.records[:0]
	for r := (reader{rest: s.groups}); len(r.rest) > 0; {
		before, payload := len(s.records), s.began%blockBytes-headerBytes+uint64(len(s.groups)-len(r.rest))
		at := (s.began/blockBytes+payload/payloadBytes)*blockBytes + headerBytes + payload%payloadBytes
		if s.records = r.group(s.records, at); r.failed || at >= s.until {
			s.records = s.records[:before]
		}
		if r.failed && (whole || !r.short) {
			s.Gap = true
			return
		}
	}
	for _, record := range s.records {
		s.visit(record)
	}
}
