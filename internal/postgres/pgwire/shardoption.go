package pgwire

import (
	"regexp"
	"strings"
)

const (
	// ShardOption is the setting by which a client names its shard apart from its database.
	ShardOption = "cellmend.shard"
	// StandbySuffix after a shard's name asks a gateway for one of its standbys.
	StandbySuffix = "_standby"
)

// NamedShard returns the value that the server would give ShardOption. A parameter of that name outranks the options,
// among which the last counts.
func NamedShard(parameters map[string]string) (value string, found bool) {
	for name, value := range parameters {
		if strings.EqualFold(name, ShardOption) {
			return value, true
		}
	}
	words := optionWord.FindAllString(parameters["options"], -1)
	for i, word := range words {
		switch {
		case i > 0 && words[i-1] == "-c":
		case strings.HasPrefix(word, "-c") || strings.HasPrefix(word, "--"):
			word = word[2:]
		default:
			continue
		}
		if name, given, _ := strings.Cut(word, "="); strings.EqualFold(name, ShardOption) {
			value, found = given, true
		}
	}
	return value, found
}

// optionWord matches one of the options, in which a backslash escapes white space.
var optionWord = regexp.MustCompile(`(?s)(?:\\.|\S)+`)
