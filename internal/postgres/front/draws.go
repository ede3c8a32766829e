package front

import (
	"bytes"
	"io"
	"math"
	"sync/atomic"
)

const (
	// maxName is how much of a statement's name the server looks at.
	maxName = 63
	// maxDrawing bounds the names that a session keeps.
	maxDrawing = 1000
)

// words is a set of the words that matter in a statement's text.
type words uint8

const (
	// drawWord names a function that moves a sequence.
	drawWord words = 1 << iota
	// keepWord makes a statement or a cursor that can run later, and runWord runs one.
	keepWord
	runWord
)

// draws picks out the answers to statements that name nextval or setval. It errs
// towards too many. One goroutine may Read while another calls answered.
type draws struct {
	client io.Reader
	// A round ends with the server's ReadyForQuery. Answers up to the end of round until may have drawn.
	until atomic.Uint64

	// These belong to Read.
	requests framer
	asked    uint64
	// head is the start of the current message, tail its last eight bytes in lower case, and found its words.
	head  []byte
	tail  uint64
	found words
	// drawing holds the prepared statements that draw, and bound says that the unnamed portal does.
	drawing map[string]bool
	bound   bool

	// These belong to answered.
	answers framer
	heard   uint64
}

// newDraws begins after the startup packet, which is the first round.
func newDraws(client io.Reader) *draws {
	return &draws{client: client, asked: 1, drawing: map[string]bool{}}
}

// Read notes the client's requests before the server can have them.
func (d *draws) Read(p []byte) (int, error) {
	n, err := d.client.Read(p)
	d.requests.split(p[:n], d.request)
	return n, err
}

// answered takes the server's next bytes, and reports whether they may hold a sequence's value.
func (d *draws) answered(p []byte) bool {
	drawn := d.heard < d.until.Load()
	d.answers.split(p, func(kind byte, _ []byte, last bool) {
		if last && kind == 'Z' {
			d.heard++
		}
	})
	return drawn
}

func (d *draws) request(kind byte, part []byte, last bool) {
	d.head = append(d.head, part[:min(len(part), 2*(maxName+1)-len(d.head))]...)
	if kind == 'Q' || kind == 'P' {
		d.scan(part)
	}
	if !last {
		return
	}
	drew := d.found&drawWord != 0 || d.found&runWord != 0 && len(d.drawing) > 0
	forGood := drew && d.found&keepWord != 0
	first, rest := cutName(d.head)
	switch kind {
	case 'P': // Parse
		if drew {
			d.drawing[string(first)] = true
		} else if len(first) == 0 {
			delete(d.drawing, "")
		}
		drew, forGood = false, forGood || len(d.drawing) > maxDrawing
	case 'B': // Bind
		if statement, _ := cutName(rest); len(first) == 0 {
			d.bound = d.drawing[string(statement)]
		} else {
			forGood = d.drawing[string(statement)] || len(first) == maxName && len(d.drawing) > 0
		}
	case 'E': // Execute
		drew = d.bound
	}
	if forGood {
		d.until.Store(math.MaxUint64)
		clear(d.drawing)
	} else if drew {
		d.until.Store(max(d.until.Load(), d.asked+1))
	}
	// The server ignores some of these, as in COPY. Later draws then hold more answers than they need.
	if kind == 'Q' || kind == 'S' || kind == 'F' {
		d.asked++
	}
	d.head, d.tail, d.found = d.head[:0], 0, 0
}

func (d *draws) scan(text []byte) {
	const (
		nextval = 'n'<<48 | 'e'<<40 | 'x'<<32 | 't'<<24 | 'v'<<16 | 'a'<<8 | 'l'
		setval  = 's'<<40 | 'e'<<32 | 't'<<24 | 'v'<<16 | 'a'<<8 | 'l'
		prepare = 'p'<<48 | 'r'<<40 | 'e'<<32 | 'p'<<24 | 'a'<<16 | 'r'<<8 | 'e'
		declare = 'd'<<48 | 'e'<<40 | 'c'<<32 | 'l'<<24 | 'a'<<16 | 'r'<<8 | 'e'
		execute = 'e'<<48 | 'x'<<40 | 'e'<<32 | 'c'<<24 | 'u'<<16 | 't'<<8 | 'e'
	)
	tail := d.tail
	for _, c := range text {
		six, seven := tail&(1<<48-1), tail&(1<<56-1)
		c |= ' '
		switch tail = tail<<8 | uint64(c); {
		case 'a' <= c && c <= 'z': // the word goes on
		case seven == nextval || six == setval:
			d.found |= drawWord
		case seven == prepare || seven == declare:
			d.found |= keepWord
		case seven == execute:
			d.found |= runWord
		}
	}
	d.tail = tail
}

func cutName(message []byte) (name, rest []byte) {
	name, rest, _ = bytes.Cut(message, []byte{0})
	return name[:min(len(name), maxName)], rest
}
