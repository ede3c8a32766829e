// Package stream speaks both ends of PostgreSQL's physical replication protocol,
// each to the server on this machine: a Relay is a primary's standby, and Feed
// is a standby's primary. Neither decides anything.
package stream

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"

	"cellmend/internal/postgres/wal"
	"cellmend/internal/transport/quick"
)

// The messages inside CopyData, by first byte and length of header.
const (
	walData, walDataHeader     = 'w', 25
	keepalive, keepaliveLength = 'k', 18
	status, statusLength       = 'r', 34
)

// A CopyData begins with its kind and its length, which counts all but the kind.
const copyData, copyDataHeader = 'd', 5

// longRecord is more than the server sends in one message.
const longRecord = 1 << 20

// Relay receives a primary's WAL, all of which is already on that server's disk.
type Relay struct {
	socket   *quick.Local
	frontend *pgproto3.Frontend
	size     wal.SegmentSize
	// pending begins at the record boundary at, and holds no whole record until it gets to reach.
	at, reach wal.LSN
	pending   []byte
	// buffer is where pending is moved to make room, unless it has a long record.
	buffer []byte
	// acknowledgement is the room for one.
	acknowledgement [copyDataHeader + statusLength]byte
}

// OpenRelay takes over a replication connection, and streams from a boundary.
// A temporary slot keeps the WAL that is not yet acknowledged, and goes with
// the connection, so it can't be left behind to fill a disk. If users have
// taken every slot, the server's wal_keep_size must do.
func OpenRelay(ctx context.Context, conn *pgconn.PgConn, size wal.SegmentSize, timeline uint32, from wal.LSN) (*Relay, error) {
	const noSlotFree = "53400"
	name := fmt.Sprintf("cellmend_%d", conn.PID())
	slot := "SLOT " + name
	_, err := conn.Exec(ctx, "CREATE_REPLICATION_SLOT "+name+" TEMPORARY PHYSICAL").ReadAll()
	if refusal, ok := errors.AsType[*pgconn.PgError](err); ok && refusal.Code == noSlotFree {
		slot, err = "", nil
	}
	// After a slow write the driver reads in the background, and that reader would take the stream's first bytes. The driver ends it
	// by a query that a WAL sender refuses, so the caller then has to connect again.
	if err == nil {
		err = conn.SyncConn(ctx)
	}
	if err != nil {
		return nil, errors.Join(err, conn.Close(ctx))
	}
	raw, err := conn.Hijack()
	if err != nil {
		return nil, errors.Join(err, conn.Close(ctx))
	}
	socket, err := quick.TakeOver(raw.Conn)
	if err != nil {
		return nil, err
	}
	r := &Relay{socket: socket, frontend: pgproto3.NewFrontend(socket, socket), size: size, at: from}
	r.frontend.Send(&pgproto3.Query{String: fmt.Sprintf("START_REPLICATION %s PHYSICAL %s TIMELINE %d", slot, from, timeline)})
	if err := r.frontend.Flush(); err != nil {
		r.Close()
		return nil, err
	}
	return r, nil
}

// Received is the end of what has arrived, which may be within a record.
func (r *Relay) Received() wal.LSN { return r.at + wal.LSN(len(r.pending)) }

// Next waits for more WAL, and returns the records that it completes, if any. They last until the next call.
func (r *Relay) Next() ([]byte, error) {
	for {
		message, err := r.frontend.Receive()
		if err != nil {
			return nil, err
		}
		switch m := message.(type) {
		case *pgproto3.ErrorResponse:
			return nil, pgconn.ErrorResponseToPgError(m)
		case *pgproto3.CopyDone, *pgproto3.CommandComplete:
			return nil, errors.New("the server ended the stream")
		case *pgproto3.CopyData:
			if len(m.Data) < walDataHeader || m.Data[0] != walData {
				continue
			}
			return r.add(wal.LSN(binary.BigEndian.Uint64(m.Data[1:])), m.Data[walDataHeader:])
		}
	}
}

func (r *Relay) add(at wal.LSN, data []byte) ([]byte, error) {
	if want := r.Received(); at != want {
		return nil, fmt.Errorf("the server sent WAL from %s, not %s", at, want)
	}
	if length := len(r.pending) + len(data); length > cap(r.pending) && length <= longRecord {
		r.buffer = slices.Grow(r.buffer[:0], length)
		r.pending = r.buffer[:copy(r.buffer[:length], r.pending)]
	}
	if r.pending = append(r.pending, data...); r.Received() < r.reach {
		return nil, nil
	}
	end, err := r.size.Scan(r.pending, r.at, r.Received())
	records := r.pending[:end-r.at]
	r.pending = r.pending[len(records):]
	r.at, r.reach = end, r.size.Reach(r.pending, end)
	// A long record gets its room at once, and gives it back with its last piece.
	if lacks := int(r.reach - min(r.reach, r.Received())); lacks > longRecord || len(records) > longRecord {
		r.pending = append(make([]byte, 0, len(r.pending)+lacks+longRecord), r.pending...)
	}
	return records, err
}

// Acknowledge lets the commits up to end return, and those with remote_apply up to applied. It may
// overlap with Next, but not with itself. It does not wait for a server that has stopped reading: it ends the stream.
func (r *Relay) Acknowledge(end, applied wal.LSN) {
	message := r.acknowledgement[:]
	body := message[copyDataHeader:]
	message[0], body[0] = copyData, status
	binary.BigEndian.PutUint32(message[1:], uint32(len(message)-1))
	for i, position := range [...]wal.LSN{end, end, applied} { // written, flushed, applied
		binary.BigEndian.PutUint64(body[1+8*i:], uint64(position))
	}
	if _, err := r.socket.Write(message); err != nil {
		r.Close()
	}
}

// Close ends the stream. It may overlap with anything.
func (r *Relay) Close() { r.socket.Close() }
