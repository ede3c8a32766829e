package replay

import (
	"cellmend/internal/mysql/binlog"
	"cellmend/internal/mysql/server"
	"cellmend/internal/mysql/syntax"
)

// markDisabling returns a statement that disables a scheduled event as if it had come from server.DisablerID, and any other as it is.
func markDisabling(t *binlog.Transaction) *binlog.Transaction {
	if statement, found := t.Statement(); !found || !disablesEvent(statement.Text) {
		return t
	}
	return t.From(server.DisablerID)
}

func disablesEvent(text string) bool {
	for statement := range (syntax.Dialect{}).Statements(text) {
		head, _, _ := statement.Cut("do")
		_, clauses, _ := head.Cut("event")
		return statement.At(0).Is("create", "alter") && clauses.From(1).Has("disable")
	}
	return false
}
