package mtls

import (
	"errors"
	"net"
	"sync"

	"cellmend/internal/transport/quick"
)

// maxBacklog bounds what is kept for a peer that does not read.
const maxBacklog = 4 * MaxMessage

var errBacklog = errors.New("the peer has stopped reading")

// socket is a connection whose Write never blocks: what the kernel won't take
// at once is left to a goroutine. It sits under TLS, which can't resume a write.
type socket struct {
	*quick.Conn

	mu       sync.Mutex
	backlog  []byte
	draining bool
	// filled is done when the connection is first given more than the kernel takes at once.
	filled sync.Once
}

func newSocket(conn net.Conn) *socket { return &socket{Conn: quick.New(conn)} }

func (s *socket) Write(p []byte) (int, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	rest := p
	if !s.draining {
		rest = s.TryWrite(p)
	}
	if len(s.backlog)+len(rest) > maxBacklog {
		return 0, errBacklog
	}
	s.backlog = append(s.backlog, rest...)
	if len(rest) > 0 && !s.draining {
		s.draining = true
		go s.drain()
	}
	return len(p), nil
}

// drain ends when the backlog is sent or the connection is closed.
func (s *socket) drain() {
	s.filled.Do(s.TolerateLoss)
	for {
		s.mu.Lock()
		data := s.backlog
		s.backlog, s.draining = nil, len(data) > 0
		s.mu.Unlock()
		if len(data) == 0 {
			return
		}
		if _, err := s.Conn.Write(data); err != nil {
			s.Close()
		}
	}
}

// backedOff reports whether the kernel has sent the same data twice more with no
// acknowledgement. It then waits twice as long each time, healed or not.
func (s *socket) backedOff() bool { return s.Stats().Repeats >= 2 }
