package screen

import (
	"slices"
	"strings"
	"unicode/utf8"

	"cellmend/internal/mysql/binlog"
	"cellmend/internal/mysql/syntax"
)

// change is a statement of the log that may have changed definitions.
type change struct {
	gtid binlog.GTID
	// names has those of all that it may have changed, unless that may be anything. Parents are the tables that its foreign keys refer to.
	names, parents []string
	anything       bool
	// dropsSchema says that it drops a whole database, which is schema.
	dropsSchema bool
	schema      string
	foreseen    []definition
}

func defines(statement syntax.Phrase) bool {
	return statement.At(0).Is("create", "alter", "drop", "rename") && !changesAccounts(statement) && !statement.At(1).Is("temporary")
}

// changeBy reads a statement, and returns it in its pieces too. It returns false if that changes no definition.
func changeBy(logged binlog.Statement) (c change, pieces []syntax.Phrase, changes bool) {
	// A string in double quotes is taken for a name, which does no harm.
	pieces = slices.Collect(syntax.Dialect{ANSIQuotes: true}.Statements(logged.Text))
	if len(pieces) == 0 || !defines(pieces[0]) {
		return c, nil, false
	}
	if pieces[0].At(1).Is("database", "schema") {
		// The server logs such a statement with that database as its default, in UTF-8.
		return change{dropsSchema: true, schema: logged.Schema}, pieces, pieces[0][0].Is("drop")
	}
	if c = changeIn(pieces[0], isForeign); !c.anything || logged.Spelling.Charset == "" {
		return c, pieces, true
	}
	// Only the session's own dialect shows where its quotes end, and what its names are.
	dialect := syntax.Dialect{ANSIQuotes: logged.Spelling.ANSIQuotes, NoBackslashEscapes: logged.Spelling.NoBackslashEscapes}
	readings := []string{logged.Text}
	if logged.Spelling.Charset != "utf8" {
		// The server writes some parts of a statement in UTF-8, whatever its client uses.
		readings = []string{syntax.Dialect{Charset: logged.Spelling.Charset}.Decode(logged.Text)}
		if utf8.ValidString(logged.Text) {
			readings = append(readings, logged.Text)
		}
	}
	c = change{}
	for _, text := range slices.Backward(readings) {
		pieces = slices.Collect(dialect.Statements(text))
		read := changeIn(pieces[0], fitsNoName)
		c.names, c.parents, c.anything = append(c.names, read.names...), append(c.parents, read.parents...), c.anything || read.anything
	}
	return c, pieces, true
}

// fitsNoName reports whether a character was not read, or is one that the server's catalog can't hold.
func fitsNoName(r rune) bool { return r >= utf8.RuneError }

// changeIn gives up on a statement if a name that matters has a character which is in doubt.
func changeIn(statement syntax.Phrase, inDoubt func(rune) bool) (c change) {
	c.parents = parentsIn(statement)
	// The server answers about one name far sooner than about several.
	b, builds := buildOf(statement)
	switch statement = statement.Skip("create", "drop", "table", "if", "not", "exists"); {
	case b.creates != "":
		created, _ := tableAt(statement)
		statement = syntax.Phrase{{Kind: syntax.Quoted, Text: created.Name}}
	case builds && len(b.sources) == 1 && b.sources[0].Name != "" && !b.like && !statement.Has("rename"):
		statement = syntax.Phrase{{Kind: syntax.Quoted, Text: b.sources[0].Name}}
	}
	for _, token := range statement {
		if token.Kind == syntax.Unclosed || token.IsName() && strings.ContainsFunc(token.Text, inDoubt) {
			return change{anything: true}
		}
		if token.IsName() {
			c.names = append(c.names, token.Text)
		}
	}
	c.anything = len(c.names) == 0
	return c
}

// touchedBy returns the definitions that some changes may have altered or removed.
func (all definitions) touchedBy(changes []change) (touched []definition) {
	names, schemas := map[string]bool{}, map[string]bool{}
	for _, c := range changes {
		for _, name := range c.names {
			names[strings.ToLower(name)] = name != ""
		}
		if c.dropsSchema {
			schemas[strings.ToLower(c.schema)] = true
		}
	}
	for _, named := range all {
		for _, d := range named {
			if names[strings.ToLower(d.name)] || names[strings.ToLower(d.alias)] || schemas[strings.ToLower(d.schema)] {
				touched = append(touched, d)
			}
		}
	}
	return touched
}

// goneFrom reports whether its schema is missing from a server's, which are nil if they have not been listed.
func (d definition) goneFrom(schemas map[string]bool) bool {
	return schemas != nil && d.schema != "" && !schemas[d.schema]
}

// outdatedBy returns the sorted names to ask about after some changes. What has gone with its schema needs no question.
func (all definitions) outdatedBy(changes []change, schemas map[string]bool) (names []string) {
	for _, c := range changes {
		names = append(names, c.names...)
	}
	for _, d := range all.touchedBy(changes) {
		if !d.goneFrom(schemas) {
			names = append(names, d.name)
		}
	}
	slices.Sort(names)
	return slices.Compact(names)
}

// doubtfulAfter returns the words that may lead to something that some changes have touched, through any views, programs and cascades.
func (all definitions) doubtfulAfter(changes []change) map[string]bool {
	// With these a statement may open any table, as in effectOf.
	doubtful := map[string]bool{"tables": true, "partitions": true, "statistics": true, "sys": true, "show": true}
	for _, c := range changes {
		for _, name := range slices.Concat(c.names, c.parents) {
			doubtful[keyOf(name)] = true
		}
	}
	for _, d := range all.touchedBy(changes) {
		doubtful[keyOf(d.name)] = true
	}
	for known := -1; known < len(doubtful); {
		known = len(doubtful)
		for from, named := range all {
			for _, d := range named {
				if !anyAmong(slices.Values(d.words), doubtful) {
					continue
				}
				if d.joinsTables() {
					doubtful[keyOf(d.alias)] = true
				} else {
					doubtful[from] = true
				}
			}
		}
	}
	return doubtful
}
