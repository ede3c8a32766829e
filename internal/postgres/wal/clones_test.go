package wal

import (
	"encoding/binary"
	"hash/crc32"
	"slices"
	"testing"
)

func TestACloneOutlastsAHintThatAnotherCloneSetsInItsTemplate(t *testing.T) {
	const start, template, space, hintInfo = testStart + longPageHeader, 16384, 1663, 0xA0
	le := binary.LittleEndian
	var records []byte
	add := func(manager, info byte, headers []byte, numbers ...uint32) LSN {
		record := append(make([]byte, recordHeader), headers...)
		for _, n := range numbers {
			record = le.AppendUint32(record, n)
		}
		le.PutUint32(record, uint32(len(record)))
		record[recordManagerAt], record[recordInfoAt] = manager, info
		le.PutUint32(record[recordSumAt:], crc32.Checksum(slices.Concat(record[recordHeader:], record[:recordSumAt]), crc32.MakeTable(crc32.Castagnoli)))
		at := start + LSN(len(records))
		records = append(append(records, record...), make([]byte, -len(record)&7)...)
		return at
	}
	touch := func(manager, info byte) LSN { return add(manager, info, make([]byte, 4), space, template, 1259, 0) }

	cloned := add(databaseManager, fileCopyInfo, []byte{shortDataID, 16}, template+1, space, template, space)
	hinted := touch(xlogManager, hintInfo)
	add(xlogManager, onlineCheckpointInfo, []byte{shortDataID, 28}, uint32(hinted), uint32(hinted>>32), 1, 0, 0, 0, 0)
	changed := touch(heapManager, deleteInfo)

	clones := Clones{At: start}
	if made := clones.Read(testSize, records); made != cloned || clones.At != changed {
		t.Errorf("it stopped at %s for a clone at %s; want %s and %s", clones.At, made, changed, cloned)
	}
}
