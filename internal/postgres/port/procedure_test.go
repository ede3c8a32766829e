package port

import (
	"testing"

	"github.com/jackc/pgx/v5/pgproto3"
)

func TestAProcedureIsFoundWhereverAStatementMayBegin(t *testing.T) {
	for text, want := range map[string]bool{
		"CALL p()": true, "do$$ begin end $$": true, " \n\tCall\np()": true, "select 1;do 'begin end'": true,
		"/* a /* b */ c */call p()": true, "-- a comment\r\nDO $$ $$": true, "select '; /*'; call/**/p()": true, "(select 1);;call p()": true,
		"select 1": false, "select call, do from documents": false, "select 1; double": false, "calls": false,
		"insert into t values (1) on conflict\ndo nothing": false, "select 1 -- do it": false,
	} {
		for _, message := range []pgproto3.FrontendMessage{&pgproto3.Query{String: text}, &pgproto3.Parse{Name: "s", Query: text}} {
			var whole, split procedureFinder
			request := encode[pgproto3.FrontendMessage](&pgproto3.Parse{ParameterOIDs: []uint32{1184}}, message)
			whole.take(request)
			for i := range request {
				split.take(request[i : i+1])
			}
			_, prepares := message.(*pgproto3.Parse)
			if whole.asked != want || split.asked != want || whole.prepared != (want && prepares) {
				t.Errorf("%T %q: found %v, and %v a byte at a time, and as prepared %v", message, text, whole.asked, split.asked, whole.prepared)
			}
		}
	}
}
