package mtls

import (
	"crypto/tls"
	"net"
)

// OnLoopback reports whether the other end of a connection has a loopback address, so
// that nothing sent on it leaves the machine. Only there may a password travel in plain text.
func OnLoopback(conn net.Conn) bool {
	peer, ok := conn.RemoteAddr().(*net.TCPAddr)
	return ok && peer.IP.IsLoopback()
}

// SecureOffLoopback returns a client's connection with TLS, unless it is on loopback.
func SecureOffLoopback(conn net.Conn, config *tls.Config) net.Conn {
	if OnLoopback(conn) {
		return conn
	}
	return tls.Client(conn, config)
}
