package port

import (
	"bytes"

	"cellmend/internal/postgres/pgwire"
)

// procedureFinder looks for CALL and DO at the start of a statement, since those can begin transactions that no answer shows.
// It does not know strings or comments, so it takes any place after a semicolon or a comment for a start, and may find too many.
type procedureFinder struct {
	pgwire.Frames
	// asked says that a query has had one since it was last cleared, and prepared that any statement of the session has.
	asked, prepared bool
	// atStart says that a statement may begin here. Word has its first letters, and length counts them.
	atStart bool
	word    [len("call") + 1]byte
	length  int
	// last is the byte before, and dashes says that the message has had a comment that ends with its line.
	last   byte
	dashes bool
}

// take follows the next bytes from the client.
func (f *procedureFinder) take(p []byte) {
	for len(p) > 0 {
		if f.AtBoundary() {
			f.atStart, f.length, f.last, f.dashes = true, 0, 0, false
		}
		body, rest, known := f.Next(p)
		if p = rest; !known {
			return
		}
		if kind := f.Kind(); (kind == 'Q' || kind == 'P') && f.read(body) {
			f.asked, f.prepared = true, f.prepared || kind == 'P'
		}
	}
}

// read takes part of a message's text. A zero ends that, and also the name that comes before a prepared statement.
func (f *procedureFinder) read(text []byte) (found bool) {
	for _, c := range text {
		before := f.last
		f.last = c
		if lower := c | 0x20; f.atStart && 'a' <= lower && lower <= 'z' && f.length < len(f.word) {
			f.word[f.length] = lower
			f.length++
			continue
		}
		word := f.word[:f.length]
		found = found || bytes.Equal(word, []byte("call")) || bytes.Equal(word, []byte("do"))
		f.dashes = f.dashes || before == '-' && c == '-'
		endsComment := before == '*' && c == '/' || f.dashes && (c == '\n' || c == '\r')
		f.atStart, f.length = c == ';' || c == 0 || endsComment || f.atStart && f.length == 0 && c <= ' ', 0
	}
	return found
}
