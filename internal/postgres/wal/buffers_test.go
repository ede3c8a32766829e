package wal

import (
	"bytes"
	"encoding/binary"
	"slices"
	"testing"

	"pgregory.net/rapid"
)

const testRing, testPages = 4 * PageSize, 3 * PageSize

// fakeMemory is a server's: its control struct, and then its pages.
type fakeMemory []byte

func newBuffers(t rapid.TB, dir string) (fakeMemory, *Buffers) {
	memory := make(fakeMemory, testPages+testRing)
	binary.LittleEndian.PutUint64(memory[200:], testPages)
	buffers, err := OpenBuffers(bytes.NewReader(memory), Control{Bytes: uint64(len(memory)) + 100, Pages: testRing / PageSize}, Files{Dir: dir, Size: testSize})
	if err != nil {
		t.Fatal(err)
	}
	return memory, buffers
}

// put copies in the log's pages from testStart on, each over one of the lap before.
func (m fakeMemory) put(data []byte) {
	for i, b := range slices.Concat(data, make([]byte, -len(data)&(PageSize-1))) {
		m[testPages+(int(testStart)+i)%testRing] = b
	}
}

// reserve counts the bytes before end one page at a time.
func (m fakeMemory) reserve(end LSN) {
	usable := end
	for page := LSN(0); page < end; page += PageSize {
		if usable -= shortPageHeader; testSize.Floor(page) == page {
			usable -= longPageHeader - shortPageHeader
		}
	}
	binary.LittleEndian.PutUint64(m[reservedAt:], uint64(usable))
}

// The server's insertion locks come just before its pages, and for some sizes of the ring they begin on a page's edge.
func TestBuffersDoNotTakeTheLocksForThePages(t *testing.T) {
	memory := make(fakeMemory, testPages+testRing)
	binary.LittleEndian.PutUint64(memory[176:], testPages-PageSize)
	binary.LittleEndian.PutUint64(memory[296:], testPages)
	buffers, err := OpenBuffers(bytes.NewReader(memory), Control{Bytes: uint64(len(memory)) + 1096, Pages: testRing / PageSize}, Files{Size: testSize})
	if err != nil {
		t.Fatal(err)
	}
	if buffers.pages != testPages {
		t.Errorf("the pages are at %d, not %d", testPages, buffers.pages)
	}
}

func TestCheckRefusesALayoutThatIsNotTheServers(t *testing.T) {
	data, ends := layOut([]int{PageSize, PageSize})
	for name, c := range map[string]struct {
		next, shift LSN
		sound       bool
	}{
		"the server's":            {ends[1], 0, true},
		"the last record's start": {ends[1] + 100, 0, false},
		"an end not yet reached":  {ends[0], 0, false},
		"one page off":            {ends[1], PageSize, false},
	} {
		memory, buffers := newBuffers(t, t.TempDir())
		memory.put(data)
		memory.reserve(ends[1])
		buffers.pages -= int64(c.shift)
		if err := buffers.Check(func() (LSN, error) { return c.next, nil }); (err == nil) != c.sound {
			t.Errorf("%s: %v", name, err)
		}
	}
}
