package port

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"net"
	"slices"
	"strings"
	"time"

	"github.com/jackc/pgx/v5/pgproto3"

	"cellmend/internal/arrival"
	"cellmend/internal/postgres/pgwire"
	"cellmend/internal/postgres/pool"
	"cellmend/internal/postgres/relogin"
)

// Account is what the catalog has of a pooled client's role and database.
type Account struct {
	// Login lacks its Packet, Key and Server.
	Login    pool.Login
	Verifier string
	// CheckUnchanged is that of a pool.Server.
	CheckUnchanged func(context.Context) error
}

// Pooler is what a port asks of the engine about pooled clients.
type Pooler interface {
	// Account returns nil for a client that is not to be pooled, or that the server would refuse. The client has been admitted.
	// The call returns only once the idle backends of its database may serve it.
	Account(context.Context, Client) (*Account, error)
}

// poolServer is a pool.Server.
type poolServer struct {
	replica Replica
	check   func(context.Context) error
}

func (p poolServer) Dial(ctx context.Context) (net.Conn, error) { return p.replica.Dial(ctx) }
func (p poolServer) CheckUnchanged(ctx context.Context) error   { return p.check(ctx) }

// account returns that of a new client which is to be pooled, or nil. The server judges any other itself.
func (s *portSession) account(client Client) (*Account, error) {
	viaGateway := client.Gateway != nil
	_, replicates := client.Parameters["replication"]
	if s.port.Usher == nil || replicates || client.Shown.Suffices || !viaGateway && client.Certified != nil ||
		viaGateway && (!client.Gateway.pools || client.Gateway.ticket != "") {
		return nil, nil
	}
	for name := range client.Parameters {
		if strings.HasPrefix(name, "_pq_.") {
			return nil, nil
		}
	}
	// A name that the server would cut or escape is left to it.
	if name := client.Parameters["application_name"]; len(name) > nameBytes || strings.ContainsFunc(name, func(r rune) bool { return r < ' ' || r > '~' }) {
		return nil, nil
	}
	return s.port.Usher.Account(s.ctx, client)
}

// poolLogin completes an account's Login. The packet is the one that the server would have been sent.
func (s *portSession) poolLogin(account *Account, packet []byte, key relogin.Key) pool.Login {
	login := account.Login
	login.Key, login.Server = key, poolServer{s.port.replica, account.CheckUnchanged}
	// Some drivers give their parameters in a new order each time. That matters only if two differ just in their case.
	words := strings.Split(string(packet[pgwire.PacketHeadBytes:]), "\x00")
	pairs := slices.Collect(slices.Chunk(words[:len(words)-2], 2))
	slices.SortStableFunc(pairs, func(a, b []string) int { return strings.Compare(strings.ToLower(a[0]), strings.ToLower(b[0])) })
	login.Packet = binary.BigEndian.AppendUint32(make([]byte, 4), pgproto3.ProtocolVersion30)
	for _, pair := range pairs {
		// Each transaction is given its client's name, so that clients with different ones can share backends.
		if pair[0] != "application_name" || pair[1] == "" {
			login.Packet = append(login.Packet, pair[0]+"\x00"+pair[1]+"\x00"...)
		}
	}
	login.Packet = append(login.Packet, 0)
	binary.BigEndian.PutUint32(login.Packet, uint32(len(login.Packet)))
	return login
}

func (s *portSession) poolClient(client Client, key pool.CancelKey) pool.Client {
	s.state.backend.Store(key.Process())
	return pool.Client{
		Pump: s.pump, Hear: s.policy.Answer, Part: s.partNow, Uses: s.state.backend.Store, Key: key,
		TurnedAway:  func() { s.port.arrivals.Note(arrival.Full) },
		Application: client.Parameters["application_name"], Address: client.Addr.String(), Asides: client.Gateway != nil,
	}
}

// partNow says why a session ends, unless that would overtake an answer.
func (s *portSession) partNow(words []byte) {
	if len(s.held.bytes) == 0 && len(s.reader.held) == 0 && s.answers.AtBoundary() {
		s.pump.SetParting(s.client, words)
	}
}

