package rebuild

import (
	"bufio"
	"bytes"
	"context"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"sync"
	"time"

	"cellmend/internal/pki"
	"cellmend/internal/postgres/pgwire"
)

const dialTimeout = 2 * time.Second

// Tunnel leads PostgreSQL's programs to another replica's port, since libpq can't check a fleet's certificates.
type Tunnel struct {
	Creds *pki.Credentials
	// Admit refuses a peer on a host that the shard is not placed on.
	Admit func(tls.ConnectionState) error
	// Pace is told of the bytes that come from the peer, and returns once the limits on copies allow more.
	Pace func(bytes int)
}

// paced holds back a peer's bytes.
type paced struct {
	io.Reader
	pace func(bytes int)
	// uncounted bytes gather up to paceEvery, so that a short answer never waits.
	uncounted int
}

const paceEvery = 64 << 10

func (p *paced) Read(into []byte) (int, error) {
	if p.uncounted >= paceEvery {
		p.pace(p.uncounted)
		p.uncounted = 0
	}
	n, err := p.Reader.Read(into)
	p.uncounted += n
	return n, err
}

// dial connects to another replica's database port.
func (t Tunnel) dial(ctx context.Context, addr string) (*tls.Conn, error) {
	ctx, cancel := context.WithTimeout(ctx, dialTimeout)
	defer cancel()
	conn, err := pgwire.DialPeer(ctx, new(net.Dialer), t.Creds, addr)
	if err != nil {
		return nil, err
	}
	if err := t.Admit(conn.ConnectionState()); err != nil {
		return nil, errors.Join(fmt.Errorf("%s: %w", addr, err), conn.Close())
	}
	return conn, nil
}

// Serve leads the listener's connections to a peer until ctx ends.
func (t Tunnel) Serve(ctx context.Context, listener net.Listener, addr string) {
	var running sync.WaitGroup
	defer running.Wait()
	defer listener.Close()
	context.AfterFunc(ctx, func() { _ = listener.Close() })
	for {
		near, err := listener.Accept()
		if err != nil {
			return
		}
		running.Go(func() {
			defer near.Close()
			far, err := t.dial(ctx, addr)
			if err != nil {
				return // the program reports a closed connection
			}
			defer far.Close()
			defer t.Creds.OnRevoked(far.ConnectionState(), func() { _, _ = near.Close(), far.NetConn().Close() })()
			defer context.AfterFunc(ctx, func() { _ = far.Close() })()
			running.Go(func() {
				defer far.Close()
				_, _ = io.Copy(far, near) // either side left
			})
			_ = passAnswers(near, &paced{Reader: far, pace: t.Pace})
		})
	}
}

// passAnswers passes a server's messages on, but for those that would tell pg_rewind of a file in its pg_wal. It would fetch
// them all, which is often most of a rewind, and they would then be deleted: a replica's server takes its WAL from the log.
func passAnswers(to io.Writer, from io.Reader) error {
	const headerBytes, buffer = 5, 256 << 10
	out := bufio.NewWriterSize(to, buffer)
	in := bufio.NewReaderSize(flushing{from, out}, buffer)
	for {
		header, err := in.Peek(headerBytes)
		if err != nil {
			return err
		}
		left := 1 + int(binary.BigEndian.Uint32(header[1:]))
		for first, wanted := true, true; left > 0; first = false {
			part, err := in.Peek(min(left, buffer/4))
			if err != nil {
				return err
			}
			if wanted = wanted && (!first || !listsWAL(part)); wanted {
				_, _ = out.Write(part) // the next flush reports a failure
			}
			passed, _ := in.Discard(len(part))
			left -= passed
		}
	}
}

// listsWAL reports whether a message is a row of pg_rewind's list of files, which has a path and three more columns, for one in pg_wal.
func listsWAL(message []byte) bool {
	const columnsAt, pathAt, columns = 5, 11, 4
	return len(message) > pathAt && message[0] == 'D' && binary.BigEndian.Uint16(message[columnsAt:]) == columns &&
		bytes.HasPrefix(message[pathAt:], []byte("pg_wal/"))
}

// flushing sends on what has gathered before each read, which may wait.
type flushing struct {
	io.Reader
	out *bufio.Writer
}

func (f flushing) Read(into []byte) (int, error) {
	if err := f.out.Flush(); err != nil {
		return 0, err
	}
	return f.Reader.Read(into)
}
