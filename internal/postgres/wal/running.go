package wal

// runningInfo is that of the record which lists the running transactions, in standbydefs.h.
const runningInfo = 0x10

// FirstUnbegun returns the first transaction ID that had not been given out, by the first list
// of running transactions between two boundaries. It returns 0 if there is no such list.
func (f Files) FirstUnbegun(after, until LSN) (next uint32, err error) {
	for next == 0 && after < until {
		records, err := f.Records(after, until, walkWindow)
		if err != nil {
			return 0, err
		}
		f.Size.each(records, after, func(r *record, _ cursor, body fields) {
			if next == 0 && r.is(standbyManager, runningInfo) && body.skipHeaders() {
				body.take(12)
				next = body.number()
			}
		})
		after += LSN(len(records))
	}
	return next, nil
}
