package screen

import (
	"context"
	"errors"
	"slices"
	"strings"

	"cellmend/internal/mysql/server"
	"cellmend/internal/mysql/syntax"
)

// Reading sums up the variables by which a server parses some DDL. It is "" for any other statement.
// The server parses a statement when that is prepared, but logs its text with the variables that the session has when it is run.
type Reading string

var errReadOtherwise = errors.New("sql_mode or the character set has changed since this statement was prepared, " +
	"so followers would read it differently: prepare it again")

func readingOf(client server.Client) Reading {
	parts := []string{client.Own["character_set_client"], client.Own["character_set_connection"]}
	for i, charset := range parts {
		if charset == "utf8" {
			parts[i] = "utf8mb3" // So the server calls it.
		}
	}
	modes := strings.Split(strings.ToUpper(client.Own["sql_mode"]), ",")
	withinANSI := []string{"ANSI_QUOTES", "IGNORE_SPACE", "PIPES_AS_CONCAT", "REAL_AS_FLOAT"}
	if slices.Contains(modes, "ANSI") {
		modes = append(modes, withinANSI...)
	}
	for _, mode := range append(withinANSI, "HIGH_NOT_PRECEDENCE", "NO_BACKSLASH_ESCAPES", Unknown) {
		if slices.Contains(modes, mode) {
			parts = append(parts, mode)
		}
	}
	return Reading(strings.Join(parts, ","))
}

// loggedAsText reports whether followers may parse some of a text for themselves.
func (s *Session) loggedAsText(text string) bool {
	for statement := range (syntax.Dialect{}).Statements(text) {
		if statement.At(0).Is("create", "alter", "drop", "rename", "truncate", "optimize", "repair", "analyze") && !statement.At(1).Is("temporary") {
			return !s.follower
		}
	}
	return false
}

// Reading returns that of a statement which a driver is about to prepare. It may wait for the server.
func (s *Session) Reading(ctx context.Context, text string) (Reading, error) {
	if !s.loggedAsText(text) {
		return "", nil
	}
	client, err := s.screen.forPort.Client(ctx, s.id)
	if err != nil {
		return "", unchecked(err)
	}
	return readingOf(client), nil
}

// Prepared is a statement as it was prepared. One that is sent as plain text has no Reading.
type Prepared struct {
	Text    string
	Reading Reading
}

func (w *walk) judgeReading(then Reading) error {
	if then == "" {
		return nil
	}
	now, err := w.reading()
	if err == nil && now != then {
		return errReadOtherwise
	}
	return err
}

// reading returns that of the present statement.
func (w *walk) reading() (Reading, error) {
	client, err := w.client()
	if err == nil && w.modeWithin != nil {
		client.Own[modeVariable] = *w.modeWithin
	}
	return readingOf(client), err
}
