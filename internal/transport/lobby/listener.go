package lobby

import (
	"errors"
	"net"
	"time"
)

// acceptPause lets descriptors be freed after Accept fails.
const acceptPause = 10 * time.Millisecond

// Listener returns a listener whose connections are in a Lobby of their own until they
// close, or are given to Trust. Its Accept fails only once it is closed.
func Listener(inner net.Listener, limit int) net.Listener { return listener{inner, New(limit)} }

type listener struct {
	net.Listener
	lobby *Lobby
}

func (l listener) Accept() (net.Conn, error) {
	for {
		conn, err := l.Listener.Accept()
		if errors.Is(err, net.ErrClosed) {
			return nil, err
		}
		if err == nil {
			l.lobby.Enter(conn)
			return &waiting{conn, l.lobby}, nil
		}
		time.Sleep(acceptPause)
	}
}

// waiting is a connection from a Listener.
type waiting struct {
	net.Conn
	lobby *Lobby
}

func (w *waiting) Close() error {
	w.lobby.Leave(w.Conn)
	return w.Conn.Close()
}

// Inner returns the socket beneath a Listener's connection, or any other connection as it is.
func Inner(conn net.Conn) net.Conn {
	if w, ok := conn.(*waiting); ok {
		return w.Conn
	}
	return conn
}

// Trust takes a Listener's connection out of its Lobby once it has authenticated. It ignores any other.
func Trust(conn net.Conn) {
	if w, ok := conn.(*waiting); ok {
		w.lobby.Leave(w.Conn)
	}
}
