package screen

import (
	"strings"

	"cellmend/internal/mysql/syntax"
)

const (
	// Unknown stands for text that only running the command would show.
	Unknown = "\x7f"
	// maxText is the longest statement that is followed through a variable or PREPARE.
	maxText = 64 << 10
)

// set notes the assignments of a SET.
func (w *walk) set(assignments syntax.Phrase, in scope) {
	for _, assignment := range assignments.List() {
		if assignment.At(0).Is("names") {
			charset := strings.ToLower(in.dialect.Value(assignment.At(1)))
			w.assigned["character_set_client"], w.assigned["character_set_connection"] = charset, charset
		}
		target, expression, _ := assignment.Cut("=")
		name := target.Skip("@@", "session", "local", ".").At(0).Lower()
		value := w.value(expression, in, 0)
		switch _, local := in.locals[name]; {
		case target.At(0).Kind == syntax.Variable:
			w.values[name] = value
		case local:
			in.locals[name] = value
		default:
			w.assigned[name] = value
		}
	}
}

// forgetAssigned notes that a statement other than SET may give new values to the variables that it names.
func (w *walk) forgetAssigned(statement syntax.Phrase, in scope) {
	assigns := statement.Has("into", ":")
	for _, token := range statement {
		if assigns && token.Kind == syntax.Variable {
			w.values[token.Lower()] = Unknown
		}
	}
	_, targets, _ := statement.Cut("into")
	if statement.At(0).Is("declare") {
		targets = statement.From(1)
	}
	for _, target := range targets.List() {
		if _, initial, _ := statement.Cut("default"); in.locals != nil && target.At(0).IsName() {
			in.locals[target[0].Lower()] = w.value(initial, in, 0)
		}
	}
}

// value foresees that of an expression as text. Both outcomes of an IF are given, as two statements.
func (w *walk) value(expression syntax.Phrase, in scope, depth int) string {
	const maxDepth = 8
	expression = expression.Skip("select")
	first, arguments := expression.At(0), expression.From(1).Bracketed()
	var parts []syntax.Phrase
	var between string
	switch call := len(arguments)+3 == len(expression); {
	case depth > maxDepth:
	case len(expression) == 1:
		return w.valueOfToken(first, in)
	case first.Is("(") && len(expression.Bracketed())+2 == len(expression):
		parts = []syntax.Phrase{expression.Bracketed()}
	case first.Is("concat") && call:
		parts = arguments.List()
	case first.Is("if") && call:
		_, outcomes, _ := arguments.Cut(",")
		parts, between = outcomes.List(), ";"
	}
	if len(parts) == 0 {
		return Unknown
	}
	var text strings.Builder
	for _, part := range parts {
		if text.WriteString(w.value(part, in, depth+1) + between); text.Len() > maxText {
			return Unknown
		}
	}
	return text.String()
}

func (w *walk) valueOfToken(token syntax.Token, in scope) string {
	if token.Kind == syntax.Variable {
		if value, assigned := w.values[token.Lower()]; assigned {
			return value
		}
		return Unknown
	}
	if value, local := in.locals[token.Lower()]; local && token.IsName() {
		return value
	}
	return in.dialect.Value(token)
}

func (w *walk) prepare(name string, source syntax.Phrase, in scope) (err error) {
	text := w.value(source, in, 0)
	if _, assigned := w.values[source.At(0).Lower()]; source.At(0).Kind == syntax.Variable && !assigned {
		if text, err = w.screen.forPort.UserVariable(w.ctx, w.id, source[0].Text); err != nil {
			return unchecked(err)
		}
	}
	w.preparing = append(w.preparing, text)
	if delete(w.prepared, name); len(text) <= maxText && mustBeWalked(text) {
		keep(w.prepared, strings.Clone(name), strings.Clone(text))
	}
	return nil
}

func (w *walk) execute(text string, in scope) error {
	if w.followed++; w.followed > maxFollowed {
		return nil
	}
	if strings.HasPrefix(text, Unknown) && !w.follower {
		client, err := w.client()
		if err != nil {
			return err
		}
		if variables := unusual(client); len(variables) > 0 {
			return ownVariable(variables[0])
		}
	}
	return w.text(text, in)
}
