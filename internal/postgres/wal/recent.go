package wal

import (
	"iter"
	"maps"
)

// The layout of relpath.h, visibilitymap.c and heapam_xlog.h.
const (
	// MapFork is a table's visibility map.
	MapFork = 2
	// MappedPages is how many of the table's pages one of the map's describes.
	MappedPages = (PageSize - 24) * 4

	insertInfo, updateInfo, hotUpdateInfo = 0x00, 0x20, 0x40
	// These flags say that a record clears its page's bits in the map, or for an update either page's, or that it fills a frozen page.
	clearsMap, updateClearsMap, fillsFrozen = 0x01, 0x03, 0x20
)

// Recent is what the records since a checkpoint have done. A server may have any of that only in its buffers. The zero value is empty.
type Recent struct {
	// changed has only stamps. remapped has, for each page, the last record that changed what the visibility map says of it.
	// imaged has, for each page of a map, the last record that wrote it whole.
	changed, remapped, imaged Extents
	// named has the last record that named any page of a segment, by the segment's first. It outlasts a checkpoint.
	named map[Page]LSN
}

// Add takes whole records that begin at the boundary at.
func (n *Recent) Add(s SegmentSize, records []byte, at LSN) {
	if n.changed == nil {
		n.changed, n.remapped, n.imaged, n.named = Extents{}, Extents{}, Extents{}, map[Page]LSN{}
	}
	s.each(records, at, func(r *record, c cursor, head fields) {
		n.changed.shrink(r, c, head, false)
		r.blocks(head, func(page blockRef) {
			n.changed.stamp(page.Page, r.stamp(page, c.at))
			n.named[page.Segment()] = c.at
		})
		r.remapped(c, head, func(page Page) { n.remapped.stamp(page, Stamp(c.at)) }, func(page Page) { n.imaged.stamp(page, Stamp(c.at)) })
	})
}

func (x Extents) stamp(page Page, stamp Stamp) {
	if stamp != 0 {
		extent := x[page.File]
		extent.Stamps.set(page.Block, stamp)
		x[page.File] = extent
	}
}

// Stamps returns a file's, which are valid until the next change.
func (n *Recent) Stamps(file File) Stamps { return n.changed[file].Stamps }

// Files gives those that have been changed.
func (n *Recent) Files() iter.Seq[File] { return maps.Keys(n.changed) }

// Newest returns an address that rises whenever a record changes some pages of a file.
func (n *Recent) Newest(file File, run Run) LSN { return n.changed[file].Newest(run) }

// SegmentPages is how many pages a server usually keeps in one segment of a relation's file.
const SegmentPages = 1 << 17

// Segment returns the first page of this one's segment.
func (p Page) Segment() Page { return Page{p.File, p.Block - p.Block%SegmentPages} }

// Named returns where the last record begins that may have made the server write a segment, or 0.
func (n *Recent) Named(segment Page) LSN { return n.named[segment] }

// KeepNames has Named forget the records before an address, but for those of some files.
func (n *Recent) KeepNames(files map[File]bool, before LSN) {
	maps.DeleteFunc(n.named, func(segment Page, at LSN) bool { return at < before && !files[segment.File] })
}

// Remapped reports whether a record has changed what the visibility map says of a page.
func (n *Recent) Remapped(page Page) bool {
	return n.remapped[page.File].Stamps.Of(page.Block) != 0 || n.imaged[page.File].Stamps.Of(page.InMap().Block) != 0
}

// InMap returns the page of the visibility map that describes a table's page.
func (p Page) InMap() Page { return Page{p.File, p.Block / MappedPages} }

// Forget drops what it knows of the records before an address.
func (n *Recent) Forget(before LSN) {
	for _, files := range []Extents{n.changed, n.remapped, n.imaged} {
		maps.DeleteFunc(files, func(_ File, extent Extent) bool {
			extent.Stamps.forget(func(stamp Stamp) bool { return stamp.At() < before })
			return len(extent.Stamps) == 0
		})
	}
}

// Remapped passes visit each page whose bits in the visibility map whole records change, and visitMap each page of a map that they write whole.
// They begin at the boundary at.
func (s SegmentSize) Remapped(records []byte, at LSN, visit, visitMap func(Page)) {
	s.each(records, at, func(r *record, c cursor, head fields) { r.remapped(c, head, visit, visitMap) })
}

func (r *record) remapped(c cursor, head fields, visit, visitMap func(Page)) {
	if r.is(xlogManager, imageInfo) {
		r.blocks(head, func(page blockRef) {
			if page.fork == MapFork {
				visitMap(page.Page)
			}
		})
	} else if r.changesMap(c, head) {
		r.blocks(head, func(page blockRef) {
			if page.fork == mainFork {
				visit(page.Page)
			}
		})
	}
}

func (r *record) changesMap(c cursor, head fields) bool {
	flags := func(at int) byte {
		main := r.mainData(c, head, at+1)
		return main.take(at + 1)[at]
	}
	switch manager, operation := r.header[recordManagerAt], r.header[recordInfoAt]&xactOperation; {
	case manager == heap2Manager:
		return operation == visibleInfo || operation == multiInsertInfo && flags(0)&(clearsMap|fillsFrozen) != 0
	case manager != heapManager:
		return false
	case operation == insertInfo:
		return flags(2)&clearsMap != 0
	case operation == deleteInfo:
		return flags(7)&clearsMap != 0
	default:
		return (operation == updateInfo || operation == hotUpdateInfo) && flags(7)&updateClearsMap != 0
	}
}
