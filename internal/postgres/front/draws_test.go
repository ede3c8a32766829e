package front

import (
	"bytes"
	"io"
	"strings"
	"testing"
	"testing/iotest"

	"github.com/jackc/pgx/v5/pgproto3"
)

func TestDrawsPicksOutTheRoundsThatMayMoveASequence(t *testing.T) {
	type round = []pgproto3.FrontendMessage
	simple := func(sql string) round { return round{&pgproto3.Query{String: sql}} }
	parse := func(name, sql string) round { return round{&pgproto3.Parse{Name: name, Query: sql}, &pgproto3.Sync{}} }
	bind := func(portal, name string) round {
		return round{&pgproto3.Bind{DestinationPortal: portal, PreparedStatement: name, Parameters: [][]byte{[]byte("nextval")}}, &pgproto3.Execute{Portal: portal}, &pgproto3.Sync{}}
	}
	const draw = "select NEXTVAL('s')"
	plain, long := simple("select assetvalue"), strings.Repeat("n", 200)
	for name, test := range map[string]struct {
		rounds []round
		held   string
	}{
		"simple":         {[]round{plain, simple(draw), plain, simple("select setval('s', 9)"), simple("execute p")}, "-x-x-"},
		"named":          {[]round{parse("d", draw), parse("p", "select $1"), bind("", "d"), bind("", "p"), simple("execute d"), plain}, "--x-x-"},
		"long name":      {[]round{parse(long, draw), bind("", long), plain}, "-x-"},
		"unnamed":        {[]round{parse("", draw), bind("", ""), {&pgproto3.Execute{}, &pgproto3.Sync{}}, parse("", "select $1"), bind("", "")}, "-xx--"},
		"named portal":   {[]round{parse("d", draw), bind("c", "d"), plain}, "-xx"},
		"cursor":         {[]round{simple("declare c cursor for select 1"), simple("declare d cursor for " + draw), simple("fetch d")}, "-xx"},
		"data is no SQL": {[]round{{&pgproto3.CopyData{Data: []byte(draw)}, &pgproto3.Sync{}}}, "-"},
	} {
		for _, reader := range []func(io.Reader) io.Reader{iotest.OneByteReader, iotest.HalfReader} {
			var sent bytes.Buffer
			d, held := newDraws(reader(&sent)), ""
			ready, _ := (&pgproto3.ReadyForQuery{TxStatus: 'I'}).Encode(nil)
			d.answered(ready)
			for _, messages := range test.rounds {
				for _, message := range messages {
					encoded, err := message.Encode(nil)
					must(t, err)
					sent.Write(encoded)
				}
				_, err := io.ReadAll(d)
				must(t, err)
				first, second := d.answered(ready[:3]), d.answered(ready[3:])
				held += map[[2]bool]string{{false, false}: "-", {true, true}: "x"}[[2]bool{first, second}]
			}
			if held != test.held {
				t.Errorf("%s: held %s, want %s", name, held, test.held)
			}
		}
	}
}
