package wal

import (
	"encoding/binary"
	"testing"
)

func TestAnImageOfAMapsPageIsNotedOnceForAllThePagesThatItDescribes(t *testing.T) {
	file, le := File{Space: 1663, Database: 5, Number: 16384}, binary.LittleEndian
	record := append(make([]byte, recordHeader), 0, MapFork, 0, 0)
	for _, n := range []uint32{file.Space, file.Database, file.Number, 1} {
		record = le.AppendUint32(record, n)
	}
	le.PutUint32(record, uint32(len(record)))
	record[recordManagerAt], record[recordInfoAt] = xlogManager, imageInfo
	var recent Recent
	recent.Add(testSize, append(record, make([]byte, -len(record)&7)...), testStart+longPageHeader)
	for block, want := range map[uint32]bool{MappedPages - 1: false, MappedPages: true, 2*MappedPages - 1: true, 2 * MappedPages: false} {
		if recent.Remapped(Page{file, block}) != want {
			t.Errorf("block %d is remapped: %t", block, !want)
		}
	}
	if chunks := len(recent.remapped[file].Stamps); chunks > 0 {
		t.Errorf("it keeps %d chunks of stamps", chunks)
	}
}
