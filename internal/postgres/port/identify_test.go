package port

import (
	"net"
	"net/netip"
	"testing"
)

func TestAnotherMachinesLoopbackIsNotThisOnes(t *testing.T) {
	for _, c := range []struct{ client, gateway, want string }{
		{"10.0.7.4:1", "10.0.1.9:2", "10.0.7.4:1"},
		{"10.0.7.4:1", "127.0.0.1:2", "10.0.7.4:1"},
		{"127.0.0.8:1", "127.0.0.1:2", "127.0.0.8:1"},
		{"127.0.0.1:1", "10.0.1.9:2", "10.0.1.9:2"},
		{"[::1]:1", "10.0.1.9:2", "10.0.1.9:2"},
		{"[::ffff:127.0.0.1]:1", "10.0.1.9:2", "10.0.1.9:2"},
	} {
		if got := origin(netip.MustParseAddrPort(c.client), net.TCPAddrFromAddrPort(netip.MustParseAddrPort(c.gateway))); got.String() != c.want {
			t.Errorf("%+v: got %s", c, got)
		}
	}
}
