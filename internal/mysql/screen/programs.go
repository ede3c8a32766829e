package screen

import (
	"cmp"
	"slices"
	"strings"

	"cellmend/internal/mysql/syntax"
)

// procedure is a stored one as it has been read.
type procedure struct {
	schema string
	// sqlMode is the one that it runs under, or nil if that is its session's.
	sqlMode    *string
	dialect    syntax.Dialect
	parameters []string
	statements []syntax.Phrase
}

// definesProgram reports whether a statement stores others, and does not run them.
func definesProgram(statement syntax.Phrase) bool {
	const longestDefiner = 5
	head := statement.From(1)
	if head.At(0).Is("definer") {
		head = head[:min(len(head), longestDefiner+1)]
	} else {
		head = head[:min(len(head), 1)]
	}
	return statement.At(0).Is("create", "alter") && head.Has("procedure", "function", "trigger", "event")
}

// bodyLength counts the pieces that belong to a program's body, of those that follow its first.
func bodyLength(pieces []syntax.Phrase) (length int) {
	for i, piece := range pieces {
		if definesProgram(piece) {
			break
		}
		if piece.At(0).Is("end", "until") {
			length = i + 1
		}
	}
	return length
}

// withoutControl returns the statement in a piece of a body, after the labels, blocks and conditions that lead to it.
func withoutControl(piece syntax.Phrase) syntax.Phrase {
	for i, token := range piece {
		acts := token.Is("alter", "create", "drop", "truncate", "optimize", "repair", "analyze", "xa", "prepare", "execute", "call", "set",
			"select", "insert", "update", "delete", "replace", "with", "fetch", "show", "grant", "revoke", "explain", "deallocate", "rename", "kill") ||
			token.Is("declare") && !piece.At(i+2).Is("handler")
		// A condition may have a subquery, or call a function with such a name.
		if acts && !piece.At(i-1).Is("(") && (i == 0 || !piece.At(i+1).Is("(")) {
			return piece[i:]
		}
	}
	return piece
}

// readProcedure takes the pieces of a CREATE PROCEDURE.
func readProcedure(pieces []syntax.Phrase, dialect syntax.Dialect) procedure {
	p := procedure{dialect: dialect}
	for i, piece := range pieces {
		if i == 0 {
			var parameters syntax.Phrase
			_, piece, _ = piece.Cut("(")
			parameters, piece, _ = piece.Cut(")")
			for _, parameter := range parameters.List() {
				p.parameters = append(p.parameters, parameter.Skip("in", "out", "inout").At(0).Lower())
			}
		}
		p.statements = append(p.statements, withoutControl(piece))
	}
	return p
}

// find returns the procedure that a call would run, which has no statements if there is none. The schema is "" for the session's.
func (w *walk) find(schema, name string) (procedure, error) {
	if p, defined := w.defined[name]; defined {
		return p, nil
	}
	procedures, err := w.screen.procedures.get(name, func() (procedures []procedure, _ error) {
		stored, err := w.screen.forPort.Procedures(w.ctx, name)
		for _, s := range stored {
			dialect := syntax.DialectOf(s.SQLMode, "")
			p := readProcedure(slices.Collect(dialect.Statements(s.Text)), dialect)
			p.schema, p.sqlMode = s.Schema, &s.SQLMode
			procedures = append(procedures, p)
		}
		return procedures, err
	})
	if err != nil {
		return procedure{}, unchecked(err)
	}
	// Where the session's schema can't matter, the server is not asked for it.
	differs := func(p procedure) bool { return !slices.EqualFunc(p.statements, procedures[0].statements, slices.Equal) }
	if schema == "" && slices.ContainsFunc(procedures, differs) {
		client, err := w.client()
		if err != nil {
			return procedure{}, err
		}
		schema = client.Schema
	}
	for _, p := range procedures {
		if schema == "" || strings.EqualFold(p.schema, schema) {
			return p, nil
		}
	}
	return procedure{}, nil
}

func (w *walk) call(callee syntax.Phrase, in scope) error {
	schema, name, rest := callee.Name()
	schema, name = cmp.Or(schema, in.schema), strings.ToLower(name)
	if w.followed++; w.followed > maxFollowed || slices.Contains(in.callers, name) {
		return nil
	}
	p, err := w.find(schema, name)
	if err != nil {
		return err
	}
	arguments := rest.Bracketed().List()
	within := scope{dialect: p.dialect, schema: schema, locals: map[string]string{}, callers: append(slices.Clip(in.callers), name)}
	for i, argument := range arguments[:min(len(arguments), len(p.parameters))] {
		within.locals[p.parameters[i]] = w.value(argument, in, 0)
	}
	defer func(callers *string) { w.modeWithin = callers }(w.modeWithin)
	w.modeWithin = p.sqlMode
	for _, statement := range p.statements {
		if err := w.statement(statement, &within); err != nil {
			return err
		}
	}
	return nil
}
