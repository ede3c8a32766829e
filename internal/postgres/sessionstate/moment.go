package sessionstate

import (
	"regexp"
	"strings"
)

var (
	// quoted matches a comment, a quoted name or a string, which may go on after a line's end. Dollar quotes count to the end of the text.
	quoted = regexp.MustCompile(`(?s)--[^\r\n]*|/\*.*?\*/|"[^"]*"|'[^']*(?:` + seam + `[^']*)*'|\$(?:[A-Za-z_[:^ascii:]][\w[:^ascii:]]*)?\$.*`)
	seams  = regexp.MustCompile(seam)
	// momentWord matches what the server reads as a time that depends on its clock. It skips any punctuation around that.
	momentWord = regexp.MustCompile(`(?i)(?:^|[^a-z]|\\.)(?:now|today|tomorrow|yesterday)[^a-z]`)
	// spelledInCodes matches SQL with a string that may give its letters by number.
	spelledInCodes = regexp.MustCompile(`(?is)\bu&'|\be'.*\\[\dxu]`)
)

const seam = `'(?:\s|--[^\r\n]*[\r\n])+'`

// hasMoment reports whether SQL has a literal that may become a time when the statement is prepared.
func hasMoment(text string) bool {
	for _, at := range quoted.FindAllStringIndex(text, -1) {
		switch token := text[at[0]:at[1]]; {
		case token[0] == '/' && strings.Contains(token[1:], "/*"), token[0] == '\'' && strings.Contains(token, `\'`):
			// It may end further on, so any of the rest may be within a string.
			if namesMoment(text[at[0]:]) {
				return true
			}
		case (token[0] == '\'' || token[0] == '$') && namesMoment(token):
			return true
		}
	}
	return spelledInCodes.MatchString(text)
}

// namesMoment also reads a string as an array or a range does, without its backslashes.
func namesMoment(text string) bool {
	text = seams.ReplaceAllString(text, "")
	return momentWord.MatchString(text) || momentWord.MatchString(strings.ReplaceAll(text, `\`, ""))
}
