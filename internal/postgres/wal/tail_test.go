package wal

import (
	"bytes"
	"encoding/binary"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"
)

func TestTailGivesWholeRecordsUpToTheLastCommit(t *testing.T) {
	data, ends := layOut([]int{100, commitLength, 3 * firstWindow, commitLength, 100})
	torn := slices.Clone(data)
	clear(torn[ends[3]-testStart-8:])
	// The same page two segments on, with its new header but still its old records.
	recycled := slices.Clone(data[:PageSize])
	binary.LittleEndian.PutUint64(recycled[pageAddressAt:], uint64(3*testStart))
	for name, c := range map[string]struct {
		start   LSN
		written []byte
		want    LSN
	}{
		"all written":              {testStart, data, ends[3]},
		"a long record half there": {testStart, data[:2*firstWindow], ends[1]},
		"a commit half copied":     {testStart, torn, ends[1]},
		"no commit yet":            {testStart, data[:ends[0]-testStart], testStart},
		"a recycled page":          {3 * testStart, recycled, 3 * testStart},
	} {
		files := Files{Dir: t.TempDir(), Size: testSize}
		tail, err := OpenTail(files)
		if err != nil {
			t.Fatal(err)
		}
		segment := append(slices.Clone(c.written), make([]byte, int(testSize)-len(c.written))...)
		if err := errors.Join(os.WriteFile(files.Path(c.start), segment, 0o600), tail.Wait()); err != nil {
			t.Fatal(err)
		}
		got, err := tail.Commits(c.start)
		if err := errors.Join(err, tail.Close()); err != nil || !bytes.Equal(got, segment[:c.want-c.start]) {
			t.Errorf("%s: got %d bytes, %v; want %d", name, len(got), err, c.want-c.start)
		}
	}
}

// A timeline's first segment has copies of the page in which that timeline began, and the log may end in one.
func TestTailGivesNoRecordFromACopyOfAnEarlierPage(t *testing.T) {
	data, ends := layOut([]int{100, commitLength, PageSize})
	files := Files{Dir: t.TempDir(), Size: testSize}
	tail, err := OpenTail(files)
	if err := errors.Join(err, os.WriteFile(files.Path(testStart), bytes.Repeat(data[:PageSize], 3), 0o600)); err != nil {
		t.Fatal(err)
	}
	defer tail.Close()
	for at, want := range map[LSN]LSN{ends[0]: ends[1] - ends[0], ends[0] + PageSize: 0, ends[0] + 2*PageSize: 0} {
		if records, err := tail.Commits(at); err != nil || LSN(len(records)) != want {
			t.Errorf("from %s it gave %d bytes, %v; want %d", at, len(records), err, want)
		}
	}
}

// The stream waits while a Tail reads, and brings much less than the last window at a time.
func TestTailSearchesABulkLoadOnlyOnce(t *testing.T) {
	data, ends := layOut(append(slices.Repeat([]int{lastWindow / 100}, 150), commitLength))
	log, err := Create(filepath.Join(t.TempDir(), "log"), Files{Size: testSize}, testStart)
	if err != nil {
		t.Fatal(err)
	}
	defer log.Release()
	tail, err := OpenTail(log.Files)
	if err := errors.Join(err, log.Append(data)); err != nil {
		t.Fatal(err)
	}
	defer tail.Close()
	for _, step := range []struct {
		after, want LSN
	}{{ends[0], ends[0]}, {ends[90], ends[90]}, {ends[110], ends[150]}} {
		if records, err := tail.Commits(step.after); err != nil || step.after+LSN(len(records)) != step.want {
			t.Errorf("from %s it gave %d bytes, %v; want up to %s", step.after, len(records), err, step.want)
		}
	}
}
