package hba

import (
	"strings"
	"unicode/utf8"
)

// The server compares a client's names with the file's byte for byte, in no encoding. JSON holds only
// UTF-8, so rules keep each other byte as one of the last 256 code points, which are for private use.
const firstEscape = utf8.MaxRune - 0xFF

// Escape turns any bytes into UTF-8. Ordinary text stays as it is.
func Escape(raw string) string {
	var text strings.Builder
	for raw != "" {
		r, size := utf8.DecodeRuneInString(raw)
		if r == utf8.RuneError && size == 1 || r >= firstEscape {
			r, size = firstEscape+rune(raw[0]), 1
		}
		text.WriteRune(r)
		raw = raw[size:]
	}
	return text.String()
}

// Unescape undoes Escape.
func Unescape(text string) string {
	var raw []byte
	for _, r := range text {
		if r >= firstEscape {
			raw = append(raw, byte(r-firstEscape))
		} else {
			raw = utf8.AppendRune(raw, r)
		}
	}
	return string(raw)
}

// inHex is SQL for the bytes of the column raw as the server stores them, which no conversion to an encoding may touch or refuse.
const inHex = "encode(decode(replace(raw::text, chr(92), chr(92) || chr(92)), 'escape'), 'hex')"
