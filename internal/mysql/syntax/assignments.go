package syntax

import (
	"iter"
	"slices"
	"strings"
)

// Assignments yields the target and the expression of each that a SET of variables has, in a statement or a piece of a program's body.
func (p Phrase) Assignments() iter.Seq2[Phrase, Phrase] {
	return func(yield func(target, expression Phrase) bool) {
		ofColumns := false
		for i, token := range p {
			switch {
			case token.Is("update", "insert", "replace", "load"):
				ofColumns = true
			case token.Is("then", "do", "row"):
				ofColumns = false // The verb belonged to a condition, or to a trigger's head.
			case token.Is("set") && !ofColumns && !p.At(i-1).Is("character", "char") && !p.At(i+1).Is("(", "default", "null"):
				for _, assignment := range p[i+1:].List() {
					if target, expression, _ := assignment.Cut("=", ":"); !yield(target, expression.Skip("=")) {
						return
					}
				}
			}
		}
	}
}

// Targets returns those of the assignments in some pieces. If they may prepare a statement, their strings count as SQL too.
func (d Dialect) Targets(pieces []Phrase) (targets []Phrase) {
	prepares := slices.ContainsFunc(pieces, func(piece Phrase) bool { return piece.Has("prepare", "call") })
	for _, piece := range pieces {
		for target := range piece.Assignments() {
			targets = append(targets, target)
		}
		for _, token := range piece {
			if prepares && token.Kind == String {
				targets = append(targets, d.Targets(slices.Collect(d.Statements(d.Value(token))))...)
			}
		}
	}
	return targets
}

// SessionVariable returns, in lower case, the name of the one that an assignment's target may be.
func (p Phrase) SessionVariable() string {
	if p.At(0).Kind == Variable {
		return ""
	}
	return strings.ToLower(Dialect{}.Value(p.Skip("@@", "session", "local", ".").At(0)))
}
