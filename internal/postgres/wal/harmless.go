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
		return info == createInfo // a truncation takes effect at once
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
			if builds, known := r.imagesABuild(c); known {
				return builds
			}
			return awaitsCommit
		}
	}
	return false
}

// imagesABuild reports whether a record that has only pages' images begins with a page of an index, or with one that has had no change.
// Any other is a table's that is in use, as when pg_surgery changes it in place. A compressed image does not tell.
func (r *record) imagesABuild(c cursor) (builds, known bool) {
	var first blockRef
	var payload int
	r.blocks(r.head(c), func(page blockRef) {
		if payload = page.payloadAt + page.payload; page.id == 0 {
			first = page
		}
	})
	if !first.plainImage || first.image < specialSpaceAt+2 || payload > r.length() {
		return false, false
	}
	_ = c.take(r.length()-payload, func([]byte) {}) // the record is whole
	header := c.gather(nil, specialSpaceAt+2)
	lastChange, special := binary.LittleEndian.Uint64(header), binary.LittleEndian.Uint16(header[specialSpaceAt:])
	return lastChange == 0 || special < PageSize, true // a table's page has no special space
}
