package screen

import (
	"errors"
	"slices"
	"strings"

	"cellmend/internal/mysql/binlog"
	"cellmend/internal/mysql/server"
	"cellmend/internal/mysql/syntax"
)

// An applier keeps the foreign_key_checks of a statement's first row for all the others, and the binlog does not show every change of it.
// It runs each cascade by itself, or leaves it out, by that one value.
var errKeyChecks = errors.New("it may run a trigger or a function that sets foreign_key_checks, and change a row whose children cascade, " +
	"so followers could keep other children: set that variable in a statement of its own, or in a procedure that you call")

// writesIn returns a statement without the words that only look like the verbs of a write, or nil if it writes no row.
func writesIn(statement syntax.Phrase) (meant syntax.Phrase) {
	if b, _ := buildOf(statement); b.query == nil && defines(statement) || changesAccounts(statement) {
		return nil
	}
	for i, token := range statement {
		locks, calls := token.Is("update") && statement.At(i-1).Is("for"), token.Is("replace", "insert") && statement.At(i+1).Is("(")
		if !locks && !calls {
			meant = append(meant, token)
		}
	}
	return meant
}

// CheckKeys returns a transaction of rows as followers are to get it. They check no foreign key in a statement for which the primary
// has checked only some. That gives the same rows unless one of them cascades, which the port can't foresee of computed text.
func (s *Screen) CheckKeys(transaction *binlog.Transaction) (*binlog.Transaction, error) {
	// Rows with both values can share one event, so on a server with such a trigger any statement is in doubt.
	var childless func(binlog.Table) bool
	if reach, doubtful := s.atlas.standing(); reach != nil && reach.any.sets&keyChecksAmid != 0 {
		childless = func(table binlog.Table) bool {
			return !doubtful[keyOf(table.Name)] && !reach.leads[keyOf(table.Name)].changed.cascades
		}
	}
	unchecked, changed := transaction.WithEvenKeyChecks(childless)
	if slices.ContainsFunc(changed, s.atlas.isParent) {
		return nil, errKeyChecks
	}
	return unchecked, nil
}

// isParent reports whether a table with such a name has children that cascade. It does not wait for the server.
func (a *atlas) isParent(table binlog.Table) bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	for _, named := range a.known {
		if slices.ContainsFunc(named, func(d definition) bool { return d.kind == server.Cascade && strings.EqualFold(d.alias, table.Name) }) {
			return true
		}
	}
	return false
}
