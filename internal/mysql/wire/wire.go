package wire

import (
	"encoding/binary"
	"fmt"
	"io"
	"slices"
)

const (
	// HeaderBytes come before each packet: three of length, and its number in the exchange.
	HeaderBytes = 4
	// MaxPacket is the longest payload of one packet. A message that fills it goes on in the next.
	MaxPacket = 1<<24 - 1
)

// PayloadBytes is the length that a packet's header gives.
func PayloadBytes(header []byte) int { return int(binary.LittleEndian.Uint32(header) & MaxPacket) }

// Reply frames a short message as the first answer to a command.
func Reply(message []byte) []byte {
	return append(binary.LittleEndian.AppendUint32(nil, uint32(len(message))|1<<24), message...)
}

// Conn reads and writes messages. It reads no further than it must, so its stream can be handed on.
type Conn struct {
	R io.Reader
	W io.Writer
	// Limit is the longest message that it reads.
	Limit int
	// next numbers the next packet that it writes.
	next    byte
	in, out []byte
}

// keptBytes is the largest buffer that a Conn keeps between messages.
const keptBytes = 1 << 20

func reuse(buffer []byte) []byte {
	if cap(buffer) > keptBytes {
		return nil
	}
	return buffer[:0]
}

// Read returns the next message, which is valid until the next call.
func (c *Conn) Read() ([]byte, error) {
	for c.in = reuse(c.in); ; {
		at := len(c.in)
		c.in = slices.Grow(c.in, HeaderBytes)
		header := c.in[at : at+HeaderBytes]
		if _, err := io.ReadFull(c.R, header); err != nil {
			return nil, err
		}
		length := PayloadBytes(header)
		if c.next = header[3] + 1; at+length > c.Limit {
			return nil, fmt.Errorf("a message is longer than the limit of %d bytes", c.Limit)
		}
		c.in = slices.Grow(c.in, length)[:at+length]
		if _, err := io.ReadFull(c.R, c.in[at:]); err != nil {
			return nil, err
		}
		if length < MaxPacket {
			return c.in, nil
		}
	}
}

// Skim is Read for a message of which only some first bytes are wanted. It also returns the length of the whole.
func (c *Conn) Skim(wanted int) (start []byte, total int, _ error) {
	const blockBytes = 64 << 10
	c.in = slices.Grow(reuse(c.in), wanted+blockBytes)[:wanted+blockBytes]
	start, block := c.in[:0:wanted], c.in[wanted:]
	for length := MaxPacket; length == MaxPacket; total += length {
		if _, err := io.ReadFull(c.R, block[:HeaderBytes]); err != nil {
			return nil, 0, err
		}
		length, c.next = PayloadBytes(block), block[3]+1
		for left := length; left > 0; {
			n, err := io.ReadFull(c.R, block[:min(left, blockBytes)])
			if err != nil {
				return nil, 0, err
			}
			start, left = append(start, block[:min(n, wanted-len(start))]...), left-n
		}
	}
	return start, total, nil
}

// Write sends one message, made of the parts, as the next of the exchange.
func (c *Conn) Write(parts ...[]byte) error {
	var left int
	for _, part := range parts {
		left += len(part)
	}
	// The bytes go out through a buffer of a bounded size, since a message may have a gigabyte.
	var part []byte
	for length := MaxPacket; length == MaxPacket; left -= length {
		length = min(left, MaxPacket)
		c.out = binary.LittleEndian.AppendUint32(c.out[:0], uint32(length)|uint32(c.next)<<24)
		c.next++
		for owed := length; owed > 0 || len(c.out) > 0; c.out = c.out[:0] {
			for owed > 0 && len(c.out) < keptBytes {
				if len(part) == 0 {
					part, parts = parts[0], parts[1:]
				}
				n := min(owed, len(part), keptBytes-len(c.out))
				c.out, part, owed = append(c.out, part[:n]...), part[n:], owed-n
			}
			if _, err := c.W.Write(c.out); err != nil {
				return err
			}
		}
	}
	return nil
}

// Answering numbers the next message as the first answer to a command that was read elsewhere.
func (c *Conn) Answering() { c.next = 1 }

// Begin is Write for the first message of an exchange.
func (c *Conn) Begin(parts ...[]byte) error {
	c.next = 0
	return c.Write(parts...)
}
