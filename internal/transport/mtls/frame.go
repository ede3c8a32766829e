// Package mtls is the real transport: requests and answers as frames on TCP
// with mutual TLS.
//
// A process keeps one connection to each address that it calls, and a few more
// for bulk data, whatever the number of calls, schedulers and endpoints. No sender
// ever blocks on a socket, so a call ends on time even if its peer is frozen.
package mtls

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"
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

func (f *frame) appendTo(b []byte) []byte { return append(f.appendHead(b), f.body...) }

// appendHead adds all but the body.
func (f *frame) appendHead(b []byte) []byte {
	b = binary.BigEndian.AppendUint32(b, uint32(len(f.body)))
	b = binary.BigEndian.AppendUint64(b, f.id)
	b = append(b, byte(f.kind), byte(len(f.endpoint)), byte(len(f.method)))
	return append(append(b, f.endpoint...), f.method...)
}

// frameReader reads frames, and allocates nothing for a small one with the last one's names.
type frameReader struct {
	header [headerBytes]byte
	buffer []byte
	// large has the buffers of large frames that their takers have given back.
	large            spares
	endpoint, method string
}

// next returns a frame whose body lasts until the next call, unless it is kept.
func (in *frameReader) next(r io.Reader) (frame, error) {
	if _, err := io.ReadFull(r, in.header[:]); err != nil {
		return frame{}, err
	}
	size, endpoint, method := binary.BigEndian.Uint32(in.header[:]), int(in.header[13]), int(in.header[14])
	if size > MaxMessage {
		return frame{}, errTooLarge
	}
	length := endpoint + method + int(size)
	var data []byte
	if size > maxKeptBuffer {
		data = slices.Grow(in.large.take(), length)[:length]
	} else {
		data = slices.Grow(in.buffer[:0], length)[:length]
		in.buffer = data
	}
	if _, err := io.ReadFull(r, data); err != nil {
		return frame{}, err
	}
	if name := data[:endpoint]; string(name) != in.endpoint {
		in.endpoint = string(name)
	}
	if name := data[endpoint:][:method]; string(name) != in.method {
		in.method = string(name)
	}
	return frame{
		id: binary.BigEndian.Uint64(in.header[4:]), kind: kind(in.header[12]),
		endpoint: in.endpoint, method: in.method, body: data[endpoint+method:],
	}, nil
}

// keptIn returns a frame that has just been read, with a body that outlasts the next. A small one moves to the buffer.
func (f frame) keptIn(buffer []byte) frame {
	if len(f.body) <= maxKeptBuffer {
		f.body = append(buffer[:0], f.body...)
	}
	return f
}
