package transport

import (
	"context"
	"net"
)

// TCPDialer opens connections, as a net.Dialer does.
type TCPDialer interface {
	DialContext(ctx context.Context, network, addr string) (net.Conn, error)
}
