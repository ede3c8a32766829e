package port

import (
	"fmt"
	"path"
	"regexp"
	"slices"
	"strings"

	"cellmend/internal/mysql/syntax"
)

// maxQuestion is the longest query that may be taken for a reader's question about the log.
const maxQuestion = 512

// withPurged returns a query that gives the GTIDs which the guard's log no longer has, in the place of one that asks for gtid_purged.
// It returns "" for any other. The server's own value has all from before its last start, so a reader would think that its place was gone.
func withPurged(query string, purged func() string) string {
	if len(query) > maxQuestion || !strings.Contains(strings.ToLower(query), "gtid") {
		return ""
	}
	statements := slices.Collect(syntax.Dialect{}.Statements(query))
	if len(statements) != 1 {
		return ""
	}
	statement, value := statements[0], "'"+purged()+"'"
	if statement.At(0).Is("show") && statement.From(1).Skip("global", "session").At(0).Is("variables") {
		name := statement.Skip("show", "global", "session", "variables", "like", "where", "variable_name", "=")
		if len(name) == 1 && strings.EqualFold(syntax.Dialect{}.Value(name[0]), "gtid_purged") {
			return "select 'gtid_purged' as Variable_name, " + value + " as Value"
		}
		if _, pattern, _ := statement.Cut("like"); len(statement) <= 5 && len(pattern) == 1 && matchesPurged(pattern[0]) {
			table := "session_variables"
			if statement[1].Is("global") {
				table = "global_variables"
			}
			return withTable(table, value) + "select variable_name as Variable_name, variable_value as Value from " + table +
				" where variable_name like " + pattern[0].Text + " order by 1"
		}
	}
	if !statement.At(0).Is("select") {
		return ""
	}
	var changed string
	if table := regexp.MustCompile(`(?i)\bfrom\s+(\x60?performance_schema\x60?\.)\x60?((global|session)_variables)\b`).FindStringSubmatchIndex(query); table != nil {
		// Text within a string or a comment gives no token of its own.
		if before := tokensOf(query[:table[2]]); before.At(len(before) - 1).Is("from") {
			query = withTable(query[table[4]:table[5]], value) + query[:table[2]] + query[table[3]:]
			changed = query
		}
	}
	uses := regexp.MustCompile(`(?i)@@(global\.)?gtid_purged\b`).FindAllStringIndex(query, -1)
	for _, at := range slices.Backward(uses) {
		// Text within a string or a comment gives no token of its own.
		before, after := tokensOf(query[:at[0]]+"@@"), tokensOf(query[at[1]:])
		if !before.At(len(before) - 1).Is("@@") {
			continue
		}
		use := "(" + value + ")"
		_, _, bracketed := after.Cut(")")
		if !bracketed && before.At(len(before)-2).Is("select", ",") && (len(after) == 0 || after[0].Is(",", ";", "from", "limit")) {
			use += " as `" + query[at[0]:at[1]] + "`"
		}
		query = query[:at[0]] + use + query[at[1]:]
		changed = query
	}
	return changed
}

// matchesPurged takes the pattern of a LIKE.
func matchesPurged(pattern syntax.Token) bool {
	matches, _ := path.Match(strings.NewReplacer("%", "*", "_", "?").Replace(strings.ToLower(syntax.Dialect{}.Value(pattern))), "gtid_purged")
	return matches && pattern.Kind == syntax.String
}

// withTable begins a query in which the bare name of one of performance_schema's tables of variables has another gtid_purged.
func withTable(name, value string) string {
	return fmt.Sprintf("with %[1]s as (select VARIABLE_NAME, if(variable_name = 'gtid_purged', %[2]s, variable_value) as VARIABLE_VALUE "+
		"from performance_schema.%[1]s) ", name, value)
}

func tokensOf(text string) syntax.Phrase { return slices.Collect(syntax.Dialect{}.Tokens(text)) }
