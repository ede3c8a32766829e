package exchange

import "cellmend/internal/mysql/wire"

// headBytes is as much of a packet as is looked at. It has room for a comment before a statement's first word.
const headBytes = 256

// framer finds the messages in a stream of packets.
type framer struct {
	// head gathers a packet's header and first bytes, and skip is how much of the packet is left after those.
	head []byte
	skip int
	// continued says that the next packet belongs to the same message as the last.
	continued bool
}

// take calls visit with the first bytes of each message, as soon as it has them. Long says that the message fills more than a packet.
func (f *framer) take(p []byte, visit func(head []byte, long bool)) {
	for len(p) > 0 {
		skipped := min(f.skip, len(p))
		f.skip, p = f.skip-skipped, p[skipped:]
		taken := min(f.wanted()-len(f.head), len(p))
		f.head, p = append(f.head, p[:taken]...), p[taken:]
		if len(f.head) < f.wanted() {
			continue
		}
		head, length := f.head[wire.HeaderBytes:], wire.PayloadBytes(f.head)
		if !f.continued {
			visit(head, length == wire.MaxPacket)
		}
		f.head, f.skip, f.continued = f.head[:0], length-len(head), length == wire.MaxPacket
	}
}

func (f *framer) between() bool { return f.skip == 0 && len(f.head) == 0 && !f.continued }

func (f *framer) wanted() int {
	if len(f.head) < wire.HeaderBytes {
		return wire.HeaderBytes
	}
	return wire.HeaderBytes + min(wire.PayloadBytes(f.head), headBytes)
}
