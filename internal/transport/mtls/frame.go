// Package mtls is the real transport: requests and answers as frames on TCP
// with mutual TLS.
//
// A process keeps one connection to each address that it calls, and a second
// for bulk data, whatever the number of calls, schedulers and endpoints. No sender
// ever blocks on a socket, so a call ends on time even if its peer is frozen.
package mtls

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
)

const (
	// MaxMessage bounds an encoded request or answer.
	MaxMessage = 16 << 20
	// protocol is the version of the frames, agreed in the handshake.
	protocol = "cellmend/1"
)

type kind byte

const (
	kindRequest kind = iota + 1
	kindAnswer
	kindRefusal
	// kindAbsent answers a request for an endpoint that the server does not have.
	kindAbsent
)

// frame is one message. On the wire it is the length of its body (4 bytes), its
// id (8), its kind, the lengths of endpoint and method, then those and the body.
type frame struct {
	id               uint64
	kind             kind
	endpoint, method string // only in a request
	body             []byte
}

const (
	headerBytes  = 15
	maxNameBytes = 255
)

var errTooLarge = errors.New("message too large")

func (f *frame) check() error {
	if len(f.body) > MaxMessage || len(f.endpoint) > maxNameBytes {
		return fmt.Errorf("%w: %d bytes for %.80q, and the limit is %d", errTooLarge, len(f.body), f.endpoint, MaxMessage)
	}
	return nil
}

func (f *frame) appendTo(b []byte) []byte {
	b = binary.BigEndian.AppendUint32(b, uint32(len(f.body)))
	b = binary.BigEndian.AppendUint64(b, f.id)
	b = append(b, byte(f.kind), byte(len(f.endpoint)), byte(len(f.method)))
	return append(append(append(b, f.endpoint...), f.method...), f.body...)
}

func readFrame(r io.Reader, header *[headerBytes]byte) (frame, error) {
	if _, err := io.ReadFull(r, header[:]); err != nil {
		return frame{}, err
	}
	size, endpoint, method := binary.BigEndian.Uint32(header[:]), int(header[13]), int(header[14])
	if size > MaxMessage {
		return frame{}, errTooLarge
	}
	data := make([]byte, endpoint+method+int(size))
	if _, err := io.ReadFull(r, data); err != nil {
		return frame{}, err
	}
	names := string(data[:endpoint+method])
	return frame{
		id: binary.BigEndian.Uint64(header[4:]), kind: kind(header[12]),
		endpoint: names[:endpoint], method: names[endpoint:], body: data[len(names):],
	}, nil
}
