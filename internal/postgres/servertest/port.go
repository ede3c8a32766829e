// Package servertest helps tests that run a plain PostgreSQL server.
package servertest

import (
	"errors"
	"testing"

	"golang.org/x/sys/unix"
)

// ReservePort returns a loopback port that a server can listen on, and that the
// kernel gives to nobody else until the test ends.
func ReservePort(t *testing.T) int {
	t.Helper()
	fd, err := unix.Socket(unix.AF_INET, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = unix.Close(fd) }) // nothing was sent on it
	err = errors.Join(unix.Bind(fd, &unix.SockaddrInet4{Addr: [4]byte{127, 0, 0, 1}}), unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_REUSEADDR, 1))
	bound, unnamed := unix.Getsockname(fd)
	if err := errors.Join(err, unnamed); err != nil {
		t.Fatal(err)
	}
	return bound.(*unix.SockaddrInet4).Port
}
