package sessionstate

import (
	"bytes"
	"maps"
	"slices"
	"strings"
)

// maxCalls bounds the names that are kept for a session, and longestName is where the server cuts one short.
const maxCalls, longestName = 1024, 63

// calls has the words in a session's requests that may name a function: those before a parenthesis or a comment, or after a dot.
type calls struct {
	found map[string]bool
	// many says that there were more than maxCalls, so that it may have called anything.
	many bool
}

// take is given a text in lower case.
func (c *calls) take(text []byte) {
	for at := 0; at < len(text) && !c.many; at++ {
		start := at
		for at < len(text) && inWord(text[at]) {
			at++
		}
		if at == start || text[start] <= '9' {
			continue
		}
		if opensCall(text[at:]) || bytes.HasSuffix(bytes.TrimRight(text[:start], `" `), []byte(".")) {
			c.add(text[start:min(at, start+longestName)])
		}
	}
}

func opensCall(rest []byte) bool {
	for len(rest) > 0 && (rest[0] <= ' ' || rest[0] == '"') {
		rest = rest[1:]
	}
	return bytes.HasPrefix(rest, []byte("(")) || bytes.HasPrefix(rest, []byte("/*")) || bytes.HasPrefix(rest, []byte("--"))
}

func (c *calls) add(name []byte) {
	switch {
	case c.found[string(name)]:
	case len(c.found) >= maxCalls:
		c.found, c.many = nil, true
	case c.found == nil:
		c.found = map[string]bool{string(name): true}
	default:
		c.found[string(name)] = true
	}
}

// list is a parameter of codeQuery.
func (c *calls) list() string {
	if c.many {
		return "*"
	}
	return strings.Join(slices.Sorted(maps.Keys(c.found)), " ")
}
