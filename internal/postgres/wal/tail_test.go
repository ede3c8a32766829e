package wal

import (
	"bytes"
	"encoding/binary"
	"errors"
	"os"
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
