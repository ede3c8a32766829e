package port

import (
	"slices"
	"testing"

	"github.com/jackc/pgx/v5/pgproto3"
	"pgregory.net/rapid"
)

func TestFramerFindsValuesHoweverTheBytesAreSplit(t *testing.T) {
	messages := map[bool][]pgproto3.BackendMessage{
		false: {&pgproto3.BindComplete{}, &pgproto3.CommandComplete{CommandTag: []byte("DDDDD")}, &pgproto3.ReadyForQuery{TxStatus: 'E'}},
		true: {
			&pgproto3.DataRow{Values: [][]byte{[]byte("CCCCC")}}, &pgproto3.CopyData{Data: []byte("1")}, &pgproto3.NoticeResponse{Message: "1"},
			&pgproto3.ErrorResponse{Message: "1"}, &pgproto3.FunctionCallResponse{Result: []byte("1")}, &pgproto3.ParameterStatus{Value: "1"},
		},
	}
	rapid.Check(t, func(t *rapid.T) {
		var stream []byte
		var isValue []bool
		for _, values := range rapid.SliceOf(rapid.Bool()).Draw(t, "values") {
			message, _ := rapid.SampledFrom(messages[values]).Draw(t, "message").Encode(nil)
			stream, isValue = append(stream, message...), append(isValue, slices.Repeat([]bool{values}, len(message))...)
			clear(isValue[len(isValue)-len(message):][:4]) // a kind is judged with its whole header
		}
		var f framer
		for len(stream) > 0 {
			n := rapid.IntRange(1, len(stream)).Draw(t, "read")
			if got := f.hasValues(stream[:n]); got != slices.Contains(isValue[:n], true) {
				t.Fatalf("%q: got %v", stream[:n], got)
			}
			stream, isValue = stream[n:], isValue[n:]
		}
	})
}
