package pki

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"net/url"
	"os"
	"time"

	renameio "github.com/google/renameio/v2/maybe"

	"cellmend/internal/transport"
)

const (
	authorityLife   = 10 * 365 * 24 * time.Hour
	certificateLife = 2 * 365 * 24 * time.Hour
	// backdate allows for machines whose clocks are behind.
	backdate = 24 * time.Hour
	// ownAuthority is the common name of an authority that cellmend has made.
	ownAuthority = "cellmend authority"
)

// Authority issues a fleet's certificates into a directory.
type Authority struct {
	dir, fleet string
	pair       tls.Certificate
}

// Subject is whom a certificate is for.
type Subject struct {
	transport.Peer
	// Addrs are the HOST:PORT addresses at which it serves.
	Addrs []string
}

// OpenAuthority loads ca.crt and ca.key, and makes them if there is no ca.crt.
// If ca.crt holds several certificates, the key is that of the first.
func OpenAuthority(dir, fleet string) (*Authority, error) {
	files := Paths(dir, authorityName)
	if _, err := os.Stat(files.Cert); errors.Is(err, fs.ErrNotExist) {
		if _, err := os.Stat(files.Key); err == nil {
			return nil, fmt.Errorf("%s is missing: put it back, or remove %s to make a new authority", files.Cert, files.Key)
		}
		if err := os.MkdirAll(dir, 0o700); err != nil {
			return nil, err
		}
		template := &x509.Certificate{
			Subject:  pkix.Name{CommonName: ownAuthority, Organization: []string{fleet}},
			KeyUsage: x509.KeyUsageCertSign | x509.KeyUsageCRLSign, IsCA: true, MaxPathLenZero: true,
		}
		if err := sign(files, template, authorityLife, nil); err != nil {
			return nil, err
		}
	}
	pair, err := tls.LoadX509KeyPair(files.Cert, files.Key)
	if err != nil {
		return nil, fmt.Errorf("the authority in %s can't sign: %w", dir, err)
	}
	if !pair.Leaf.IsCA {
		return nil, fmt.Errorf("%s is not an authority's certificate", files.Cert)
	}
	return &Authority{dir: dir, fleet: fleet, pair: pair}, nil
}

// Issue writes a new key and certificate, replacing any by that name.
func (a *Authority) Issue(s Subject) error {
	if err := a.keepEarlier(s.Name); err != nil {
		return err
	}
	return sign(Paths(a.dir, s.Name), leafTemplate(a.fleet, s), certificateLife, &a.pair)
}

func leafTemplate(fleet string, s Subject) *x509.Certificate {
	template := &x509.Certificate{
		Subject:     pkix.Name{CommonName: s.Name, Organization: []string{fleet}},
		URIs:        []*url.URL{uriOf(fleet, s.Peer)},
		DNSNames:    []string{RoleName(fleet, s.Role, "")},
		KeyUsage:    x509.KeyUsageDigitalSignature,
		ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth, x509.ExtKeyUsageServerAuth},
	}
	if s.Cell != "" {
		template.DNSNames = append(template.DNSNames, RoleName(fleet, s.Role, s.Cell))
	}
	for _, machine := range s.machines() {
		if ip := net.ParseIP(machine); ip != nil {
			template.IPAddresses = append(template.IPAddresses, ip)
		} else {
			template.DNSNames = append(template.DNSNames, machine)
		}
	}
	return template
}

// keepEarlier saves a holder's certificates before one of them is replaced.
func (a *Authority) keepEarlier(name string) error {
	earlier, err := a.issued(name)
	if len(earlier) > 0 {
		err = renameio.WriteFile(a.earlier(name), earlier, 0o644)
	}
	return err
}

// sign makes a key and its certificate, which signs itself if there is no issuer.
func sign(files Files, template *x509.Certificate, life time.Duration, issuer *tls.Certificate) error {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return err
	}
	if issuer == nil {
		issuer = &tls.Certificate{Leaf: template, PrivateKey: key}
	}
	template.NotBefore, template.NotAfter = time.Now().Add(-backdate), time.Now().Add(life)
	template.BasicConstraintsValid = true
	certDER, err := x509.CreateCertificate(rand.Reader, template, issuer.Leaf, key.Public(), issuer.PrivateKey)
	if err != nil {
		return err
	}
	if err := WriteKey(files.Key, key); err != nil {
		return err
	}
	return renameio.WriteFile(files.Cert, EncodeChain(certDER), 0o644)
}
