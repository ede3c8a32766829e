package sessionstate

import (
	"fmt"
	"sync"

	"cellmend/internal/postgres/wal"
)

// maxCodeChanges bounds the commits that a CodeLog keeps one by one.
const maxCodeChanges = 4096

// CodeLog has the commits that may have made functions or views on a primary. A function that was made and dropped since a session's login
// may have set anything there, and only the server's log still shows it. The zero value is empty.
type CodeLog struct {
	mu     sync.Mutex
	count  uint64
	recent []codeChange
	// forgotten has, for each database, the number of its last change that is no longer among the recent ones.
	forgotten map[uint32]uint64
	stamp     Stamp
}

type codeChange struct {
	number uint64
	wal.CodeChange
}

// Note takes such a commit, before that is acknowledged.
func (l *CodeLog) Note(change wal.CodeChange) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.count++
	if l.recent = append(l.recent, codeChange{l.count, change}); len(l.recent) > maxCodeChanges {
		if l.forgotten == nil {
			l.forgotten = map[uint32]uint64{}
		}
		l.forgotten[l.recent[0].Database], l.recent = l.recent[0].number, l.recent[1:]
	}
}

// Count says how many there have been.
func (l *CodeLog) Count() uint64 {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.count
}

// Since lists those after a Count, for Survey.TakeCodeChanges. One that is forgotten has the transaction 0, which no row has.
func (l *CodeLog) Since(count uint64) (list []byte) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for database, number := range l.forgotten {
		if number > count {
			list = fmt.Appendf(list, "%d:0:0 ", database)
		}
	}
	for _, change := range l.recent {
		if change.number > count {
			list = fmt.Appendf(list, "%d:%d:%d ", change.Database, change.Transaction, change.Schema)
		}
	}
	return list
}
