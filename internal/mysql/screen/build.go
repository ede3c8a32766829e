package screen

import (
	"slices"
	"strings"

	"cellmend/internal/mysql/binlog"
	"cellmend/internal/mysql/server"
	"cellmend/internal/mysql/syntax"
)

// build is a statement that makes a table, or may make one again. No other that is logged as text computes anything from rows.
type build struct {
	// sources are the tables whose definitions it takes. A schema is "" unless it is given.
	sources []binlog.Table
	// definition is what it says of columns, keys and options.
	definition      syntax.Phrase
	alters, empties bool
	// repairsUnlogged says that it is a REPAIR, of tables or partitions, which the binlog will lack.
	repairsUnlogged bool
	// creates is the name, in lower case, of the table that a CREATE TABLE makes.
	creates string
	// like says that it is a CREATE TABLE ... LIKE, and query is all of a CREATE TABLE ... SELECT after the name.
	like  bool
	query syntax.Phrase
}

func tableAt(phrase syntax.Phrase) (table binlog.Table, rest syntax.Phrase) {
	table.Schema, table.Name, rest = phrase.Name()
	return table, rest
}

// buildOf returns false for any other statement.
func buildOf(statement syntax.Phrase) (b build, ok bool) {
	verb, rest := statement.At(0), statement.From(1).Skip("unique", "fulltext", "spatial", "no_write_to_binlog", "local")
	named := []syntax.Phrase{rest.From(1)}
	switch {
	case verb.Is("create") && rest.At(0).Is("table"):
		name := rest.Skip("table", "if", "not", "exists")
		b = creationOf(name)
		b.creates = lowerName(name)
		return b, true
	case verb.Is("alter") && rest.At(0).Is("table"):
		_, b.definition = tableAt(rest[1:])
		_, repaired, _ := b.definition.Cut("repair")
		b.alters, b.repairsUnlogged = true, repaired.At(0).Is("partition") && saysUnlogged(repaired.At(1))
	case verb.Is("create", "drop") && rest.At(0).Is("index"):
		_, named[0], _ = rest.Cut("on")
		b.definition = statement
	case verb.Is("optimize", "repair"):
		named, b.repairsUnlogged = rest.From(1).List(), verb.Is("repair") && saysUnlogged(statement.At(1))
	case verb.Is("truncate"):
		named[0], b.empties = statement.From(1).Skip("table"), true
	default:
		return b, false
	}
	for _, name := range named {
		table, _ := tableAt(name)
		b.sources = append(b.sources, table)
	}
	return b, true
}

func saysUnlogged(token syntax.Token) bool { return token.Is("no_write_to_binlog", "local") }

// importsFile reports whether it imports a tablespace.
func (b build) importsFile() bool {
	return b.alters && slices.ContainsFunc(b.definition.List(), func(clause syntax.Phrase) bool {
		return clause.At(0).Is("import") && clause.At(1).Is("tablespace", "partition")
	})
}

func creationOf(named syntax.Phrase) build {
	_, rest := tableAt(named)
	if like := rest.Skip("("); like.At(0).Is("like") {
		source, _ := tableAt(like[1:])
		return build{sources: []binlog.Table{source}, like: true}
	}
	for i, token := range rest {
		if token.Is("select", "table") || token.Is("values") && rest.At(i+1).Is("row") {
			return build{definition: rest[:i], query: rest}
		}
	}
	return build{definition: rest}
}

// expressions returns those of its defaults, generated columns and checks.
func (b build) expressions() (all []syntax.Phrase) {
	for i := 0; i < len(b.definition); i++ {
		if b.definition[i].Is("default", "as", "check") {
			expression := b.definition.From(i + 1).Bracketed()
			all, i = append(all, expression), i+len(expression)
		}
	}
	return all
}

// code is its definition in lower case, with no strings or spaces.
func (b build) code() string {
	var code strings.Builder
	for _, token := range b.definition {
		if token.Kind != syntax.String {
			code.WriteString(token.Lower())
		}
	}
	return code.String()
}

// namesDocumentID reports whether it gives a column the name by which InnoDB takes that for the ids of a FULLTEXT index.
func (b build) namesDocumentID() bool {
	clauses := b.definition.List()
	if !b.alters {
		clauses = b.definition.Bracketed().List()
	}
	isID := func(column syntax.Phrase) bool {
		return column.At(0).IsName() && strings.EqualFold(column[0].Text, server.DocumentID)
	}
	return slices.ContainsFunc(clauses, func(clause syntax.Phrase) bool {
		switch verb, rest := clause.At(0), clause.From(1).Skip("column"); {
		case verb.Is("add"):
			return isID(rest) || slices.ContainsFunc(rest.Bracketed().List(), isID)
		case verb.Is("change"):
			return isID(rest.From(1))
		case verb.Is("rename"):
			return clause.At(1).Is("column") && isID(rest.From(2))
		}
		return isID(clause)
	})
}

// numbering is what an ALTER TABLE says of AUTO_INCREMENT.
type numbering struct {
	// column is the present name of the one that gets the attribute, or "". Added says that it is new.
	column string
	added  bool
	// started says that the first number is given, and displaces that some column may lose its name.
	started, displaces bool
}

func (b build) numbering() (n numbering) {
	if !b.alters {
		return n
	}
	for _, clause := range b.definition.List() {
		verb, rest := clause.At(0), clause.From(1).Skip("column")
		n.displaces = n.displaces || verb.Is("drop", "change", "rename")
		if !verb.Is("add", "modify", "change") {
			_, value, found := clause.Cut("auto_increment")
			first := value.Skip("=").At(0)
			n.started = n.started || found && first.Kind == syntax.Word && strings.Trim(first.Text, "0123456789") == ""
			continue
		}
		columns := []syntax.Phrase{rest}
		if several := rest.Bracketed(); several != nil {
			columns = several.List()
		}
		for _, column := range columns {
			attributes := column.From(1)
			if verb.Is("change") {
				attributes = column.From(2)
			}
			if !column.At(0).Is("index", "key", "unique", "fulltext", "spatial", "constraint", "foreign", "primary") && numbers(attributes) {
				n.column, n.added = column[0].Text, verb.Is("add")
			}
		}
	}
	return n
}

// numbers reports whether a column's type and attributes make it AUTO_INCREMENT.
func numbers(attributes syntax.Phrase) bool {
	attributes, _, _ = attributes.Cut("after", "references")
	_, _, found := attributes.Cut("auto_increment", "serial")
	return found
}
