package syntax

import (
	"iter"
	"slices"
)

// Phrase is a statement, or a part of one. Its methods take any index, so that a malformed one needs no care.
type Phrase []Token

// Statements yields what lies between a text's semicolons. So the body of a stored program comes in pieces.
func (d Dialect) Statements(text string) iter.Seq[Phrase] {
	return func(yield func(Phrase) bool) {
		var statement Phrase
		for token := range d.Tokens(text) {
			if !token.Is(";") {
				statement = append(statement, token)
				continue
			}
			if !yield(statement) {
				return
			}
			statement = nil
		}
		if statement != nil {
			yield(statement)
		}
	}
}

// At returns a token, or the zero Token.
func (p Phrase) At(i int) Token {
	if i < 0 || i >= len(p) {
		return Token{}
	}
	return p[i]
}

// From returns the tokens from an index on.
func (p Phrase) From(i int) Phrase { return p[min(i, len(p)):] }

// Skip returns what follows any of some keywords at its beginning.
func (p Phrase) Skip(texts ...string) Phrase {
	for p.At(0).Is(texts...) {
		p = p[1:]
	}
	return p
}

// Has reports whether it has one of some keywords or symbols, at any depth.
func (p Phrase) Has(texts ...string) bool {
	return slices.ContainsFunc(p, func(t Token) bool { return t.Is(texts...) })
}

// Cut divides it at the first of some keywords or symbols that is outside all brackets.
func (p Phrase) Cut(texts ...string) (before, after Phrase, found bool) {
	depth := 0
	for i, token := range p {
		switch {
		case depth == 0 && token.Is(texts...):
			return p[:i], p[i+1:], true
		case token.Is("("):
			depth++
		case token.Is(")"):
			depth--
		}
	}
	return p, nil, false
}

// List returns the parts between its commas.
func (p Phrase) List() (parts []Phrase) {
	for more := len(p) > 0; more; {
		var part Phrase
		part, p, more = p.Cut(",")
		parts = append(parts, part)
	}
	return parts
}

// Bracketed returns what is within the brackets with which it begins, or nil.
func (p Phrase) Bracketed() Phrase {
	if !p.At(0).Is("(") {
		return nil
	}
	within, _, _ := p[1:].Cut(")")
	return within
}

// Name reads the name with which it begins. The schema is "" unless it is given, and both are if there is no name.
func (p Phrase) Name() (schema, name string, rest Phrase) {
	switch {
	case p.At(1).Is(".") && p[0].IsName() && p.At(2).IsName():
		return p[0].Text, p[2].Text, p[3:]
	case p.At(1).Is("."):
		return "", "", p.From(3)
	case p.At(0).IsName():
		return "", p[0].Text, p[1:]
	}
	return "", "", p.From(1)
}

// Names returns, in lower case, every token that could name something.
func (p Phrase) Names() (names []string) {
	for _, token := range p {
		if token.IsName() {
			names = append(names, token.Lower())
		}
	}
	slices.Sort(names)
	return slices.Compact(names)
}
