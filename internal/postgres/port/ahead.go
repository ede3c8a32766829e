package port

import (
	"bytes"
	"time"

	"cellmend/internal/postgres/pgwire"
)

// A server that waited for the port between the short reads of a pipeline would do a fifth as many. So those go ahead of their
// turn, which no other request does (see pgwire.Givable). A planned move can still stop such a pipeline with no outcome in doubt:
//
//   - The server has only as many as it has lately answered in aheadFor, and gets no more once the move holds new transactions.
//   - If they outlast the grace, none is cancelled while another is behind it. The backend is terminated, so the rest never run.
//   - A read may write, through a function. It then commits at its Sync, after its whole answer has been made. So if the termination
//     catches that commit, only the ReadyForQuery is missing, and the port supplies it.
//
// journal/pipelined-reads.md has the figures.
const (
	aheadFor  = 20 * time.Millisecond
	mostAhead = 128
	// A server goes by so many bytes of a statement's name.
	nameBytes = 63
)

// cutCommitEnd ends the warning of a backend that has committed, and has stopped waiting for its standby.
const cutCommitEnd = "\x00RSyncRepWaitForLSN\x00\x00"

// readFinder follows a client's messages, and finds any that is not part of a read in the extended protocol.
type readFinder struct {
	pgwire.Frames
	// head has the first n bytes of the present message's body.
	head [256]byte
	n    int
	// other says that it has found such a message.
	other bool
	// unnamed says that the present request has made a read the unnamed statement, and bound that it has made one the unnamed portal.
	unnamed, bound bool
	// notReads has a bit for each name that was ever given to another statement, since a later Parse may have failed.
	notReads [32]uint64
}

// takeRequest follows bytes up to the next Sync, and returns those after it.
func (f *readFinder) takeRequest(p []byte) (rest []byte, synced bool) {
	for len(p) > 0 && !synced {
		var body []byte
		body, p, _ = f.Next(p)
		if f.n += copy(f.head[f.n:], body); f.AtBoundary() {
			f.other = !f.isRead(f.Kind(), f.head[:f.n]) || f.other
			f.n, synced = 0, f.Kind() == 'S'
		}
	}
	return p, synced
}

func (f *readFinder) isRead(kind byte, head []byte) bool {
	first, second, _ := bytes.Cut(head, []byte{0})
	switch kind {
	case 'P':
		read := beginsRead(second)
		if len(first) == 0 {
			f.unnamed = read
		} else if word, bit := f.bitOf(first); !read {
			*word |= bit
		}
		return read
	case 'B':
		f.bound = len(first) == 0 && f.namesRead(second)
		return f.bound
	case 'E':
		return len(first) == 0 && f.bound
	case 'S':
		f.unnamed, f.bound = false, false
		return true
	}
	return kind == 'D' || kind == 'H' || kind == 'C'
}

// namesRead takes bytes that begin with a statement's name.
func (f *readFinder) namesRead(p []byte) bool {
	name, _, whole := bytes.Cut(p, []byte{0})
	if len(name) == 0 {
		return whole && f.unnamed
	}
	word, bit := f.bitOf(name)
	return *word&bit == 0
}

func (f *readFinder) bitOf(name []byte) (word *uint64, bit uint64) {
	var hash uint
	for _, c := range name[:min(len(name), nameBytes)] {
		hash = 31*hash + uint(c)
	}
	return &f.notReads[hash/64%uint(len(f.notReads))], 1 << (hash % 64)
}

// beginsRead reports whether a statement begins with SELECT, after any simple comments.
func beginsRead(text []byte) bool {
	const word = "select"
	for {
		var comment []byte
		switch text = bytes.TrimLeft(text, " \t\r\n("); {
		case bytes.HasPrefix(text, []byte("--")):
			text = bytes.TrimLeftFunc(text, func(c rune) bool { return c != '\n' && c != '\r' })
		case bytes.HasPrefix(text, []byte("/*")):
			comment, text, _ = bytes.Cut(text[2:], []byte("*/"))
			if bytes.Contains(comment, []byte("/*")) || bytes.HasSuffix(comment, []byte("/")) {
				return false // comments nest
			}
		default:
			return len(text) >= len(word) && bytes.EqualFold(text[:len(word)], []byte(word))
		}
	}
}

// readsAhead decides which of a session's requests the server gets before it has answered the earlier ones.
type readsAhead struct {
	// given has followed all that the server was given. Its other is of those since the server last had nothing to answer.
	given readFinder
	// overlap says that one of those went ahead.
	overlap bool
	// window is how many unanswered requests the server may have.
	window int
	// readies is the count of answers at since, when the server last answered or got work after having none.
	readies int
	since   time.Time
	// cutCommit says that the server's last words were that a read has committed, as its backend was interrupted.
	cutCommit bool
}

// give follows bytes that the server gets. idle says that it has answered all earlier ones.
func (a *readsAhead) give(p []byte, idle bool) {
	if idle {
		a.given.other, a.overlap, a.since = false, false, time.Now()
	}
	for len(p) > 0 {
		p, _ = a.given.takeRequest(p)
	}
}

// answered follows bytes from the server, once answers has.
func (a *readsAhead) answered(p []byte, answers *framer) {
	if n := answers.Readies - a.readies; n > 0 {
		now := time.Now()
		inTime := int(time.Duration(n) * aheadFor / max(now.Sub(a.since), 1))
		a.window, a.readies, a.since = min(a.window+n, inTime, mostAhead), answers.Readies, now
	}
	warned := answers.AtBoundary() && answers.Kind() == 'N' && bytes.HasSuffix(p, []byte(cutCommitEnd))
	completed := answers.completed > 0 && !answers.failed
	a.cutCommit = warned && completed && !a.given.other && answers.Outside
}

// givable returns how many bytes at the start of p may join some whole requests that are unanswered.
func (a *readsAhead) givable(p []byte, unanswered int) (n int) {
	if a.given.other {
		return 0
	}
	for finder := a.given; unanswered < a.window; unanswered++ {
		rest, synced := finder.takeRequest(p[n:])
		if finder.other || !synced {
			break
		}
		n, a.overlap = len(p)-len(rest), true
	}
	return n
}
