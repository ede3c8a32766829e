package lobby

import (
	"net"
	"testing"
)

func TestAFloodDisplacesOnlyItsOwnKind(t *testing.T) {
	for name, flood := range map[string]struct{ from, says string }{
		"idle, from the peer's own address": {"127.0.0.1", ""},
		"slow, from another":                {"127.0.0.2", "x"},
	} {
		t.Run(name, func(t *testing.T) {
			check := func(err error) {
				t.Helper()
				if err != nil {
					t.Fatal(err)
				}
			}
			listener, err := net.Listen("tcp", "127.0.0.1:0")
			check(err)
			defer listener.Close()
			const limit = 8
			l := New(limit)
			enter := func(from, says string) net.Conn {
				client, err := (&net.Dialer{LocalAddr: &net.TCPAddr{IP: net.ParseIP(from)}}).Dial("tcp", listener.Addr().String())
				check(err)
				conn, err := listener.Accept()
				check(err)
				t.Cleanup(func() { client.Close(); conn.Close() })
				_, err = client.Write([]byte(says))
				check(err)
				_, err = conn.Read(make([]byte, len(says)))
				check(err)
				l.Enter(conn)
				return conn
			}
			first, peer := enter(flood.from, flood.says), enter("127.0.0.1", "hello")
			for range 10 * limit {
				enter(flood.from, flood.says)
			}
			_, err = peer.Write([]byte("still here"))
			check(err)
			if _, err := first.Write([]byte("gone")); err == nil || len(l.guests) != limit {
				t.Errorf("the lobby holds %d, and its oldest stranger got %v", len(l.guests), err)
			}
		})
	}
}

func TestAListenerKeepsOnlyTrustedConnectionsPastItsLimit(t *testing.T) {
	inner, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	port := Listener(inner, 1)
	defer port.Close()
	accept := func() net.Conn {
		client, err := net.Dial("tcp", port.Addr().String())
		if err != nil {
			t.Fatal(err)
		}
		conn, err := port.Accept()
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { client.Close(); conn.Close() })
		return conn
	}
	trusted := accept()
	Trust(trusted)
	stranger := accept()
	accept()
	_, kept := trusted.Write([]byte("x"))
	if _, dropped := stranger.Write([]byte("x")); kept != nil || dropped == nil {
		t.Errorf("the trusted connection got %v, and the stranger %v", kept, dropped)
	}
}
