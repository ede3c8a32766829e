package wal

import (
	"encoding/binary"
	"slices"
)

// The layout of dbcommands_xlog.h, storage_xlog.h and xlogrecord.h.
const (
	storageManager, truncateInfo  = 2, 0x20
	databaseManager, fileCopyInfo = 4, 0x00

	maxBlockID             = 32
	hasImage, sameRelation = 0x10, 0x80
	startsAfresh           = 0x40
	hasHole, compressed    = 0x01, 0x1C
)

// Clones follows the databases that are made with STRATEGY FILE_COPY. Replay of such a clone copies its
// template as that is on disk, so it is right only on data that has none of the template's later changes.
type Clones struct {
	// At is the boundary up to which it has read.
	At LSN
	// Created, Locks and Limits take the same records, so that the log is read only once ahead of its replay.
	Created Creations
	Locks   Locks
	Limits  Limits
	clones  []clone
}

type clone struct {
	at       LSN
	template uint32
	// covered says that a checkpoint has begun and ended since. A clone is committed only after that.
	covered bool
}

// Read takes whole records that begin at At. It stops before the first that changes a
// committed clone's template, and returns where the latest such clone was made, or else 0.
func (c *Clones) Read(s SegmentSize, records []byte) (made LSN) {
	for start := c.At; ; {
		data := records[c.At-start:]
		r, err := s.outline(data, c.At)
		if err != nil {
			return 0
		}
		if cloned := r.is(databaseManager, fileCopyInfo); cloned || len(c.clones) > 0 {
			body := r.head(cursor{size: s, data: data, at: c.At})
			if made := c.note(&r, body); made != 0 {
				return made
			}
			if cloned && body.skipHeaders() {
				body.take(8) // the clone and its tablespace
				c.clones = append(c.clones, clone{at: c.At, template: body.number()})
			}
		}
		here := cursor{size: s, data: data, at: c.At}
		c.Created.note(&r, here)
		c.Locks.note(&r, here)
		c.Limits.note(&r, here)
		c.At = r.end
	}
}

func (c *Clones) note(r *record, body fields) (made LSN) {
	if r.isCheckpoint() {
		redo := parseCheckpoint(body).Redo
		for i := range c.clones {
			c.clones[i].covered = c.clones[i].covered || c.clones[i].at < redo
		}
		return 0
	}
	changed := r.databases(body)
	for _, clone := range c.clones {
		// Until its clone is committed a template is locked, and gets only the hint bits that another clone's reading sets.
		if clone.covered && slices.Contains(changed, clone.template) {
			made = clone.at
		}
	}
	return made
}

// Committed reports whether it has read of a committed clone, and not forgotten that.
func (c *Clones) Committed() bool {
	return slices.ContainsFunc(c.clones, func(clone clone) bool { return clone.covered })
}

// Templates returns where the latest clone of each template was made.
func (c *Clones) Templates() map[uint32]LSN {
	if len(c.clones) == 0 {
		return nil
	}
	made := map[uint32]LSN{}
	for _, clone := range c.clones {
		made[clone.template] = clone.at
	}
	return made
}

// Forget drops the clones that were made before an address.
func (c *Clones) Forget(before LSN) {
	c.clones = slices.DeleteFunc(c.clones, func(clone clone) bool { return clone.at < before })
}

// databases returns those whose files a record changes. A commit that removes files follows a change to that database's catalog.
func (r *record) databases(body fields) (changed []uint32) {
	if manager := r.header[recordManagerAt]; manager == databaseManager || manager == storageManager {
		body.skipHeaders()
		if r.is(storageManager, truncateInfo) {
			body.take(4) // the new length
		}
		if manager == storageManager {
			body.take(4) // the tablespace
		}
		return []uint32{body.number()}
	}
	r.blocks(body, func(page blockRef) { changed = append(changed, page.Database) })
	return changed
}

// blockRef is a page as a record names it.
type blockRef struct {
	Page
	// id is its place in the record.
	id, fork byte
	// whole says that replay makes the page with no regard to what it held.
	whole bool
	// used says that the page is not all zeros after the record. A bare image may be, as when a file is copied page by page.
	// One with its free space left out is not, since only a page's header can say where that is.
	used bool
	// Its image and its data take payload bytes, from payloadAt among all that the record's blocks have. The image comes first, and has image bytes.
	payloadAt, payload, image int
	// plainImage says that it has one, which is not compressed.
	plainImage bool
}

// blocks passes visit each page that a record names, and returns what follows their headers.
func (r *record) blocks(body fields, visit func(blockRef)) (rest fields) {
	// The headers come first, and end where only the bytes that they announce are left.
	le := binary.LittleEndian
	var page blockRef
	for left := r.length() - recordHeader; left > 0 && len(body) > 0 && body[0] <= maxBlockID; {
		before, header := len(body), body.take(4)
		page.id, page.whole = header[0], header[1]&(hasImage|startsAfresh) != 0
		page.fork, page.used = header[1]&forkMask, r.header[recordManagerAt] != xlogManager
		page.payloadAt, page.payload, page.image, page.plainImage = page.payloadAt+page.payload, int(le.Uint16(header[2:])), 0, false
		if header[1]&hasImage != 0 {
			image := body.take(5)
			page.used = page.used || image[4]&hasHole != 0
			page.image, page.plainImage = int(le.Uint16(image)), image[4]&compressed == 0
			page.payload += page.image
			if image[4]&hasHole != 0 && image[4]&compressed != 0 {
				body.take(2)
			}
		}
		if header[1]&sameRelation == 0 {
			page.File = body.file()
		}
		page.Block = body.number()
		visit(page)
		left -= page.payload + before - len(body)
	}
	return body
}

// mainData returns up to n bytes of what a whole record has beside its blocks. That comes last, and its length ends the headers.
func (r *record) mainData(c cursor, head fields, n int) fields {
	rest := r.blocks(head, func(blockRef) {})
	length, understood := rest.mainLength()
	if !understood || length > r.length() {
		return nil
	}
	_ = c.take(r.length()-length, func([]byte) {}) // the record is whole
	return c.gather(nil, min(n, length))
}
