package pki

import (
	"cmp"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"slices"
	"sync"
	"time"

	"cellmend/internal/transport"
)

// Credentials are one holder's certificate and the authorities that it trusts.
// Each handshake uses the files as they are then, or the last good ones while
// they are being replaced. They are safe for concurrent use.
type Credentials struct {
	fleet string
	files Files
	peer  transport.Peer

	revocations revocations
	callers     callers

	mu     sync.Mutex
	stamps [3]stamp
	// failed means that the files as stamped could not be used. That may pass, as when a certificate is not yet valid.
	failed  bool
	current *material
}

type material struct {
	cert  tls.Certificate
	roots *x509.CertPool
	// root is the authority in which cert's chain ends.
	root *x509.Certificate
	// authorityEnds is when the first of the authorities above cert runs out.
	authorityEnds time.Time
}

// stamp changes with a file's content, and with its owner or mode, which may be
// what kept it from being read.
type stamp struct{ changed, size int64 }

// Load reads a holder's credentials from a directory of certificates.
func Load(dir, fleet, name string) (*Credentials, error) {
	c := &Credentials{fleet: fleet, files: Paths(dir, name), callers: callers{seen: map[shown]*use{}}}
	c.stamps = c.stat()
	c.revocations.files, c.revocations.open = c.files, map[*connection]struct{}{}
	err := c.revocations.read()
	if err != nil {
		return nil, err
	}
	if c.current, c.peer, err = c.read(); err != nil {
		if errors.Is(err, ErrRetired) {
			return nil, err
		}
		return nil, fmt.Errorf("the certificate of %s: %w (`cellmend init` issues and renews them)", name, err)
	}
	// People keep their own certificate under a shared file name. A server's must be its own.
	if c.peer.Name != name && IsServer(c.peer.Role) {
		return nil, fmt.Errorf("%s is the certificate of %s, not of %s", c.files.Cert, c.peer.Name, name)
	}
	return c, nil
}

// IsServer reports whether the holders of a role listen at an address in the configuration.
func IsServer(role transport.Role) bool {
	return role == transport.RoleStore || role == transport.RoleAgent || role == transport.RoleHost || role == RoleGateway
}

// Peer is the holder, as others see it.
func (c *Credentials) Peer() transport.Peer { return c.peer }

// Expires is when the certificate now in use runs out.
func (c *Credentials) Expires() time.Time { return c.fresh().cert.Leaf.NotAfter }

func (c *Credentials) stat() [3]stamp {
	return [3]stamp{stampOf(c.files.CA), stampOf(c.files.Cert), stampOf(c.files.Key)}
}

func (c *Credentials) read() (*material, transport.Peer, error) {
	chain, err := os.ReadFile(c.files.Cert)
	if err != nil {
		return nil, transport.Peer{}, err
	}
	return c.readWith(chain)
}

// readWith takes the certificate from its caller, in PEM, and the rest from the files.
func (c *Credentials) readWith(certificate []byte) (*material, transport.Peer, error) {
	authorities, err := os.ReadFile(c.files.CA)
	if err != nil {
		return nil, transport.Peer{}, err
	}
	m := &material{roots: x509.NewCertPool()}
	if !m.roots.AppendCertsFromPEM(authorities) {
		return nil, transport.Peer{}, fmt.Errorf("%s holds no PEM certificate", c.files.CA)
	}
	key, err := os.ReadFile(c.files.Key)
	if err == nil {
		m.cert, err = tls.X509KeyPair(certificate, key)
	}
	if err != nil {
		return nil, transport.Peer{}, err
	}
	var chain []*x509.Certificate
	for _, der := range m.cert.Certificate {
		cert, err := x509.ParseCertificate(der)
		if err != nil {
			return nil, transport.Peer{}, err
		}
		chain = append(chain, cert)
	}
	peer, whole, err := c.verifyChain(m.roots, chain, x509.ExtKeyUsageClientAuth)
	if err == nil {
		m.root, m.authorityEnds = whole[len(whole)-1], earliest(whole[min(1, len(whole)-1):])
	}
	return m, peer, err
}

func (c *Credentials) fresh() *material {
	stamps := c.stat()
	c.mu.Lock()
	defer c.mu.Unlock()
	if changed := stamps != c.stamps; changed || c.failed {
		m, _, err := c.read()
		if c.stamps, c.failed = stamps, err != nil; !c.failed {
			c.current = m
		} else if changed {
			slog.Warn("keeping the certificate in use", "file", c.files.Cert, "error", err)
		}
	}
	return c.current
}

