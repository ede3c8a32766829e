package child

import (
	"context"
	"net"
)

// doorWidth is as many connections as a server accepts in about a tenth of a second.
const doorWidth = 16

// Door bounds the clients' connections that a server has yet to answer. The rest wait in the guard. A server accepts connections in
// their order, so the guard's own, which go past the door, would otherwise wait behind any number of logins.
type Door struct{ passing chan struct{} }

// NewDoor returns one that nobody is passing.
func NewDoor() Door { return Door{make(chan struct{}, doorWidth)} }

// Pass calls connect in its turn. That must return only once the server has answered on the connection.
func (d Door) Pass(ctx context.Context, connect func(context.Context) (net.Conn, error)) (net.Conn, error) {
	select {
	case d.passing <- struct{}{}:
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	defer func() { <-d.passing }()
	return connect(ctx)
}
