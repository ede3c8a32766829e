package mtls

import (
	"errors"
	"net"
	"slices"
	"sync"
	"time"

	"cellmend/internal/transport/quick"
)

const (
	// maxBacklog bounds what is kept for a peer that does not read.
	maxBacklog = 4 * MaxMessage
	// pieceBytes is how much of a large message goes through one system call. TLS would make one for each 16 KiB.
	pieceBytes = 256 << 10
	// A read that fills a buffer of longRead bytes is likely to be in a large message.
	longRead = 8 << 10
	// On a link with a shorter round trip than longLink, any congestion control soon gets over a lost packet.
	longLink = 5 * time.Millisecond
)

var errBacklog = errors.New("the peer has stopped reading")

// socket is a connection whose Write never blocks: what the kernel won't take
// at once is left to a goroutine. It sits under TLS, which can't resume a write.
type socket struct {
	*quick.Conn
	pieces spares
	// filled is done when the connection is first given a large message.
	filled sync.Once

	// These are the reader's. ahead is a piece that has been read, of which taken bytes have been passed on.
	ahead []byte
	taken int
	// flowing says that the last read was long.
	flowing bool

	mu sync.Mutex
	// backlog has the pieces that have not been offered to the kernel.
	backlog             [][]byte
	gathering, draining bool
}

func newSocket(conn net.Conn) *socket { return &socket{Conn: quick.New(conn)} }

func (s *socket) newPiece() []byte { return slices.Grow(s.pieces.take(), pieceBytes) }

func (s *socket) Read(p []byte) (n int, err error) {
	if s.ahead == nil && !s.flowing {
		n, err = s.Conn.Read(p)
		s.flowing = n == len(p) && n >= longRead
		return n, err
	}
	if s.ahead == nil {
		piece := s.newPiece()[:pieceBytes]
		n, err = s.Conn.Read(piece)
		s.ahead, s.taken, s.flowing = piece[:n], 0, n > maxKeptBuffer
	}
	n = copy(p, s.ahead[s.taken:])
	if s.taken += n; s.taken == len(s.ahead) {
		s.pieces.give(s.ahead[:pieceBytes])
		s.ahead = nil
	}
	return n, err
}

// gather has writes wait for each other, or ends that.
func (s *socket) gather(on bool) {
	s.filled.Do(func() {
		if s.Stats().RoundTrip > longLink {
			s.TolerateLoss()
		}
	})
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.gathering = on; !on {
		s.offer()
	}
}

func (s *socket) Write(p []byte) (int, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	rest := p
	if !s.draining && !s.gathering {
		rest = s.TryWrite(p)
	}
	if len(rest) == 0 {
		return len(p), nil
	}
	if n := len(s.backlog); n == 0 || len(s.backlog[n-1])+len(rest) > pieceBytes {
		if n*pieceBytes >= maxBacklog {
			return 0, errBacklog
		}
		s.offer()
		s.backlog = append(s.backlog, s.newPiece())
	}
	last := &s.backlog[len(s.backlog)-1]
	if *last = append(*last, rest...); !s.gathering {
		s.offer()
	}
	return len(p), nil
}

// offer gives the kernel the backlog, unless drain is doing that. There is then one piece at most. The caller holds mu.
func (s *socket) offer() {
	if s.draining || len(s.backlog) == 0 {
		return
	}
	piece := s.backlog[0]
	s.backlog = nil
	if rest := s.TryWrite(piece); len(rest) > 0 {
		s.draining = true
		go s.drain(piece, rest)
	} else {
		s.pieces.give(piece[:pieceBytes])
	}
}

// drain begins with the rest of a piece, and ends when the backlog is sent or the connection is closed.
func (s *socket) drain(piece, rest []byte) {
	for more := true; more; rest = piece {
		if _, err := s.Conn.Write(rest); err != nil {
			s.Close()
		}
		s.pieces.give(piece[:pieceBytes])
		s.mu.Lock()
		if more = len(s.backlog) > 0; more {
			piece = s.backlog[0]
			s.backlog = slices.Delete(s.backlog, 0, 1)
		}
		s.draining = more
		s.mu.Unlock()
	}
}

// backedOff reports whether the kernel has sent the same data twice more with no
// acknowledgement. It then waits twice as long each time, healed or not.
func (s *socket) backedOff() bool { return s.Stats().Repeats >= 2 }
