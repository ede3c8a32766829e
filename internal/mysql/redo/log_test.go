package redo

import (
	"encoding/binary"
	"errors"
	"hash/crc32"
	"math"
	"os"
	"path/filepath"
	"slices"
	"testing"
)

// first is the position of a test's first block. It is where the blocks' numbers have once run out.
const first = blockBytes << 30

func sum(b []byte) []byte {
	b = append(b, make([]byte, blockBytes-trailerBytes-len(b))...)
	return binary.BigEndian.AppendUint32(b, crc32.Checksum(b, crc32.MakeTable(crc32.Castagnoli)))
}

// fullBlock returns the log's block n, which one record of a kind fills, for page n of tablespace 7.
func fullBlock(n, kind byte) []byte {
	const length = payloadBytes - 7
	return sum([]byte{0, 0, 0, n + 1, 2, 0, 0, headerBytes, 0, 0, 0, 2, alone | kind, 7, n, 0, 0, length >> 8, length & 0xff})
}

func TestAScanMissesNothingWithoutSayingSo(t *testing.T) {
	const checkpoint, unknownKind = first + 3*blockBytes + headerBytes, 100
	sound := func(n byte) []byte { return fullBlock(n, writeString) }
	for name, test := range map[string]struct {
		older []byte
		until uint64
		pages []uint32
		gap   bool
	}{
		"up to the checkpoint": {slices.Concat(sound(0), sound(1)), checkpoint, []uint32{0, 1, 2}, false},
		"up to the end":        {slices.Concat(sound(0), sound(1)), math.MaxUint64, []uint32{0, 1, 2, 3}, false},
		"a file used again":    {slices.Concat(sound(4), sound(1)), checkpoint, []uint32{2}, true},
		"a torn block":         {slices.Concat(sound(0), sound(1)[:100], make([]byte, 412)), checkpoint, []uint32{2}, true},
		"an unknown record":    {slices.Concat(sound(0), fullBlock(1, unknownKind)), checkpoint, []uint32{0, 2}, true},
	} {
		data, empty := t.TempDir(), make([]byte, blockBytes)
		head := slices.Concat(empty, sum(binary.BigEndian.AppendUint64(make([]byte, 8), checkpoint)), empty, empty)
		err := errors.Join(os.Mkdir(filepath.Join(data, Dir), 0o700),
			os.WriteFile(filepath.Join(data, Dir, "#ib_redo9_tmp"), slices.Concat(make([]byte, fileHeaderBytes), test.older), 0o600),
			os.WriteFile(filepath.Join(data, Dir, "#ib_redo8"), slices.Concat(head, sound(2), sound(3)), 0o600))
		log, unopened := Open(data)
		if err = errors.Join(err, unopened); err != nil {
			t.Fatal(err)
		}
		var pages []uint32
		progress, err := log.Scan(first, test.until, func(r Record) { pages = append(pages, r.Page) })
		if log.Close(); err != nil || progress.Gap != test.gap || !slices.Equal(pages, test.pages) {
			t.Errorf("%s: got the pages %v, %+v and %v", name, pages, progress, err)
		}
	}
}
