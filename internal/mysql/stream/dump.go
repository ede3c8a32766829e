package stream

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"net"
	"slices"

	"cellmend/internal/mysql/binlog"
	"cellmend/internal/mysql/wire"
	"cellmend/internal/transport/quick"
)

const (
	// GuardID is the guard's server id. No server has it.
	GuardID = 1

	// semiSyncMark begins an acknowledgement. With a byte of flags, it also comes before each event.
	semiSyncMark = 0xef
	bufferBytes  = 64 << 10
)

// ErrUnfit means that the server has written something to its binlog that no follower could be given.
var ErrUnfit = errors.New("the binlog can't be replicated")

// DumpSetup must be run on a session before it becomes a Dump.
const DumpSetup = "set @source_binlog_checksum = 'CRC32', @rpl_semi_sync_replica = 1, net_write_timeout = 31536000"

// Dump is a server's binlog as it is written. Next and Acknowledge may overlap.
type Dump struct {
	socket       *quick.Local
	buffer       *bufio.Reader
	events, acks wire.Conn
	at           binlog.Position
}

// Transaction is one that waits for its acknowledgement.
type Transaction struct {
	binlog.Head
	// Events is nil if they are longer than binlog.LongBytes. They are then to be read from the server's file.
	Events []byte
	End    binlog.Position
}

// NewDump takes over a session, whose connection it closes. The server takes everything before from as acknowledged.
func NewDump(session net.Conn, from binlog.Position) (*Dump, error) {
	if from.Offset > math.MaxUint32 {
		return nil, errors.New("a dump can't begin beyond 4 GiB of a binlog")
	}
	socket, err := quick.TakeOver(session)
	if err != nil {
		return nil, err
	}
	d := &Dump{socket: socket, buffer: bufio.NewReaderSize(socket, bufferBytes), acks: wire.Conn{W: socket}, at: from}
	d.events = wire.Conn{R: d.buffer, W: socket, Limit: binlog.MaxTransaction}
	request := append(binary.LittleEndian.AppendUint32([]byte{wire.ComBinlogDump}, uint32(from.Offset)), 0, 0)
	if err := d.events.Begin(binary.LittleEndian.AppendUint32(request, GuardID), []byte(from.File)); err != nil {
		d.Close()
		return nil, err
	}
	return d, nil
}

// Close ends the stream. It may overlap with anything.
func (d *Dump) Close() { d.socket.Close() }

// event returns the next, and its length. If it is to skim, it returns only the event's beginning.
func (d *Dump) event(skim bool) (_ binlog.Event, length int, err error) {
	const prefixBytes, skimBytes = 3, 1 << 10
	var message []byte
	if skim {
		message, length, err = d.events.Skim(skimBytes)
	} else {
		message, err = d.events.Read()
		length = len(message)
	}
	if err == nil {
		err = wire.ErrorIn(message)
	}
	if err != nil {
		return nil, 0, err
	}
	if len(message) < prefixBytes || message[0] != wire.OK || message[1] != semiSyncMark {
		return nil, 0, errors.New("the server has ended its semi-synchronous dump")
	}
	if length > len(message) {
		return message[prefixBytes:], length - prefixBytes, nil
	}
	event, err := binlog.First(message[prefixBytes:])
	return event, len(event), err
}

// Next waits for a whole transaction. At the beginning of a file it returns one that has only an End. It calls moved after each event.
func (d *Dump) Next(moved func()) (t Transaction, err error) {
	for arrived := uint64(0); ; {
		event, length, err := d.event(t.Bytes > binlog.LongBytes)
		if err != nil {
			return t, err
		}
		switch moved(); event.Type() {
		case binlog.Rotate:
			d.at = binlog.Position{File: event.NextFile()}
			continue
		case binlog.PreviousGTIDs:
			d.at.Offset = event.End(0)
			return Transaction{End: d.at}, nil
		case binlog.Format, binlog.Stop, binlog.Heartbeat, binlog.HeartbeatV2:
			continue
		}
		if len(event) == length && !event.Sound() {
			return t, fmt.Errorf("%w: an event of type %d fails its checksum", ErrUnfit, event.Type())
		}
		if arrived == 0 {
			if t.Head, err = binlog.HeadOf(event); err != nil {
				return t, fmt.Errorf("%w: %w", ErrUnfit, err)
			}
		}
		d.at.Offset = event.End(d.at.Offset)
		if t.End, arrived = d.at, arrived+uint64(length); t.Bytes <= binlog.LongBytes {
			t.Events = append(slices.Grow(t.Events, int(t.Bytes)-len(t.Events)), event...)
		}
		if arrived > t.Bytes {
			return t, fmt.Errorf("%w: %s is longer than it claims", ErrUnfit, t.GTID)
		}
		if arrived == t.Bytes {
			return t, nil
		}
	}
}

// More reports whether another transaction has begun to arrive, so that Next will not wait for a client.
func (d *Dump) More() bool {
	const typeAt = wire.HeaderBytes + 3 + 4
	arrived, _ := d.buffer.Peek(d.buffer.Buffered()) // That much is there.
	return len(arrived) > typeAt && binlog.Type(arrived[typeAt]) == binlog.Begin
}

// Acknowledge lets the server commit all that ends at or before a position. It does not wait. After an error the Dump is of no more use.
func (d *Dump) Acknowledge(end binlog.Position) error {
	return d.acks.Begin(binary.LittleEndian.AppendUint64([]byte{semiSyncMark}, end.Offset), []byte(end.File))
}
