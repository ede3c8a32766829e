package replay

import (
	"context"
	"errors"
	"slices"
	"strings"

	"cellmend/internal/mysql/binlog"
	"cellmend/internal/mysql/syntax"
)

var errOlderServer = errors.New("the log has a REFERENCES within a column's definition, of which MySQL 9 has made a foreign key and " +
	"this server would make none: install MySQL 9 on this host")

// alignReferences returns a statement from which the server makes the foreign keys that its primary has made.
// MySQL 8.4 ignores a REFERENCES within a column's definition, and 9 does not.
func (f *Feeder) alignReferences(ctx context.Context, transaction *binlog.Transaction, text string) (*binlog.Transaction, error) {
	var dialect syntax.Dialect
	dialect.ANSIQuotes, dialect.NoBackslashEscapes = transaction.Quoting()
	plain := withoutColumnReferences(text, dialect)
	if plain == text {
		return transaction, nil
	}
	version, err := f.Server.Show(ctx, "version")
	switch ignores, wasIgnored := strings.HasPrefix(version, "8."), transaction.MajorVersion() == 8; {
	case err != nil || ignores == wasIgnored:
		return transaction, err
	case ignores:
		return nil, errOlderServer
	}
	return transaction.WithText(plain), nil
}

// withoutColumnReferences has spaces in the place of each such clause of a CREATE TABLE or an ALTER TABLE.
func withoutColumnReferences(text string, dialect syntax.Dialect) string {
	var statement syntax.Phrase
	var spans []syntax.Span
	for token, span := range dialect.Spans(text) {
		statement, spans = append(statement, token), append(spans, span)
	}
	if !statement.At(0).Is("create", "alter") || !statement.At(1).Is("table") {
		return text
	}
	plain, ofKey := []byte(text), false
	for i, token := range statement {
		switch before := statement.At(i - 1); {
		// A word that touches a dot may be a name.
		case before.Is(".") && spans[i-1].End == spans[i].Start:
		case token.Is("foreign"):
			ofKey = !before.Is("drop")
		case token.Is("references") && ofKey:
			ofKey = false
		case token.Is("references"):
			for _, span := range spans[i : len(spans)-len(afterReference(statement[i+1:]))] {
				copy(plain[span.Start:], slices.Repeat([]byte{' '}, span.End-span.Start))
			}
		}
	}
	return string(plain)
}

// afterReference takes a phrase that begins with the name of a parent.
func afterReference(phrase syntax.Phrase) syntax.Phrase {
	_, _, rest := phrase.Name()
	if rest.At(0).Is("(") {
		_, rest, _ = rest[1:].Cut(")")
	}
	if rest.At(0).Is("match") {
		rest = rest.From(2)
	}
	for rest.At(0).Is("on") {
		rest = rest.From(2).Skip("set", "no").From(1)
	}
	return rest
}