func (c *Credentials) verify(roots *x509.CertPool, chain []*x509.Certificate, usage x509.ExtKeyUsage) (transport.Peer, error) {
	peer, _, err := c.verifyChain(roots, chain, usage)
	return peer, err
}

// verifyChain also returns the chain as far as its root.
func (c *Credentials) verifyChain(roots *x509.CertPool, chain []*x509.Certificate, usage x509.ExtKeyUsage) (transport.Peer, []*x509.Certificate, error) {
	if len(chain) == 0 {
		return transport.Peer{}, nil, errors.New("the peer showed no certificate")
	}
	verified, err := verifyPath(roots, chain, usage, time.Now())
	if err == nil {
		err = c.revocations.check(chain)
	}
	if err != nil {
		return transport.Peer{}, nil, err
	}
	peer, err := c.holderInFleet(chain[0])
	return peer, verified, err
}

func (c *Credentials) holderInFleet(cert *x509.Certificate) (transport.Peer, error) {
	fleet, peer, err := holderOf(cert)
	if err == nil && fleet != c.fleet {
		err = fmt.Errorf("the certificate of %s is of fleet %q, not %q", peer.Name, fleet, c.fleet)
	}
	return peer, err
}

// ClientTLS returns the configuration for dialing a server of this fleet that has one of the roles. The address is not checked, so a
// caller that knows whom it expects goes on to CheckHolder.
func (c *Credentials) ClientTLS(roles ...transport.Role) *tls.Config {
	return &tls.Config{
		MinVersion:           tls.VersionTLS13,
		GetClientCertificate: func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return &c.fresh().cert, nil },
		// VerifyConnection does the checking, since RootCAs could not be reloaded.
		InsecureSkipVerify: true,
		VerifyConnection: func(state tls.ConnectionState) error {
			return c.verifyServer(state.PeerCertificates, roles...)
		},
	}
}

// HostTLS returns the configuration for dialing a replica, which must show the certificate of its own host.
func (c *Credentials) HostTLS(host string) *tls.Config {
	config := c.ClientTLS(transport.RoleHost)
	ofFleet := config.VerifyConnection
	config.VerifyConnection = func(state tls.ConnectionState) error { return cmp.Or(ofFleet(state), CheckHolder(state, host)) }
	return config
}

func (c *Credentials) verifyServer(chain []*x509.Certificate, roles ...transport.Role) error {
	peer, err := c.verify(c.fresh().roots, chain, x509.ExtKeyUsageServerAuth)
	if err == nil && !slices.Contains(roles, peer.Role) {
		err = fmt.Errorf("the server %s has the role %q, not one of %q", peer.Name, peer.Role, roles)
	}
	return err
}

// Roots returns the authorities as they are now, for a dialer that takes nothing else. Each makes the checks of ClientTLS on whatever it has signed.
func (c *Credentials) Roots(role transport.Role) (*x509.CertPool, error) {
	authorities, err := readCertificates(c.files.CA)
	roots := x509.NewCertPool()
	for _, cert := range authorities {
		roots.AddCertWithConstraint(cert, func(chain []*x509.Certificate) error { return c.verifyServer(chain, role) })
	}
	return roots, err
}

// PublicTLS returns the configuration for a port whose clients show a password, not a certificate.
func (c *Credentials) PublicTLS() *tls.Config {
	return &tls.Config{
		MinVersion:     tls.VersionTLS12,
		GetCertificate: func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return &c.fresh().cert, nil },
	}
}

// ServerTLS admits only the holders of this fleet's certificates.
func (c *Credentials) ServerTLS() *tls.Config {
	config := c.PublicTLS()
	config.MinVersion = tls.VersionTLS13
	config.SessionTicketsDisabled = true
	config.ClientAuth = tls.RequireAnyClientCert
	config.VerifyConnection = func(state tls.ConnectionState) error {
		_, err := c.verify(c.fresh().roots, state.PeerCertificates, x509.ExtKeyUsageClientAuth)
		return err
	}
	return config
}

// CheckGateway refuses a chain that is not that of one of the fleet's gateways, by name.
func (c *Credentials) CheckGateway(chain []*x509.Certificate, name string) error {
	return cmp.Or(c.verifyServer(chain, RoleGateway), CheckHolder(tls.ConnectionState{PeerCertificates: chain}, name))
}
