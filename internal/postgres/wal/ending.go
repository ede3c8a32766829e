package wal

import "encoding/binary"

// ending is what a commit or an abort lists. Any other record has the zero value.
type ending struct {
	own                    uint32
	subtransactions, files fields
	// prepared is the rest of a prepared transaction's record. Where that names it depends on the server's version, so any number there may be its ID.
	prepared fields
}

// data returns all that follows the headers of a whole record that has no blocks.
func (r *record) data(c cursor) fields {
	if body := fields(c.gather(nil, r.length())[recordHeader:]); body.skipHeaders() {
		return body
	}
	return nil
}

// ending reads a record of the transactions' manager.
func (r *record) ending(c cursor) (e ending) {
	info := r.header[recordInfoAt]
	operation := info & xactOperation
	prepared := operation == commitPreparedInfo || operation == abortPreparedInfo
	if !prepared && operation != commitInfo && operation != abortInfo {
		return e
	}
	if e.own = binary.LittleEndian.Uint32(r.header[recordTransactionAt:]); info&hasMoreInfo == 0 {
		return e
	}
	body := r.data(c)
	list := func(size int) fields {
		length := int(body.number()) * size
		return body.take(min(length, len(body)))
	}
	body.take(8) // the time
	has := body.number()
	if has&hasDatabase != 0 {
		body.take(8)
	}
	if has&hasSubtransactions != 0 {
		e.subtransactions = list(4)
	}
	if has&hasFiles != 0 {
		e.files = list(12)
	}
	if prepared {
		e.prepared = body
	}
	return e
}

// transactions passes visit the IDs of those that end.
func (e ending) transactions(visit func(uint32)) {
	visit(e.own)
	for _, ids := range []fields{e.subtransactions, e.prepared} {
		for len(ids) >= 4 {
			visit(ids.number())
		}
	}
}

// dropped passes visit the files that it removes.
func (e ending) dropped(visit func(File)) {
	for len(e.files) >= 12 {
		visit(e.files.file())
	}
	for len(e.prepared) >= 4 {
		visit(File{Database: Prepared, Number: e.prepared.number()})
	}
}
