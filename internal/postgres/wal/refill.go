package wal

import "errors"

// Refill appends the records that a stopped server wrote past the end of the log.
//
// The log takes commits before the server has synced them. So after a power loss
// it may end within a page of the server's that is as its file's earlier life left
// it, and a sound old record may begin at that very address.
func (l *Log) Refill(written Files) error {
	_, err := written.Walk(l.End(), func(records []byte) error {
		start := l.End()
		appendUpTo := func(at LSN) error { return l.Append(records[l.End()-start : at-start]) }
		for at := start; at < start+LSN(len(records)); {
			r, _ := l.Size.record(records[at-start:], at) // Walk has checked it
			// One that opens a page is vouched for by that page's header.
			if at%PageSize != 0 && l.Size.recycled(r, at) {
				if err := appendUpTo(at); err != nil {
					return err
				}
				if err := l.endsWith(r.previous()); err != nil {
					return err
				}
			}
			at = r.end
		}
		return appendUpTo(start + LSN(len(records)))
	})
	if errors.Is(err, ErrInvalid) {
		return nil
	}
	return err
}

// endsWith returns ErrInvalid unless the log's last record begins at an address.
func (l *Log) endsWith(begin LSN) error {
	if begin >= l.End() {
		return ErrInvalid
	}
	last, err := l.Records(begin, l.End(), PageSize)
	if err != nil {
		return err
	}
	if r, _ := l.Size.record(last, begin); r.end != l.End() {
		return ErrInvalid
	}
	return nil
}
