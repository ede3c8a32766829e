package pki

import (
	"bytes"
	"crypto"
	"crypto/rand"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"errors"
	"fmt"
	"io/fs"
	"math/big"
	"os"
	"path/filepath"
	"slices"
	"time"

	renameio "github.com/google/renameio/v2/maybe"
)

// earlier is the file of a holder's certificates that were replaced. Each is
// good until it expires, so revoking a holder must cover them too.
func (a *Authority) earlier(name string) string { return filepath.Join(a.dir, name+".old") }

// issued returns every certificate that a holder has had, in PEM.
func (a *Authority) issued(name string) (all []byte, err error) {
	for _, path := range []string{a.earlier(name), Paths(a.dir, name).Cert, SignerFile(a.dir, name)} {
		data, err := os.ReadFile(path)
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return nil, err
		}
		all = append(all, data...)
	}
	return all, nil
}

// Revoke adds every certificate that this authority has given some holders to
// the revocation list. Other authorities' lists in that file are kept.
func (a *Authority) Revoke(names []string) error {
	files := Paths(a.dir, authorityName)
	lists, err := readLists(files)
	if err != nil {
		return err
	}
	var file []byte
	next := &x509.RevocationList{Number: big.NewInt(time.Now().UnixNano()), ThisUpdate: time.Now().Add(-backdate), NextUpdate: a.pair.Leaf.NotAfter}
	for _, list := range lists {
		if bytes.Equal(list.RawIssuer, a.pair.Leaf.RawSubject) {
			for _, entry := range list.RevokedCertificateEntries {
				entry.ExtraExtensions = slices.DeleteFunc(entry.Extensions, func(e pkix.Extension) bool { return !e.Id.Equal(holderExtension()) })
				next.RevokedCertificateEntries = append(next.RevokedCertificateEntries, entry)
			}
		} else {
			file = append(file, pem.EncodeToMemory(&pem.Block{Type: crlBlock, Bytes: list.Raw})...)
		}
	}
	for _, name := range names {
		certs, err := a.certificatesOf(name)
		if err != nil {
			return err
		}
		for _, cert := range certs {
			listed := func(e x509.RevocationListEntry) bool { return e.SerialNumber.Cmp(cert.SerialNumber) == 0 }
			holder := slices.DeleteFunc(cert.Extensions, func(e pkix.Extension) bool { return !e.Id.Equal(holderExtension()) })
			holder[0].Critical = false // other programs must be free to pass over it
			entry := x509.RevocationListEntry{SerialNumber: cert.SerialNumber, RevocationTime: time.Now(), ExtraExtensions: holder}
			next.RevokedCertificateEntries = append(slices.DeleteFunc(next.RevokedCertificateEntries, listed), entry)
		}
	}
	issuer := *a.pair.Leaf
	if issuer.KeyUsage == 0 {
		issuer.KeyUsage = x509.KeyUsageCRLSign // with no usage stated, all are allowed
	}
	key, _ := a.pair.PrivateKey.(crypto.Signer) // every key that tls loads is one
	der, err := x509.CreateRevocationList(rand.Reader, next, &issuer, key)
	if err != nil {
		return fmt.Errorf("the authority in %s can't sign a revocation list: %w", a.dir, err)
	}
	return renameio.WriteFile(files.Revoked, append(file, pem.EncodeToMemory(&pem.Block{Type: crlBlock, Bytes: der})...), 0o644)
}

func (a *Authority) certificatesOf(name string) (certs []*x509.Certificate, err error) {
	all, err := a.issued(name)
	if err != nil {
		return nil, err
	}
	for block, rest := pem.Decode(all); block != nil; block, rest = pem.Decode(rest) {
		cert, err := x509.ParseCertificate(block.Bytes)
		if err != nil {
			return nil, fmt.Errorf("a certificate of %s: %w", name, err)
		}
		if _, _, err := holderOf(cert); err == nil && bytes.Equal(cert.RawIssuer, a.pair.Leaf.RawSubject) {
			certs = append(certs, cert)
		}
	}
	if len(certs) == 0 {
		return nil, fmt.Errorf("%s has no certificate that its authority gave to %q, so nothing was revoked", a.dir, name)
	}
	return certs, nil
}
