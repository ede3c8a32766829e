package wal

import (
	"encoding/binary"
	"testing"
)

func TestAnOldRecordInARecycledFileIsNoChange(t *testing.T) {
	files := Files{Dir: t.TempDir(), Size: testSize, Timeline: 1}
	data, ends := layOut([]int{100, 100})
	for _, address := range []LSN{testStart, 0} {
		binary.LittleEndian.PutUint64(data[pageAddressAt:], uint64(address))
		writeOut(t, files, append(data, make([]byte, PageSize)...))
		if changes, err := testSize.ChangesAfter(files.Dir, ends[0]); changes != (address == testStart) || err != nil {
			t.Errorf("a page that was written for %s gave %v, with %v", address, changes, err)
		}
	}
}
