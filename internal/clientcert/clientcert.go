// Package clientcert checks the certificates of a database's clients against an authority that the fleet file names.
// The fleet's own certificates are another matter, which is package pki's.
package clientcert

import (
	"bytes"
	"crypto/sha256"
	"crypto/x509"
	"encoding/asn1"
	"encoding/pem"
	"errors"
	"fmt"
	"net/url"
	"slices"
	"strings"
	"time"

	"cellmend/api"
)

// Blocks returns the contents of a PEM file, all of which must be whole and of one type.
func Blocks(text, kind string) (blocks [][]byte, _ error) {
	for block, rest := pem.Decode([]byte(text)); block != nil; block, rest = pem.Decode(rest) {
		if block.Type != kind {
			return nil, fmt.Errorf("it holds a %.40s, and may hold only blocks of the type %s", block.Type, kind)
		}
		blocks = append(blocks, block.Bytes)
	}
	if len(blocks) == 0 || len(blocks) != strings.Count(text, "-----BEGIN") {
		return nil, fmt.Errorf("it is damaged, or holds no %s in PEM", kind)
	}
	return blocks, nil
}

// Authority is the certificates that vouch for clients, and their revocation lists.
type Authority struct {
	certificates []*x509.Certificate
	lists        []*x509.RevocationList
}

// Parse refuses a certificate that is no authority's, and a list that none of them has signed.
func Parse(declared *api.ClientAuthority) (*Authority, error) {
	a := new(Authority)
	for _, der := range declared.GetCertificates() {
		cert, err := x509.ParseCertificate(der)
		if err != nil {
			return nil, err
		}
		if !cert.IsCA && cert.Version > 1 {
			return nil, fmt.Errorf("the certificate of %q is not an authority's", cert.Subject)
		}
		a.certificates = append(a.certificates, cert)
	}
	for _, der := range declared.GetRevocationLists() {
		list, err := x509.ParseRevocationList(der)
		if err != nil {
			return nil, fmt.Errorf("a revocation list must be of version 2, which `openssl ca` makes if it has a crlnumber: %w", err)
		}
		if !slices.ContainsFunc(a.certificates, func(issuer *x509.Certificate) bool { return list.CheckSignatureFrom(issuer) == nil }) {
			return nil, fmt.Errorf("no certificate of the authority has signed the revocation list of %q", list.Issuer)
		}
		a.lists = append(a.lists, list)
	}
	return a, nil
}

// Describe tells one authority from another in a few words. It returns "" for none.
func Describe(declared *api.ClientAuthority) string {
	a, err := Parse(declared)
	if err != nil || len(a.certificates) == 0 {
		return ""
	}
	revoked := 0
	for _, list := range a.lists {
		revoked += len(list.RevokedCertificateEntries)
	}
	sum := sha256.Sum256(bytes.Join(slices.Concat(declared.GetCertificates(), declared.GetRevocationLists()), nil))
	return fmt.Sprintf("%q with %d revoked (%x)", a.certificates[0].Subject, revoked, sum[:4])
}

// Verify returns why a chain, the client's own certificate first, is not good at a time.
func (a *Authority) Verify(chain []*x509.Certificate, now time.Time) error {
	if len(chain) == 0 {
		return errors.New("the client showed none")
	}
	// One authority may sign both kinds, and every machine of the fleet has a key.
	if slices.ContainsFunc(chain[0].URIs, func(uri *url.URL) bool { return uri.Scheme == "cellmend" }) {
		return errors.New("a fleet's own certificate logs in as no user")
	}
	options := x509.VerifyOptions{
		Roots: x509.NewCertPool(), Intermediates: x509.NewCertPool(), KeyUsages: []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth}, CurrentTime: now,
	}
	for _, cert := range slices.Concat(chain[1:], a.certificates) {
		options.Intermediates.AddCert(cert)
	}
	// A chain must reach the top of the authority, which may have revoked an intermediate certificate.
	for _, cert := range a.certificates {
		if !a.hasIssuerOf(cert) {
			options.Roots.AddCert(cert)
		}
	}
	paths, err := chain[0].Verify(options)
	if err == nil && !slices.ContainsFunc(paths, func(path []*x509.Certificate) bool { return !slices.ContainsFunc(path, a.revoked) }) {
		return errors.New("it has been revoked")
	}
	return err
}

func (a *Authority) hasIssuerOf(cert *x509.Certificate) bool {
	return !bytes.Equal(cert.RawIssuer, cert.RawSubject) &&
		slices.ContainsFunc(a.certificates, func(other *x509.Certificate) bool { return bytes.Equal(other.RawSubject, cert.RawIssuer) })
}

func (a *Authority) revoked(cert *x509.Certificate) bool {
	listed := func(entry x509.RevocationListEntry) bool { return entry.SerialNumber.Cmp(cert.SerialNumber) == 0 }
	return slices.ContainsFunc(a.lists, func(list *x509.RevocationList) bool {
		return list.Issuer.String() == cert.Issuer.String() && slices.ContainsFunc(list.RevokedCertificateEntries, listed)
	})
}

// Expired returns an error if none of the authority's certificates is good any more.
func (a *Authority) Expired(now time.Time) error {
	if slices.ContainsFunc(a.certificates, func(cert *x509.Certificate) bool { return now.Before(cert.NotAfter) }) {
		return nil
	}
	return errors.New("the authority for clients' certificates has expired, so it admits nobody")
}

// Overdue returns an error if a revocation list should have been replaced by now. Such a list stays in use.
func (a *Authority) Overdue(now time.Time) error {
	for _, list := range a.lists {
		if !list.NextUpdate.IsZero() && now.After(list.NextUpdate) {
			return fmt.Errorf("the revocation list of %q is overdue: apply a newer one", list.Issuer)
		}
	}
	return nil
}

// CommonName returns the first in a certificate's subject, as OpenSSL's servers take it. Go's own field has the last.
func CommonName(cert *x509.Certificate) string {
	for _, name := range cert.Subject.Names {
		if name.Type.Equal(asn1.ObjectIdentifier{2, 5, 4, 3}) {
			text, _ := name.Value.(string)
			return text
		}
	}
	return ""
}
