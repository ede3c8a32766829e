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

func newBuffers(t rapid.TB) (fakeMemory, *Buffers) {
	memory := make(fakeMemory, testPages+testRing)
	binary.LittleEndian.PutUint64(memory[200:], testPages)
	buffers, err := OpenBuffers(bytes.NewReader(memory), Control{Bytes: uint64(len(memory)) + 100, Pages: testRing / PageSize}, testSize)
	if err != nil {
		t.Fatal(err)
	}
	return memory, buffers
}

// put copies in the log's bytes from testStart on, each over those of the lap before.
func (m fakeMemory) put(data []byte) {
	for i, b := range data {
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

func TestBuffersNeverMissASequenceRecordAndAreExactWithinOneLap(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		length := rapid.OneOf(rapid.Just(drawLength), rapid.IntRange(1, 40), rapid.IntRange(PageSize-120, PageSize), rapid.IntRange(0, 2*testRing))
		lengths := rapid.SliceOfN(length, 1, 20).Draw(t, "lengths")
		data, ends := layOut(append([]int{1}, lengths...))
		memory, buffers := newBuffers(t)
		after, want, exact := ends[0], ends[0], true
		for i, length := range lengths {
			end := ends[i+1]
			if length == drawLength {
				want = end
			}
			if exact = exact && end-after < testRing-PageSize; rapid.Bool().Draw(t, "unasked") {
				continue
			}
			memory.put(data[:end-testStart])
			memory.reserve(end)
			got, err := buffers.Drawn(after)
			if err != nil || got < want || got > end || exact && got != want {
				t.Fatalf("with the end at %s: got %s, %v; want %s", end, got, err, want)
			}
			if logged := testSize.LastDraw(data[after-testStart:end-testStart], after); max(logged, after) != want {
				t.Fatalf("the log's last draw is %s, not %s", logged, want)
			}
		}
	})
}

func TestWhatBuffersCannotReadCountsAsADraw(t *testing.T) {
	// Records of this size fall at the same places in a segment's second page, and a lap later.
	data, ends := layOut(slices.Repeat([]int{8}, 2000))
	first := slices.IndexFunc(ends, func(end LSN) bool { return end > testStart+PageSize+100 })
	from, to := ends[first], ends[first+1]
	torn := slices.Clone(data[:to-testStart])
	clear(torn[len(torn)-8:])
	for name, c := range map[string]struct {
		written          []byte
		after, end, want LSN
	}{
		"a whole record":       {data[:to-testStart], from, to, from},
		"the same a lap later": {data[:to+testRing-testStart], from + testRing, to + testRing, from + testRing},
		"a record half copied": {torn, from, to, to},
		"a later lap's":        {data[:to+testRing-testStart], from, to, to},
		"an earlier lap's":     {data[:to-testStart], from + testRing, to + testRing, to + testRing},
	} {
		memory, buffers := newBuffers(t)
		memory.put(c.written)
		memory.reserve(c.end)
		if got, err := buffers.Drawn(c.after); err != nil || got != c.want {
			t.Errorf("%s: got %s, %v; want %s", name, got, err, c.want)
		}
	}
}

// The server's insertion locks come just before its pages, and for some sizes of the ring they begin on a page's edge.
func TestBuffersDoNotTakeTheLocksForThePages(t *testing.T) {
	memory := make(fakeMemory, testPages+testRing)
	binary.LittleEndian.PutUint64(memory[176:], testPages-PageSize)
	binary.LittleEndian.PutUint64(memory[296:], testPages)
	buffers, err := OpenBuffers(bytes.NewReader(memory), Control{Bytes: uint64(len(memory)) + 1096, Pages: testRing / PageSize}, testSize)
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
		memory, buffers := newBuffers(t)
		memory.put(data)
		memory.reserve(ends[1])
		buffers.pages -= int64(c.shift)
		if err := buffers.Check(func() (LSN, error) { return c.next, nil }); (err == nil) != c.sound {
			t.Errorf("%s: %v", name, err)
		}
	}
}
