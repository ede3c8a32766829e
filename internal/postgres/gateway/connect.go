package gateway

import (
	"bufio"
	"context"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"slices"

	"github.com/jackc/pgx/v5/pgproto3"

	"cellmend/api"
	"cellmend/client"
	"cellmend/internal/pki"
	"cellmend/internal/postgres/pgwire"
	"cellmend/internal/shard"
	"cellmend/internal/upstream"
)

const bufferSize = 16 << 10

// maxReadWhole is above any answer to a login, or to the restoring of a state.
const maxReadWhole = 4 << 20

// link is a connection on which a replica has given its verdict on a client, which is still unread.
type link struct {
	member *api.Member
	conn   *tls.Conn
	in     *bufio.Reader
	// refusal is the verdict instead, if that has been read and was against a pooled session.
	refusal []byte
}

// newLink takes a connection from Secure.
func newLink(member *api.Member, conn net.Conn) (*link, error) {
	secured, ok := conn.(*tls.Conn)
	if !ok {
		return nil, errors.ErrUnsupported
	}
	return &link{member: member, conn: secured, in: bufio.NewReaderSize(secured, bufferSize)}, nil
}

// close does not wait for a replica that has stopped reading.
func (l *link) close() { _ = l.conn.NetConn().Close() }

// connect waits until a replica takes the session or refuses it for good, and sets its link.
func (s *session) connect(ctx context.Context) (upstream.Place, error) {
	link, place, err := upstream.Connect(ctx, s.finder, upstream.Request[*link]{
		Route: s.route(), Affinity: s.socket.RemoteAddr().String(), Login: s.login, Open: s.introduce,
	})
	switch full, isFull := errors.AsType[upstream.FullError](err); {
	case err == nil:
		s.link = link
		return place, nil
	case errors.Is(err, client.ErrNoShard):
		return place, noShard(s.to.shard)
	case isFull:
		return place, refusal{pgwire.TooManyConnections, string(full)}
	}
	return place, refusal{pgwire.CannotConnectNow, fmt.Sprintf("%s (%v)", s.notTaken("the session"), err)}
}

func (s *session) route() upstream.Route {
	return upstream.Route{Shard: s.to.shard, Follower: s.to.standby}
}

func (s *session) notTaken(what string) string {
	role := map[bool]string{false: "primary", true: "standby"}[s.to.standby]
	return fmt.Sprintf("no %s of shard %s took %s within %v", role, s.to.shard, what, s.Wait)
}

// visit returns the packets that tell a replica who the client is and what it wants.
func (s *session) visit(member *api.Member) pgwire.Attachment {
	introduction, _ := pgwire.Introduce(&api.Introduction{ // the generated encoder does not fail
		Target: shard.Identity(s.Fleet, s.to.shard, member), Asked: []byte(s.to.asked), StrayRestore: s.announces,
		Client: s.socket.RemoteAddr().String(), Tls: s.greeting.TLS, MaxStalenessMs: uint32(s.MaxStaleness.Milliseconds()),
		Standby: s.to.standby, Moves: s.greeting.Mover != nil, Pools: s.poolKey != "", Ticket: s.ticket,
		Certificates: s.greeting.Certificates, Handshake: s.greeting.Handshake,
	})
	return pgwire.Attachment{Introduction: introduction, Startup: s.greeting.With("database", s.to.database)}
}

// introduce begins a login, and waits for the replica's verdict.
func (s *session) introduce(member *api.Member, conn net.Conn) (*link, error) {
	l, err := newLink(member, conn)
	if err != nil {
		return nil, err
	}
	visit := s.visit(member)
	if _, err := conn.Write(slices.Concat(visit.Introduction, visit.Startup)); err != nil {
		return nil, err
	}
	return l, l.awaitVerdict()
}

// Keep implements upstream.Handshaker.
func (g *gateway) Keep(conn net.Conn, cut func()) (release func(), _ error) {
	secured, ok := conn.(*tls.Conn)
	if !ok {
		return nil, errors.ErrUnsupported
	}
	if err := pgwire.AskToKeep(secured); err != nil {
		return nil, err
	}
	return g.Creds.OnRevoked(secured.ConnectionState(), cut), nil
}

// Secure implements upstream.Handshaker. The replica's port must show the certificate of the replica's own host.
func (g *gateway) Secure(member *api.Member, conn net.Conn) (net.Conn, error) {
	secured, err := pgwire.SecurePeer(conn, g.Creds)
	if err != nil {
		return nil, err
	}
	if peer, err := pki.PeerOf(secured.ConnectionState()); err != nil || peer.Name != member.GetHost() {
		return nil, errors.Join(fmt.Errorf("%s is not a port of %s", member.GetDbAddr(), member.GetHost()), err)
	}
	return secured, nil
}

// peek returns the next message's type and size, and leaves it unread.
func (l *link) peek() (kind byte, size int, err error) {
	head, err := l.in.Peek(pgwire.HeaderBytes)
	if err != nil {
		return 0, 0, err
	}
	return head[0], 1 + int(binary.BigEndian.Uint32(head[1:])), nil
}

// body returns that of the next message, and leaves it unread.
func (l *link) body(size int) ([]byte, error) {
	message, err := l.in.Peek(max(size, pgwire.HeaderBytes))
	return message[min(pgwire.HeaderBytes, len(message)):], err
}

// awaitVerdict fails if the replica's first message is a refusal that may not hold for long, or elsewhere.
func (l *link) awaitVerdict() error {
	kind, size, err := l.peek()
	if err != nil || kind != 'E' {
		return err
	}
	body, err := l.body(size)
	if err != nil {
		return err
	}
	return passingRefusal(body)
}

// passingRefusal takes the body of an ErrorResponse, and returns nil if that would be the same later, or elsewhere.
func passingRefusal(body []byte) error {
	var refused pgproto3.ErrorResponse
	switch err := refused.Decode(body); {
	case err != nil:
		return err
	case slices.Contains([]string{pgwire.CannotConnectNow, pgwire.AdminShutdown, crashShutdown}, refused.Code):
		return errors.New(refused.Message)
	case refused.Code == pgwire.TooManyConnections:
		return upstream.FullError(refused.Message)
	}
	return nil
}

// read returns the next message.
func (l *link) read() ([]byte, error) {
	_, size, err := l.peek()
	if err != nil {
		return nil, err
	}
	if size < pgwire.HeaderBytes || size > maxReadWhole {
		return nil, fmt.Errorf("the server sent a message of %d bytes", size)
	}
	message := make([]byte, size)
	_, err = io.ReadFull(l.in, message)
	return message, err
}

// crashShutdown is the SQLSTATE with which a server that has crashed ends its sessions.
const crashShutdown = "57P02"
