package screen

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"cellmend/internal/mysql/syntax"
)

// judgeUse refuses a statement that may compute a table's expressions with the session's own value of a variable.
// Even a read may, since the server keeps an opened table for other sessions, with the precision that its opener had.
func (w *walk) judgeUse(statement syntax.Phrase) error {
	if statement.At(0).Is("drop", "use") {
		return nil
	}
	for _, variable := range w.changed {
		reader, err := w.readerIn(statement, variable)
		if err != nil {
			return err
		}
		if reader == "" {
			continue
		}
		client, err := w.client()
		if err != nil {
			return err
		}
		if slices.Contains(unusual(client), variable) {
			return fmt.Errorf("%s leads to a generated column or a check, and %w", reader, ownVariable(variable))
		}
	}
	return w.judgeZone(statement)
}

// readerIn returns a name in a statement that leads to an expression which reads a variable, or "".
func (w *walk) readerIn(statement syntax.Phrase, variable string) (string, error) {
	readers, err := w.screen.readers.get(variable, func() (map[string]bool, error) { return w.screen.readersOf(w.ctx, variable) })
	if err != nil {
		return "", unchecked(err)
	}
	return statement.At(slices.IndexFunc(statement, func(t syntax.Token) bool { return t.IsName() && readers[t.Lower()] })).Text, nil
}

// readersOf returns the names of the tables whose expressions read a variable, and of all that leads to those.
func (s *Screen) readersOf(ctx context.Context, variable string) (map[string]bool, error) {
	readers := map[string]bool{}
	ask := s.forPort.Expressions
	if variable == zoneVariable {
		ask = s.forPort.ZonedExpressions
	}
	expressions, err := ask(ctx)
	for _, expression := range expressions {
		if readIn(strings.ToLower(expression.Text), variable) {
			readers[strings.ToLower(expression.Name)] = true
		}
	}
	if err != nil || len(readers) == 0 {
		return nil, err
	}
	bodies, err := s.forPort.Bodies(ctx)
	for known := 0; known < len(readers); {
		known = len(readers)
		for _, body := range bodies {
			for token := range (syntax.Dialect{}).Tokens(body.Text) {
				if token.IsName() && readers[token.Lower()] {
					readers[strings.ToLower(body.Name)] = true
				}
			}
		}
	}
	return readers, err
}
