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

// frames follows the messages in one direction of a session, and keeps none of their bodies.
type frames struct {
	// header is a kind and a length, of which have bytes have come. Have is 0 between messages.
	header [5]byte
	have   int
	// left is how much of the body is still to come.
	left uint32
}

// next takes the bytes at the start of p that belong to one message, and returns the part of its body among them.
// Until its header is whole, known is false.
func (f *frames) next(p []byte) (body, rest []byte, known bool) {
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

// framer follows the messages that a server sends.
type framer struct {
	frames
	transaction transaction
	// readies counts the ReadyForQuery messages.
	readies int
	// failed says that an error has come since the last, and completed counts the commands that had ended well before that.
	failed    bool
	completed int
	// idle says that the last message was a ReadyForQuery outside any transaction.
	idle bool
	// backup says that the session copies the server's files, which are of no use until the messages that end the copy.
	// So only those count as values.
	backup bool
	// greeting lasts until the server has given the session its key.
	// It has run none of the database's code, so the settings that it reports are no values.
	greeting bool
}

// hasValues takes the next bytes, and reports whether any belongs to a message that is not bare.
func (f *framer) hasValues(p []byte) (values bool) {
	for len(p) > 0 {
		body, rest, known := f.next(p)
		if p = rest; !known {
			break
		}
		kind := f.header[0]
		f.transaction.needs.message(kind, body, f.have == 0)
		if ready := kind == 'Z' && len(body) > 0; strings.IndexByte(unaskedKinds, kind) < 0 {
			f.idle = ready && body[0] == 'I'
			if f.transaction.take(kind, body, f.have == 0); ready {
				f.readies++
			}
		}
		if f.have == 0 {
			f.count(kind)
		}
		values, f.greeting = values || f.isValue(kind), f.greeting && kind != 'K'
	}
	return values
}

func (f *framer) isValue(kind byte) bool {
	const copyData, setting = 'd', 'S'
	if f.backup {
		return kind != copyData
	}
	return strings.IndexByte(bareKinds, kind) < 0 && (kind != setting || !f.greeting)
}

// count takes the kind of a message that has ended.
func (f *framer) count(kind byte) {
	switch kind {
	case 'Z':
		f.failed, f.completed = false, 0
	case 'E':
		f.failed = true
	case '1', '2', '3', 'T', 'n', 'C', 'I', 's':
		if !f.failed {
			f.completed++
		}
	}
}
