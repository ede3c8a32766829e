package wal

import (
	"context"
	"encoding/binary"
	"errors"
	"os"
	"slices"
	"testing"

	"pgregory.net/rapid"
)

// writeOut gives a server's files the log's bytes from testStart on.
func writeOut(t rapid.TB, files Files, data []byte) {
	for i, segment := range slices.Collect(slices.Chunk(data, int(testSize))) {
		if err := os.WriteFile(files.Path(testStart*LSN(i+1)), segment, 0o600); err != nil {
			t.Fatal(err)
		}
	}
}

func TestDrawsMissNoSequenceRecordAndAreExactUnlessARecordIsLong(t *testing.T) {
	const long = testRing - PageSize
	dirs := t
	rapid.Check(t, func(t *rapid.T) {
		length := rapid.OneOf(rapid.Just(drawLength), rapid.IntRange(1, 40), rapid.IntRange(PageSize-120, PageSize), rapid.IntRange(0, 2*testRing))
		lengths := rapid.SliceOfN(length, 1, 40).Draw(t, "lengths")
		data, ends := layOut(append([]int{1}, lengths...))
		memory, buffers := newBuffers(t, dirs.TempDir())
		draws, after, want, exact := NewDraws(buffers), ends[0], ends[0], true
		for i, length := range lengths {
			end := ends[i+1]
			if length == drawLength {
				want = end
			}
			if exact = exact && length > 0 && length < long; rapid.Bool().Draw(t, "unasked") {
				continue
			}
			// Only what has left the ring is in the files.
			made := int(end - testStart)
			writeOut(t, buffers.files, data[:max(0, (made+PageSize-1)&^(PageSize-1)-testRing)])
			memory.put(data[:made])
			memory.reserve(end)
			got, err := draws.Last(t.Context(), after, Drawing{})
			if err != nil || got < want || got > end || exact && got != want {
				t.Fatalf("with the end at %s: got %s, %v; want %s", end, got, err, want)
			}
			if logged, _ := new(Drawing).Last(testSize, data[after-testStart:made], after); max(logged, after) != want {
				t.Fatalf("the log's last draw is %s, not %s", logged, want)
			}
		}
	})
}

func TestWhatCannotBeReadCountsAsADrawUnlessItCannotBeFinished(t *testing.T) {
	// Records of this size fall at the same places in a segment's second page, and a lap later.
	data, ends := layOut(slices.Repeat([]int{8}, 2000))
	first := slices.IndexFunc(ends, func(end LSN) bool { return end > testStart+PageSize+100 })
	from, to, far := ends[first], ends[first+1], ends[len(ends)-1]
	upTo := func(end LSN) []byte { return slices.Clone(data[:end-testStart]) }
	without := func(end, hole LSN) []byte {
		written := upTo(end)
		clear(written[hole-testStart-8:][:8])
		return written
	}
	// A page is read while the server replaces it: the header is one lap's, and the records another's.
	mixed := func(header, records LSN) []byte {
		written := upTo(records)
		copy(written[(records-testStart)&^(PageSize-1):], data[(header-testStart)&^(PageSize-1):][:shortPageHeader])
		return written
	}
	const placed = testStart + 6*PageSize
	for name, c := range map[string]struct {
		written          []byte
		after, end, want LSN
	}{
		"a whole record":                  {upTo(to), from, to, from},
		"the same a lap later":            {upTo(to + testRing), from + testRing, to + testRing, from + testRing},
		"a record half copied":            {without(to, to), from, to, to},
		"a later lap's, and no file":      {upTo(to + testRing), from, to, to},
		"a later lap's under its header":  {mixed(to, to+testRing), from, to, to},
		"an earlier lap's under a header": {mixed(to+testRing, to), from + testRing, to + testRing, to + testRing},
		"records that wait for pages":     {upTo(placed), from + testRing, far, from + testRing},
		"a hole before those":             {without(placed, to+testRing), from + testRing, far, far},
	} {
		memory, buffers := newBuffers(t, t.TempDir())
		memory.put(c.written)
		memory.reserve(c.end)
		if got, err := NewDraws(buffers).Last(t.Context(), c.after, Drawing{}); err != nil || got != c.want {
			t.Errorf("%s: got %s, %v; want %s", name, got, err, c.want)
		}
	}
}

