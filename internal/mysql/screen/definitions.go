package screen

import (
	"slices"
	"strings"

	"cellmend/internal/mysql/server"
	"cellmend/internal/mysql/syntax"
)

// definition is what matters of a view, a stored program, a cascade, or the expressions of a table, whose kind is server.Kept.
type definition struct {
	kind server.PartKind
	// name is that of the table, view or routine. Alias is the other by which DDL may change it: a trigger's own, or a cascade's parent's.
	name, alias string
	// schema is "" if it is only foreseen.
	schema string
	// words are those of its body, and own is its effect without what those lead to.
	words []string
	own   effect
	table table
	// event is a trigger's, or 0 if that is not known.
	event events
	// loose is true of a foreign key by which one child may have several parents.
	loose bool
}

// joinsTables reports whether it leads from the table that its alias names to the one that has it.
func (d definition) joinsTables() bool {
	return d.kind == server.Cascade || d.kind == server.ForeignKey
}

// definitions has a server's by the keys of their names. Schemas are not told apart.
type definitions map[string][]definition

// add leaves a clone of the map as it was.
func (all definitions) add(more ...definition) {
	for _, d := range more {
		all[keyOf(d.name)] = append(slices.Clip(all[keyOf(d.name)]), d)
	}
}

// table returns all that is known of the tables with a name, as if they were one.
func (all definitions) table(name string) (t table) {
	for _, d := range all[keyOf(name)] {
		t = slices.Concat(t, slices.DeleteFunc(slices.Clone(d.table), func(part server.Part) bool { return slices.Contains(t, part) }))
	}
	return t
}

// table has the expressions of one, and the columns whose types bear on them.
type table []server.Part

func (t table) named(name string) definition {
	return definition{kind: server.Kept, name: name, own: effect{reads: t.reads()}, table: t}
}

// reads returns the settings that its kept values may depend on.
func (t table) reads() (read settings) {
	used, unsigned := map[string]bool{}, false
	for known := -1; known < len(used); {
		known = len(used)
		for _, part := range t {
			switch {
			case part.Kind == server.Keyless:
				read |= searched
			case part.Kind == server.OwnDocumentIDs:
				read |= documentIDs
			case part.Kind != server.Kept && !used[keyOf(part.Name)]:
			case part.Kind == server.Temporal:
				read |= zone | mode
			case part.Kind == server.Unsigned:
				unsigned = true
			case part.Kind == server.Padded:
				read |= padding
			default:
				read |= readBy(part.Text)
				for word := range wordsOf(part.Name + " " + part.Text) {
					used[word] = true
				}
			}
		}
	}
	if !unsigned && !used["unsigned"] {
		read &^= signs
	}
	return read
}

func bodyOf(part server.Part) definition {
	if part.Kind == server.Cascade || part.Kind == server.ForeignKey {
		return definition{kind: part.Kind, name: part.Owner.Name, alias: part.Name,
			words: slices.Collect(wordsOf(part.Owner.Name)), loose: part.Text == server.LooseKey}
	}
	words := slices.Compact(slices.Sorted(wordsOf(part.Text)))
	executes := part.Kind == server.StoredProcedure && (slices.Contains(words, "execute") || slices.Contains(words, "prepare"))
	return definition{kind: part.Kind, name: part.Owner.Name, alias: part.Name, words: words,
		own: effect{executes: executes, hazards: hazardsIn(part.Kind, words)}, event: eventsOf(strings.ToLower(part.Event))}
}

// foresee returns what a statement may add to them, for the time in which the server can't yet be asked.
func (all definitions) foresee(pieces []syntax.Phrase) (added []definition) {
	head := pieces[0]
	b, builds := buildOf(head)
	if !builds && !head.At(0).Is("rename") {
		return foreseeBody(pieces)
	}
	t, names := b.parts(), []string{b.creates}
	for _, source := range b.sources {
		known := all.table(source.Name)
		for _, part := range known {
			// It may get an index.
			if part.Kind == server.Virtual && slices.Contains(b.definition.Names(), strings.ToLower(part.Name)) {
				t = append(t, server.Part{Kind: server.Kept, Name: part.Name})
			}
		}
		t, names = append(t, known...), append(names, source.Name)
	}
	for _, clause := range head.List() {
		if from, _, _ := clause.Cut("to"); !builds {
			t = all.table(from.At(len(from) - 1).Text)
		}
		if _, target, renames := clause.Cut("rename"); !builds || renames && !target.At(0).Is("column", "index", "key") {
			added = append(added, t.named(clause.At(len(clause)-1).Text))
		}
	}
	for _, name := range names {
		added = append(append(added, t.named(name)), b.foreseeKeysOf(name)...)
	}
	return slices.DeleteFunc(added, func(d definition) bool { return d.name == "" || len(d.table) == 0 && !d.joinsTables() })
}

func foreseeBody(pieces []syntax.Phrase) []definition {
	before, rest, found := pieces[0].Cut("view", "trigger", "function", "procedure")
	if !found || !before.At(0).Is("create", "alter") {
		return nil
	}
	part := server.Part{Kind: server.PartKind(pieces[0][len(before)].Lower()), Text: strings.Join(slices.Concat(pieces...).Names(), " ")}
	if part.Kind == server.Trigger {
		_, rest, _ = rest.Cut("on")
	}
	part.Owner.Name = lowerName(rest.Skip("if", "not", "exists"))
	d := bodyOf(part)
	d.own.sets = setIn(pieces, syntax.Dialect{})
	return []definition{d}
}

// parts returns the columns and the expressions that the statement itself spells out. It takes each expression for kept.
func (b build) parts() (t table) {
	d := b.definition
	var column string
	for i := 0; i < len(d); i++ {
		switch {
		case d[i].Is(","):
			column = ""
		case d[i].Is("timestamp", "datetime", "date") && d.At(i-1).IsName():
			column = d[i-1].Text
			t = append(t, server.Part{Kind: server.Temporal, Name: column})
		case d[i].Is("char", "character", "nchar") && !d.At(i+1).Is("set", "varying") && d.At(i-1).IsName():
			t = append(t, server.Part{Kind: server.Padded, Name: d[i-1].Text})
		case d[i].Is("unsigned", "serial"):
			t = append(t, server.Part{Kind: server.Unsigned}) // With no name, every expression counts as having it.
		// An index's expression has brackets of its own within the list of its parts.
		case d[i].Is("(") && d.At(i-1).Is("as", "check", "(", ","):
			expression := d[i:].Bracketed()
			t, i = append(t, server.Part{Kind: server.Kept, Name: column, Text: spell(expression)}), i+len(expression)
		}
	}
	return t
}

// spell writes an expression much as the server shows one.
func spell(expression syntax.Phrase) string {
	var text strings.Builder
	for i, token := range expression {
		switch next := expression.At(i + 1); {
		case token.Kind == syntax.String:
			text.WriteString("'" + strings.NewReplacer("'", "", `\`, "").Replace(token.Text) + "'")
		case !token.IsName():
			text.WriteString(token.Text)
		case next.Is("(", "from") || next.Kind == syntax.String || expression.At(i-1).Is("as"):
			text.WriteString(token.Lower())
		default:
			text.WriteString("`" + token.Text + "`")
		}
	}
	return text.String()
}
