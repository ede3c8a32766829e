package port

import (
	"strings"
	"testing"

	"github.com/jackc/pgx/v5/pgproto3"

	"cellmend/internal/readgate"
)

// said encodes messages that are parted by commas, each as its kind and its body.
func said(script string) (encoded []byte) {
	for message := range strings.SplitSeq(script, ",") {
		if message[0] == 'C' {
			message += "\x00"
		}
		encoded = append(append(encoded, message[0], 0, 0, 0, byte(len(message)+3)), message[1:]...)
	}
	return encoded
}

func TestAnAnswerNeedsNoLessWhereverReadsSplitIt(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		before, answer string
		need           readgate.Need
	}{
		{"ZT", "CSAVEPOINT", readgate.Provisional},
		{"ZT", "CUPDATE 10", readgate.Read},
		{"ZT", "CINSERT 0 1000000000000000", readgate.Read},
		{"ZT", "CINSERT 0 0", readgate.Read},
		{"ZT", "CMERGE 0", readgate.Read},
		{"ZT", "CLOCK TABLE", readgate.Read},
		{"ZT", "CSET CONSTRAINTS", readgate.Read},
		{"ZI", "CSET", readgate.Read},
		{"ZT,CUPDATE 1,CCOMMIT,ZI", "CSELECT 1", readgate.Read},
		{"ZT,CROLLBACK", "CUPDATE 1", readgate.Commit},
		{"ZT", "CPREPARE TRANSACTION", readgate.Commit},
		{"ZT,CPREPARE TRANSACTION", "CUPDATE 1", readgate.Commit},
		{"ZI", "CCOMMIT PREPARED", readgate.Commit},
		{"ZI,CUPDATE 0", "ZI", readgate.Commit},
		{"ZT,Vresult,ZT", "CCOMMIT", readgate.Commit},
	} {
		answer := said(c.answer)
		for at := range answer {
			var f framer
			for _, part := range [][]byte{said(c.before), answer[:at]} {
				f.hasValues(part)
				f.transaction.needs.take()
			}
			f.hasValues(answer[at:])
			if need := f.transaction.needs.take(); need < c.need || at == 0 && need != c.need {
				t.Errorf("after %s, %s from byte %d needs %d, not %d", c.before, c.answer, at, need, c.need)
			}
		}
	}
}

func TestOnlyRequestsLikeEarlierReadsAreForeseenAsReads(t *testing.T) {
	t.Parallel()
	for _, encode := range []func(word, value string) pgproto3.FrontendMessage{
		func(word, value string) pgproto3.FrontendMessage { return &pgproto3.Query{String: word + " " + value} },
		func(word, value string) pgproto3.FrontendMessage { return &pgproto3.Parse{Query: word + " " + value} },
		func(word, value string) pgproto3.FrontendMessage {
			return &pgproto3.Bind{PreparedStatement: word, Parameters: [][]byte{[]byte(value)}}
		},
	} {
		var f forecast
		for _, value := range []string{"first", "second"} {
			for word, need := range map[string]readgate.Need{"select": readgate.Read, "insert": readgate.Commit, "begin": readgate.Provisional} {
				request, _ := encode(word, value).Encode(nil)
				if reads := f.request(request, false); reads != (word == "select" && value == "second") {
					t.Errorf("%q is foreseen as a read: %v", request, reads)
				}
				f.answered(need)
			}
		}
	}
}
