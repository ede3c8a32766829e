package server

import (
	"regexp"
	"strings"
)

const (
	// MaxIncludeDepth is the server's own limit.
	MaxIncludeDepth = 10
	// IncludedInDir matches the files that include_dir reads.
	IncludedInDir = "[^.]*.conf"
)

// Include is a line of a configuration file that reads another file, or a directory of them.
type Include struct {
	// Kind is include, include_if_exists or include_dir.
	Kind, Name string
}

// Includes returns those in the text of a configuration file.
func Includes(text []byte) (found []Include) {
	for line := range strings.Lines(string(text)) {
		// Each start reads hundreds of comments, and usually no such line, so the pattern is made only when one may match.
		if line = strings.TrimLeft(line, " \t"); !strings.EqualFold(line[:min(len(line), len("include"))], "include") {
			continue
		}
		directive := regexp.MustCompile(`(?i)^(include|include_if_exists|include_dir)\b[ \t]*=?[ \t]*(?:'((?:[^'\n]|'')*)'|([A-Za-z][^\s#]*))`)
		if match := directive.FindStringSubmatch(line); match != nil {
			found = append(found, Include{strings.ToLower(match[1]), strings.ReplaceAll(match[2], "''", "'") + match[3]})
		}
	}
	return found
}
