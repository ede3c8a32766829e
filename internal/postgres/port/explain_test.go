package port

import (
	"bytes"
	"slices"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5/pgproto3"
)

func TestErrorsAreRewordedHoweverTheBytesAreSplit(t *testing.T) {
	failure := func(text string) *pgproto3.ErrorResponse {
		return &pgproto3.ErrorResponse{Severity: "ERROR", Message: text}
	}
	row, long := &pgproto3.DataRow{Values: [][]byte{[]byte("EEEEE")}}, failure("ours"+strings.Repeat("E", maxExplained))
	sent := encode[pgproto3.BackendMessage](failure("ours"), row, failure("another's"), long, row, failure("ours"), row)
	want := encode[pgproto3.BackendMessage](failure("explained"), row, failure("another's"), long, row, failure("explained"), row)
	explain := func(said *pgproto3.ErrorResponse) bool {
		ours := strings.HasPrefix(said.Message, "ours")
		said.Message = "explained"
		return ours
	}
	for _, size := range []int{1, 2, 3, 4, 5, 6, 7, 19, 1000, 32 << 10} {
		var editor errorEditor
		var got []byte
		for piece := range slices.Chunk(sent, size) {
			got = append(got, editor.take(piece, explain)...)
		}
		if !bytes.Equal(got, want) {
			t.Errorf("in pieces of %d, the client hears %.200q", size, got)
		}
	}
}

func TestAlterSystemIsToldWithTheLastByteOfItsTag(t *testing.T) {
	var f framer
	for rest := encode(&pgproto3.CommandComplete{CommandTag: []byte("ALTER SYSTEM")}); len(rest) > 0; rest = rest[1:] {
		if f.hasValues(rest[:1]); f.transaction.altersSystem != (len(rest) == 1) {
			t.Fatalf("with %d bytes to come, it is told: %v", len(rest)-1, f.transaction.altersSystem)
		}
	}
}
