package port

import (
	"cmp"
	"crypto/x509"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"slices"
	"time"

	"cellmend/api"
	"cellmend/internal/pki"
	"cellmend/internal/postgres/pgwire"
	"cellmend/internal/postgres/stray"
)

// Gateway is what a client has come through.
type Gateway struct {
	// Name is in its certificate.
	Name string
	// Target is the replica that it meant to reach, and Standby the role that it expects there.
	Target  *api.Identity
	Standby bool
	// MaxStaleness is how far behind that standby may be.
	MaxStaleness time.Duration
	// moves says that it takes the session to the next primary, and ticket is set if it has brought it from the last.
	moves  bool
	ticket string
	// pools says that it can carry a pooled session.
	pools bool
	// Login is the Identity of a pooled client's login as the catalog has it now, once that is known.
	Login string
}

// identify returns who has asked for a session, and its startup packet. The first packet is that, or a gateway's introduction.
// A startup packet that is nil is then read from the connection.
func (s *portSession) identify(packet, startup []byte) (Client, []byte, error) {
	client := Client{Addr: s.client.Socket.RemoteAddr(), Drop: s.pump.Close, Session: &s.state, Shown: new(Shown)}
	if conn, ok := s.client.Conn.(pgwire.TLSConn); ok {
		if client.TLS = new(conn.ConnectionState()); !pgwire.OfFleet(conn) {
			// Anybody can make a certificate that claims to be a host's or a gateway's.
			client.Shown.Chain, client.TLS.PeerCertificates = client.TLS.PeerCertificates, nil
		} else if len(client.TLS.PeerCertificates) > 0 {
			client.Certified = client.TLS
		}
	}
	if !pgwire.IsIntroduction(packet) {
		return client, packet, nil
	}
	name, isGateway := client.gatewayName()
	if !isGateway {
		return client, nil, fmt.Errorf("%w: only a gateway of this fleet may speak for another client", pgwire.ErrForbidden)
	}
	var said api.Introduction
	malformed := said.UnmarshalVT(packet[pgwire.PacketHeadBytes:])
	addr, err := netip.ParseAddrPort(said.GetClient())
	chain, unparsed := x509.ParseCertificates(slices.Concat(said.GetCertificates()...))
	client.Shown = &Shown{Chain: chain, Handshake: said.GetHandshake(), Unproven: errors.New("it has not been checked")}
	if err := errors.Join(malformed, err, unparsed); err != nil {
		return client, nil, fmt.Errorf("the gateway's introduction is malformed: %w", err)
	}
	client.Gateway = &Gateway{
		Name: name, Target: said.GetTarget(), Standby: said.GetStandby(), moves: said.GetMoves(), ticket: string(said.GetTicket()),
		pools: said.GetPools(),
	}
	if said.GetStandby() {
		s.reader.bound = cmp.Or(time.Duration(said.GetMaxStalenessMs())*time.Millisecond, pgwire.DefaultStaleness)
		client.Gateway.MaxStaleness = s.reader.bound
	}
	client.Addr = origin(addr, client.Addr)
	if !said.GetTls() {
		client.TLS = nil
	}
	if startup == nil {
		startup, err = pgwire.Greet(&s.client, s.port.tls)
	}
	if err == nil && len(said.GetAsked()) > 0 {
		err = s.watchForStray(&said, startup)
	}
	return client, startup, err
}

// watchForStray has a session's requests checked for a restore that has strayed into the wrong database. It applies when the gateway
// has chosen the shard by the name of the session's database.
func (s *portSession) watchForStray(said *api.Introduction, startup []byte) error {
	parameters, _, err := pgwire.ReadStartup(startup, pgwire.Durably)
	if err != nil {
		return err
	}
	login := stray.Login{User: parameters["user"], Database: string(said.GetAsked())}
	if said.GetStrayRestore() {
		s.port.strays.Expect(login)
	}
	s.screen = func(request []byte) error { return s.port.strays.Check(login, request) }
	return nil
}

func (c Client) gatewayName() (name string, isGateway bool) {
	if c.TLS == nil {
		return "", false
	}
	peer, err := pki.PeerOf(*c.TLS)
	return peer.Name, err == nil && peer.Role == pki.RoleGateway
}

// origin is the address from which a gateway's client would have come by itself. In the access
// rules a loopback address means this machine, so that of another machine is not passed on.
func origin(client netip.AddrPort, gateway net.Addr) net.Addr {
	if from, ok := gateway.(*net.TCPAddr); client.Addr().IsLoopback() && (!ok || !from.IP.IsLoopback()) {
		return gateway
	}
	return net.TCPAddrFromAddrPort(client)
}
