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
	// noted is set while the newer copy is not synced. The older one must then be left alone.
	noted bool
	buf   []byte
}

// OpenSlot returns a slot to write to and its value, which is nil if there is no
// file. If the error is ErrCorrupt the slot is still usable, and Store starts it afresh.
func OpenSlot(fsys FS, path string) (*Slot, []byte, error) {
	slot, found, err := openSlot(fsys, path)
	if found.value == nil {
		return slot, nil, err
	}
	// The last writer may not have synced the newer copy, and the next write goes over the older one.
	err = slot.file.Sync()
	// The file's maker may have been killed before it synced the name, and a power loss would
	// then take every later value with it. Whoever wrote a second copy had synced the name.
	if err == nil && found.copies == 1 {
		err = fsys.SyncDir(filepath.Dir(path))
	}
	if err != nil {
		return nil, nil, errors.Join(err, slot.Close())
	}
	return slot, found.value, nil
}

// slotContent is the newest of a file's sound copies, and how many it has.
type slotContent struct {
	value  []byte
	seq    uint64
	copies int
}

func openSlot(fsys FS, path string) (_ *Slot, found slotContent, err error) {
	slot := &Slot{fs: fsys, path: path}
	file, err := fsys.Open(path)
	if errors.Is(err, fs.ErrNotExist) {
		return slot, found, nil
	}
	if err != nil {
		return nil, found, err
	}
	content := make([]byte, 2*slotCopy)
	n, err := file.ReadAt(content, 0)
	if err != nil && !errors.Is(err, io.EOF) {
		return nil, found, errors.Join(err, file.Close())
	}
	if found, err = decodeSlot(content[:n]); err != nil {
		return slot, found, errors.Join(fmt.Errorf("%s: %w", path, err), file.Close())
	}
	slot.file, slot.seq = file, found.seq
	return slot, found, nil
}

// ReadSlot returns the value of a slot that another process may be writing, or
// nil if there is no file.
func ReadSlot(fsys FS, path string) ([]byte, error) {
	slot, found, err := openSlot(fsys, path)
	if err != nil {
		return nil, err
	}
	return found.value, slot.Close()
}

func decodeSlot(content []byte) (found slotContent, err error) {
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
			return slotContent{}, fmt.Errorf("format version %d is unknown: this build reads version %d", version, slotVersion)
		}
		if seq := le.Uint64(c[16:]); found.value == nil || seq > found.seq {
			found.value, found.seq = slices.Clone(c[slotHeader:end]), seq
		}
		found.copies++
	}
	if found.value == nil {
		return found, ErrCorrupt
	}
	return found, nil
}

// Store replaces the value durably.
func (s *Slot) Store(value []byte) error { return s.put(value, true) }

// Write replaces the value with no sync, for storage that only has to outlive
// the process.
func (s *Slot) Write(value []byte) error { return s.put(value, false) }

// Note replaces the value with no sync. A power loss may bring back the last value that was stored, but never an older one.
func (s *Slot) Note(value []byte) error {
	if s.file == nil {
		return s.Store(value)
	}
	err := s.put(value, false)
	s.noted = s.noted || err == nil
	return err
}

func (s *Slot) put(value []byte, sync bool) error {
	if len(value) > MaxSlotValue {
		return fmt.Errorf("%s: a value of %d bytes is over the limit of %d", s.path, len(value), MaxSlotValue)
	}
	le, seq := binary.LittleEndian, s.seq+1
	if s.noted {
		seq++
	}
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
		s.seq, s.noted = seq, false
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
