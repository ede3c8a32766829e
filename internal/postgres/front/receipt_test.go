package front

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgproto3"
)

func TestPhrasesAreFoundHoweverTheBytesAreSplit(t *testing.T) {
	stream := encode[pgproto3.FrontendMessage](
		&pgproto3.Query{String: strings.Repeat("x", 500) + "Drop_Replication_Slot"}, &pgproto3.Sync{}, &pgproto3.Query{String: "select 1"},
		&pgproto3.CopyData{Data: []byte("with hold")}, &pgproto3.Parse{Query: "declare c cursor WITH\n\tHOLD"},
		&pgproto3.Bind{Parameters: [][]byte{[]byte("log_min_messages")}})
	for size := 1; size <= len(stream); size++ {
		var w wording
		var got []phrases
		for piece := range slices.Chunk(stream, size) {
			w.take(piece, func(_ byte, said phrases) { got = append(got, said) })
		}
		if !slices.Equal(got, []phrases{dropsSlot, 0, 0, 0, holdsCursor, namesLog}) {
			t.Fatalf("in pieces of %d: %v", size, got)
		}
	}
}

func TestAPipelineThatIsNeverEmptyIsAnsweredUpToItsOldestRequest(t *testing.T) {
	s := session{socket: new(socket)}
	var asked []time.Time
	ask := func() {
		asked = append(asked, time.Now())
		s.requests.take(encode(&pgproto3.Query{}))
	}
	ask()
	ask()
	for answered := 1; answered <= 10; answered++ {
		ask()
		s.answers.hasValues([]byte(readyIdle))
		if s.noteAnswered(); s.receipt.Delivery().Answered.After(asked[answered]) {
			t.Fatalf("request %d counts as answered too soon", answered+1)
		}
	}
	if s.receipt.Delivery().Answered.Before(asked[6]) {
		t.Error("the early requests do not count as answered")
	}
}

func TestPhrasesAreToldFromOtherWordsAndFoundAcrossComments(t *testing.T) {
	for text, want := range map[string]phrases{
		"select withholding from taxes":                           0,
		"declare c cursor without hold for table t":               0,
		"declare c cursor -- all of it\n for table t":             0,
		"declare c cursor with /* kept */ hold for table t":       holdsCursor,
		"declare c cursor -- kept\n with hold for table t":        holdsCursor,
		"rollback and /* again */ chain":                          chainsTransaction,
		" START_REPLICATION SLOT s LOGICAL 0/0":                   startsStream,
		"select pg_logical_slot_get_changes('start_replication')": 0,
	} {
		var w wording
		if w.take(encode(&pgproto3.Query{String: "select 1"}, &pgproto3.Query{String: text}), func(byte, phrases) {}); w.ever != want {
			t.Errorf("%q has the phrases %b, and not %b", text, w.ever, want)
		}
	}
}
