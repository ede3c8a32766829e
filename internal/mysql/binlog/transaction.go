package binlog

import (
	"bufio"
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"iter"

	"github.com/klauspost/compress/zstd"

	"cellmend/internal/mysql/wire"
)

const (
	// LongBytes is the most of a transaction that is held in memory. A longer one is read from its file again at each pass.
	LongBytes = 4 << 20
	// blockBytes is how much of that file is read at once.
	blockBytes = 256 << 10
)

// Transaction is the events of one, which can be passed over any number of times. What a pass yields is valid only until it goes on.
// A pass that can't read them ends early, so nothing that it has shown may be relied on before Err has been asked.
//
// It is not for concurrent use.
type Transaction struct {
	Head
	Contents
	first  Event
	events iter.Seq[Event]
	// whole has all of the events, if they are in memory.
	whole []byte
	// reader is shared with the transactions that are made from this one.
	*reader
}

// reader is what the passes over a transaction share.
type reader struct {
	failure error
	watch   func() error
	// spare is the room for an event that is longer than a block, while no pass uses it.
	spare []byte
	// unpacked has the events of a short transaction that is compressed.
	unpacked []byte
}

// Err says why a pass has ended early, if one has.
func (r *reader) Err() error { return r.failure }

// Watch has a function called as each block of a long transaction is read. An error from it ends every pass.
func (r *reader) Watch(moved func() error) { r.watch = moved }

// Open returns a transaction that is in memory.
func Open(events []byte) (*Transaction, error) {
	t, err := beginning(events)
	if err != nil {
		return nil, err
	}
	t.whole, t.events, t.Bytes = events, Events(events), uint64(len(events))
	if second, err := First(events[len(t.first):]); err == nil && second.Type() == compressed {
		t.unpack(second, func(Event, []byte) bool { return false })
	}
	return t, t.failure
}

// OpenAt returns a transaction that stays in a file, unless it is short. If one of its events is not sound, Err wraps damaged.
func OpenAt(file *io.SectionReader, damaged error) (*Transaction, error) {
	const firstBytes = 1 << 10
	start := make([]byte, firstBytes)
	if file.Size() <= LongBytes {
		start = make([]byte, file.Size())
	}
	if _, err := file.ReadAt(start, 0); err != nil {
		return nil, err
	}
	if file.Size() <= LongBytes {
		return Open(start)
	}
	t, err := beginning(start)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", damaged, err)
	}
	t.Bytes = uint64(file.Size())
	t.events = func(yield func(Event) bool) {
		t.read(io.NewSectionReader(file, 0, file.Size()), damaged, func(e Event) bool {
			if len(e) < headerBytes+checksumBytes || !e.Sound() {
				t.failure = fmt.Errorf("%w: an event of %s fails its checksum", damaged, t.GTID)
			}
			return t.failure == nil && yield(e)
		})
	}
	return t, nil
}

// beginning returns a transaction that has yet to be given its events, from some bytes that have the first.
func beginning(start []byte) (*Transaction, error) {
	head, err := HeadOf(start)
	if err != nil {
		return nil, err
	}
	t := &Transaction{Head: head, reader: new(reader)}
	t.first, _ = First(start) // It has just been read.
	t.Contents = t.contents
	return t, nil
}

// Events yields them as they are stored and sent.
func (t *Transaction) Events() iter.Seq[Event] { return t.events }

// Whole returns all of its events in memory.
func (t *Transaction) Whole() ([]byte, error) {
	if t.whole != nil {
		return t.whole, nil
	}
	whole := make([]byte, 0, t.Bytes)
	for e := range t.events {
		whole = append(whole, e...)
	}
	return whole, t.failure
}

// ChangesRows reports whether it has any row events.
func (t *Transaction) ChangesRows() bool {
	for e := range t.events {
		if e.Type() == tableMap || e.Type() == compressed {
			return true
		}
	}
	return false
}

