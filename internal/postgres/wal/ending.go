package wal

// ending is what a commit or an abort lists. Any other record has the zero value.
type ending struct {
	own                    uint32
	subtransactions, files fields
	// prepared is the rest of a prepared transaction's record. Where that names it depends on the server's version, so any number there may be its ID.
	prepared fields
	// has says which lists the record has.
	has     uint32
	commits bool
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
	e.commits = operation == commitInfo || operation == commitPreparedInfo
	if e.own = r.transaction(); info&hasMoreInfo == 0 {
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
	if e.has = has; prepared {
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

// ended is transactions, but gives no other number, since it knows the server's major version.
func (e ending) ended(version int, visit func(uint32)) {
	const hasStatistics, invalidationBytes = 1 << 8, 16 // as in xact.h and sinval.h
	if len(e.prepared) > 0 {
		statisticBytes := 12
		if version >= 18 {
			statisticBytes = 16
		}
		if e.has&hasStatistics != 0 {
			e.prepared.skipList(statisticBytes)
		}
		if e.has&hasInvalidations != 0 {
			e.prepared.skipList(invalidationBytes)
		}
		e.own = e.prepared.number()
	}
	if e.own != 0 {
		visit(e.own)
	}
	for len(e.subtransactions) >= 4 {
		visit(e.subtransactions.number())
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
