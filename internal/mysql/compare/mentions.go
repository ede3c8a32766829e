package compare

import (
	"regexp"
	"slices"
	"strings"
	"unicode"

	"cellmend/internal/mysql/binlog"
)

// mentions has the words of some statements. It knows no grammar, so no quoting, comment or sql_mode can hide a table from it.
// A word that only looks like a table's name costs a needless comparison.
type mentions struct {
	// defined has the words of those that may change a table, and computed of those that may also compute its rows.
	defined, computed vocabulary
	// reference matches a foreign key's parent, and inert the whole of an ALTER TABLE that touches no row.
	reference, inert *regexp.Regexp
}

func newMentions() *mentions {
	const name = "[\\w$`.]+"
	return &mentions{
		defined: vocabulary{}, computed: vocabulary{},
		reference: regexp.MustCompile(`(?i)\breferences +` + name + ` *\(`),
		inert:     regexp.MustCompile(`(?i)^(/\*!\d+ )?alter table ` + name + ` (auto_increment ?= ?\d+(, algorithm = inplace)?|(en|dis)able keys)( \*/)?$`),
	}
}

// add takes the next statement. If rows were still owed when that ran, a table that it renames may be the one that has them.
func (m *mentions) add(statement binlog.Statement, rowsOwed bool) {
	words := wordsOf(statement.Text)
	has := func(some ...string) bool {
		return slices.ContainsFunc(words, func(word string) bool { return slices.Contains(some, word) })
	}
	if !has("table", "tables", "index", "truncate") {
		return
	}
	m.defined.add(statement.Schema + " " + statement.Text)
	// The binlog has the rows of a CREATE TABLE ... SELECT as rows.
	creates := len(words) > 1 && words[0] == "create" && words[1] == "table" && unicode.IsLetter(rune(statement.Text[0]))
	computes := !creates && has("alter", "optimize", "repair", "index") && !m.inert.MatchString(statement.Text)
	if computes || has("rename") && (rowsOwed || len(m.computed) > 0) {
		m.computed.add(statement.Schema + " " + m.reference.ReplaceAllString(statement.Text, " "))
	}
}

// beyondASCII stands for every word with such a character, since a statement may be in any character set.
const beyondASCII = "?"

func isBeyondASCII(r rune) bool { return r > unicode.MaxASCII }

// wordsOf drops the digits with which a word begins, since they may be the version in a comment such as /*!80000word*/.
func wordsOf(text string) []string {
	words := strings.FieldsFunc(text, func(r rune) bool { return isBeyondASCII(r) || r != '_' && !unicode.IsLetter(r) && !unicode.IsDigit(r) })
	for i, word := range words {
		words[i] = strings.ToLower(strings.TrimLeftFunc(word, unicode.IsDigit))
	}
	if strings.ContainsFunc(text, isBeyondASCII) {
		words = append(words, beyondASCII)
	}
	return words
}

type vocabulary map[string]bool

func (v vocabulary) add(text string) {
	for _, word := range wordsOf(text) {
		v[strings.Clone(word)] = true
	}
}

func (v vocabulary) names(table binlog.Table) bool {
	return len(v) > 0 && v.spells(table.Schema) && v.spells(table.Name)
}

func (v vocabulary) spells(name string) bool {
	if strings.ContainsFunc(name, isBeyondASCII) {
		return v[beyondASCII]
	}
	return !slices.ContainsFunc(wordsOf(name), func(word string) bool { return !v[word] })
}
