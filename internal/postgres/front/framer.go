package front

import (
	"encoding/binary"
	"strings"
)

// bareKinds are the messages that give no value from the database: those of a login, those
// that describe a statement, and those that say that a step is done.
const bareKinds = "RK" + "Ttn" + "123CIsZ"

// unaskedKinds are the messages that a server may send to an idle session: a notification, a notice and a changed setting.
const unaskedKinds = "ANS"

// framer follows the messages that a server sends, and keeps none of their bodies.
type framer struct {
	// header is a kind and a length, of which have bytes have come.
	header [5]byte
	have   int
	// left is how much of the body is still to come.
	left uint32
	// idle says that the last message was a ReadyForQuery outside any transaction.
	idle bool
	// whole says that it was a ReadyForQuery that leaves no rows to fetch. suspended says that the one before left some.
	whole, suspended bool
	// backup says that the session copies the server's files, which are of no use until the messages that end the copy. So only those count as values.
	backup bool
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
		if strings.IndexByte(unaskedKinds, f.header[0]) < 0 {
			f.idle = f.header[0] == 'Z' && n > 0 && p[0] == 'I'
			f.whole = f.header[0] == 'Z' && n > 0 && (f.idle || !f.suspended)
		}
		if f.left -= n; f.left == 0 {
			f.have, f.suspended = 0, f.header[0] == 's'
		}
		values, p = values || f.isValue(f.header[0]), p[n:]
	}
	return values
}

func (f *framer) isValue(kind byte) bool {
	const copyData = 'd'
	if f.backup {
		return kind != copyData
	}
	return strings.IndexByte(bareKinds, kind) < 0
}
