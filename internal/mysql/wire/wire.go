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

// Write sends one message, made of the parts, as the next of the exchange.
func (c *Conn) Write(parts ...[]byte) error {
	c.out = append(reuse(c.out), 0, 0, 0, 0)
	for _, part := range parts {
		c.out = append(c.out, part...)
	}
	// Each later header takes the place of the last bytes that were sent.
	for rest := c.out; ; rest = rest[MaxPacket:] {
		length := min(len(rest)-HeaderBytes, MaxPacket)
		binary.LittleEndian.PutUint32(rest, uint32(length)|uint32(c.next)<<24)
		c.next++
		if _, err := c.W.Write(rest[:HeaderBytes+length]); err != nil || length < MaxPacket {
			return err
		}
	}
}

// Answering numbers the next message as the first answer to a command that was read elsewhere.
func (c *Conn) Answering() { c.next = 1 }

// Begin is Write for the first message of an exchange.
func (c *Conn) Begin(parts ...[]byte) error {
	c.next = 0
	return c.Write(parts...)
}
