package sessionstate

import (
	"bytes"
	"testing"

	"cellmend/internal/postgres/wal"
)

func TestACodeLogStillNamesTheDatabasesOfTheChangesThatItForgets(t *testing.T) {
	var log CodeLog
	log.Note(wal.CodeChange{Database: 5, Transaction: 700})
	between := log.Count()
	for i := range uint32(maxCodeChanges) {
		log.Note(wal.CodeChange{Database: 6, Transaction: 800 + i, Schema: 9})
	}
	if got := log.Since(0); !bytes.HasPrefix(got, []byte("5:0:0 6:800:9 ")) {
		t.Errorf("an old session is told %.40q", got)
	}
	if got := log.Since(between); !bytes.HasPrefix(got, []byte("6:800:9 ")) {
		t.Errorf("a later session is told %.40q", got)
	}
	if got := log.Since(log.Count()); got != nil {
		t.Errorf("a new session is told %q", got)
	}
}
