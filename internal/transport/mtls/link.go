package mtls

import (
	"context"
	"crypto/tls"
	"fmt"
	"net"
	"sync"
	"time"
)

const handshakeTimeout = 3 * time.Second

// link is an authenticated connection. Any goroutine may send; one receives.
type link struct {
	socket *socket
	tls    *tls.Conn
	in     frameReader

	// writing is held while whole frames are given to TLS.
	writing sync.Mutex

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
	l.write(data, nil)
	l.mu.Lock()
	defer l.mu.Unlock()
	l.spare = reusable(data)
	l.flushing = len(l.queue) > 0
	return l.flushing
}

// sendLarge is send for a sender that can wait while others encrypt. It spares the queue's copy of the body.
func (l *link) sendLarge(f *frame) { l.write(f.appendHead(nil), f.body) }

func (l *link) write(head, rest []byte) {
	l.writing.Lock()
	defer l.writing.Unlock()
	if len(head)+len(rest) > maxKeptBuffer {
		l.socket.gather(true)
		defer l.socket.gather(false)
	}
	_, err := l.tls.Write(head)
	if err == nil && len(rest) > 0 {
		_, err = l.tls.Write(rest)
	}
	if err != nil {
		l.close()
	}
}

func (l *link) receive() (frame, error) { return l.in.next(l.tls) }

// close sends no TLS alert, since a frame's length already shows a cut.
func (l *link) close() { l.socket.Close() }
