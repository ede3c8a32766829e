package port

import (
	"bytes"
	"strings"

	"cellmend/internal/postgres/pgwire"
)

// phrases is a set of things that a request's text may ask for, and that no answer shows. The text is
// not parsed, so a phrase may be only a value or a comment. Finding one can only make the port more careful.
type phrases uint16

const (
	chainsTransaction phrases = 1 << iota
	dropsSlot
	beginsBlock
	// The rest are the halves of a phrase that a comment splits.
	andThenComment
	saysChain
)

// spellings are in lower case, with no white space.
var spellings = [...]struct {
	text   []byte
	phrase phrases
}{
	{[]byte("andchain"), chainsTransaction},
	{[]byte("and/*"), andThenComment},
	{[]byte("and--"), andThenComment},
	{[]byte("chain"), saysChain},
	{[]byte("drop_replication_slot"), dropsSlot},
	{[]byte("begin"), beginsBlock},
	{[]byte("starttransaction"), beginsBlock},
}

// joined puts whole phrases in place of their halves.
func (p phrases) joined() phrases {
	if p&andThenComment != 0 && p&saysChain != 0 {
		p |= chainsTransaction
	}
	return p & (andThenComment - 1)
}

// queryHints finds phrases in the messages that a client sends.
type queryHints struct {
	pgwire.Frames
	// said has those of the present message, and ever those of the whole session.
	said, ever phrases
	// tail is the end of the text so far, in case two reads split a phrase. It is as long as the longest.
	tail [len("drop_replication_slot")]byte
}

// take follows the next bytes, and calls ended with the phrases of each message that they complete.
func (h *queryHints) take(p []byte, ended func(said phrases)) {
	for len(p) > 0 {
		body, rest, known := h.Next(p)
		if p = rest; !known {
			return
		}
		// These are a query, a statement to prepare, and its parameters.
		if strings.IndexByte("QPB", h.Kind()) >= 0 {
			h.read(body)
		}
		if h.AtBoundary() {
			ended(h.said.joined())
			h.said = 0
		}
	}
}

func (h *queryHints) read(body []byte) {
	var space [512]byte
	for len(body) > 0 {
		text := append(space[:0], h.tail[:]...)
		n := min(len(body), cap(text)-len(text))
		for _, c := range body[:n] {
			if 'A' <= c && c <= 'Z' {
				c += 'a' - 'A'
			}
			if c > ' ' || c == 0 {
				text = append(text, c)
			}
		}
		for _, s := range spellings {
			// What lies wholly in the tail has been found already.
			if bytes.Contains(text[len(h.tail)+1-len(s.text):], s.text) {
				h.said |= s.phrase
			}
		}
		copy(h.tail[:], text[len(text)-len(h.tail):])
		body, h.ever = body[n:], h.ever|h.said.joined()
	}
}
