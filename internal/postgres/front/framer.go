package front

import "encoding/binary"

// framer finds the messages in one direction of a session, and keeps none of their bodies.
type framer struct {
	// header is a kind and a length, of which have bytes have come.
	header [5]byte
	have   int
	// left is how much of the body is still to come.
	left uint32
}

// split takes the next bytes, and visits each part of a body that they hold.
func (f *framer) split(p []byte, visit func(kind byte, part []byte, last bool)) {
	for len(p) > 0 {
		if f.have < len(f.header) {
			n := copy(f.header[f.have:], p)
			if f.have, p = f.have+n, p[n:]; f.have < len(f.header) {
				return
			}
			f.left = max(binary.BigEndian.Uint32(f.header[1:]), 4) - 4 // the server hangs up on less
		}
		n := min(f.left, uint32(len(p)))
		if f.left -= n; f.left == 0 {
			f.have = 0
		}
		visit(f.header[0], p[:n], f.left == 0)
		p = p[n:]
	}
}
