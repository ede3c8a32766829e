package screen

import (
	"cmp"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"unicode"

	"cellmend/internal/mysql/binlog"
	"cellmend/internal/mysql/server"
	"cellmend/internal/mysql/syntax"
)

var errLikeTemporary = errors.New("followers would get a table that is made LIKE a temporary one without its character set: " +
	"make it LIKE a lasting table, or write its definition out")

// InnoDB refuses a document's id that is below the highest one committed, or far above it. An applier meets the ids in the order of
// their commits, and never meets those that were rolled back, so it may refuse one that the primary took.
var errDocumentIDs = errors.New("followers could refuse the rows of a table that has a FULLTEXT index and its own column " + server.DocumentID +
	": give that column another name")

// judge says why followers might get another table from the statement. It asks for a table's shape only if the answer depends on that.
func (b build) judge(client server.Client, shapeOf func(binlog.Table) (server.Shape, error)) error {
	for _, expression := range b.expressions() {
		if name := unsteadyFunction(expression); name != "" && b.alters {
			return fmt.Errorf("followers would run this ALTER TABLE with a %s() of their own: add a plain column, and fill it with UPDATE", name)
		}
	}
	variables, n := unusual(client), b.numbering()
	if b.empties {
		// It computes nothing and keeps the definition, so only what is known to be read can matter.
		variables = slices.DeleteFunc(variables, mayAlwaysBeRead)
	}
	if len(variables) == 0 && n.column == "" {
		return nil
	}
	all := server.Shape{Expressions: b.code(), FullText: b.definition.Has("fulltext")}
	for _, table := range b.sources {
		if table.Name == "" && len(variables) > 0 {
			return ownVariable(variables[0])
		}
		shape, err := shapeOf(binlog.Table{Schema: cmp.Or(table.Schema, client.Schema), Name: table.Name})
		if err != nil {
			return unchecked(err)
		}
		shape.Expressions, shape.FullText = all.Expressions+strings.ToLower(shape.Expressions), all.FullText || shape.FullText
		all = shape
	}
	// A column that is numbered already keeps its numbers, and the server refuses to add it a second time.
	renumbers := n.column != "" && (!strings.EqualFold(n.column, all.Numbered) || n.added && n.displaces)
	for _, name := range variables {
		if reads(name, all, renumbers) {
			return ownVariable(name)
		}
	}
	switch {
	case renumbers && all.Keyless && n.added:
		return errors.New("followers may number the rows of a table with no primary key in another order: " +
			"make a new table, fill it with INSERT ... SELECT, and rename it")
	case renumbers && all.Numbered != "" && !n.started:
		return errors.New("followers would number the new AUTO_INCREMENT column from counters of their own: " +
			"add the first number to this ALTER TABLE, as in `, AUTO_INCREMENT = 1`")
	}
	return nil
}

// reads reports whether the building of a table may depend on a variable.
func reads(variable string, table server.Shape, renumbers bool) bool {
	switch variable {
	case "insert_id":
		return renumbers
	case "innodb_ft_enable_stopword", "innodb_ft_user_stopword_table":
		return table.FullText
	}
	return readIn(table.Expressions, variable)
}

func mayAlwaysBeRead(variable string) bool { return reads(variable, server.Shape{}, false) }

func ownVariable(name string) error {
	return fmt.Errorf("this session has its own %s, which followers would run this statement without: set it to DEFAULT, or use a new session", name)
}

func unchecked(err error) error { return fmt.Errorf("the statement could not be checked: %w", err) }

const createFirst = "create the table first, and fill it with INSERT ... SELECT"

// floatDigits is how many of a FLOAT's default the server shows, and writes for a CREATE TABLE ... SELECT.
const floatDigits = 6

// digitsOf counts the significant ones in a number.
func digitsOf(number string) int {
	return len(strings.Trim(strings.ReplaceAll(regexp.MustCompile(`[\d.]+`).FindString(number), ".", ""), "0"))
}

func (b build) hasLongFloat() bool {
	return slices.ContainsFunc(b.definition.Bracketed().List(), func(column syntax.Phrase) bool {
		_, value, _ := column.Cut("default")
		number := value.Skip("-", "+")
		return column.At(1).Is("float", "float4") && digitsOf(number.At(0).Text+number.At(1).Text+number.At(2).Text) > floatDigits
	})
}

// judgeRewritten takes some of the definition that the server writes for a CREATE TABLE ... SELECT. That is always in utf8mb3 and has
// backslashes for escapes, but the binlog has followers read it as they would the client's own text.
func judgeRewritten(definition string, client server.Client) error {
	dialect := dialectOf(client)
	switch {
	case slices.Contains(strings.Split(strings.ToUpper(client.Own["sql_mode"]), ","), "ANSI"):
		return errors.New("under the sql_mode ANSI, followers would get the new table without its options: " + createFirst)
	case server.Canonical(client.Own["sql_quote_show_create"]) != "1":
		return errors.New("with sql_quote_show_create off, followers could misread the names in the new table: " + createFirst)
	case !speaksUTF8(client) && strings.ContainsFunc(definition, func(r rune) bool { return r > unicode.MaxASCII }):
		return errors.New("followers would read the new table's definition in the wrong character set: run SET NAMES utf8mb4, or " + createFirst)
	case dialect.NoBackslashEscapes && strings.Contains(definition, `\`):
		return errors.New("under NO_BACKSLASH_ESCAPES, followers would misread the escapes in the new table's definition: " + createFirst)
	// A character that utf8mb3 lacks is shown as a question mark.
	case regexp.MustCompile(`(?i)\b(enum|set) *\(( *'([^']|'')*' *,)* *'([^']|'')*[?\x{10000}-\x{10FFFF}]`).MatchString(definition):
		return errors.New("followers could lose characters of an ENUM's or a SET's values: " + createFirst)
	}
	return nil
}

func speaksUTF8(client server.Client) bool {
	return dialectOf(client).Charset == "" && strings.HasPrefix(client.Own["character_set_connection"], "utf8")
}
