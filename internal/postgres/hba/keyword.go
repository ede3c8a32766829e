package hba

import (
	"regexp"
	"slices"
	"strings"
)

var quotedOrComment = regexp.MustCompile(`"[^"]*"?|#.*`)

// Quotes make a keyword, or a "+role", a plain name, and pg_hba_file_rules drops
// them. So such a word is taken at face value only if its line spells it bare.

// keywords counts the words that have a meaning of their own in some field.
func keywords(words []string) (n int) {
	for _, word := range words {
		if strings.HasPrefix(word, "+") || slices.Contains([]string{"all", "sameuser", "samerole", "samegroup", "replication", "samehost", "samenet"}, word) {
			n++
		}
	}
	return n
}

// bareKeywords counts them, outside quotes and comments, in the first of some lines and its continuations.
func bareKeywords(lines []string) int {
	var text strings.Builder
	for _, line := range lines {
		part, continued := strings.CutSuffix(strings.TrimRight(line, "\r"), `\`)
		if text.WriteString(part); !continued {
			break
		}
	}
	return keywords(strings.FieldsFunc(quotedOrComment.ReplaceAllString(text.String(), `"`), func(c rune) bool { return strings.ContainsRune(" \t\r,", c) }))
}

// markAmbiguous marks each rule that has more keywords than its line has bare
// ones. The rest are quoted, or come from an @file, where they may be.
func (rules Rules) markAmbiguous(files map[string][]byte) {
	lines := map[string][]string{}
	for name, text := range files {
		lines[name] = strings.Split(string(text), "\n")
	}
	for i, r := range rules {
		file := lines[r.File]
		bare := bareKeywords(file[min(max(r.Line-1, 0), len(file)):])
		rules[i].Ambiguous = keywords(slices.Concat(r.Databases, r.Users, []string{r.Address})) > bare
	}
}
