package integrity

import (
	"encoding/binary"
	"slices"
	"testing"

	"cellmend/internal/postgres/server"
	"cellmend/internal/postgres/wal"
)

func TestOnlyPagesThatACheckpointHasWrittenAreLearned(t *testing.T) {
	file := wal.File{Space: 1, Database: 2, Number: 3}
	var pages []byte
	for _, changed := range []uint32{10, 20, 0, 30, 101, 40, 50} {
		page := make([]byte, server.PageSize)
		binary.LittleEndian.PutUint32(page[4:], changed)
		pages = append(pages, page...)
	}
	x := &extents{c: new(Checker), least: wal.Extents{file: {Pages: 6}}, settled: 100}
	if x.learn(wal.Page{File: file}, pages, 90); len(x.least[file].Used) > 0 {
		t.Fatal("it learned from pages that were read before the last checkpoint")
	}
	x.learn(wal.Page{File: file}, pages, 100)
	if got, want := x.least[file].Used, (wal.Blocks{{From: 0, To: 2}, {From: 3, To: 4}, {From: 5, To: 6}}); !slices.Equal(got, want) {
		t.Fatalf("it learned %v, want %v", got, want)
	}
}
