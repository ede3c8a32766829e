package pgwire

import "encoding/binary"

// HeaderBytes is the size of a message's kind and length. The length counts all but the kind.
const HeaderBytes = 5

// Frames follows the messages in one direction of a session, and keeps none of their bodies.
type Frames struct {
	// header is a kind and a length, of which have bytes have come. That is 0 between messages.
	header [HeaderBytes]byte
	have   int
	// left is how much of the body is still to come.
	left uint32
}

// Next takes the bytes at the start of p that belong to one message, and returns the part of its body among them.
// Until its header is whole, known is false.
func (f *Frames) Next(p []byte) (body, rest []byte, known bool) {
	if f.have < len(f.header) {
		n := copy(f.header[f.have:], p)
		if f.have, p = f.have+n, p[n:]; f.have < len(f.header) {
			return nil, nil, false
		}
		f.left = max(binary.BigEndian.Uint32(f.header[1:]), 4) - 4
	}
	n := min(f.left, uint32(len(p)))
	if f.left -= n; f.left == 0 {
		f.have = 0
	}
	return p[:n], p[n:], true
}

// AtBoundary reports whether the bytes so far end with a whole message.
func (f *Frames) AtBoundary() bool { return f.have == 0 }

// Kind is that of the present message, or at a boundary that of the last.
func (f *Frames) Kind() byte { return f.header[0] }

// Left is how much of the present message's body is still to come.
func (f *Frames) Left() int { return int(f.left) }
