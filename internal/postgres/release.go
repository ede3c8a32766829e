package postgres

import (
	"path/filepath"

	"cellmend/internal/postgres/adopt"
	"cellmend/internal/postgres/server"
	"cellmend/internal/postgres/wal"
)

// OpenStopped reads the ledger and the log of a replica that is not running, for an adopt.Release.
func OpenStopped(home *server.Home) (adopt.Stopped, error) {
	book, err := readLedger(home, current)
	if err != nil {
		return adopt.Stopped{}, err
	}
	v, stopped, eras := view{ledger: book}, adopt.Stopped{Secret: book.Secret}, book.Eras
	if v.log, stopped.Unreadable = wal.Open(home.Path(filepath.Join(current, logDir)), book.SegmentSize, book.Sealed); stopped.Unreadable == nil {
		v.end = v.log.End()
	}
	// A primary's server may have opened a timeline of which its log has no record yet.
	if !book.Led {
		eras = book.erasUpTo(v.end)
	}
	if len(eras) > 1 {
		stopped.Term = eras[len(eras)-1].Term
	}
	stopped.Log, stopped.Position = v.forArchive(), book.position(v.end)
	return stopped, nil
}
