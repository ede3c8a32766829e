package server

import (
	"encoding/binary"

	"cellmend/internal/postgres/wal"
)

// The layout of visibilitymap.c, bufpage.h, itemid.h and htup_details.h.
const (
	pageHeader, pagesPerMapByte = 24, 4
	mapVisible, mapFrozen       = 1, 2
	pageIsAllVisible            = 0x0004
	itemBytes, normalItem       = 4, 1
	rowFlagsAt, rowIsFrozen     = 20, 0x0300
	firstNormalTransaction      = 3
)

// VisibilityMap has two bits for each page of a table. A query trusts them, and then does not look at the page.
type VisibilityMap struct {
	// first is the table's page with which the bits begin.
	first uint32
	bits  []byte
}

// VisibilityMap returns what a table's map on disk says of some pages. An index has none, and nor has a table until it is vacuumed.
// As in the server, a page of the map that fails its check says nothing.
func (f *Files) VisibilityMap(table wal.File, run wal.Run) VisibilityMap {
	m := VisibilityMap{first: run.From - run.From%wal.MappedPages}
	file, err := f.openCounted(table, f.Name(wal.Page{File: table})+mapFork)
	if err != nil {
		return m
	}
	defer f.closeCounted(table, file)
	page := make([]byte, PageSize)
	for block := run.From / wal.MappedPages; block <= (run.To-1)/wal.MappedPages; block++ {
		if n, err := readAt(file, page, int64(block)*PageSize); err != nil || n < PageSize {
			break
		}
		if !f.Valid(page, block) {
			clear(page)
		}
		m.bits = append(m.bits, page[pageHeader:]...)
	}
	return m
}

func (m VisibilityMap) byteOf(block uint32) int {
	return min(int((block-m.first)/pagesPerMapByte), len(m.bits))
}

// Within returns the bytes that describe some of its pages.
func (m VisibilityMap) Within(run wal.Run) []byte { return m.bits[m.byteOf(run.From):m.byteOf(run.To)] }

func (m VisibilityMap) says(block uint32, bit byte) bool {
	i := m.byteOf(block)
	return i < len(m.bits) && m.bits[i]>>(2*(block%pagesPerMapByte))&bit != 0
}

// Lists reports whether every row of a page is said to be visible, which is said only of one in use.
func (m VisibilityMap) Lists(block uint32) bool { return m.says(block, mapVisible) }

// Fits reports whether the map claims no more than a valid page bears out. To claim less is harmless.
func (m VisibilityMap) Fits(page []byte, block uint32) bool {
	visible := binary.LittleEndian.Uint16(page[flagsAt:])&pageIsAllVisible != 0
	return (!m.Lists(block) || visible) && (!m.says(block, mapFrozen) || frozen(page))
}

// frozen goes only by the transactions that made the rows. A row's lock clears a standby's bit only if the primary had it too.
func frozen(page []byte) bool {
	le := binary.LittleEndian
	for at := pageHeader; at+itemBytes <= int(le.Uint16(page[lowerAt:])); at += itemBytes {
		item := le.Uint32(page[at:])
		row := page[min(item&0x7FFF, PageSize):]
		if item>>15&3 != normalItem || len(row) < rowFlagsAt+2 {
			continue
		}
		if le.Uint32(row) >= firstNormalTransaction && le.Uint16(row[rowFlagsAt:])&rowIsFrozen != rowIsFrozen {
			return false
		}
	}
	return true
}
