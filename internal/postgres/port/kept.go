package port

import (
	"context"
	"io"
	"time"

	"cellmend/internal/postgres/pgwire"
	"cellmend/internal/transport/proxy"
)

// maxKept bounds the connections that wait for a session. It allows 16 each to 64 gateways.
const maxKept = 1024

// keep takes over a connection that a gateway has opened ahead of need, and returns once the session that it later carries has ended.
//
// Until that session begins the connection has no pump, so it outlasts Drop, and is ready when a standby has become the primary.
// It has been granted nothing: its session is judged as one on a new connection is.
func (p *Port) keep(ctx context.Context, link proxy.End) {
	defer link.Socket.Close()
	if !p.awaitUse(ctx, link) {
		return
	}
	pump, err := p.pool.Add(ctx, link.Socket)
	if err != nil {
		return
	}
	arrived := p.arrivals.Arrive(link.Socket.Conn)
	defer arrived.Leave()
	(&portSession{port: p, pump: pump, client: link, arrived: arrived}).run(func() {})
}

// awaitUse reports whether the gateway has begun a session for which the port has room.
func (p *Port) awaitUse(ctx context.Context, link proxy.End) bool {
	secured, hasTLS := link.Conn.(pgwire.TLSConn)
	if !hasTLS || !pgwire.OfFleet(secured) {
		return false
	}
	state := secured.ConnectionState()
	defer p.kept.Add(-1)
	if _, isGateway := (Client{TLS: &state}).gatewayName(); p.kept.Add(1) > int64(min(maxKept, p.limit/4)) || !isGateway {
		return false
	}
	cut := func() { _ = link.Socket.Conn.Close() }
	defer context.AfterFunc(ctx, cut)()
	if p.OnRevoked != nil {
		defer p.OnRevoked(state, cut)()
	}
	if _, err := io.WriteString(link.Conn, pgwire.Kept); err != nil {
		return false
	}
	_ = link.Socket.SetDeadline(time.Time{}) // if it is closed, the read says so
	return link.Socket.AwaitBytes() == nil && p.Sessions() < p.limit
}
