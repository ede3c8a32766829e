package command

import (
	"bytes"
	"encoding/hex"
	"strings"
)

// These end a word that is not quoted. The longer list may come between words.
const wordEnds, spaces = " \t\r\n", " \t\r\n\v\f"

// inline appends the words of a command that is written as a line, by the rules of Redis and redis-cli.
// No word is longer than its spelling, so each is decoded where it stands, and takes no memory.
func (c *cursor) inline(args [][]byte, line []byte) [][]byte {
	for c.ok() {
		if line = bytes.TrimLeft(line, spaces); len(line) == 0 {
			break
		}
		if len(args) == MaxArgs {
			c.fail("a command is over the limit of %d words", MaxArgs)
			break
		}
		end := bytes.IndexAny(line, wordEnds+`"'`) // the line's own ending is one
		word, rest := line[:end], line[end:]
		if rest[0] == '"' || rest[0] == '\'' {
			word, rest = c.quoted(word, rest[0], rest[1:])
		}
		args, line = append(args, word[:len(word):len(word)]), rest
	}
	return args
}

// quoted appends to a word what comes before the closing quote, and returns what follows that.
func (c *cursor) quoted(word []byte, quote byte, text []byte) (whole, rest []byte) {
	for len(text) > 0 && text[0] != quote {
		char, length := unescape(quote, text)
		word, text = append(word, char), text[length:]
	}
	if len(text) < 2 || strings.IndexByte(spaces, text[1]) < 0 {
		c.fail("a quote is not closed, or is not followed by a space")
		return nil, nil
	}
	return word, text[1:]
}

// unescape returns the first character of quoted text, and the length of its spelling.
func unescape(quote byte, text []byte) (char byte, length int) {
	if text[0] != '\\' || len(text) < 2 || quote == '\'' && text[1] != '\'' {
		return text[0], 1
	}
	var decoded [1]byte
	if text[1] == 'x' && len(text) >= 4 {
		if _, err := hex.Decode(decoded[:], text[2:4]); err == nil {
			return decoded[0], 4
		}
	}
	if i := strings.IndexByte("nrtba", text[1]); i >= 0 {
		return "\n\r\t\b\a"[i], 2
	}
	return text[1], 2
}
