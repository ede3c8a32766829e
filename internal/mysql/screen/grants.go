package screen

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"cellmend/internal/mysql/server"
	"cellmend/internal/mysql/syntax"
)

// A plain server reads the database of a GRANT as a pattern. A shard's takes it letter for letter, since it needs partial_revokes to keep
// its administrator from the schema mysql. So a pattern for one name is turned into that name, and any other is refused.

// grantedDatabase returns the index of the name in a GRANT or a REVOKE on a whole database, or else -1.
func grantedDatabase(statement syntax.Phrase) int {
	if !statement.At(0).Is("grant", "revoke") {
		return -1
	}
	_, level, _ := statement.Cut("on")
	if level = level.Skip("table"); level.At(0).IsName() && level.At(1).Is(".") && level.At(2).Is("*") {
		return len(statement) - len(level)
	}
	return -1
}

// Reword returns a query without the escapes in the databases of its grants. It may wait for the server.
func (s *Session) Reword(ctx context.Context, text string) (string, error) {
	if s.follower || !strings.Contains(text, `\_`) && !strings.Contains(text, `\%`) || strings.HasPrefix(text, Unknown) {
		return text, nil
	}
	client, err := s.settingsNow(ctx)
	dialect := dialectOf(client)
	if err != nil || dialect.Decode(text) != text {
		return text, err
	}
	var reworded strings.Builder
	var statement syntax.Phrase
	var spans []syntax.Span
	copied := 0
	for token, span := range dialect.Spans(text) {
		if statement, spans = append(statement, token), append(spans, span); token.Is(";") {
			statement, spans = nil, nil
		} else if !token.Is("*") {
			continue
		}
		at := grantedDatabase(statement)
		if at < 0 || at != len(statement)-3 {
			continue
		}
		name, single := server.OnlyMatch(statement[at].Text)
		if !single || name == statement[at].Text {
			continue
		}
		if stored, err := s.revokesStored(ctx, statement, statement[at].Text); err != nil {
			return text, err
		} else if !stored {
			reworded.WriteString(text[copied:spans[at].Start] + "`" + strings.ReplaceAll(name, "`", "``") + "`")
			copied = spans[at].End
		}
	}
	return reworded.String() + text[copied:], nil
}

// revokesStored reports whether a statement is a REVOKE, and some account has a grant with just that spelling.
func (s *Session) revokesStored(ctx context.Context, statement syntax.Phrase, database string) (bool, error) {
	if !statement.At(0).Is("revoke") {
		return false, nil
	}
	stored, err := s.screen.forPort.HasGrantOn(ctx, database)
	if err != nil {
		return false, unchecked(err)
	}
	return stored, nil
}

// judgeGrant refuses a GRANT or a REVOKE that would succeed, and would not do what it does on a plain server.
func (w *walk) judgeGrant(statement syntax.Phrase) error {
	database := statement.At(grantedDatabase(statement)).Text
	if w.follower || !strings.ContainsAny(database, `_%\`) {
		return nil
	}
	matches, err := w.screen.forPort.SchemasLike(w.ctx, database)
	if err != nil {
		return unchecked(err)
	}
	if slices.ContainsFunc(matches, func(name string) bool { return strings.EqualFold(name, database) }) ||
		len(matches) == 0 && !strings.ContainsAny(database, `%\`) {
		return nil
	}
	if stored, err := w.revokesStored(w.ctx, statement, database); stored || err != nil {
		return err
	}
	return fmt.Errorf("there is no database `%s`, and a shard takes no pattern for one: create each database, and name it with no wildcard or escape", database)
}
