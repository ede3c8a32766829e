package stream

import (
	"bufio"
	"encoding/binary"
	"errors"
	"math"

	"cellmend/internal/mysql/binlog"
	"cellmend/internal/mysql/wire"
)

// Request is a client's for the binlog.
type Request struct {
	// Has are the transactions that it does not want.
	Has binlog.Set
	// Waits says that it stays for new ones.
	Waits bool
}

// ParseRequest reads a command that asks for the binlog.
func ParseRequest(command []byte) (Request, error) {
	const flagsAt, serverAt, nameAt, positionBytes, noWait = 1, 3, 7, 8, 0x01
	if command[0] != wire.ComBinlogDumpGTID || len(command) < nameAt+4 {
		return Request{}, errors.New("a file and a position mean nothing after a restart or a failover: ask for the binlog by GTIDs")
	}
	setAt := min(nameAt+4+int(binary.LittleEndian.Uint32(command[nameAt:]))+positionBytes+4, len(command))
	has, err := binlog.DecodeSet(command[setAt:])
	return Request{has, command[flagsAt]&noWait == 0 && binary.LittleEndian.Uint32(command[serverAt:]) != 0}, err
}

// NewFeed begins a dump on a connection, whose writes it buffers until Close.
func NewFeed(conn *wire.Conn, format binlog.Event) *Feed {
	f := &Feed{conn: conn, direct: conn.W, buffer: bufio.NewWriterSize(conn.W, bufferBytes), format: format, sequence: math.MaxUint64}
	conn.W = f.buffer
	return f
}

// MarkEvents gives each the header that a semi-synchronous replica expects. None asks for an acknowledgement.
func (f *Feed) MarkEvents() { f.mark = []byte{semiSyncMark, 0} }

// BeginUnsummed leaves the checksum off the one event that comes before the first format event.
func (f *Feed) BeginUnsummed() { f.unsummed = true }

// Beat tells the reader of an idle log that its source is there.
func (f *Feed) Beat() error {
	if f.files == 0 {
		return errors.Join(f.beginFile(), f.Flush())
	}
	return errors.Join(f.put(binlog.NewHeartbeat(f.format.Server(), f.file(), f.offset)), f.Flush())
}

// End tells a reader that does not wait that it has had all.
func (f *Feed) End() error { return f.conn.Write([]byte{wire.EOF, 0, 0, 0, 0}) }

// Close sends what is queued, and gives the connection back.
func (f *Feed) Close() error {
	f.conn.W = f.direct
	return f.Flush()
}
