package inject

import (
	"encoding/binary"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"sync/atomic"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	// noteBytes is the size of a note's file, of which only the pages in use take room. Writes that do not fit count as written back.
	noteBytes = 2 * maxUnsynced
	// noteHead holds the length of the rest, and the writer's process id.
	noteHead = 8
)

// note is a copy of a journal in memory that outlives the process. So a power cut needs nothing of
// the process: the lab kills it, and then undoes its writes. Keeping the note costs no system call.
type note struct {
	memory []byte
	pid    uint32
}

func (c Control) note(replica string) string { return filepath.Join(string(c), replica+".unsynced") }

// openNote returns an empty note.
func openNote(path string) (*note, error) {
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	if err := file.Truncate(noteBytes); err != nil {
		return nil, err
	}
	memory, err := unix.Mmap(int(file.Fd()), 0, noteBytes, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	if err != nil {
		return nil, err
	}
	n := &note{memory, uint32(os.Getpid())}
	runtime.AddCleanup(n, func(memory []byte) { _ = unix.Munmap(memory) }, memory) // It is mapped, so that can't fail.
	n.setLength(0)
	return n, nil
}

func (n *note) setLength(length int) {
	atomic.StoreUint32((*uint32)(unsafe.Pointer(&n.memory[0])), uint32(length))
	runtime.KeepAlive(n)
}

// stepKind is what one step of undoing does to a file.
type stepKind uint8

const (
	restore stepKind = iota
	zero
	truncate
	remove
)

// stepHead is the size of a step's kind, offset, length, and path's length. The path follows, and then any bytes to restore.
const stepHead = 1 + 8 + 8 + 2

// write replaces the note with the steps that undo the files' unsynced writes. It is empty meanwhile, so a kill never leaves half of one.
func (n *note) write(files map[string]*history) {
	n.setLength(0)
	binary.NativeEndian.PutUint32(n.memory[4:], n.pid)
	steps := n.memory[noteHead:noteHead]
	for path, h := range files {
		if room := cap(steps) - len(steps); h.bytes+(len(h.undos)+2)*(stepHead+len(path)) <= room {
			steps = h.appendSteps(steps, path)
		}
	}
	n.setLength(len(steps))
}

func (h *history) appendSteps(steps []byte, path string) []byte {
	add := func(kind stepKind, offset, length int64, old []byte) {
		steps = binary.NativeEndian.AppendUint64(append(steps, byte(kind)), uint64(offset))
		steps = binary.NativeEndian.AppendUint64(steps, uint64(length))
		steps = append(append(binary.NativeEndian.AppendUint16(steps, uint16(len(path))), path...), old...)
	}
	switch {
	case h.unlisted:
		add(remove, 0, 0, nil)
	case len(h.undos) > 0 || h.appendLength > 0:
		// An append can have overwritten only zeros.
		add(zero, h.appendOffset, h.appendLength, nil)
		size := h.size
		for _, u := range slices.Backward(h.undos) {
			add(restore, u.offset, int64(len(u.old)), u.old)
			size = min(size, u.size)
		}
		add(truncate, size, 0, nil)
	}
	return steps
}

// DropUnsynced undoes what a replica had written and not synced when its run in the given process was killed.
func (c Control) DropUnsynced(replica string, pid int) error {
	steps, err := readNote(c.note(replica), pid)
	for err == nil && len(steps) > 0 {
		kind, offset, length := stepKind(steps[0]), int64(binary.NativeEndian.Uint64(steps[1:])), int(binary.NativeEndian.Uint64(steps[9:]))
		end := stepHead + int(binary.NativeEndian.Uint16(steps[17:]))
		path := string(steps[stepHead:end])
		switch steps = steps[end:]; kind {
		case restore:
			err, steps = overwrite(path, steps[:length], offset), steps[length:]
		case zero:
			err = overwrite(path, make([]byte, length), offset)
		case truncate:
			err = os.Truncate(path, offset)
		case remove:
			err = os.Remove(path)
		}
		if errors.Is(err, fs.ErrNotExist) {
			err = nil // A file that the lab has removed from under the process has nothing to lose.
		}
	}
	return err
}

// readNote returns no steps unless that process wrote them, since the files may have changed since an earlier run's.
func readNote(path string, pid int) ([]byte, error) {
	file, err := os.Open(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	if err != nil {
		return nil, err
	}
	defer file.Close()
	head := make([]byte, noteHead)
	if _, err := file.ReadAt(head, 0); err != nil || int(binary.NativeEndian.Uint32(head[4:])) != pid {
		return nil, err
	}
	steps := make([]byte, binary.NativeEndian.Uint32(head))
	_, err = file.ReadAt(steps, noteHead)
	return steps, err
}

func overwrite(path string, data []byte, offset int64) error {
	file, err := os.OpenFile(path, os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	_, err = file.WriteAt(data, offset)
	return errors.Join(err, file.Close())
}
