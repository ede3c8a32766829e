package screen

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"

	"cellmend/internal/mysql/syntax"
)

var (
	// The binlog leaves an empty password out, and a change of an account's plugin with no password expires it.
	errEmptyPassword = errors.New("followers would take an emptied password for an expired one: " +
		"have the account run SET PASSWORD = '', or create it again")
	errGrantBesideDrop = errors.New("a GRANT on a routine can't run beside a DROP of a routine or a database, and the other is still running: try again")
)

// routine names a stored one. Its kind is its keyword.
type routine struct{ kind, schema, name string }

// grantedRoutine returns false for any statement but a GRANT on one.
func grantedRoutine(statement syntax.Phrase) (routine, bool) {
	if !statement.At(0).Is("grant") {
		return routine{}, false
	}
	_, level, _ := statement.Cut("on")
	schema, name, _ := level.From(1).Name()
	return routine{level.At(0).Lower(), schema, name}, level.At(0).Is("procedure", "function") && name != ""
}

func emptiesPassword(statement syntax.Phrase) bool {
	if !statement.At(0).Is("alter") || !statement.At(1).Is("user") {
		return false
	}
	for i, token := range statement {
		if next := statement.At(i + 1); token.Is("by", "as") && next.Kind == syntax.String && (syntax.Dialect{}).Value(next) == "" {
			return true
		}
	}
	return false
}

// judgeAccounts is given each statement that the command may run, and refuses those on accounts that an applier would run differently.
//
// For a GRANT, the server looks for the routine among those that the session has used, though it may have been dropped since.
// So the port looks for itself, in findGranted.
func (w *walk) judgeAccounts(statement syntax.Phrase, in scope) error {
	switch r, grants := grantedRoutine(statement); {
	case w.follower:
	case emptiesPassword(statement):
		return errEmptyPassword
	case statement.At(0).Is("drop") && statement.At(1).Is("database", "schema"):
		w.routines, w.dropsSchema = nil, true
	case definesProgram(statement) && statement.At(0).Is("create"):
		_, name, _ := statement.Cut("procedure", "function")
		w.routines = append(w.routines, lowerName(name.Skip("if", "not", "exists")))
	case !grants || slices.Contains(w.routines, strings.ToLower(r.name)):
	case w.dropsSchema:
		return errors.New("this command may drop a routine with its database, and then grant a right on it: send the GRANT by itself")
	default:
		if r.schema = cmp.Or(r.schema, in.schema); r.schema == "" {
			client, err := w.client()
			if err != nil {
				return err
			}
			r.schema = client.Schema
		}
		w.granted = append(w.granted, r)
	}
	return nil
}

// findGranted is called once the command has its stake, so no other session drops a routine until it has been answered.
func (w *walk) findGranted() error {
	const errNoSuchRoutine = 1305
	for _, r := range w.granted {
		found, err := w.screen.forPort.HasRoutine(w.ctx, r.kind, r.schema, r.name)
		if err != nil {
			return unchecked(err)
		}
		if !found {
			return Refusal{errNoSuchRoutine, "42000", fmt.Sprintf("%s %s.%s does not exist", strings.ToUpper(r.kind), r.schema, r.name)}
		}
	}
	return nil
}