func TestHurriedCallerReadsNoFile(t *testing.T) {
	data, ends := layOut([]int{1, drawLength, PageSize, PageSize, PageSize, PageSize, 1})
	memory, buffers := newBuffers(t, t.TempDir())
	writeOut(t, buffers.files, data)
	memory.put(data)
	memory.reserve(ends[6])
	hurried, end := context.WithCancel(t.Context())
	end()
	draws := NewDraws(buffers)
	if _, err := draws.Last(hurried, ends[0], Drawing{}); !errors.Is(err, context.Canceled) {
		t.Errorf("it gave %v", err)
	}
	for _, ctx := range []context.Context{t.Context(), hurried} {
		if got, err := draws.Last(ctx, ends[0], Drawing{}); got != ends[1] || err != nil {
			t.Errorf("got %s, %v; want %s", got, err, ends[1])
		}
	}
}

// One caller can take its view of the log, and then be overtaken by another whose log has the draw.
func TestCallerWithALongerLogHidesNoDrawFromAnother(t *testing.T) {
	data, ends := layOut([]int{1, drawLength, 1, 1})
	memory, buffers := newBuffers(t, t.TempDir())
	memory.put(data)
	memory.reserve(ends[3])
	draws := NewDraws(buffers)
	if got, err := draws.Last(t.Context(), ends[2], Drawing{}); got != ends[2] || err != nil {
		t.Errorf("got %s, %v; want %s", got, err, ends[2])
	}
	if got, err := draws.Last(t.Context(), ends[0], Drawing{}); got < ends[1] || err != nil {
		t.Errorf("got %s, %v; want at least %s", got, err, ends[1])
	}
}

// A later lap's bytes can pass for the start of a record that reaches the pages which wait.
func TestReplacedPageIsNotTakenForAnUnfinishedRecord(t *testing.T) {
	data, ends := layOut([]int{PageSize + 100, drawLength, testRing + 2*PageSize})
	const page = testStart + PageSize
	for name, header := range map[string]LSN{"replaced as it was read": page, "being cleared": 0, "with no file": page + testRing} {
		memory, buffers := newBuffers(t, t.TempDir())
		memory.put(data[:page+testRing+PageSize-testStart])
		memory.reserve(ends[2])
		binary.LittleEndian.PutUint64(memory[testPages+page%testRing+pageAddressAt:], uint64(header))
		binary.LittleEndian.PutUint32(memory[testPages+ends[0]%testRing:], maxRecord)
		buffers.memory = replacing{memory, int64(testPages + page%testRing), page + testRing}
		if got, err := NewDraws(buffers).Last(t.Context(), ends[0], Drawing{}); got < ends[1] || err != nil {
			t.Errorf("%s: got %s, %v; want at least %s", name, got, err, ends[1])
		}
	}
}

// replacing is a memory in which the page at place gets a new address once it has been read.
type replacing struct {
	memory  fakeMemory
	place   int64
	address LSN
}

func (r replacing) ReadAt(p []byte, at int64) (int, error) {
	n := copy(p, r.memory[at:])
	if at == r.place {
		binary.LittleEndian.PutUint64(r.memory[at+pageAddressAt:], uint64(r.address))
	}
	return n, nil
}

func TestLastPageThatIsBeingReplacedCountsAsADraw(t *testing.T) {
	// The draw is on a page in the ring's first place, where an address of 0 looks like an earlier lap's.
	data, ends := layOut([]int{1, drawLength})
	for name, spoil := range map[string]func(page []byte){
		"cleared":                  func(page []byte) { clear(page) },
		"with a later lap's bytes": func(page []byte) { binary.LittleEndian.PutUint32(page[ends[0]-testStart:], maxRecord) },
	} {
		memory, buffers := newBuffers(t, t.TempDir())
		memory.put(data)
		memory.reserve(ends[1])
		spoil(memory[testPages:][:PageSize])
		if got, err := NewDraws(buffers).Last(t.Context(), ends[0], Drawing{}); got != ends[1] || err != nil {
			t.Errorf("%s: got %s, %v; want %s", name, got, err, ends[1])
		}
	}
}
