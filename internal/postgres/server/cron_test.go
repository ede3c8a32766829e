package server

import (
	"encoding/binary"
	"net/netip"
	"testing"

	"golang.org/x/sys/unix"
)

func TestOnlyLoopbackAtTheServersPortIsItsOwnAddress(t *testing.T) {
	t.Parallel()
	for text, own := range map[string]bool{"127.0.0.1:5432": true, "[::1]:5432": true, "127.0.0.1:5433": false, "192.0.2.1:5432": false} {
		to := netip.MustParseAddrPort(text)
		address, family, at := make([]byte, unix.SizeofSockaddrInet6), unix.AF_INET6, 8
		if to.Addr().Is4() {
			address, family, at = address[:unix.SizeofSockaddrInet4], unix.AF_INET, 4
		}
		binary.NativeEndian.PutUint16(address, uint16(family))
		binary.BigEndian.PutUint16(address[2:], to.Port())
		if copy(address[at:], to.Addr().AsSlice()); isOwnAddress(address) != own {
			t.Errorf("%s is its own: %t", text, !own)
		}
	}
}
