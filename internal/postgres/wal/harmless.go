package wal

import "encoding/binary"

// The layout of rmgrlist.h, pg_control.h, xact.h and bufpage.h.
const (
	tablespaceManager, relationMapManager, messageManager = 5, 7, 21
	nextOIDInfo, hintImageInfo, prepareInfo               = 0x30, 0xA0, 0x10
	specialSpaceAt                                        = 16
)

// harmless reports whether it is known that no answer needs to wait for a record. Either the record takes effect only through a commit,
// which is waited for, or it is upkeep whose loss changes no answer. A kind that is not named here, such as an extension's, is not harmless.
func (r *record) harmless(c cursor) bool {
	// The server gives a record no ID in a subtransaction that has none of its own, so no commit can be matched with it.
	awaitsCommit := r.transaction() != 0
	switch info := r.header[recordInfoAt] & 0xF0; r.header[recordManagerAt] {
	case heapManager, heap2Manager, btreeManager, hashManager, ginManager, gistManager, spgistManager, brinManager,
		commitLogManager, multiManager, commitTimeManager, standbyManager:
		return true // without an ID, these are of a vacuum or a checkpoint
	case storageManager:
		return awaitsCommit || info == createInfo // a relation's empty file can come before its transaction's ID
	case databaseManager, tablespaceManager, relationMapManager, genericManager:
		return awaitsCommit
	case originManager:
		return true // it counts as a commit
	case xactManager:
		// Others can see a prepared transaction before its session has waited for a standby.
		return info&xactOperation != prepareInfo
	case messageManager:
		body := r.head(c)
		body.skipHeaders()
		body.take(4)                // the database
		return body.take(1)[0] != 0 // whether it is part of its transaction
	case xlogManager:
		switch info {
		case shutdownCheckpointInfo, onlineCheckpointInfo, checkpointRedoInfo, endOfRecoveryInfo, parametersInfo, switchInfo, nextOIDInfo, hintImageInfo:
			return true
		case imageInfo:
			// An index that is built concurrently is logged with no ID, and so is a table's page that pg_surgery has changed.
			return awaitsCommit || r.imagesAnIndex(c)
		}
	}
	return false
}

// imagesAnIndex reports whether a record that has only pages' images is known to begin with an index's. A table's page has no special space.
func (r *record) imagesAnIndex(c cursor) bool {
	var first blockRef
	var payload int
	r.blocks(r.head(c), func(page blockRef) {
		if payload = page.payloadAt + page.payload; page.id == 0 {
			first = page
		}
	})
	if !first.plainImage || first.image < specialSpaceAt+2 || payload > r.length() {
		return false
	}
	_ = c.take(r.length()-payload+specialSpaceAt, func([]byte) {}) // the record is whole
	special := binary.LittleEndian.Uint16(c.gather(nil, 2))
	return 0 < special && special < PageSize
}
