package wal

import (
	"errors"
	"fmt"
)

// ErrLost means that a log's files no longer have what it has taken.
var ErrLost = errors.New("the log's files have lost records")

// CheckPresent finds a file that has been deleted, shortened, zeroed or put back. Appends may go on succeeding, and an idle log makes none.
// It looks at the page before the boundary end, at the start of that segment, and at the start of an earlier one.
// The segments from an address on take turns at that, from call to call.
func (l *Log) CheckPresent(from, end LSN) error {
	l.syncing.Lock() // no direct write is then under way, so the files have all of the log
	defer l.syncing.Unlock()
	size := LSN(l.Size)
	if end <= l.Start() || end > l.End() {
		return nil
	}
	first, last := l.Size.Floor(max(from, l.Start())), l.Size.Floor(end-1)
	if l.checked += size; l.checked < first || l.checked >= last {
		l.checked = first
	}
	files := Files{Dir: l.Dir, Size: l.Size} // which reads nothing from memory
	for _, at := range []LSN{min(l.checked, last), last, end - 1} {
		if at == last+size-1 {
			continue // the padding of a switch has no headers
		}
		if has, err := files.HasPage(at); err != nil {
			return err
		} else if !has {
			return fmt.Errorf("%w: %s lacks the page at %s", ErrLost, l.Path(at), at)
		}
	}
	return nil
}
