package front

import (
	"crypto/tls"
	"io"
	"net"
	"os"
	"slices"
	"sync"
	"time"

	"cellmend/internal/transport/quick"
)

const (
	// A write that blocks for longer than this goes on in the background, from a copy.
	writePatience = 5 * time.Millisecond
	// maxBacklog bounds the replies that wait for a client to read them.
	maxBacklog = 64 << 20
	// A client that reads nothing for this long is dropped.
	stuckTimeout = 30 * time.Second
	lingerTime   = time.Second
)

// socket is a connection whose writes queue up when the client is not reading.
// Many clients write a whole pipeline before they read, and would otherwise
// deadlock with a server that stops reading until its replies have gone.
type socket struct {
	*quick.Conn
	// from is Conn, but for a client whose login is still being timed.
	from io.Reader
	// peeked is read before the rest of the stream.
	peeked []byte
	// hurried makes Read fail where it would wait, and emptied says that the last
	// one took all that had arrived.
	hurried, emptied bool
	// timed says that the client is amid a long command, which holds memory.
	timed   bool
	account *account
	// shrunk is told each time that part of the backlog has gone.
	shrunk chan struct{}

	mu       sync.Mutex
	backlog  [][]byte
	queued   int
	writeErr error
}

func newSocket(conn net.Conn, login io.Reader, account *account) *socket {
	return &socket{Conn: quick.New(conn), from: login, account: account, shrunk: make(chan struct{}, 1)}
}

// startsTLS waits for the first byte, which no command shares with a TLS handshake.
func (s *socket) startsTLS() bool {
	const handshakeRecord = 0x16
	first := make([]byte, 1)
	n, _ := s.from.Read(first) // the next Read meets the same error
	s.peeked = first[:n]
	return first[0] == handshakeRecord
}

func (s *socket) Read(p []byte) (int, error) {
	if n := copy(p, s.peeked); n > 0 {
		s.peeked = s.peeked[n:]
		return n, nil
	}
	if s.hurried && (s.emptied || !s.Readable()) {
		return 0, os.ErrDeadlineExceeded // the one error after which TLS can read on
	}
	if s.timed {
		s.account.beginWait(toSend)
		defer s.account.endWait(toSend)
	}
	n, err := s.from.Read(p)
	s.emptied = n < len(p)
	return n, err
}

// records reads all the TLS records that have arrived. A tls.Conn gives one at a
// time, which would make a batch of each, and a sync for each batch.
type records struct {
	*tls.Conn
	under *socket
}

func (r records) Read(p []byte) (int, error) {
	n, err := r.Conn.Read(p)
	r.under.hurried = true
	for stop := err; stop == nil && n < len(p); { // a real error comes again
		var more int
		more, stop = r.Conn.Read(p[n:])
		n += more
	}
	r.under.hurried = false
	return n, err
}

func (s *socket) writeWithin(p []byte, limit time.Duration) (int, error) {
	_ = s.SetWriteDeadline(time.Now().Add(limit)) // it fails only if the write does
	defer func() { _ = s.SetWriteDeadline(time.Time{}) }()
	return s.Conn.Write(p)
}

// Write waits only a moment for the client. Its caller follows it with awaitReader.
func (s *socket) Write(p []byte) (int, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.writeErr != nil {
		return 0, s.writeErr
	}
	rest := p
	if s.queued == 0 {
		if rest = s.TryWrite(p); len(rest) > 0 && !s.account.all.short() {
			n, _ := s.writeWithin(rest, writePatience) // drain meets any error again
			rest = rest[n:]
		}
		if len(rest) == 0 {
			return len(p), nil
		}
		go s.drain() // finish waits for it
	}
	// It goes in parts, so that a client that reads slowly can be told from one that has stopped.
	for part := range slices.Chunk(rest, 2*sendAt) {
		s.backlog = append(s.backlog, slices.Clone(part))
	}
	s.queued += len(rest)
	s.account.add(len(rest))
	return len(p), nil
}

func (s *socket) unsent() (int, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.queued, s.writeErr
}

// awaitReader returns once more replies may be made for this client.
func (s *socket) awaitReader() error {
	for memory := s.account.all; ; {
		if queued, err := s.unsent(); err != nil || queued == 0 || queued < maxBacklog && !memory.short() {
			return err
		}
		memory.relieve()
		select {
		case <-s.shrunk:
		case <-time.After(relieveEvery):
		}
	}
}

func (s *socket) drain() {
	s.mu.Lock()
	defer s.mu.Unlock()
	for s.queued > 0 && s.writeErr == nil {
		next := s.backlog[0]
		s.mu.Unlock()
		s.account.beginWait(toRead)
		_, err := s.writeWithin(next, stuckTimeout)
		s.account.endWait(toRead)
		s.account.add(-len(next))
		s.mu.Lock()
		s.backlog[0] = nil
		s.backlog, s.queued, s.writeErr = s.backlog[1:], s.queued-len(next), err
		select {
		case s.shrunk <- struct{}{}:
		default:
		}
	}
	if s.writeErr != nil {
		s.Close()
		s.account.add(-s.queued)
		s.backlog, s.queued = nil, 0
	}
}

// finish sends what is queued. It then reads on for a moment, since closing with
// input unread would reset the connection and lose the last reply.
func (s *socket) finish() {
	for queued, _ := s.unsent(); queued > 0; queued, _ = s.unsent() {
		<-s.shrunk
	}
	if tcp, ok := s.Conn.Conn.(*net.TCPConn); ok && tcp.CloseWrite() == nil && tcp.SetReadDeadline(time.Now().Add(lingerTime)) == nil {
		_, _ = io.Copy(io.Discard, s) // it ends with an error either way
	}
}
