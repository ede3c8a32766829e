package binlog

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"iter"
	"slices"

	"cellmend/internal/mysql/wire"
)

// Type is the kind of an event.
type Type byte

// The types that the guard tells apart.
const (
	query         Type = 2
	Stop          Type = 3
	Rotate        Type = 4
	Format        Type = 15
	tableMap      Type = 19
	Heartbeat     Type = 27
	Begin         Type = 33
	PreviousGTIDs Type = 35
	compressed    Type = 40
	HeartbeatV2   Type = 41
)

// An event's header has its time, type, server id, length, end in its file, and flags. Its checksum comes last.
const (
	typeAt, serverAt, lengthAt, endAt, flagsAt = 4, 5, 9, 13, 17
	headerBytes, checksumBytes                 = 19, 4
)

// MaxTransaction is the longest transaction, in bytes. With its frame it is within the 2 GiB that a guard carries.
const MaxTransaction = 2<<30 - 1<<20

// Event is one whole event.
type Event []byte

// Position is a place in a server's binlog.
type Position struct {
	File   string
	Offset uint64
}

// Before reports whether a position comes before another. Files are numbered, with six digits or more.
func (p Position) Before(other Position) bool {
	return cmp.Or(cmp.Compare(len(p.File), len(other.File)), cmp.Compare(p.File, other.File), cmp.Compare(p.Offset, other.Offset)) < 0
}

var errShort = errors.New("a binlog event is cut short")

// First returns the event with which data begins.
func First(data []byte) (Event, error) {
	if len(data) < headerBytes {
		return nil, errShort
	}
	length := int(binary.LittleEndian.Uint32(data[lengthAt:]))
	if length < headerBytes+checksumBytes || length > len(data) {
		return nil, errShort
	}
	return data[:length], nil
}

// Events yields those of a transaction.
func Events(transaction []byte) iter.Seq[Event] {
	return func(yield func(Event) bool) {
		for rest := transaction; ; {
			event, err := First(rest)
			if err != nil || !yield(event) {
				return
			}
			rest = rest[len(event):]
		}
	}
}

// Type is the event's.
func (e Event) Type() Type { return Type(e[typeAt]) }

// End is the offset after the event, in the file of the server that wrote it. The event has only 32 bits of that, so it needs an earlier offset.
func (e Event) End(earlier uint64) uint64 {
	return earlier + uint64(binary.LittleEndian.Uint32(e[endAt:])-uint32(earlier))
}

// Server is the id of the server that it comes from.
func (e Event) Server() uint32 { return binary.LittleEndian.Uint32(e[serverAt:]) }

// From returns a copy that comes from another server.
func (e Event) From(serverID uint32) Event {
	e = slices.Clone(e)
	binary.LittleEndian.PutUint32(e[serverAt:], serverID)
	return e.seal()
}

func (e Event) body() []byte { return e[headerBytes : len(e)-checksumBytes] }

// Sound reports whether the event has the right checksum.
func (e Event) Sound() bool {
	return crc32.ChecksumIEEE(e[:len(e)-checksumBytes]) == binary.LittleEndian.Uint32(e[len(e)-checksumBytes:])
}

func (e Event) seal() Event {
	binary.LittleEndian.PutUint32(e[lengthAt:], uint32(len(e)))
	binary.LittleEndian.PutUint32(e[len(e)-checksumBytes:], crc32.ChecksumIEEE(e[:len(e)-checksumBytes]))
	return e
}

// Unsummed returns a copy with no checksum, which is only to be sent.
func (e Event) Unsummed() Event {
	e = slices.Clone(e[:len(e)-checksumBytes])
	binary.LittleEndian.PutUint32(e[lengthAt:], uint32(len(e)))
	return e
}

// NextFile is the name that a Rotate gives.
func (e Event) NextFile() string { return string(e.body()[min(8, len(e.body())):]) }

// MagicBytes come before a file's first event.
const MagicBytes = 4

// NewRotate returns the event by which a source says that it goes on in a new file.
func NewRotate(serverID uint32, file string) Event {
	return newEvent(Rotate, serverID, 0, append(binary.LittleEndian.AppendUint64(nil, MagicBytes), file...))
}

