package replay

import (
	"cellmend/internal/mysql/binlog"
	"cellmend/internal/mysql/server"
	"cellmend/internal/mysql/syntax"
)

// markDisabling returns a statement that disables a scheduled event as if it had come from server.DisablerID, and any other as it is.
func markDisabling(transaction []byte, contents binlog.Contents) (marked []byte) {
	if statement, found := contents.Statement(); !found || !disablesEvent(statement.Text) {
		return transaction
	}
	for event := range binlog.Events(transaction) {
		marked = append(marked, event.From(server.DisablerID)...)
	}
	return marked
}

func disablesEvent(text string) bool {
	for statement := range (syntax.Dialect{}).Statements(text) {
		head, _, _ := statement.Cut("do")
		_, clauses, _ := head.Cut("event")
		return statement.At(0).Is("create", "alter") && clauses.From(1).Has("disable")
	}
	return false
}
