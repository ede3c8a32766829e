package wal

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
)

// More of the layout of XLogCtlData and WALInsertLock, in xlog.c, and of LWLock, in lwlock.h.
const (
	// writtenBefore is how far the position up to which WAL has been written lies before the pointer to the pages.
	// The one up to which it has been flushed follows.
	writtenBefore, flushedAfter = 24, 8
	insertLocks, insertLockSize = 8, 128
	lockStateAt, insertingAt    = 4, 16
	// lockHolders leaves out a state's flags.
	lockHolders = 1<<28 - 1
)

// ErrLayout means that a server's memory is not laid out as in the versions that are known.
var ErrLayout = errors.New("the server's memory is not as expected")

// MaxFinished is the most that one call of [Finished.Records] gives.
const MaxFinished = 1 << 20

// lockLooks is how often the locks are read in a row. A backend that has a processor copies a small record in less time than that takes.
const lockLooks = 3

// Finished reads the records that a running server has finished making, whether or not it has written them.
// It is not for concurrent use.
type Finished struct {
	buffers *Buffers
	// locks and written are addresses in memory.
	locks, written int64
	states         [insertLocks * insertLockSize]byte
}

// OpenFinished takes buffers that have been checked. The layout is private to the server, so it looks for all that
// a wrong guess would get wrong. written gives the server's own word on how far it has written.
func OpenFinished(b *Buffers, written func() (LSN, error)) (*Finished, error) {
	blocks, err := b.word(b.pagesPointer + 8)
	if err != nil {
		return nil, err
	}
	// The locks follow an array with a word for each page, and the control structure points to them.
	locks := blocks + 8*uint64(b.ring/PageSize)
	locks += insertLockSize - locks%insertLockSize
	f := &Finished{buffers: b, locks: int64(locks), written: b.pagesPointer - writtenBefore}
	control, states := make([]byte, b.pagesPointer-b.reserved), make([]byte, len(f.states)+insertLockSize)
	_, unread := b.memory.ReadAt(control, b.reserved)
	if _, err := b.memory.ReadAt(states, f.locks); errors.Join(unread, err) != nil {
		return nil, errors.Join(unread, err)
	}
	pointed := slices.ContainsFunc(slices.Collect(slices.Chunk(control, 8)), func(word []byte) bool { return binary.LittleEndian.Uint64(word) == locks })
	// Each lock begins with the number of its kind. A server that was built with more of them would have one that is never looked at.
	kind := func(lock int) uint16 { return binary.LittleEndian.Uint16(states[lock*insertLockSize:]) }
	count := 0
	for count <= insertLocks && kind(count) == kind(0) {
		count++
	}
	if !pointed || count != insertLocks {
		return nil, fmt.Errorf("%w: its locks for inserting WAL were not found", ErrLayout)
	}
	if err := f.check("written", f.written, written); err != nil {
		return nil, err
	}
	return f, nil
}

// check compares a position in memory with the server's own word on it.
func (f *Finished) check(what string, address int64, ask func() (LSN, error)) error {
	before, unasked := ask()
	seen, unread := f.buffers.word(address)
	after, err := ask()
	if err := errors.Join(unasked, unread, err); err != nil {
		return err
	}
	if LSN(seen) < before || LSN(seen) > after {
		return fmt.Errorf("%w: it has the WAL %s up to %s, not between %s and %s", ErrLayout, what, LSN(seen), before, after)
	}
	return nil
}

// CheckFlushed must come before Flushed.
func (f *Finished) CheckFlushed(flushed func() (LSN, error)) error {
	return f.check("flushed", f.written+flushedAfter, flushed)
}

// Flushed returns how far the server has flushed. Unlike the other methods, it may be called at any time.
func (f *Finished) Flushed() (LSN, error) {
	flushed, err := f.buffers.word(f.written + flushedAfter)
	return LSN(flushed), err
}

// end returns an address before which no backend will change any byte. That is 0 while one of them has not said where it writes.
//
// A backend takes a lock before it reserves its record's place, and keeps it until the record is whole. So a lock that is free
// at any time after the reserved end was read has nothing unfinished before that end. The server's own flush reasons the same way.
func (f *Finished) end() (LSN, error) {
	end, err := f.buffers.end()
	unknown := uint(1<<insertLocks - 1)
	for look := 0; err == nil && unknown != 0; look++ {
		if look == lockLooks {
			return 0, nil
		}
		_, err = f.buffers.memory.ReadAt(f.states[:], f.locks)
		for i := range insertLocks {
			lock := f.states[i*insertLockSize:]
			free, at := binary.LittleEndian.Uint32(lock[lockStateAt:])&lockHolders == 0, LSN(binary.LittleEndian.Uint64(lock[insertingAt:]))
			if unknown&(1<<i) == 0 || !free && at == 0 {
				continue
			}
			if unknown &^= 1 << i; !free {
				end = min(end, at)
			}
		}
	}
	return end, err
}

// Records returns the finished records after a boundary, or the first MaxFinished bytes of them. They are the bytes that the server
// will write, unless it ends first. It gives none while a backend may be in the middle of the first.
func (f *Finished) Records(after LSN) ([]byte, error) {
	b := f.buffers
	end, err := f.end()
	if err != nil || end <= after {
		return nil, err
	}
	data := make([]byte, min(end-after, MaxFinished))
	if err := b.copyRing(data, after); err != nil {
		return nil, err
	}
	// A page keeps its place until all of it has been written. Any that may have lost its place during the copy is thus in its file.
	written, err := b.word(f.written)
	if err != nil {
		return nil, err
	}
	if whole := LSN(written) &^ (PageSize - 1); whole > after {
		var segment held
		defer segment.release()
		filed := data[:min(whole-after, LSN(len(data)))]
		if n, err := b.files.readInto(&segment, filed, after); err != nil || n < len(filed) {
			return nil, errors.Join(fmt.Errorf("pg_wal lacks what was written after %s", after), err)
		}
	}
	end, err = b.files.Size.Scan(data, after, end)
	if err != nil {
		return nil, err
	}
	return data[:end-after], nil
}
