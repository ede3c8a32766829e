package syntax

import (
	"strings"
	"testing"
)

func TestTextIsReadAsTheServerReadsIt(t *testing.T) {
	for _, test := range []struct {
		dialect    Dialect
		text, want string
	}{
		{Dialect{}, "add `a#'``;` int -- why\n, b--1 # why", "add|a#'`;|int|,|b|-|-|1"},
		{Dialect{}, "a --\t'\nb /*/ ' */ c /*!80000 d*/ /*!999999 ' */ e*/", "a|b|c|d|e|*|/"},
		{Dialect{}, `'it''s \'\n' "a\"" @a.b @'c d' @@session.x`, "it's '\n|a\"|a.b|c d|@@|session|.|x"},
		{DialectOf("NO_BACKSLASH_ESCAPES", "utf8mb4"), `'a\' b`, `a\|b`},
		{DialectOf("ANSI_QUOTES", "utf8mb3"), `"a\" b`, `a\|b`},
		{DialectOf("", "cp932"), "'\x95\x5c' b", "表|b"},
		{DialectOf("", "latin1"), "caf\xe9 'open", "café|'open"},
	} {
		var values []string
		for token := range test.dialect.Tokens(test.dialect.Decode(test.text)) {
			values = append(values, test.dialect.Value(token))
		}
		if got := strings.Join(values, "|"); got != test.want {
			t.Errorf("%q reads as %q, want %q", test.text, got, test.want)
		}
	}
}
