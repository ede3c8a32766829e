package wire

import (
	"bytes"
	"io"
	"net"
)

// The errors with which a client is refused for now. Drivers know them as passing.
const (
	TooManyConnections = 1040
	Unavailable        = 1053
)

// Refuse sends an error in place of the greeting, where it has no SQLSTATE.
func Refuse(client io.Writer, number uint16, why error) {
	_ = (&Conn{W: client}).Begin(Failure(number, "", "cellmend: "+why.Error())) // The client may have left.
}

// IsFailure reports whether a message is the error with some number.
func IsFailure(message []byte, number uint16) bool {
	return bytes.HasPrefix(message, Failure(number, "", ""))
}

// IsLocal reports whether a client is on this machine, and so may do without TLS.
func IsLocal(client net.Conn) bool {
	from, ok := client.RemoteAddr().(*net.TCPAddr)
	return ok && from.IP.IsLoopback()
}

// A gateway puts RemoteMark at RemoteMarkAt of a remote client's request for TLS, which is the first byte of its filler. A port that
// is reached over loopback would otherwise take that client for a local one. A client that sends the mark itself only loses by it.
const (
	RemoteMarkAt = 9
	RemoteMark   = 'R'
)

// NeedsTLS is the message that refuses any other client that has none.
func NeedsTLS() []byte {
	const insecure = 3159
	return Failure(insecure, "HY000", "cellmend: a client on another machine must use TLS")
}
