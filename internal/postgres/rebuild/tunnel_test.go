package rebuild

import (
	"bytes"
	"errors"
	"io"
	"slices"
	"testing"
	"testing/iotest"

	"github.com/jackc/pgx/v5/pgproto3"
)

func TestOnlyTheRowsThatListWALAreKeptFromARewind(t *testing.T) {
	row := func(values ...string) []byte {
		message := new(pgproto3.DataRow)
		for _, value := range values {
			message.Values = append(message.Values, []byte(value))
		}
		encoded, _ := message.Encode(nil) // it is short enough
		return encoded
	}
	dir, table := row("pg_wal", "4096", "t", ""), row("base/5/1259", "8192", "f", "")
	segment, content := row("pg_wal/000000020000000000000001", "16777216", "f", ""), row("pg_wal/x", "0", string(make([]byte, 1<<20)))
	var passed bytes.Buffer
	err := passAnswers(&passed, iotest.HalfReader(bytes.NewReader(slices.Concat(dir, segment, content, segment, table))))
	if want := slices.Concat(dir, content, table); !errors.Is(err, io.EOF) || !bytes.Equal(passed.Bytes(), want) {
		t.Errorf("%d bytes passed, of %d that should, and then: %v", passed.Len(), len(want), err)
	}
}
