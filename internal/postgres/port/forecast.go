package port

import (
	"bytes"

	"cellmend/internal/postgres/pgwire"
	"cellmend/internal/readgate"
)

// maxNamed is longer than a statement's name can be.
const maxNamed = 80

// forecast guesses whether a request is a read, from how the session's last one of its sort was answered. A read's
// round can then run beside the server's work, and a write starts none. A wrong guess costs only time.
type forecast struct {
	// sort is a hash of the latest request's first words, and of the names of its statements.
	sort  uint8
	reads [256]bool
}

// request takes bytes from the client that begin with a message, and reports whether they are likely to ask for a read.
func (f *forecast) request(p []byte, inBlock bool) bool {
	if f.sort = 0; inBlock {
		f.sort = 1
	}
	for messages := (pgwire.Frames{}); len(p) > 0; {
		body, rest, _ := messages.Next(p)
		for _, c := range nameOf(messages.Kind(), body[:min(len(body), maxNamed)]) {
			f.sort = 31*f.sort + c
		}
		p = rest
	}
	return f.reads[f.sort]
}

// answered takes the need of the latest request's answer.
func (f *forecast) answered(need readgate.Need) { f.reads[f.sort] = need == readgate.Read }

// nameOf returns the start of a message, without the values that differ each time that it is sent.
func nameOf(kind byte, body []byte) (name []byte) {
	switch kind {
	case 'Q', 'P':
		name, _, _ = bytes.Cut(bytes.TrimLeft(body, "\x00 \t\r\n"), []byte(" "))
	case 'B':
		_, body, _ = bytes.Cut(body, []byte{0}) // the portal's name
		name, _, _ = bytes.Cut(body, []byte{0})
	}
	return name
}
