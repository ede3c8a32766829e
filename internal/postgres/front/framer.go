package front

import (
	"encoding/binary"
	"strings"
)

// bareKinds are the messages that give no value from the database: those of a login, those
// that describe a statement, and those that say that a step is done.
const bareKinds = "RK" + "Ttn" + "123CIsZ"

// framer follows the messages that a server sends, and keeps none of their bodies.
type framer struct {
	// header is a kind and a length, of which have bytes have come.
	header [5]byte
	have   int
	// left is how much of the body is still to come.
	left uint32
}

// hasValues takes the next bytes, and reports whether any belongs to a message that is not bare.
func (f *framer) hasValues(p []byte) (values bool) {
	for len(p) > 0 {
		if f.have < len(f.header) {
			n := copy(f.header[f.have:], p)
			if f.have, p = f.have+n, p[n:]; f.have < len(f.header) {
				break
			}
			f.left = max(binary.BigEndian.Uint32(f.header[1:]), 4) - 4
		}
		n := min(f.left, uint32(len(p)))
		if f.left -= n; f.left == 0 {
			f.have = 0
		}
		values, p = values || strings.IndexByte(bareKinds, f.header[0]) < 0, p[n:]
	}
	return values
}
