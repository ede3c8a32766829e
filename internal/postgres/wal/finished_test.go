package wal

import (
	"bytes"
	"encoding/binary"
	"errors"
	"slices"
	"testing"
)

// The fake server's pointer to its pages is at 200, as newBuffers has it.
const testWrittenAt, testBlocksAt, testLocks = 200 - writtenBefore, 400, 512

func (m fakeMemory) set(at int, word uint64) { binary.LittleEndian.PutUint64(m[at:], word) }

// hold has a backend take a lock, and say where it writes unless that is 0.
func (m fakeMemory) hold(lock int, at LSN) {
	binary.LittleEndian.PutUint32(m[testLocks+lock*insertLockSize+lockStateAt:], 1<<29|1<<24)
	m.set(testLocks+lock*insertLockSize+insertingAt, uint64(at))
}

func newLocks(t *testing.T, count int) (fakeMemory, *Buffers) {
	memory, buffers := newBuffers(t, t.TempDir())
	memory.set(208, testBlocksAt)
	memory.set(160, testLocks)
	memory.set(testWrittenAt, uint64(testStart))
	for lock := range count {
		memory.set(testLocks+lock*insertLockSize, 1<<61|57) // a flag, and its kind
	}
	return memory, buffers
}

func writtenTo(at LSN) func() (LSN, error) { return func() (LSN, error) { return at, nil } }

// Every record here has a right checksum, as one that is still being copied may have by chance.
func TestFinishedGivesNoRecordThatABackendMayStillBeCopying(t *testing.T) {
	data, ends := layOut([]int{50, 50, PageSize, 50})
	for name, c := range map[string]struct {
		held map[int]LSN
		want LSN
	}{
		"no backend inserts":          {nil, ends[3]},
		"one has not said where":      {map[int]LSN{7: 0}, ends[0]},
		"one waits for its next page": {map[int]LSN{3: testStart + PageSize}, ends[1]},
		"the earlier of two counts":   {map[int]LSN{0: ends[2], 5: ends[1]}, ends[1]},
	} {
		memory, buffers := newLocks(t, insertLocks)
		finished, err := OpenFinished(buffers, writtenTo(testStart))
		if err != nil {
			t.Fatal(err)
		}
		memory.put(data)
		memory.reserve(ends[3])
		for lock, at := range c.held {
			memory.hold(lock, at)
		}
		if got, err := finished.Records(ends[0]); err != nil || !bytes.Equal(got, data[ends[0]-testStart:c.want-testStart]) {
			t.Errorf("%s: got records up to %s, not %s, with %v", name, ends[0]+LSN(len(got)), c.want, err)
		}
	}
}

// No checksum covers a page's header, so only the file vouches for a page that the server may be clearing.
func TestFinishedTakesAWrittenPageFromItsFile(t *testing.T) {
	data, ends := layOut([]int{50, 2 * PageSize, 50})
	data[PageSize+pageFlagsAt] = continuesFlag
	memory, buffers := newLocks(t, insertLocks)
	finished, err := OpenFinished(buffers, writtenTo(testStart))
	if err != nil {
		t.Fatal(err)
	}
	clearing := slices.Clone(data)
	clearing[PageSize+pageFlagsAt] = 0
	memory.put(clearing)
	memory.reserve(ends[2])
	memory.set(testWrittenAt, uint64(testStart+2*PageSize))
	if got, err := finished.Records(ends[0]); err == nil {
		t.Errorf("with no file, it gave %d bytes", len(got))
	}
	writeOut(t, buffers.files, data[:2*PageSize])
	if got, err := finished.Records(ends[0]); err != nil || !bytes.Equal(got, data[ends[0]-testStart:]) {
		t.Errorf("it gave other bytes than the server wrote, with %v", err)
	}
}

func TestFinishedRefusesALayoutThatIsNotTheServers(t *testing.T) {
	for name, c := range map[string]struct {
		locks   int
		written LSN
	}{"more locks": {16, testStart}, "fewer locks": {4, testStart}, "no locks": {0, testStart}, "another position": {insertLocks, testStart + 8}} {
		_, buffers := newLocks(t, c.locks)
		if _, err := OpenFinished(buffers, writtenTo(c.written)); !errors.Is(err, ErrLayout) {
			t.Errorf("with %s, it gave %v", name, err)
		}
	}
}
