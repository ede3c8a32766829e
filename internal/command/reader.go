package command

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"strconv"
)

// Limits on one command as it is written.
const (
	// MaxMessage holds the longest key and value.
	MaxMessage = MaxValue + MaxKey + 1<<10
	MaxArgs    = 4096
	maxLine    = 16 << 10
)

// A buffer grows from the first size to the second while reads fill it, and
// past that only for one long message.
const (
	smallBuffer = 1 << 10
	busyBuffer  = 256 << 10
)

// keptArgs is the longest list of words that is kept for the next command.
const keptArgs = 64

// ErrProtocol means that the stream is malformed or over a limit, and can't be
// read further.
var ErrProtocol = errors.New("protocol error")

// Reader parses commands or replies from a stream, in bounded memory. Fill
// blocks, and the rest only look at what has arrived, so a caller can take a
// whole pipeline as one batch.
//
// redcon's readers can't do this for strangers: they buffer without limit, and
// panic or spin on some lengths.
type Reader struct {
	// Limit is the length of the longest message taken.
	Limit int
	// Frugal keeps the buffer no longer than a line or the next message needs.
	Frugal bool

	source     io.Reader
	buf        []byte
	start, end int
	// need is a lower bound on the length of the next message.
	need int
	args [][]byte
}

// NewReader returns a Reader with the limit MaxMessage.
func NewReader(source io.Reader) *Reader { return &Reader{Limit: MaxMessage, source: source} }

// Size is the length that the buffer will have during the next Fill, and
// whether that is for one long message.
func (r *Reader) Size() (size int, long bool) {
	size = max(len(r.buf), smallBuffer)
	if r.end == size && size < min(busyBuffer, r.Limit) {
		size *= 4
	}
	if size > busyBuffer && r.need < size/4 {
		size = busyBuffer
	}
	if r.Frugal && r.need <= maxLine {
		size = min(size, maxLine)
	}
	if r.need > size {
		size = max(r.need, min(2*size, r.Limit))
	}
	return size, r.need > busyBuffer
}

// Fill waits for more of the stream. It invalidates all slices returned so far.
func (r *Reader) Fill() error {
	size, _ := r.Size()
	// The words would keep an outgrown buffer alive while the connection is idle.
	if clear(r.args[:cap(r.args)]); cap(r.args) > keptArgs {
		r.args = nil
	}
	rest := r.buf[r.start:r.end]
	if size != len(r.buf) {
		r.buf = make([]byte, size)
	}
	r.start, r.end = 0, copy(r.buf, rest)
	n, err := io.ReadAtLeast(r.source, r.buf[r.end:], max(1, r.need-r.end))
	r.end += n
	return err
}

// Drained reports whether the last Fill took all that its source had, and all of that has been parsed.
func (r *Reader) Drained() bool { return r.start == r.end && r.end < len(r.buf) }

// cursor walks one message. It stops at an error, or where more data is needed.
type cursor struct {
	data  []byte
	at    int
	limit int
	need  int
	err   error
}

func (r *Reader) cursor() cursor { return cursor{data: r.buf[r.start:r.end], limit: r.Limit} }

// advance moves past a message if it was whole, and reports whether it was.
func (r *Reader) advance(c *cursor) bool {
	if r.need = c.need; c.ok() {
		r.start += c.at
	}
	return c.ok()
}

func (c *cursor) ok() bool { return c.need == 0 && c.err == nil }

func (c *cursor) fail(format string, args ...any) {
	if c.ok() {
		c.err = fmt.Errorf("%w: %s", ErrProtocol, fmt.Sprintf(format, args...))
	}
}

// reach reports whether the message's first n bytes have arrived.
func (c *cursor) reach(n int) bool {
	if n > c.limit {
		c.fail("a message is over the limit of %d bytes", c.limit)
	} else if n > len(c.data) && c.ok() {
		c.need = n
	}
	return c.ok()
}

// line returns the next line with its ending.
func (c *cursor) line() []byte {
	rest := c.data[c.at:]
	n := bytes.IndexByte(rest, '\n') + 1
	if n == 0 {
		n = len(rest) + 1
	}
	if n > maxLine {
		c.fail("a line is over the limit of %d bytes", maxLine)
	}
	if !c.reach(c.at + n) {
		return nil
	}
	c.at += n
	return rest[:n]
}

// number reads a line such as "$5\r\n".
func (c *cursor) number(line []byte, kind byte) int64 {
	digits, ended := bytes.CutSuffix(line, []byte("\r\n"))
	if ended && len(digits) > 1 && len(digits) <= 21 && digits[0] == kind {
		if n, err := strconv.ParseInt(string(digits[1:]), 10, 64); err == nil {
			return n
		}
	}
	c.fail("expected %q and a number, not %.24q", kind, line)
	return 0
}

func (c *cursor) bulk(length int64) []byte {
	if length < 0 {
		c.fail("a length is negative")
		return nil
	}
	end := c.at + int(min(length, MaxMessage))
	if !c.reach(end + 2) {
		return nil
	}
	if c.data[end] != '\r' || c.data[end+1] != '\n' {
		c.fail("a string is longer than its length")
	}
	value := c.data[c.at:end:end]
	c.at = end + 2
	return value
}

// Command returns the words of the next command, or none if it has not all
// arrived. The list is valid until the next call, and the words until Fill.
func (r *Reader) Command() ([][]byte, error) {
	for {
		c := r.cursor()
		if r.args = c.command(r.args[:0]); !r.advance(&c) {
			return nil, c.err
		}
		if len(r.args) > 0 {
			return r.args, nil
		}
	}
}

func (c *cursor) command(args [][]byte) [][]byte {
	line := c.line()
	if !c.ok() {
		return args
	}
	if line[0] != '*' && line[0] != '$' {
		return c.inline(args, line)
	}
	count := c.number(line, '*')
	if count > MaxArgs {
		c.fail("a command of %d words is over the limit of %d", count, MaxArgs)
	}
	for ; count > 0 && c.ok(); count-- {
		args = append(args, c.bulk(c.number(c.line(), '$')))
	}
	return args
}

// Reply returns the next reply, and false if it has not all arrived.
func (r *Reader) Reply() (Reply, bool, error) {
	c, reply := r.cursor(), Reply{Outcome: Done}
	switch line := c.line(); {
	case !c.ok() || line[0] == '+':
	case line[0] == '-':
		reply = parseError(string(bytes.TrimSpace(line[1:])))
	case line[0] == ':':
		reply.Int = c.number(line, ':')
	default:
		if length := c.number(line, '$'); length != -1 {
			reply.Found, reply.Value = true, string(c.bulk(length))
		}
	}
	return reply, r.advance(&c), c.err
}

// AwaitReply blocks for the next reply.
func (r *Reader) AwaitReply() (Reply, error) {
	for {
		reply, whole, err := r.Reply()
		if whole || err != nil {
			return reply, err
		}
		if err := r.Fill(); err != nil {
			return Reply{}, err
		}
	}
}
