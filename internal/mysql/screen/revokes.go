package screen

import (
	"regexp"
	"slices"
	"strings"

	"cellmend/internal/mysql/server"
	"cellmend/internal/mysql/syntax"
)

// plainlySpelled matches a text that every session reads alike, whatever its character set and its sql_mode. It has no comment either.
var plainlySpelled = regexp.MustCompile("^[\\w\\s'`@%.,*:$+-]*;?\\s*$")

// IsGlobalRevoke reports whether a command is only a REVOKE of privileges on all databases, and means the same in the guard's session.
func IsGlobalRevoke(text string) bool {
	if !plainlySpelled.MatchString(text) || strings.Contains(text, "--") {
		return false
	}
	statement := syntax.Phrase(slices.Collect(syntax.Dialect{}.Tokens(text)))
	what, whom, _ := statement.Cut("from")
	_, level, hasLevel := what.Cut("on")
	global := what.Has("all")
	if hasLevel {
		global = len(level) == 3 && level[0].Is("*") && level[2].Is("*")
	}
	namesGuard := slices.ContainsFunc(whom, func(token syntax.Token) bool {
		return token.Is("current_user") || strings.TrimRight(strings.Trim(token.Text, "'"), " ") == server.GuardUser
	})
	return statement.At(0).Is("revoke") && global && !namesGuard
}
