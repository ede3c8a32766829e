package wal

import (
	"context"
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
			got, err := draws.Last(t.Context(), after)
			if err != nil || got < want || got > end || exact && got != want {
				t.Fatalf("with the end at %s: got %s, %v; want %s", end, got, err, want)
			}
			if logged := testSize.LastDraw(data[after-testStart:made], after); max(logged, after) != want {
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
		if got, err := NewDraws(buffers).Last(t.Context(), c.after); err != nil || got != c.want {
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
	if _, err := draws.Last(hurried, ends[0]); !errors.Is(err, context.Canceled) {
		t.Errorf("it gave %v", err)
	}
	for _, ctx := range []context.Context{t.Context(), hurried} {
		if got, err := draws.Last(ctx, ends[0]); got != ends[1] || err != nil {
			t.Errorf("got %s, %v; want %s", got, err, ends[1])
		}
	}
}
