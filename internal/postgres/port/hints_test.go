package port

import (
	"slices"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5/pgproto3"
)

func TestPhrasesAreFoundHoweverTheBytesAreSplit(t *testing.T) {
	stream := encode[pgproto3.FrontendMessage](
		&pgproto3.Query{String: strings.Repeat("x", 500) + "Drop_Replication_Slot"}, &pgproto3.Sync{}, &pgproto3.Query{String: "select 1"},
		&pgproto3.CopyData{Data: []byte("and chain")}, &pgproto3.Parse{Query: "commit AND\n\tCHAIN"},
		&pgproto3.Bind{Parameters: [][]byte{[]byte("start transaction")}})
	for size := 1; size <= len(stream); size++ {
		var h queryHints
		var got []phrases
		for piece := range slices.Chunk(stream, size) {
			h.take(piece, func(said phrases) { got = append(got, said) })
		}
		if !slices.Equal(got, []phrases{dropsSlot, 0, 0, 0, chainsTransaction, beginsBlock}) {
			t.Fatalf("in pieces of %d: %v", size, got)
		}
	}
}

func TestPhrasesAreToldFromOtherWordsAndFoundAcrossComments(t *testing.T) {
	for text, want := range map[string]phrases{
		"select chain from shops":        0,
		"select a and -- also\n b":       0,
		"rollback and /* again */ chain": chainsTransaction,
		"commit and -- again\n chain":    chainsTransaction,
	} {
		var h queryHints
		if h.take(encode(&pgproto3.Query{String: "select 1"}, &pgproto3.Query{String: text}), func(phrases) {}); h.ever != want {
			t.Errorf("%q has the phrases %b, and not %b", text, h.ever, want)
		}
	}
}
