package wal

import "errors"

// The log takes records before the server has synced them, or even written them. So it may end within a page of the server's that still
// has what was there before, and a sound old record may begin at that very address. A recycled file has such pages. So does the
// first segment of a timeline, which the server fills with copies of the page in which that timeline began.

// Refill appends the records that a stopped server wrote past the end of the log.
func (l *Log) Refill(written Files) error {
	_, err := l.WalkBeyond(written, l.Append)
	return err
}

// WalkBeyond is Walk, for the records that a stopped server wrote past the end of the log.
func (l *Log) WalkBeyond(written Files, use func(records []byte) error) (LSN, error) {
	end, last := l.End(), LSN(0)
	_, err := written.Walk(end, func(records []byte) (err error) {
		start := end
		for end < start+LSN(len(records)) {
			r, _ := l.Size.outline(records[end-start:], end) // Walk has checked it
			// Of a record that began before the log, only the server's files can tell.
			if last == 0 && r.previous() < l.Start() && !l.Size.recycled(r, end) {
				err = written.checkPage(end)
			} else {
				err = l.checkLink(r, end, last)
			}
			if err != nil {
				break
			}
			last, end = end, r.end
		}
		if failed := use(records[:end-start]); failed != nil {
			return failed
		}
		return err
	})
	if errors.Is(err, ErrInvalid) {
		err = nil
	}
	return end, err
}

// checkLink returns ErrInvalid unless a sound record was made for the address at which it was found.
// last is the boundary before the record that ends there. If that is 0, these files are to have that record.
func (f Files) checkLink(r record, at, last LSN) error {
	switch previous := r.previous(); {
	case at%PageSize == 0: // its page's header vouches for it
		return nil
	case last != 0:
		if previous != last && previous != last+LSN(f.Size.pageHeader(last)) {
			return ErrInvalid
		}
		return nil
	case previous < at && previous+PageSize >= at: // an old record was made for an earlier page
		return nil
	}
	return f.endsAt(r.previous(), at)
}

// checkPage returns ErrInvalid unless the page that holds an address has been written.
func (f Files) checkPage(at LSN) error {
	if has, err := f.HasPage(at); has || err != nil {
		return err
	}
	return ErrInvalid
}

// endsAt returns ErrInvalid unless one record lies between two addresses.
func (f Files) endsAt(begin, end LSN) error {
	if begin >= end {
		return ErrInvalid
	}
	records, err := f.Records(begin, end, PageSize)
	if err != nil {
		return err
	}
	if r, _ := f.Size.outline(records, begin); r.end != end {
		return ErrInvalid
	}
	return nil
}