// From returns the same transaction as if it came from another server.
func (t *Transaction) From(serverID uint32) *Transaction {
	other := &Transaction{Head: t.Head, Contents: t.Contents, first: t.first.From(serverID), reader: t.reader}
	other.events = func(yield func(Event) bool) {
		for e := range t.events {
			if !yield(e.From(serverID)) {
				return
			}
		}
	}
	return other
}

func (t *Transaction) contents(yield func(Event, []byte) bool) {
	t.events(func(e Event) bool {
		if e.Type() == compressed {
			return t.unpack(e, yield)
		}
		return yield(e[:headerBytes], e.body())
	})
}

var errUnpacking = errors.New("a compressed transaction can't be read")

// unpack yields the events within a compressed one, which have no checksums of their own. It reports whether the pass is to go on.
func (r *reader) unpack(e Event, yield func(Event, []byte) bool) (more bool) {
	payload, size := payloadOf(e.body())
	if size > LongBytes {
		unpacking, err := zstd.NewReader(bytes.NewReader(payload), zstd.WithDecoderConcurrency(1))
		if err != nil {
			r.failure = err
			return false
		}
		defer unpacking.Close()
		return r.read(unpacking, errUnpacking, func(e Event) bool { return yield(e[:headerBytes], e[headerBytes:]) })
	}
	if r.unpacked == nil {
		unpacked, err := zstd.DecodeTo(nil, payload)
		if err != nil {
			r.failure = fmt.Errorf("%w: %w", errUnpacking, err)
			return false
		}
		r.unpacked = unpacked
	}
	for rest := r.unpacked; len(rest) >= headerBytes; {
		length := int(binary.LittleEndian.Uint32(rest[lengthAt:]))
		if length < headerBytes || length > len(rest) || !yield(rest[:headerBytes], rest[headerBytes:length]) {
			return false
		}
		rest = rest[length:]
	}
	return true
}

// payloadOf returns that of a compressed event, and its length once unpacked. The fields before it are each a type,
// a length and a packed number, and a zero ends them.
func payloadOf(body []byte) (payload []byte, unpacked int) {
	const unpackedField = 3
	for len(body) > 2 && body[0] != 0 {
		if body[0] == unpackedField {
			unpacked = (&wire.Fields{Rest: body[2:]}).Packed()
		}
		body = body[min(len(body), 2+wire.NumberBytes(body[2])):]
	}
	return body[min(len(body), 1):], unpacked
}

// watched calls a reader's watch before each block.
type watched struct {
	*reader
	from io.Reader
}

func (w watched) Read(p []byte) (int, error) {
	if w.watch != nil {
		if err := w.watch(); err != nil {
			return 0, err
		}
	}
	return w.from.Read(p[:min(len(p), blockBytes)])
}

// read yields the events of a stream, and reports whether it has come to the end.
func (r *reader) read(from io.Reader, damaged error, yield func(Event) bool) bool {
	in, room := bufio.NewReaderSize(watched{r, from}, blockBytes), r.spare
	r.spare = nil
	defer func() { r.spare = room }()
	for r.failure == nil {
		e, err := in.Peek(headerBytes)
		if len(e) == 0 && errors.Is(err, io.EOF) {
			return true
		}
		if err == nil {
			switch length := int(binary.LittleEndian.Uint32(e[lengthAt:])); {
			case length < headerBytes || length > MaxTransaction:
				err = io.ErrUnexpectedEOF
			case length <= blockBytes:
				e, err = in.Peek(length)
				_, _ = in.Discard(len(e)) // That much is there.
			default:
				if cap(room) < length {
					room = make([]byte, length+length/8) // The next row is seldom just as long.
				}
				e = room[:length]
				_, err = io.ReadFull(in, e)
			}
		}
		if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
			err = fmt.Errorf("%w: %w", damaged, errShort)
		}
		if r.failure = cmp.Or(r.failure, err); err != nil || !yield(e) {
			break
		}
	}
	return false
}
