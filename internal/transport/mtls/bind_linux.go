package mtls

import "golang.org/x/sys/unix"

// sharePorts keeps a socket that is bound before it connects from taking a source port all to itself.
func sharePorts(fd uintptr) {
	_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_IP, unix.IP_BIND_ADDRESS_NO_PORT, 1)
}
