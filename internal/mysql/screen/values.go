package screen

import (
	"strings"

	"cellmend/internal/mysql/syntax"
)

const (
	// Unknown stands for text that only running the command would show.
	Unknown = "\x7f"
	// earlierMode stands, in a value of sql_mode, for the one from before the command. After earlierValue comes a user's variable's name.
	earlierMode, earlierValue = "\x01", "\x02"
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
		if assignment.At(0).Is("character", "char", "charset") {
			charset := strings.ToLower(in.dialect.Value(assignment.From(1).Skip("set").At(0)))
			// The connection gets that of the session's database, which is seldom another than the server's.
			w.assigned["character_set_client"], w.assigned["character_set_connection"] = charset, "default"
		}
		target, expression, _ := assignment.Cut("=")
		name := target.Skip("@@", "session", "local", ".").At(0).Lower()
		value := w.value(expression, in, 0)
		switch _, local := in.locals[name]; {
		case target.At(0).Kind == syntax.Variable:
			w.values[name] = value
		case local:
			in.locals[name] = value
		case name == modeVariable:
			w.assigned[name], w.modeWithin = w.modeValue(expression, in), nil
		default:
			w.assigned[name] = value
		}
	}
}

// modeValue is value for sql_mode, which is often added to, or put back from a variable.
func (w *walk) modeValue(expression syntax.Phrase, in scope) string {
	if _, assigned := w.values[expression.At(0).Lower()]; len(expression) == 1 && expression[0].Kind == syntax.Variable && !assigned {
		return earlierValue + expression[0].Text
	}
	own, added, _ := expression.From(1).Bracketed().Cut(",")
	if !expression.At(0).Is("concat") || !own.At(0).Is("@@") || own.SessionVariable() != modeVariable {
		return w.value(expression, in, 0)
	}
	before, assigned := w.assigned[modeVariable]
	if !assigned {
		before = earlierMode
	} else if strings.HasPrefix(before, earlierValue) || strings.EqualFold(before, "default") {
		before = Unknown
	}
	for _, part := range added.List() {
		before += w.value(part, in, 0)
	}
	return before
}

// forgetAssigned notes that a statement other than SET may give new values to the variables that it names.
func (w *walk) forgetAssigned(statement syntax.Phrase, in scope) {
	assigns := statement.Has("into", ":")
	for _, token := range statement {
		if assigns && token.Kind == syntax.Variable {
			w.values[token.Lower()] = Unknown
		}
	}
	if in.locals == nil {
		return
	}
	_, initial, _ := statement.Cut("default")
	_, targets, _ := statement.Cut("into")
	if statement.At(0).Is("declare") {
		targets = statement.From(1)
	}
	for _, target := range targets.List() {
		if target.At(0).IsName() {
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
		prepared := Prepared{Text: strings.Clone(text)}
		if w.loggedAsText(text) {
			if prepared.Reading, err = w.reading(); err != nil {
				return err
			}
		}
		keep(w.prepared, strings.Clone(name), prepared)
	}
	return nil
}

func (w *walk) execute(prepared Prepared, in scope) error {
	if w.followed++; w.followed > maxFollowed {
		return nil
	}
	if err := w.judgeReading(prepared.Reading); err != nil {
		return err
	}
	if strings.HasPrefix(prepared.Text, Unknown) && !w.follower {
		client, err := w.client()
		if err != nil {
			return err
		}
		if variables := unusual(client); len(variables) > 0 {
			return ownVariable(variables[0])
		}
	}
	return w.text(prepared.Text, in)
}
