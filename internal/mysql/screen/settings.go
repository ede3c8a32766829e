package screen

import (
	"math/bits"
	"regexp"
	"slices"
	"strings"

	"cellmend/internal/mysql/server"
	"cellmend/internal/mysql/syntax"
)

// settings is a set of the variables that a table's expressions can read, with a bit for each of allSettings.
type settings uint16

const (
	zone settings = 1 << iota
	mode
	// signs stands for the one flag of sql_mode that an opened table keeps.
	signs
	// padding stands for the one that bears on a CHAR column.
	padding
	// keyChecks stands for foreign_key_checks, which no expression reads. Amid says that a trigger or a function sets it.
	keyChecks, keyChecksAmid settings = 1 << 13, 1 << 14
	// searched stands for no variable, but for a table with no primary key, whose rows an applier must search for.
	searched settings = 1 << 15
	// documentIDs stands for a table whose writers choose the ids of its FULLTEXT index.
	documentIDs settings = 1 << 12
	// carried are those that matter only to writes. Of each variable among them, the log has one value for each transaction.
	carried = zone | mode | padding | searched | documentIDs
)

const zoneVariable, modeVariable, signsFlag = "time_zone", "sql_mode", "NO_UNSIGNED_SUBTRACTION"

// modeSet has a bit for each combination of the flags of sql_mode that change what is computed from valid values.
type modeSet uint16

func modeOf(sqlMode string) modeSet {
	combination := 0
	for i, flag := range []string{"PAD_CHAR_TO_FULL_LENGTH", "TIME_TRUNCATE_FRACTIONAL", signsFlag, "ALLOW_INVALID_DATES"} {
		if strings.Contains(sqlMode, flag) {
			combination |= 1 << i
		}
	}
	return 1 << combination
}

type setting struct {
	name string
	// usual is the only value with which it may be read, unless it is carried.
	// That is MySQL's own, since replicas take a declared one at different moments.
	usual string
	// marks are the texts of which an expression that reads it has one.
	marks string
}

func allSettings() []setting {
	const times = "time date year quarter month week day hour minute second"
	return []setting{
		// Even a string is moved into the session's zone, if it has an offset and is read as a time.
		{zoneVariable, "", times},
		{modeVariable, "", times},
		{modeVariable, "", "-"},
		{modeVariable, "", ""},
		{"div_precision_increment", "4", "/"},
		{"default_week_format", "0", "week( (week"},
		{"block_encryption_mode", "aes-128-ecb", "aes_"},
		{"lc_time_names", "en_US", "monthname( dayname( date_format( from_unixtime("},
		{"max_points_in_geometry", "65536", "st_buffer"},
	}
}

// literal is its usual value in SQL.
func (s setting) literal() string {
	if strings.Contains(s.usual, "-") {
		return "'" + s.usual + "'"
	}
	return s.usual
}

// settingsWhere returns those that pass a test.
func settingsWhere(test func(setting) bool) (found settings) {
	for i, s := range allSettings() {
		if test(s) {
			found |= 1 << i
		}
	}
	return found
}

func settingNamed(name string) settings {
	return settingsWhere(func(s setting) bool { return s.name == name })
}

// first returns one of a set that is not empty.
func (s settings) first() setting { return allSettings()[bits.TrailingZeros8(uint8(s))] }

// unusualIn returns those whose values in a session no applier can be given. The log can carry any zone but a host's own.
func unusualIn(client server.Client) (found settings) {
	if strings.Contains(client.Own[modeVariable], signsFlag) && !strings.Contains(client.Global[modeVariable], signsFlag) {
		found = signs
	}
	return found | settingsWhere(func(s setting) bool {
		if s.name == zoneVariable {
			return !client.Zoneless && client.Own[s.name] == hostZone
		}
		return s.usual != "" && client.Own[s.name] != s.usual
	})
}

var quoted, nameOfTime = regexp.MustCompile("`[^`]*`|'[^']*'"), regexp.MustCompile("%[MWab]")

// readBy returns those that some expressions may read through their operators. They are spelled as information_schema shows them.
func readBy(expressions string) settings {
	code := expressions
	// A string with an escape of its own may not end at the next quote.
	if !strings.Contains(code, `\\`) {
		code = quoted.ReplaceAllString(code, "")
	}
	for _, call := range []string{"date_format", "from_unixtime"} {
		if calls := strings.Count(code, call+"("); calls > 0 && calls == callsInNumbers(expressions, call) {
			code = strings.ReplaceAll(code, call+"(", "time(")
		}
	}
	return settingsWhere(func(s setting) bool { return s.shownIn(code) })
}

// callsInNumbers counts those of a function that write a time with no name of a month or a day.
func callsInNumbers(expressions, function string) (calls int) {
	tokens := syntax.Phrase(slices.Collect(syntax.Dialect{}.Tokens(strings.NewReplacer(`\\`, `\`, `\'`, "'").Replace(expressions))))
	for i, token := range tokens {
		if !token.Is(function) {
			continue
		}
		_, format, formats := tokens.From(i + 1).Bracketed().Cut(",")
		// The name of a character set may come before it.
		if text := format.At(len(format) - 1); !formats || len(format) <= 2 && text.Kind == syntax.String && !nameOfTime.MatchString(text.Text) {
			calls++
		}
	}
	return calls
}

func (s setting) shownIn(code string) bool {
	return slices.ContainsFunc(strings.Fields(s.marks), func(mark string) bool { return strings.Contains(code, mark) })
}

// hintedIn returns those that a text's SET_VAR hints may give a value.
func hintedIn(text string, dialect syntax.Dialect) (named settings) {
	if !strings.Contains(text, "/*+") {
		return 0
	}
	dialect.Hints = true
	var inStrings settings
	prepares := false
	for token := range dialect.Tokens(text) {
		switch prepares = prepares || token.Is("prepare", "call"); token.Kind {
		case syntax.Hint:
			named |= namedIn(token.Text)
		case syntax.String:
			inStrings |= hintedIn(dialect.Value(token), dialect)
		default:
		}
	}
	if prepares {
		named |= inStrings
	}
	return named
}

func namedIn(text string) (named settings) {
	for word := range wordsOf(text) {
		named |= settingNamed(word)
	}
	return named
}

// setBy returns those that some SQL may set. If that prepares statements, its strings count as SQL too.
func setBy(text string, dialect syntax.Dialect) settings {
	return hintedIn(text, dialect) | setIn(slices.Collect(dialect.Statements(text)), dialect)
}

func setIn(pieces []syntax.Phrase, dialect syntax.Dialect) (set settings) {
	for _, target := range dialect.Targets(pieces) {
		if set |= settingNamed(target.SessionVariable()); target.SessionVariable() == keyChecksVariable {
			set |= keyChecks
		}
	}
	return set
}

// setByBody is for a body whose strings have lost their escapes, so that nobody can tell where they end. To ask for its true text
// could mean to wait for a lock. So it is also read as if it had no strings, both with its comments and as if it had none.
func setByBody(text string) settings {
	bare := strings.NewReplacer("'", " ", `"`, " ").Replace(text)
	open := strings.NewReplacer("#", " ", "--", " ", "/*+", "/*+", "/*", " ", "`", " ").Replace(bare)
	return setBy(text, syntax.Dialect{NoBackslashEscapes: true}) | setBy(bare, syntax.Dialect{}) | setBy(open, syntax.Dialect{})
}
