package pgwire

import (
	"crypto/tls"
	"net"
	"slices"

	"cellmend/internal/pki"
)

// maxRecord is the most that PostgreSQL puts in a TLS record. libpq may leave part of
// a longer one within OpenSSL, and a program that then polls its socket waits for ever.
const maxRecord = 8 << 10

// TLSConn is TLS with records of at most maxRecord.
type TLSConn struct{ *tls.Conn }

func (s TLSConn) Write(p []byte) (written int, err error) {
	for record := range slices.Chunk(p, maxRecord) {
		n, err := s.Conn.Write(record)
		if written += n; err != nil {
			return written, err
		}
	}
	return written, nil
}

// Offered returns a config with the protocol's name, which a client that begins TLS unasked must give.
func Offered(config *tls.Config) *tls.Config {
	if config != nil {
		config = config.Clone()
		config.NextProtos = []string{ProtocolName}
	}
	return config
}

// AskingForCertificates returns a config that takes any certificate from a client, or none. The access rules judge it later.
func AskingForCertificates(config *tls.Config) *tls.Config {
	config = Offered(config)
	// A client that resumed a session would sign nothing.
	config.ClientAuth, config.SessionTicketsDisabled = tls.RequestClientCert, true
	return config
}

// OfFleet reports whether the other end of a port's connection has asked for mutual TLS. Only then is its certificate known to be the fleet's.
func OfFleet(conn net.Conn) bool {
	secure, ok := conn.(TLSConn)
	return ok && secure.ConnectionState().ServerName == pki.PeerName
}
