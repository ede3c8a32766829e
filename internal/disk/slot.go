package disk

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"path/filepath"
	"slices"
)

// ErrCorrupt means that a file fails its checksum.
var ErrCorrupt = errors.New("the file is corrupt")

// A slot's file holds two copies, written in turn, so that a torn write leaves
// the one before. Each is: checksum, magic, version, length, sequence, value.
const (
	slotMagic   = 0x544f4c53 // "SLOT"
	slotVersion = 1
	slotHeader  = 24
	slotCopy    = 8 << 10
	// MaxSlotValue is the longest value that a Slot takes.
	MaxSlotValue = slotCopy - slotHeader
)

// Slot is a file that holds one small value, replaced atomically with one
// write and one sync. It has one writer, which makes one call at a time.
type Slot struct {
	fs   FS
	path string
	file File // nil until the file exists and is sound
	seq  uint64
	buf  []byte
}

// OpenSlot returns a slot to write to and its value, which is nil if there is no
// file. If the error is ErrCorrupt the slot is still usable, and Store starts it afresh.
func OpenSlot(fsys FS, path string) (*Slot, []byte, error) {
	slot, value, err := openSlot(fsys, path)
	if value == nil {
		return slot, nil, err
	}
	// The file's maker may have been killed before it synced the name, and a
	// power loss would then take every later value with it.
	if err := fsys.SyncDir(filepath.Dir(path)); err != nil {
		return nil, nil, errors.Join(err, slot.Close())
	}
	return slot, value, nil
}

func openSlot(fsys FS, path string) (*Slot, []byte, error) {
	slot := &Slot{fs: fsys, path: path}
	file, err := fsys.Open(path)
	if errors.Is(err, fs.ErrNotExist) {
		return slot, nil, nil
	}
	if err != nil {
		return nil, nil, err
	}
	content := make([]byte, 2*slotCopy)
	n, err := file.ReadAt(content, 0)
	if err != nil && !errors.Is(err, io.EOF) {
		return nil, nil, errors.Join(err, file.Close())
	}
	value, seq, err := decodeSlot(content[:n])
	if err != nil {
		return slot, nil, errors.Join(fmt.Errorf("%s: %w", path, err), file.Close())
	}
	slot.file, slot.seq = file, seq
	return slot, value, nil
}

// ReadSlot returns the value of a slot that another process may be writing, or
// nil if there is no file.
func ReadSlot(fsys FS, path string) ([]byte, error) {
	slot, value, err := openSlot(fsys, path)
	if err != nil {
		return nil, err
	}
	return value, slot.Close()
}

func decodeSlot(content []byte) (value []byte, seq uint64, err error) {
	le := binary.LittleEndian
	for c := range slices.Chunk(content, slotCopy) {
		if len(c) < slotHeader || le.Uint32(c[4:]) != slotMagic {
			continue
		}
		end := slotHeader + int64(le.Uint32(c[12:]))
		if end > int64(len(c)) || le.Uint32(c) != crc32.ChecksumIEEE(c[4:end]) {
			continue
		}
		if version := le.Uint32(c[8:]); version != slotVersion {
			return nil, 0, fmt.Errorf("format version %d is unknown: this build reads version %d", version, slotVersion)
		}
		if s := le.Uint64(c[16:]); value == nil || s > seq {
			value, seq = c[slotHeader:end], s
		}
	}
	if value == nil {
		return nil, 0, ErrCorrupt
	}
	return slices.Clone(value), seq, nil
}

// Store replaces the value durably.
func (s *Slot) Store(value []byte) error { return s.put(value, true) }

// Write replaces the value with no sync, for storage that only has to outlive
// the process.
func (s *Slot) Write(value []byte) error { return s.put(value, false) }

func (s *Slot) put(value []byte, sync bool) error {
	if len(value) > MaxSlotValue {
		return fmt.Errorf("%s: a value of %d bytes is over the limit of %d", s.path, len(value), MaxSlotValue)
	}
	le, seq := binary.LittleEndian, s.seq+1
	s.buf = le.AppendUint32(s.buf[:0], 0)
	s.buf = le.AppendUint32(le.AppendUint32(s.buf, slotMagic), slotVersion)
	s.buf = le.AppendUint64(le.AppendUint32(s.buf, uint32(len(value))), seq)
	s.buf = append(s.buf, value...)
	le.PutUint32(s.buf, crc32.ChecksumIEEE(s.buf[4:]))
	offset := int64(seq%2) * slotCopy

	var err error
	if s.file == nil {
		err = s.create(offset)
	} else if _, err = s.file.WriteAt(s.buf, offset); err == nil && sync {
		err = s.file.Sync()
	}
	// After a failure the same copy is written again, so the good one survives.
	if err == nil {
		s.seq = seq
	}
	return err
}

// create writes the file at its full length, so that a full disk can't stop a later Store.
func (s *Slot) create(offset int64) (err error) {
	content := make([]byte, 2*slotCopy)
	copy(content[offset:], s.buf)
	s.file, err = replace(s.fs, s.path, content)
	return err
}

// Close releases the file. A later Store makes it anew.
func (s *Slot) Close() error {
	file := s.file
	if s.file = nil; file == nil {
		return nil
	}
	return file.Close()
}
