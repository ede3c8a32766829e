package pki

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"log/slog"
	"maps"
	"net"
	"slices"
	"sync"
	"time"

	"cellmend/internal/config"
	"cellmend/internal/engine/kind"
	"cellmend/internal/sched"
	"cellmend/internal/transport"
)

const (
	// PeerName is the server name with which a part of the fleet asks a database port for the fleet's own TLS.
	PeerName = "peer.cellmend.invalid"
	// roleAuthority stands for the authorities among the roles of an Expiries.
	roleAuthority = "authority"
	// roleList stands for a revocation list, but only once it is overdue, since a sound one may last only days.
	roleList = "revocation-list"

	// The servers are asked this often, and sooner while one has yet to answer.
	surveyEvery, surveyAgain = 10 * time.Minute, time.Minute
	surveyTimeout            = 5 * time.Second
	// warnWithin matches the alert CertificateExpiring.
	warnWithin = 30 * 24 * time.Hour
)

// Expiries finds out when the certificates that a cell's servers show run out. It makes a new connection to
// each, since one that stays open says nothing of a renewal. It is safe for concurrent use.
type Expiries struct {
	creds  *Credentials
	dialer *net.Dialer
	config *config.Config
	// Latest, if it is set before Run, returns the configuration with the hosts that there are now.
	Latest func() *config.Config

	mu sync.Mutex
	// ends keeps a server's last answer while it gives none.
	ends map[transport.Peer]time.Time
}

// NewExpiries covers the servers of the holder's cell, and those of no cell.
func NewExpiries(c *config.Config, creds *Credentials, dialer *net.Dialer) *Expiries {
	return &Expiries{creds: creds, dialer: dialer, config: c, ends: map[transport.Peer]time.Time{}}
}

// servers lists those to ask, and forgets any that has left.
func (e *Expiries) servers() []Subject {
	if e.Latest != nil {
		e.config = e.Latest()
	}
	servers := slices.DeleteFunc(subjects(e.config), func(s Subject) bool { return !IsServer(s.Role) || s.Cell != "" && s.Cell != e.creds.peer.Cell })
	e.mu.Lock()
	defer e.mu.Unlock()
	maps.DeleteFunc(e.ends, func(peer transport.Peer, _ time.Time) bool {
		return !slices.ContainsFunc(servers, func(s Subject) bool { return s.Peer == peer })
	})
	return servers
}

// Run keeps asking until ctx ends, and logs the holders that need renewing.
func (e *Expiries) Run(ctx context.Context, log *slog.Logger) {
	for rest := time.Duration(0); sched.Rest(ctx, rest); {
		rest = surveyEvery
		for _, s := range e.servers() {
			shown, err := e.certificatesOf(ctx, s)
			e.mu.Lock()
			if err == nil || ranOut(shown, s.Peer) {
				e.ends[s.Peer] = earliest(shown)
			}
			end, known := e.ends[s.Peer]
			e.mu.Unlock()
			if !known {
				rest = surveyAgain
			} else if time.Until(end) < warnWithin {
				log.Warn("a certificate is near its end", "holder", s.Name, "expires", end)
			}
		}
		for peer, end := range e.creds.callerEnds() {
			if time.Until(end) < warnWithin {
				log.Warn("a certificate is near its end", "holder", peer.Name, "expires", end)
			}
		}
	}
}

func (e *Expiries) certificatesOf(ctx context.Context, s Subject) ([]*x509.Certificate, error) {
	settings := e.creds.ClientTLS(s.Role)
	if s.Role != RoleGateway {
		return e.ask(ctx, s, settings)
	}
	settings.ServerName, settings.NextProtos = PeerName, kind.GatewayProtocols()
	own, err := e.ask(ctx, s, settings)
	// Its clients may be shown a certificate from an authority that only they know. Nothing is sent, and only the date is read.
	public, unshown := e.ask(ctx, s, &tls.Config{InsecureSkipVerify: true, NextProtos: settings.NextProtos})
	return slices.Concat(own, public), errors.Join(err, unshown)
}

// ask returns what the server showed, even if the handshake then failed.
func (e *Expiries) ask(ctx context.Context, s Subject, settings *tls.Config) ([]*x509.Certificate, error) {
	ctx, cancel := context.WithTimeout(ctx, surveyTimeout)
	defer cancel()
	conn, err := e.dialer.DialContext(ctx, "tcp", s.Addrs[0])
	if err != nil {
		return nil, err
	}
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { _ = conn.Close() })()
	secured := tls.Client(conn, settings)
	err = secured.Handshake()
	return secured.ConnectionState().PeerCertificates, err
}

// ranOut reports whether a chain claims to be a holder's, and is past its end. It can't be verified then, but at worst a stranger raises the alert.
func ranOut(chain []*x509.Certificate, holder transport.Peer) bool {
	claimed, err := PeerOf(tls.ConnectionState{PeerCertificates: chain})
	return err == nil && claimed == holder && earliest(chain).Before(time.Now())
}

func earliest(chain []*x509.Certificate) time.Time {
	return slices.MinFunc(chain, func(a, b *x509.Certificate) int { return a.NotAfter.Compare(b.NotAfter) }).NotAfter
}

// ByRole returns the first end among each role's certificates, with those of the clients, viewers and operators that have been issued or have called lately.
// The holder's own, and its authority's, are as they are now.
func (e *Expiries) ByRole() map[string]time.Time {
	own := e.creds.fresh()
	first := map[string]time.Time{string(e.creds.peer.Role): own.cert.Leaf.NotAfter, roleAuthority: own.authorityEnds}
	if since, overdue := e.creds.revocations.overdue(); overdue {
		first[roleList] = since
	}
	e.mu.Lock()
	defer e.mu.Unlock()
	ends := e.creds.callerEnds()
	maps.Copy(ends, e.ends)
	for peer, end := range ends {
		if known, ok := first[string(peer.Role)]; peer != e.creds.peer && (!ok || end.Before(known)) {
			first[string(peer.Role)] = end
		}
	}
	return first
}