// openPooled has a client prove its password to the port, and leaves the rest of its login in firstAnswer.
func (s *portSession) openPooled(client Client, account *Account, packet []byte) (err error) {
	defer func() {
		if watch := s.port.WatchLogins; err != nil && watch != nil {
			watch(Login{Client: client, Refusal: err})()
		}
	}()
	var seal func(relogin.Proof) (string, error)
	if client.Gateway != nil {
		client.Gateway.Login = account.Login.Identity
		seal = s.port.Usher.BeginTicket(s.ctx, client)
	}
	_ = s.client.Socket.SetDeadline(time.Now().Add(pgwire.GreetTimeout)) // if it is closed, the read says so
	if binary.BigEndian.Uint32(packet[4:]) != pgproto3.ProtocolVersion30 {
		// Later versions differ only in a longer key for cancelling.
		older := binary.BigEndian.AppendUint32([]byte{'v', 0, 0, 0, 12}, pgproto3.ProtocolVersion30)
		_, _ = s.client.Conn.Write(append(older, 0, 0, 0, 0)) // if the client has left, the next read says so
	}
	s.arrived.Proving()
	proof, key, err := relogin.Challenge(s.client.Conn, account.Verifier)
	if errors.Is(err, relogin.ErrWrongPassword) {
		const invalidPassword = "28P01"
		return &pool.Refusal{Said: pgproto3.ErrorResponse{Code: invalidPassword, Message: fmt.Sprintf("%v for user %q", err, account.Login.User)}}
	}
	var ticket string
	if err == nil && seal != nil {
		ticket, err = seal(proof)
	}
	if err != nil {
		return err
	}
	pooled, greeting, err := s.port.Pools.Begin(s.ctx, s.poolLogin(account, packet, key), s.poolClient(client, pool.NewCancelKey()))
	if err != nil {
		return err
	}
	s.pump.Locked(func() { s.pooled, s.firstAnswer = pooled, greeting })
	if seal != nil {
		s.firstAnswer = append(s.firstAnswer, pgwire.Aside(pgwire.PooledAside, []byte(ticket)...)...)
	}
	s.firstAnswer = append(s.firstAnswer, s.pooled.Ready()...)
	return nil
}

// redeem judges a session that a gateway has brought with its ticket, as a login would be judged.
func (s *portSession) redeem(attachment pgwire.Attachment, warms bool) (Client, pool.Login, error) {
	client, startup, err := s.identify(attachment.Introduction, attachment.Startup)
	if err != nil {
		return client, pool.Login{}, err
	}
	client.Attached, client.Warms = true, warms
	packet, err := s.judge(&client, startup)
	if err != nil {
		return client, pool.Login{}, err
	}
	account, err := s.port.Usher.Account(s.ctx, client)
	if err != nil {
		return client, pool.Login{}, err
	} else if account != nil {
		client.Gateway.Login = account.Login.Identity
	}
	key, err := s.port.Usher.RedeemTicket(s.ctx, client, client.Gateway.ticket)
	if err == nil && (account == nil || client.Shown.Suffices || s.replicates || s.answers.backup) {
		err = fmt.Errorf("%w: the role can no longer log in to this database as it did", pgwire.ErrForbidden)
	}
	if err != nil {
		return client, pool.Login{}, err
	}
	return client, s.poolLogin(account, packet, key), nil
}

// resume gives an attached session its place in the pool.
func (s *portSession) resume(attachment pgwire.Attachment) error {
	client, login, err := s.redeem(attachment, false)
	if err != nil {
		return err
	}
	pooled, err := s.port.Pools.Resume(s.ctx, login, s.poolClient(client, pool.CancelKey(attachment.CancelKey)), attachment.State)
	if err != nil {
		return err
	}
	s.pump.Locked(func() {
		s.pooled = pooled
		for name, text := range pooled.Prepared {
			s.recall(name, text)
		}
	})
	return nil
}

// recall notes of a statement from before the session was attached what the port would have noted of its Parse.
func (s *portSession) recall(name, text string) {
	if beginsRead([]byte(text[:min(len(text), len(readFinder{}.head))])) {
		return
	}
	if held, ok := s.policy.(*heldSession); ok && name != "" {
		word, bit := held.ahead.given.bitOf([]byte(name))
		*word |= bit
	}
	if s.reader.bound != 0 {
		parse, _ := (&pgproto3.Parse{Name: name, Query: text}).Encode(nil) // it has come in a message
		s.reader.procedures.take(parse)
		s.hints.take(parse, func(phrases) {})
	}
}
