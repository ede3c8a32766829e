package mtls

import (
	"context"
	"crypto/tls"
	"fmt"
	"net"
	"sync"
	"time"
)

const (
	handshakeTimeout = 3 * time.Second
	// maxKeptBuffer bounds the memory that a quiet link holds after a large message.
	maxKeptBuffer = 16 << 10
)

// link is an authenticated connection. Any goroutine may send; one receives.
type link struct {
	socket *socket
	tls    *tls.Conn
	in     frameReader

	mu           sync.Mutex
	queue, spare []byte
	flushing     bool
}

func tuned(config *tls.Config) *tls.Config {
	config.NextProtos = []string{protocol}
	config.DynamicRecordSizingDisabled = true
	return config
}

// shakeHands makes a link of a connection, or closes it.
func shakeHands(ctx context.Context, conn net.Conn, side func(net.Conn, *tls.Config) *tls.Conn, config *tls.Config) (*link, error) {
	ctx, cancel := context.WithTimeout(ctx, handshakeTimeout)
	defer cancel()
	l := &link{socket: newSocket(conn)}
	l.tls = side(l.socket, config)
	err := l.tls.HandshakeContext(ctx)
	if err == nil && l.tls.ConnectionState().NegotiatedProtocol != protocol {
		err = fmt.Errorf("the peer does not speak %s", protocol)
	}
	if err != nil {
		l.close()
		return nil, err
	}
	return l, nil
}

// send never blocks. A failure closes the link, which its receiver notices.
// Frames that come during a write share the next one.
func (l *link) send(f *frame) {
	l.mu.Lock()
	l.queue = f.appendTo(l.queue)
	first := !l.flushing
	l.flushing = true
	l.mu.Unlock()
	if first && l.flush() {
		go func() {
			for more := true; more; {
				more = l.flush()
			}
		}()
	}
}

// flush writes the queue, and reports whether more has come since.
func (l *link) flush() bool {
	l.mu.Lock()
	data := l.queue
	l.queue, l.spare = l.spare, nil
	l.mu.Unlock()
	if _, err := l.tls.Write(data); err != nil {
		l.close()
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.spare = reusable(data)
	l.flushing = len(l.queue) > 0
	return l.flushing
}

func (l *link) receive() (frame, error) { return l.in.next(l.tls) }

// close sends no TLS alert, since a frame's length already shows a cut.
func (l *link) close() { l.socket.Close() }
