package stream

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"net"
	"strings"
	"sync"
	"time"

	"github.com/jackc/pgx/v5/pgproto3"
	"golang.org/x/sync/errgroup"

	"cellmend/internal/postgres/wal"
)

const (
	maxReceiverMessage = 64 << 10
	textType           = 25
	// postgresEpoch is 2000-01-01 in Unix microseconds.
	postgresEpoch = 946684800_000000
)

// Source is the WAL that a standby may have.
type Source interface {
	// Identify returns the cluster's identifier, and the newest timeline and its end.
	Identify(ctx context.Context) (system uint64, timeline uint32, end wal.LSN, err error)
	// History returns a timeline's history file.
	History(timeline uint32) []byte
	// Resume returns where to begin a stream that was asked for from at, the start of a segment. A receiver writes each piece where that says.
	Resume(timeline uint32, at wal.LSN) wal.LSN
	// Next waits for a timeline's bytes from at on.
	Next(ctx context.Context, timeline uint32, at wal.LSN) (Piece, error)
	// Flushed says that the standby has the WAL up to end on its disk, and how far it has replayed that.
	Flushed(end, replayed wal.LSN)
}

// Piece is some bytes of WAL or, if there are none, the end of a timeline.
type Piece struct {
	Data []byte
	// Timeline follows the one that ended, from Begin on.
	Timeline uint32
	Begin    wal.LSN
}

// HistoryName returns the name of a timeline's history file.
func HistoryName(timeline uint32) string { return fmt.Sprintf("%08X.history", timeline) }

// Feed serves one WAL receiver until it leaves or ctx ends, and closes conn. It
// asks for no password, so only the server's user may be able to connect.
func Feed(ctx context.Context, conn net.Conn, source Source) error {
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { _ = conn.Close() })()
	f := &feeder{conn: conn, backend: pgproto3.NewBackend(conn, conn), source: source}
	f.backend.SetMaxBodyLen(maxReceiverMessage)
	if _, err := f.backend.ReceiveStartupMessage(); err != nil {
		return err
	}
	f.backend.Send(&pgproto3.AuthenticationOk{})
	for {
		f.backend.Send(&pgproto3.ReadyForQuery{TxStatus: 'I'})
		if err := f.backend.Flush(); err != nil {
			return err
		}
		message, err := f.backend.Receive()
		query, ok := message.(*pgproto3.Query)
		if !ok {
			return err
		}
		if err := f.answer(ctx, query.String); err != nil {
			return err
		}
	}
}

type feeder struct {
	conn    net.Conn
	backend *pgproto3.Backend
	source  Source
	// mu is held to send while a stream runs. ended says that its last message has been sent.
	mu    sync.Mutex
	ended bool
}

func (f *feeder) answer(ctx context.Context, query string) error {
	var timeline uint32
	var from string
	scans := func(format string, into ...any) bool {
		_, err := fmt.Sscanf(query, format, into...)
		return err == nil
	}
	switch {
	case query == "IDENTIFY_SYSTEM":
		system, timeline, end, err := f.source.Identify(ctx)
		if err != nil {
			return err
		}
		f.row("systemid timeline xlogpos dbname", system, timeline, end, "")
	case scans("TIMELINE_HISTORY %d", &timeline):
		f.row("filename content", HistoryName(timeline), string(f.source.History(timeline)))
	case scans("START_REPLICATION %s TIMELINE %d", &from, &timeline):
		at, err := wal.ParseLSN(from)
		if err != nil {
			return err
		}
		if err := f.stream(ctx, timeline, f.source.Resume(timeline, at)); err != nil {
			return err
		}
	default:
		return fmt.Errorf("the WAL receiver sent an unknown command, %q", query)
	}
	tag, _, _ := strings.Cut(query, " ")
	f.backend.Send(&pgproto3.CommandComplete{CommandTag: []byte(tag)})
	return nil
}

