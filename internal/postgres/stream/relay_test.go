package stream

import (
	"bytes"
	"encoding/binary"
	"errors"
	"net"
	"os"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"

	"cellmend/internal/postgres/wal"
)

// lateWriter is the connection of a process that loses its processor in its first write. The driver then reads in the background,
// and this write returns only once that reader has the answer and has begun to wait for more.
type lateWriter struct {
	*net.UnixConn
	reads   atomic.Int32
	waiting chan struct{}
}

func (c *lateWriter) Read(p []byte) (int, error) {
	if c.reads.Add(1) == 2 {
		close(c.waiting)
	}
	n, err := c.UnixConn.Read(p)
	if bytes.Contains(p[:n], []byte(firstBytes)) {
		_ = c.CloseRead() // so that a relay which waits for these bytes fails
	}
	return n, err
}

func (c *lateWriter) Write(p []byte) (int, error) {
	n, err := c.UnixConn.Write(p)
	<-c.waiting
	return n, err
}

// firstBytes are too few for a record.
const firstBytes = "WAL"

// serveStream answers each query as if it were empty, until one asks for the stream.
func serveStream(conn net.Conn, from wal.LSN) {
	backend := pgproto3.NewBackend(conn, conn)
	for {
		message, _ := backend.Receive()
		query, ok := message.(*pgproto3.Query)
		switch {
		case !ok:
			return
		case strings.HasPrefix(query.String, "START_REPLICATION"):
			header := make([]byte, walDataHeader)
			header[0] = walData
			binary.BigEndian.PutUint64(header[1:], uint64(from))
			backend.Send(&pgproto3.CopyBothResponse{})
			backend.Send(&pgproto3.CopyData{Data: append(header, firstBytes...)})
		default:
			backend.Send(&pgproto3.EmptyQueryResponse{})
			backend.Send(&pgproto3.ReadyForQuery{TxStatus: 'I'})
		}
		_ = backend.Flush() // the next Receive fails too
	}
}

func TestARelayLosesNothingToTheDriversBackgroundReader(t *testing.T) {
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	pair, err := syscall.Socketpair(syscall.AF_UNIX, syscall.SOCK_STREAM|syscall.SOCK_CLOEXEC, 0)
	must(err)
	var ends [2]net.Conn
	for i, fd := range pair {
		file := os.NewFile(uintptr(fd), "socket")
		ends[i], err = net.FileConn(file)
		must(errors.Join(err, file.Close()))
		t.Cleanup(func() { _ = ends[i].Close() })
	}
	const size, from = 16 << 20, 16<<20 + 64
	go serveStream(ends[1], from)
	late := &lateWriter{UnixConn: ends[0].(*net.UnixConn), waiting: make(chan struct{})}
	config, err := pgconn.ParseConfig("")
	must(err)
	conn, err := pgconn.Construct(&pgconn.HijackedConn{Conn: late, Config: config})
	must(err)
	relay, err := OpenRelay(t.Context(), conn, size, 1, from)
	must(err)
	if _, err := relay.Next(); err != nil || relay.Received() != from+wal.LSN(len(firstBytes)) {
		t.Errorf("the relay has got to %s, with the error %v", relay.Received(), err)
	}
}
