//go:build !linux

package quick

import "net"

// Conn is an ordinary connection on the systems where only clients run.
type Conn struct{ net.Conn }

// New wraps a connection.
func New(conn net.Conn) *Conn { return &Conn{conn} }

// TryWrite leaves all to a Write.
func (*Conn) TryWrite(p []byte) (rest []byte) { return p }

// Readable is never known.
func (*Conn) Readable() bool { return false }

// Mute does nothing.
func (*Conn) Mute() {}

// TolerateLoss does nothing.
func (*Conn) TolerateLoss() {}

// Widen does nothing.
func (*Conn) Widen(int32) {}

// Stats are not known.
func (*Conn) Stats() Stats { return Stats{} }
