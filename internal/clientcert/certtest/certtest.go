// Package certtest makes certificates for tests.
package certtest

import (
	"crypto"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"math/big"
	"os"
	"path/filepath"
	"testing"
	"time"
)

// Pair is a certificate and its key.
type Pair struct {
	*x509.Certificate
	Key crypto.Signer
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// AsAuthority is a change that lets a certificate sign others.
func AsAuthority(c *x509.Certificate) {
	c.IsCA, c.BasicConstraintsValid, c.KeyUsage = true, true, x509.KeyUsageCertSign|x509.KeyUsageCRLSign
}

// Root returns a new authority.
func Root(name string) Pair { return Pair{}.Issue(name, AsAuthority) }

// Issue returns a certificate with a new key.
func (p Pair) Issue(name string, changes ...func(*x509.Certificate)) Pair {
	return p.IssueTo(must(ecdsa.GenerateKey(elliptic.P256(), rand.Reader)), name, changes...)
}

// IssueTo returns a certificate for a key. With the zero Pair, it signs itself.
func (p Pair) IssueTo(key crypto.Signer, name string, changes ...func(*x509.Certificate)) Pair {
	template := &x509.Certificate{Subject: pkix.Name{CommonName: name}}
	template.NotBefore, template.NotAfter = time.Now().Add(-time.Hour), time.Now().Add(24*time.Hour)
	for _, change := range changes {
		change(template)
	}
	if p.Key == nil {
		p = Pair{template, key}
	}
	return Pair{must(x509.ParseCertificate(must(x509.CreateCertificate(rand.Reader, template, p.Certificate, key.Public(), p.Key)))), key}
}

// Revoking returns a revocation list in DER.
func (p Pair) Revoking(revoked ...Pair) []byte {
	list := &x509.RevocationList{Number: big.NewInt(1), ThisUpdate: p.NotBefore, NextUpdate: p.NotAfter}
	for _, r := range revoked {
		entry := x509.RevocationListEntry{SerialNumber: r.SerialNumber, RevocationTime: p.NotBefore}
		list.RevokedCertificateEntries = append(list.RevokedCertificateEntries, entry)
	}
	return must(x509.CreateRevocationList(rand.Reader, list, p.Certificate, p.Key))
}

// TLS returns the pair as a tls.Config takes it.
func (p Pair) TLS() []tls.Certificate {
	return []tls.Certificate{{Certificate: [][]byte{p.Raw}, PrivateKey: p.Key}}
}

// Files writes the pair in PEM.
func (p Pair) Files(t *testing.T) (cert, key string) {
	return File(t, "CERTIFICATE", p.Raw), File(t, "PRIVATE KEY", must(x509.MarshalPKCS8PrivateKey(p.Key)))
}

// File writes one block of PEM.
func File(t *testing.T, kind string, der []byte) string {
	path := filepath.Join(t.TempDir(), "file.pem")
	return must(path, os.WriteFile(path, pem.EncodeToMemory(&pem.Block{Type: kind, Bytes: der}), 0o600))
}
