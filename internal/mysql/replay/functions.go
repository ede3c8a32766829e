package replay

import (
	"regexp"
	"slices"
	"strings"

	"cellmend/internal/mysql/binlog"
	"cellmend/internal/mysql/syntax"
)

// labelFunction returns a CREATE FUNCTION that says nothing of its use of data with READS SQL DATA, and any other statement as it is.
// By default a plain server stops at one that has no such label. MySQL takes the label only as advice, so the function does the same.
func labelFunction(transaction *binlog.Transaction) *binlog.Transaction {
	statement, _ := transaction.Statement()
	text := statement.Text
	if !strings.HasPrefix(text, "CREATE DEFINER=") {
		return transaction
	}
	// The server writes all but the parameters and the body itself, with each characteristic on a line of its own.
	for _, at := range regexp.MustCompile(`\) RETURNS `).FindAllStringIndex(text, -1) {
		_, signature, _ := syntax.Phrase(slices.Collect(syntax.Dialect{}.Tokens(text[:at[1]]))).Cut("function")
		if _, rest, found := signature.Cut("returns"); !found || len(rest) > 0 {
			continue
		}
		result, body, _ := strings.Cut(text[at[1]:], "\n")
		if regexp.MustCompile(`^    (NO SQL|READS SQL DATA|MODIFIES SQL DATA|DETERMINISTIC)\n`).MatchString(body) {
			break
		}
		return transaction.WithText(text[:at[1]] + result + "\n    READS SQL DATA\n" + body)
	}
	return transaction
}
