package front

import (
	"bytes"
	"strings"
)

// phrases is a set of things that a request's text may ask for, and that no answer shows. The text is
// not parsed, so a phrase may be only a value or a comment. Finding one can only make the port more careful.
type phrases uint16

const (
	// namesLog may keep a session's lines out of the server's log.
	namesLog phrases = 1 << iota
	holdsCursor
	chainsTransaction
	startsStream
	dropsSlot
	setsLocally
	// The rest are the halves of a phrase that a comment splits.
	cursorThenComment
	saysHold
	andThenComment
	saysChain
)

// spellings are in lower case, with no white space. A zero ends the query before, so what follows one is a query's first word.
var spellings = [...]struct {
	text   []byte
	phrase phrases
}{
	{[]byte("log_min_messages"), namesLog},
	{[]byte("log_error_verbosity"), namesLog},
	{[]byte("cursorwithhold"), holdsCursor},
	{[]byte("cursor/*"), cursorThenComment},
	{[]byte("cursor--"), cursorThenComment},
	{[]byte("cursorwith/*"), cursorThenComment},
	{[]byte("cursorwith--"), cursorThenComment},
	{[]byte("hold"), saysHold},
	{[]byte("andchain"), chainsTransaction},
	{[]byte("and/*"), andThenComment},
	{[]byte("and--"), andThenComment},
	{[]byte("chain"), saysChain},
	{[]byte("\x00start_replication"), startsStream},
	{[]byte("drop_replication_slot"), dropsSlot},
	{[]byte("setlocal"), setsLocally},
	{[]byte("set/*"), setsLocally},
	{[]byte("set--"), setsLocally},
}

// joined puts whole phrases in place of their halves.
func (p phrases) joined() phrases {
	if p&cursorThenComment != 0 && p&saysHold != 0 {
		p |= holdsCursor
	}
	if p&andThenComment != 0 && p&saysChain != 0 {
		p |= chainsTransaction
	}
	return p & (cursorThenComment - 1)
}

// wording finds phrases in the messages that a client sends.
type wording struct {
	frames
	// said has those of the present message, and ever those of the whole session.
	said, ever phrases
	// tail is the end of the text so far, in case two reads split a phrase. It is as long as the longest.
	tail [len("drop_replication_slot")]byte
}

// take follows the next bytes, and calls ended with the kind and the phrases of each message that they complete.
func (w *wording) take(p []byte, ended func(kind byte, said phrases)) {
	for len(p) > 0 {
		body, rest, known := w.next(p)
		if p = rest; !known {
			return
		}
		// These are a query, a statement to prepare, and its parameters.
		if strings.IndexByte("QPB", w.header[0]) >= 0 {
			w.read(body)
		}
		if w.have == 0 {
			ended(w.header[0], w.said.joined())
			w.said = 0
		}
	}
}

func (w *wording) read(body []byte) {
	var space [512]byte
	for len(body) > 0 {
		text := append(space[:0], w.tail[:]...)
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
			if bytes.Contains(text[len(w.tail)+1-len(s.text):], s.text) {
				w.said |= s.phrase
			}
		}
		copy(w.tail[:], text[len(text)-len(w.tail):])
		body, w.ever = body[n:], w.ever|w.said.joined()
	}
}
