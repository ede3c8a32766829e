package pki

import (
	"bytes"
	"crypto"
	"crypto/rand"
	"crypto/x509"
	"errors"
	"fmt"
	"slices"
	"time"

	"cellmend/api"
	"cellmend/internal/transport"
)

// signedText is what a signature covers. No TLS handshake signs a text that begins so, and one type of message can't pass for another.
func signedText(m transport.Message, body []byte) []byte {
	return append([]byte("cellmend signed "+transport.Method(m)+"\x00"), body...)
}

// signatureScheme says how a certificate's key signs.
func signatureScheme(cert *x509.Certificate) (x509.SignatureAlgorithm, crypto.Hash) {
	switch cert.PublicKeyAlgorithm {
	case x509.RSA:
		return x509.SHA256WithRSA, crypto.SHA256
	case x509.Ed25519:
		return x509.PureEd25519, 0
	default:
		return x509.ECDSAWithSHA256, crypto.SHA256
	}
}

// Sign implements transport.Notary.
func (c *Credentials) Sign(m transport.Message) (*api.Signed, error) {
	cert := c.fresh().cert
	key, signs := cert.PrivateKey.(crypto.Signer)
	if !signs {
		return nil, fmt.Errorf("the key in %s can't sign", c.files.Key)
	}
	body, err := m.MarshalVT()
	if err != nil {
		return nil, err
	}
	_, hash := signatureScheme(cert.Leaf)
	signature, err := crypto.SignMessage(key, rand.Reader, signedText(m, body), hash)
	return &api.Signed{Body: body, Signature: signature, Chain: cert.Certificate}, err
}

// Open implements transport.Notary. What was signed outlasts its signer's certificate, so the signer need only come
// from an authority that is still trusted. Otherwise the renewal or revocation of one certificate would void it all.
func (c *Credentials) Open(signed *api.Signed, m transport.Message, roles ...transport.Role) error {
	signer, err := c.signerOf(signed, m)
	switch {
	case err != nil:
		return fmt.Errorf("the signature of the %s: %w", transport.Method(m), err)
	case !slices.Contains(roles, signer.Role):
		return fmt.Errorf("the %s is signed by %s, which has the role %q, not one of %q", transport.Method(m), signer.Name, signer.Role, roles)
	}
	return m.UnmarshalVT(signed.GetBody())
}

// Opener checks what others have signed.
type Opener interface {
	Open(signed *api.Signed, m transport.Message, roles ...transport.Role) error
}

// LoadOpener returns an Opener for a holder whose own certificate may be of no use any more.
func LoadOpener(dir, fleet, name string) (Opener, error) {
	c := &Credentials{fleet: fleet, files: Paths(dir, name), current: &material{roots: x509.NewCertPool()}}
	c.stamps, c.revocations.files = c.stat(), c.files
	authorities, err := readCertificates(c.files.CA)
	for _, cert := range authorities {
		c.current.roots.AddCert(cert)
	}
	return c, err
}

// SameAuthority implements transport.Notary.
func (c *Credentials) SameAuthority(signed *api.Signed) bool {
	chain, _ := x509.ParseCertificates(slices.Concat(signed.GetChain()...)) // one that can't be read is empty
	own := c.fresh().cert.Leaf
	return len(chain) > 0 && bytes.Equal(chain[0].RawIssuer, own.RawIssuer) && bytes.Equal(chain[0].AuthorityKeyId, own.AuthorityKeyId)
}

func (c *Credentials) signerOf(signed *api.Signed, m transport.Message) (transport.Peer, error) {
	chain, err := x509.ParseCertificates(slices.Concat(signed.GetChain()...))
	if err != nil {
		return transport.Peer{}, err
	}
	if len(chain) == 0 {
		return transport.Peer{}, errors.New("there is none")
	}
	at := slices.MinFunc([]time.Time{time.Now(), earliest(chain)}, time.Time.Compare)
	if _, err := verifyPath(c.fresh().roots, chain, x509.ExtKeyUsageClientAuth, at); err != nil {
		return transport.Peer{}, err
	}
	algorithm, _ := signatureScheme(chain[0])
	if err := chain[0].CheckSignature(algorithm, signedText(m, signed.GetBody()), signed.GetSignature()); err != nil {
		return transport.Peer{}, err
	}
	return c.holderInFleet(chain[0])
}
