package gateway

import (
	"bufio"
	"context"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/jackc/pgx/v5/pgproto3"

	"cellmend/api"
	"cellmend/client"
	"cellmend/internal/pki"
	"cellmend/internal/postgres/pgwire"
	"cellmend/internal/sched"
	"cellmend/internal/shard"
	"cellmend/internal/timing"
)

const (
	// With no answer from a replica for this long, a newer record is searched for, and the next standby is tried too.
	doubtAfter = 250 * time.Millisecond
	// attemptTimeout outlasts four of the longest round trips, and a port's own wait for a write quorum.
	attemptTimeout = 5 * time.Second
	// The pause between attempts on one replica. A newer record ends it.
	firstPause, longestPause = 10 * time.Millisecond, 200 * time.Millisecond

	bufferSize = 16 << 10
)

// link is a connection on which a replica has given its verdict on a client, which is still unread.
type link struct {
	member *api.Member
	conn   *tls.Conn
	in     *bufio.Reader
}

// close does not wait for a replica that has stopped reading.
func (l *link) close() { _ = l.conn.NetConn().Close() }

// connect waits until a replica takes the session or refuses it for good. It returns the location that led there.
func (s *session) connect(ctx context.Context) (*client.Location, error) {
	ctx, cancel := context.WithTimeout(ctx, s.Wait)
	defer cancel()
	trouble := errors.New("no answer")
	for ctx.Err() == nil {
		at, err := s.Router.Locate(ctx, s.to.shard)
		if errors.Is(err, client.ErrNoShard) {
			return nil, noShard(s.to.shard)
		}
		if err != nil {
			sched.Rest(ctx, longestPause)
		} else if s.link, err = s.try(ctx, at); s.link != nil {
			return at, nil
		}
		if _, final := errors.AsType[refusal](err); final {
			return nil, err
		}
		if err != nil {
			trouble = err
		}
	}
	role := map[bool]string{false: "primary", true: "standby"}[s.to.standby]
	reason := fmt.Sprintf("no %s of shard %s took the session within %v (%v)", role, s.to.shard, s.Wait, trouble)
	return nil, refusal{pgwire.CannotConnectNow, reason}
}

// try keeps trying a location's replicas until one answers, or ctx ends, or the location is superseded.
// With no link it returns the latest failure, if any.
func (s *session) try(ctx context.Context, at *client.Location) (_ *link, trouble error) {
	var trying sync.WaitGroup
	defer trying.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	links, failures := make(chan *link), make(chan error)
	untried := s.candidates(at.Record)
	candidates, full := len(untried), map[string]bool{}
	next := func() {
		if len(untried) > 0 {
			member := untried[0]
			untried = untried[1:]
			trying.Go(func() { s.insist(ctx, member, links, failures) })
		}
	}
	// Only a primary is accused by its silence.
	var silentSince time.Time
	if next(); !s.to.standby {
		silentSince = time.Now()
	}
	doubt := time.NewTicker(doubtAfter)
	defer doubt.Stop()
	for searching := false; ; searching = true {
		select {
		case l := <-links:
			return l, nil
		case <-at.Superseded:
			return nil, trouble
		case <-ctx.Done():
			return nil, trouble
		case trouble = <-failures:
			silentSince = time.Time{}
			if said, ok := errors.AsType[fullError](trouble); ok {
				if full[said.replica] = true; len(full) == candidates {
					return nil, refusal{pgwire.TooManyConnections, said.message}
				}
			}
		case <-doubt.C:
		}
		if next(); !searching {
			defer s.Router.Search(at, silentSince)()
		}
	}
}

// candidates lists the members that may serve the session, the best first.
func (s *session) candidates(record *api.Record) []*api.Member {
	members := slices.DeleteFunc(slices.Clone(record.GetCohort()), func(m *api.Member) bool { return !s.to.suits(record, m) })
	rand.Shuffle(len(members), func(i, j int) { members[i], members[j] = members[j], members[i] })
	slices.SortStableFunc(members, func(a, b *api.Member) int { return shard.Prefer(a.GetCell() == s.Cell, b.GetCell() == s.Cell) })
	return members
}

func (d destination) suits(record *api.Record, member *api.Member) bool {
	return (member.GetId() != record.GetPrimary()) == d.standby
}

// insist tries one replica until it has handed over a link, or ctx ends.
func (s *session) insist(ctx context.Context, member *api.Member, links chan<- *link, failures chan<- error) {
	for n := 0; ; n++ {
		l, err := s.attempt(ctx, member)
		if err == nil {
			select {
			case links <- l:
			case <-ctx.Done():
				l.close()
			}
			return
		}
		if ctx.Err() != nil {
			return
		}
		select {
		case failures <- fmt.Errorf("%s: %w", member.GetId(), err):
		case <-ctx.Done():
		}
		sched.Rest(ctx, timing.Backoff(firstPause, n, longestPause))
	}
}

func (s *session) attempt(ctx context.Context, member *api.Member) (*link, error) {
	ctx, cancel := context.WithTimeout(ctx, attemptTimeout)
	defer cancel()
	introduction, err := pgwire.Introduce(&api.Introduction{
		Target: shard.Identity(s.Fleet, s.to.shard, member), Asked: []byte(s.to.asked), StrayRestore: s.announces,
		Client: s.socket.RemoteAddr().String(), Tls: s.greeting.TLS, MaxStalenessMs: uint32(s.MaxStaleness.Milliseconds()),
		Standby: s.to.standby, Moves: s.greeting.Mover != nil, Ticket: s.ticket,
		Certificates: s.greeting.Certificates, Handshake: s.greeting.Handshake,
	})
	if err != nil {
		return nil, err
	}
	l := &link{member: member}
	if l.conn, err = s.dial(ctx, member); err == nil {
		l.in = bufio.NewReaderSize(l.conn, bufferSize)
		keep := context.AfterFunc(ctx, l.close)
		if _, err = l.conn.Write(append(introduction, s.greeting.With("database", s.to.database)...)); err == nil {
			err = l.awaitVerdict()
		}
		if err == nil && keep() {
			return l, nil
		}
		l.close()
	}
	if ctx.Err() != nil {
		return nil, errors.New("no answer")
	}
	return nil, err
}

// dial connects to a replica's port, which must show the certificate of the replica's own host.
func (g *gateway) dial(ctx context.Context, member *api.Member) (*tls.Conn, error) {
	conn, err := pgwire.DialPeer(ctx, g.Dialer, g.Creds, member.GetDbAddr())
	if err != nil {
		return nil, err
	}
	if peer, err := pki.PeerOf(conn.ConnectionState()); err != nil || peer.Name != member.GetHost() {
		return nil, errors.Join(fmt.Errorf("%s is not a port of %s", member.GetDbAddr(), member.GetHost()), err, conn.Close())
	}
	return conn, nil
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
	var refused pgproto3.ErrorResponse
	body, err := l.body(size)
	if err == nil {
		err = refused.Decode(body)
	}
	if err == nil && slices.Contains([]string{pgwire.CannotConnectNow, pgwire.AdminShutdown, crashShutdown}, refused.Code) {
		err = errors.New(refused.Message)
	}
	if err == nil && refused.Code == pgwire.TooManyConnections {
		err = fullError{l.member.GetId(), refused.Message}
	}
	return err
}

// fullError is the refusal of a replica that has no connection left. Its client hears it once every candidate has said the same.
type fullError struct{ replica, message string }

func (e fullError) Error() string { return e.message }

// crashShutdown is the SQLSTATE with which a server that has crashed ends its sessions.
const crashShutdown = "57P02"
