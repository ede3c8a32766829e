package wal

import (
	"bytes"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"pgregory.net/rapid"
)

const (
	testSize     SegmentSize = 8 * PageSize
	commitLength             = 10
	drawLength               = 11
	testStart                = LSN(testSize)
)

// layOut writes records of the given lengths byte by byte, as the server would,
// and returns them with the boundary after each. A length of 0 is a switch,
// one of commitLength a commit, and one of drawLength moves a sequence.
func layOut(lengths []int) (data []byte, ends []LSN) {
	at := func() LSN { return testStart + LSN(len(data)) }
	previous := testStart
	for _, length := range lengths {
		record := append(make([]byte, recordHeader), bytes.Repeat([]byte{0xAB}, length)...)
		binary.LittleEndian.PutUint32(record, uint32(len(record)))
		binary.LittleEndian.PutUint64(record[recordPreviousAt:], uint64(previous))
		previous = at()
		align := LSN(8)
		if record[recordManagerAt] = 10; length == 0 {
			record[recordManagerAt], record[recordInfoAt], align = xlogManager, switchInfo, LSN(testSize)
		} else if length == commitLength {
			record[recordManagerAt] = xactManager
		} else if length == drawLength {
			record[recordManagerAt] = sequenceManager
		}
		sum := crc32.Checksum(slices.Concat(record[recordHeader:], record[:recordSumAt]), crc32.MakeTable(crc32.Castagnoli))
		binary.LittleEndian.PutUint32(record[recordSumAt:], sum)
		for _, b := range record {
			if at()%PageSize == 0 {
				header := make([]byte, longPageHeader)
				if binary.LittleEndian.PutUint64(header[pageAddressAt:], uint64(at())); at()%LSN(testSize) != 0 {
					header = header[:shortPageHeader]
				}
				data = append(data, header...)
			}
			data = append(data, b)
		}
		for at()%align != 0 {
			data = append(data, 0)
		}
		ends = append(ends, at())
	}
	return data, ends
}

func lengths() *rapid.Generator[[]int] {
	return rapid.SliceOfN(rapid.OneOf(rapid.IntRange(0, 40), rapid.IntRange(PageSize-120, PageSize), rapid.IntRange(1, 100_000)), 1, 12)
}

func TestScanFindsTheLastWholeRecordOfAnyPrefix(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		data, ends := layOut(lengths().Draw(t, "lengths"))
		cut, want := testStart+LSN(rapid.IntRange(0, len(data)).Draw(t, "cut")), testStart
		for _, end := range ends {
			if end <= cut {
				want = end
			}
		}
		if got, err := testSize.Scan(data[:cut-testStart], testStart, cut); got != want || err != nil {
			t.Fatalf("got %s, %v; want %s", got, err, want)
		}
	})
}

func TestScanRefusesChangedAndRecycledRecords(t *testing.T) {
	data, ends := layOut([]int{10, 10})
	if got, err := testSize.Scan(data, 2*testStart, 3*testStart); got != 2*testStart || !errors.Is(err, ErrInvalid) {
		t.Errorf("records for another address: %s, %v", got, err)
	}
	data[ends[0]-testStart+recordHeader]++
	if got, err := testSize.Scan(data, testStart, ends[1]); got != ends[0] || !errors.Is(err, ErrInvalid) {
		t.Errorf("a changed byte: %s, %v", got, err)
	}
}

func TestCutRecordsDoNotComeBack(t *testing.T) {
	check := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	data, ends := layOut([]int{100, 100, 100, 70_000, 0, 5})
	dir := filepath.Join(t.TempDir(), "log")
	log, err := Create(dir, Files{Size: testSize}, testStart)
	check(err)
	check(errors.Join(log.Append(data), log.Sync()))
	log, err = Open(dir, testSize, ends[0])
	check(err)
	if log.End() != ends[5] {
		t.Fatalf("the log ends at %s, not %s", log.End(), ends[5])
	}
	// The same record again must not revive the ones that followed it.
	check(errors.Join(log.Truncate(ends[0]), log.Append(data[ends[0]-testStart:ends[1]-testStart]), log.Sync()))
	log, err = Open(dir, testSize, ends[0])
	check(err)
	if log.End() != ends[1] {
		t.Fatalf("the log ends at %s, not %s", log.End(), ends[1])
	}
	check(os.Remove(log.Path(testStart)))
	if _, err := Open(dir, testSize, ends[0]); !errors.Is(err, ErrInvalid) {
		t.Fatalf("a missing segment gave %v", err)
	}
}

func TestLogDoesNotSyncRecordsIntoASegmentThatWasRemoved(t *testing.T) {
	data, ends := layOut([]int{100, 100})
	first := ends[0] - testStart
	log, err := Create(filepath.Join(t.TempDir(), "log"), Files{Size: testSize}, testStart)
	if err == nil {
		defer log.Release()
		err = errors.Join(log.Append(data[:first]), log.Sync(), os.Remove(log.Path(testStart)))
	}
	if err != nil {
		t.Fatal(err)
	}
	if errors.Join(log.Append(data[first:]), log.Sync()) == nil || log.Synced() != ends[0] {
		t.Errorf("the log is synced up to %s, in a file that no start will find", log.Synced())
	}
}