// NewHeartbeat returns the event by which a source says where its file ends.
func NewHeartbeat(serverID uint32, file string, end uint32) Event {
	return newEvent(Heartbeat, serverID, end, []byte(file))
}

func newEvent(kind Type, serverID, end uint32, body []byte) Event {
	const artificial = 0x20
	e := make(Event, headerBytes+len(body)+checksumBytes)
	e[typeAt], e[flagsAt] = byte(kind), artificial
	binary.LittleEndian.PutUint32(e[serverAt:], serverID)
	binary.LittleEndian.PutUint32(e[endAt:], end)
	copy(e.body(), body)
	return e.seal()
}

// ReadFormat returns the first event of a binlog file, as a source with that id would send it.
func ReadFormat(file io.Reader, serverID uint32) (Event, error) {
	const inUse, startedAt = 0x01, 52
	head, err := io.ReadAll(io.LimitReader(file, 1024))
	if err != nil {
		return nil, err
	}
	e, err := First(head[min(MagicBytes, len(head)):])
	if err != nil || e.Type() != Format || len(e.body()) < startedAt+4 {
		return nil, errors.New("the binlog does not begin with its format")
	}
	e[flagsAt] &^= inUse
	clear(e[:typeAt]) // It comes before older events, and a reader that is to stop at some time would stop at it.
	binary.LittleEndian.PutUint32(e[serverAt:], serverID)
	clear(e.body()[startedAt:][:4]) // A time there would tell an applier that its source has restarted.
	return e.seal(), nil
}

// Head is what a transaction's first event says of it.
type Head struct {
	GTID
	// Sequence rises within one file of the server that wrote it. Parallel appliers order transactions by it.
	Sequence uint64
	// Bytes is the length of all its events.
	Bytes uint64
}

const timesAt, timeBytes = 42, 7

// bytesAt is where the body of a transaction's first event has the length of all.
func bytesAt(body []byte) int {
	if hasSecondTime := body[timesAt+timeBytes-1]&0x80 != 0; hasSecondTime {
		return timesAt + 2*timeBytes
	}
	return timesAt + timeBytes
}

// HeadOf reads the first event of a transaction.
func HeadOf(transaction []byte) (head Head, err error) {
	const sourceAt, numberAt, sequenceAt = 1, 17, 34
	e, err := First(transaction)
	if err != nil {
		return head, err
	}
	if e.Type() != Begin {
		return head, fmt.Errorf("a transaction begins with an event of type %d, and not with an untagged GTID", e.Type())
	}
	// The fields vary in length, so they are read from a copy that has room for the longest.
	var body [timesAt + 2*timeBytes + 9]byte
	copy(body[:], e.body())
	head.Source = UUID(body[sourceAt:])
	head.Number, head.Sequence = binary.LittleEndian.Uint64(body[numberAt:]), binary.LittleEndian.Uint64(body[sequenceAt:])
	length := body[bytesAt(body[:]):]
	if head.Bytes = uint64(length[0]); wire.NumberBytes(length[0]) > 1 {
		clear(length[wire.NumberBytes(length[0]):])
		head.Bytes = binary.LittleEndian.Uint64(length[1:])
	}
	if head.Number == 0 || head.Bytes < uint64(len(e)) || head.Bytes > MaxTransaction {
		return head, fmt.Errorf("the transaction %s claims a length of %d bytes", head.GTID, head.Bytes)
	}
	return head, nil
}

// LengthOf takes the first bytes of an event. It returns the length of the transaction that begins there, or else that of the event, or 0.
func LengthOf(start []byte) (length int64, isTransaction bool) {
	if head, err := HeadOf(start); err == nil {
		return int64(head.Bytes), true
	}
	if len(start) < headerBytes {
		return 0, false
	}
	return int64(binary.LittleEndian.Uint32(start[lengthAt:])), false
}

// After returns a transaction's first event, changed so that no applier begins it until all up to a sequence number have committed.
func (e Event) After(sequence uint64) Event {
	const dependsAt = 26
	if binary.LittleEndian.Uint64(e.body()[dependsAt:]) >= sequence {
		return e
	}
	e = slices.Clone(e)
	binary.LittleEndian.PutUint64(e.body()[dependsAt:], sequence)
	return e.seal()
}