func (f *feeder) row(names string, values ...any) {
	var description pgproto3.RowDescription
	var row pgproto3.DataRow
	for i, name := range strings.Fields(names) {
		description.Fields = append(description.Fields, pgproto3.FieldDescription{Name: []byte(name), DataTypeOID: textType, DataTypeSize: -1})
		row.Values = append(row.Values, fmt.Append([]byte{}, values[i]))
	}
	f.backend.Send(&description)
	f.backend.Send(&row)
}

// stream sends a timeline to its end, and then says which one follows.
func (f *feeder) stream(ctx context.Context, timeline uint32, at wal.LSN) error {
	group, ctx := errgroup.WithContext(ctx)
	f.ended = false
	// A receiver that needs nothing reports its position only when asked.
	if err := f.put(&pgproto3.CopyBothResponse{}, keepaliveAt(at, true)); err != nil {
		return err
	}
	group.Go(f.listen)
	last, err := f.send(ctx, timeline, at)
	if err != nil {
		_ = f.conn.Close() // ends listen
	}
	if err := errors.Join(err, group.Wait()); err != nil {
		return err
	}
	f.row("next_tli next_tli_startpos", last.Timeline, last.Begin)
	f.backend.Send(&pgproto3.CommandComplete{CommandTag: []byte("START_STREAMING")})
	return nil
}

func (f *feeder) send(ctx context.Context, timeline uint32, at wal.LSN) (Piece, error) {
	be := binary.BigEndian
	for {
		piece, err := f.source.Next(ctx, timeline, at)
		if err != nil {
			return Piece{}, err
		}
		if len(piece.Data) == 0 {
			return piece, f.put(&pgproto3.CopyDone{})
		}
		end := at + wal.LSN(len(piece.Data))
		header := be.AppendUint64(be.AppendUint64(be.AppendUint64([]byte{walData}, uint64(at)), uint64(end)), now())
		if err := f.putData(header, piece.Data); err != nil {
			return Piece{}, err
		}
		at = end
	}
}

// put sends messages of a stream, unless that has ended.
func (f *feeder) put(messages ...pgproto3.BackendMessage) error {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.ended {
		return nil
	}
	for _, message := range messages {
		f.backend.Send(message)
		_, f.ended = message.(*pgproto3.CopyDone)
	}
	return f.backend.Flush()
}

// putData is put for one CopyData in two parts, which it does not copy. The stream must not have ended.
func (f *feeder) putData(header, data []byte) error {
	f.mu.Lock()
	defer f.mu.Unlock()
	parts := net.Buffers{binary.BigEndian.AppendUint32([]byte{copyData}, uint32(copyDataHeader-1+len(header)+len(data))), header, data}
	_, err := parts.WriteTo(f.conn)
	return err
}

func now() uint64 { return uint64(time.Now().UnixMicro() - postgresEpoch) }

func keepaliveAt(end wal.LSN, wantsReply bool) *pgproto3.CopyData {
	data := append(binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64([]byte{keepalive}, uint64(end)), now()), 0)
	if wantsReply {
		data[keepaliveLength-1] = 1
	}
	return &pgproto3.CopyData{Data: data}
}

func (f *feeder) listen() error {
	for {
		message, err := f.backend.Receive()
		if err != nil {
			return err
		}
		switch m := message.(type) {
		case *pgproto3.CopyDone:
			return nil
		case *pgproto3.CopyData:
			if len(m.Data) != statusLength || m.Data[0] != status {
				continue
			}
			flushed := wal.LSN(binary.BigEndian.Uint64(m.Data[9:]))
			f.source.Flushed(flushed, wal.LSN(binary.BigEndian.Uint64(m.Data[17:])))
			// A receiver asks for a reply halfway to its wal_receiver_timeout, a setting that subscriptions share.
			if m.Data[statusLength-1] != 0 {
				if err := f.put(keepaliveAt(flushed, false)); err != nil {
					return err
				}
			}
		}
	}
}
