package port

import (
	"bytes"
	"context"
	"crypto/rsa"
	"crypto/sha1"
	"crypto/tls"
	"crypto/x509"
	"encoding/binary"
	"encoding/pem"
	"errors"
	"net"
	"slices"
	"time"

	"cellmend/internal/mysql/wire"
)

const (
	// maxLoginMessage has room for a client's 64 KiB of attributes.
	maxLoginMessage = 128 << 10
	// nameAt is where the user's name begins in a client's reply to the greeting.
	nameAt = 32
	// withdrawn are the capabilities that would keep the port from telling one packet from the next.
	withdrawn = wire.Compress | wire.CompressZstd
)

// The steps of caching_sha2_password: the client asks for a key, and the server says that the proof was enough, or asks for the password.
const wantsKey, proofAccepted, wantsPassword = 2, 3, 4

// login is one client's, on its way to the server. Each side numbers its own packets, since only the client's has TLS.
type login struct {
	port           *Port
	service        *Service
	user           string
	client, server wire.Conn
	nonce          []byte
	// conn is the client's, with its TLS if it has any. Chosen is what it has chosen, and id its session's in the server.
	conn   net.Conn
	chosen wire.Capabilities
	id     uint32
	secure bool
	// remote says that the client is on another machine.
	remote bool
}

// logIn relays a login. It calls proving before the server gets the credentials.
func (p *Port) logIn(ctx context.Context, client, server net.Conn, service *Service, proving func()) (*login, error) {
	deadline := time.Now().Add(loginTimeout)
	if err := errors.Join(client.SetDeadline(deadline), server.SetDeadline(deadline)); err != nil {
		return nil, err
	}
	l := &login{port: p, service: service, client: wire.Conn{R: client, W: client, Limit: maxLoginMessage}}
	l.server = wire.Conn{R: server, W: server, Limit: maxLoginMessage}
	if err := l.greet(service.Role); err != nil {
		return nil, err
	}
	reply, chosen, err := l.readReply()
	l.remote = !wire.IsLocal(client) || err == nil && reply[wire.RemoteMarkAt] == wire.RemoteMark
	if l.secure = chosen&wire.TLS != 0; l.secure {
		client = tls.Server(client, p.tls)
		l.client.R, l.client.W = client, client
		reply, chosen, err = l.readReply()
	}
	if err != nil {
		return nil, err
	}
	if !l.secure && l.remote {
		return nil, errors.Join(wire.ErrorIn(wire.NeedsTLS()), l.client.Write(wire.NeedsTLS()))
	}
	proving()
	binary.LittleEndian.PutUint32(reply, uint32(chosen&^(wire.TLS|withdrawn)))
	if err := l.server.Write(reply); err != nil {
		return nil, err
	}
	l.conn, l.chosen, l.user = client, chosen, nameIn(reply[nameAt:])
	return l, l.authenticate(ctx)
}

func (l *login) greet(role wire.Role) error {
	message, err := l.server.Read()
	if err != nil {
		return err
	}
	greeting, err := wire.ParseGreeting(message)
	if err != nil {
		return errors.Join(err, l.client.Begin(message))
	}
	greeting.Offer(wire.TLS, withdrawn)
	l.nonce, l.id = greeting.Nonce(), greeting.Session()
	return l.client.Begin(greeting.As(role))
}

func (l *login) readReply() ([]byte, wire.Capabilities, error) {
	reply, err := l.client.Read()
	if err != nil || len(reply) < nameAt {
		return nil, 0, errors.Join(errors.New("the client did not answer the greeting"), err)
	}
	return reply, wire.Capabilities(binary.LittleEndian.Uint32(reply)), nil
}

// authenticate passes messages to and fro until the server has decided.
func (l *login) authenticate(ctx context.Context) error {
	for {
		said, err := l.server.Read()
		if err == nil && bytes.HasPrefix(said, []byte{wire.OK}) && l.remote {
			said, err = l.checkHost(ctx, slices.Clone(said))
		}
		if err == nil {
			err = errors.Join(l.client.Write(said), wire.ErrorIn(said))
		}
		switch {
		case err != nil || said[0] == wire.OK:
			return err
		case bytes.Equal(said, []byte{wire.MoreAuth, proofAccepted}):
			continue
		case said[0] == wire.EOF:
			if _, nonce, _ := bytes.Cut(said, []byte{0}); len(nonce) >= wire.NonceBytes {
				l.nonce = slices.Clone(nonce[:wire.NonceBytes])
			}
		}
		reply, err := l.client.Read()
		if bytes.Equal(said, []byte{wire.MoreAuth, wantsPassword}) && !l.secure && bytes.Equal(reply, []byte{wantsKey}) {
			reply, err = l.receivePassword()
		}
		if err == nil {
			err = l.server.Write(reply)
		}
		if err != nil {
			return err
		}
	}
}

// receivePassword takes it from a client with no TLS, which encrypts it. The server trusts its socket, and expects it as it is.
func (l *login) receivePassword() ([]byte, error) {
	key, err := l.port.key()
	if err != nil {
		return nil, err
	}
	public, _ := x509.MarshalPKIXPublicKey(key.Public()) // It knows RSA.
	if err := l.client.Write([]byte{wire.MoreAuth}, pem.EncodeToMemory(&pem.Block{Type: "PUBLIC KEY", Bytes: public})); err != nil {
		return nil, err
	}
	sealed, err := l.client.Read()
	if err != nil {
		return nil, err
	}
	password, err := rsa.DecryptOAEP(sha1.New(), nil, key, sealed, nil)
	for i := range password {
		password[i] ^= l.nonce[i%len(l.nonce)]
	}
	return password, err
}
