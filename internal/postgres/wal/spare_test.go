package wal

import (
	"bytes"
	"os"
	"testing"
)

func TestALogHasASpareOnlyWhenItWillSoonNeedOne(t *testing.T) {
	t.Parallel()
	const size = 1 << 20
	for step, due := range map[int]LSN{1000: size - size/8, size / 16: size / 16, size / 8: size} {
		l, written := newLog(t.TempDir(), size, size, size), []byte(nil)
		defer l.Release()
		for len(written)+step < size {
			piece := bytes.Repeat([]byte{1}, step)
			if written = append(written, piece...); l.Append(piece) != nil || l.PrepareIfDue() != nil {
				t.Fatal("the log could not be written")
			}
			if _, missing := os.Stat(l.spare()); missing == nil != (LSN(len(written)) >= due) {
				t.Fatalf("after %d bytes in steps of %d, the spare gives %v", len(written), step, missing)
			}
		}
		// The segment was installed empty, so zeros were written ahead of the small steps.
		if all, err := l.Read(size, 2*size); err != nil || len(all) != size || !bytes.Equal(TrimZeros(all), written) {
			t.Errorf("the segment is not what was written: %v", err)
		}
	}
}
