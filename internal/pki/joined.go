package pki

import (
	"cmp"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/sha256"
	"crypto/x509"
	"encoding/base32"
	"encoding/pem"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"strings"
	"time"

	renameio "github.com/google/renameio/v2/maybe"

	"cellmend/internal/transport"
)

// A host that joins gets its certificate from an agent's signer, since the authority's key is on no machine of the fleet.
// Four rules keep a signer from making anything but new hosts, and every part checks them for itself:
//
//   - The certificate's role is host, and its cell is the signer's.
//   - The host's name ends in a digest of its key, so no other key can be given a name that is in use.
//   - Its address is in a network or domain that the operator has named for the cell.
//   - Its URI is in a domain of its own, the only one that the signer's certificate permits. Programs that know nothing of
//     these rules therefore refuse all that a signer has signed.
const (
	joinedDomain = "joined."
	// keyMarkBytes of the digest make 16 letters of a name.
	keyMarkBytes = 10
)

func keyMark(publicKey []byte) string {
	sum := sha256.Sum256(publicKey)
	return "-" + strings.ToLower(base32.StdEncoding.EncodeToString(sum[:keyMarkBytes]))
}

// JoinedName is the name of a host that joins with a key. The label is free, and only helps people to tell hosts apart.
func JoinedName(label string, key *ecdsa.PrivateKey) (string, error) {
	public, err := x509.MarshalPKIXPublicKey(key.Public())
	return label + keyMark(public), err
}

// IsJoinedName reports whether a name has the form that JoinedName gives it.
func IsJoinedName(name string) bool {
	mark, err := base32.StdEncoding.DecodeString(strings.ToUpper(name[strings.LastIndexByte(name, '-')+1:]))
	return err == nil && len(mark) == keyMarkBytes
}

// SameKey reports whether one name was made from the same key as a joined host's.
func SameKey(name, joined string) bool {
	return strings.HasSuffix(name, joined[max(0, strings.LastIndexByte(joined, '-')):])
}

// CheckRenewal refuses a chain, in PEM, that a host could not start with.
func CheckRenewal(dir, fleet, name string, chain []byte) error {
	c := &Credentials{fleet: fleet, files: Paths(dir, name)}
	c.revocations.files = c.files
	_, peer, err := c.readWith(chain)
	if err == nil && peer.Name != name {
		err = fmt.Errorf("the certificate is that of %s", peer.Name)
	}
	return err
}

// UnderFirstAuthority reports whether the holder's chain ends in the first authority of ca.crt, which is the new one during a replacement.
func (c *Credentials) UnderFirstAuthority() bool {
	authorities, _ := readCertificates(c.files.CA) // it was read as the credentials were loaded
	return len(authorities) > 0 && authorities[0].Equal(c.fresh().root)
}

// CheckApplicant parses a certificate request, and refuses one that is not from the holder of a name's key.
func CheckApplicant(name string, der []byte) (*x509.CertificateRequest, error) {
	request, err := x509.ParseCertificateRequest(der)
	switch {
	case err != nil:
		return nil, err
	case request.PublicKeyAlgorithm != x509.ECDSA:
		return nil, errors.New("a host that joins needs an ECDSA key")
	case !strings.HasSuffix(name, keyMark(request.RawSubjectPublicKeyInfo)):
		return nil, fmt.Errorf("the name %.80q was not made from this key", name)
	}
	return request, request.CheckSignature()
}

// OwnKey reads the key in a file, which it first makes if there is none.
func OwnKey(path string) (*ecdsa.PrivateKey, error) {
	key, err := ReadKey(path)
	if !errors.Is(err, fs.ErrNotExist) {
		return key, err
	}
	if key, err = ecdsa.GenerateKey(elliptic.P256(), rand.Reader); err != nil {
		return nil, err
	}
	return key, WriteKey(path, key)
}

// WriteKey stores a key that only this user can read.
func WriteKey(path string, key *ecdsa.PrivateKey) error {
	der, err := x509.MarshalPKCS8PrivateKey(key)
	if err != nil {
		return err
	}
	return renameio.WriteFile(path, pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: der}), 0o600)
}

// ReadKey reads what WriteKey stored.
func ReadKey(path string) (*ecdsa.PrivateKey, error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	if block, _ := pem.Decode(data); block != nil {
		parsed, _ := x509.ParsePKCS8PrivateKey(block.Bytes) // one that can't be parsed is reported below
		if key, is := parsed.(*ecdsa.PrivateKey); is {
			return key, nil
		}
	}
	return nil, fmt.Errorf("%s is damaged: it holds no ECDSA key in PEM", path)
}

func isJoined(cert *x509.Certificate) bool {
	uri := holderURI(cert)
	return uri != nil && strings.HasPrefix(uri.Host, joinedDomain)
}

// Joined reports whether the holder is a host that has joined, and whose certificate agents renew.
func Joined(dir, name string) bool {
	chain, _ := readCertificates(Paths(dir, name).Cert) // one that can't be read fails when it is loaded
	return len(chain) > 0 && isJoined(chain[0])
}

// verifyPath returns a chain as far as its root. The signer of a joined host is checked apart from that host, since
// an authority may forbid intermediate ones.
func verifyPath(roots *x509.CertPool, chain []*x509.Certificate, usage x509.ExtKeyUsage, now time.Time) ([]*x509.Certificate, error) {
	var host []*x509.Certificate
	if isJoined(chain[0]) {
		if len(chain) < 2 {
			return nil, fmt.Errorf("the certificate of %s lacks its signer's", chain[0].Subject.CommonName)
		}
		if err := checkSigned(chain[0], chain[1], now); err != nil {
			return nil, err
		}
		host, chain = chain[:1:1], chain[1:]
	}
	options := x509.VerifyOptions{Roots: roots, Intermediates: x509.NewCertPool(), KeyUsages: []x509.ExtKeyUsage{usage}, CurrentTime: now}
	for _, cert := range chain[1:] {
		if _, peer, _ := holderOf(cert); peer.Role != roleSigner { // an authority names no holder
			options.Intermediates.AddCert(cert)
		}
	}
	verified, err := chain[0].Verify(options)
	if err != nil {
		return nil, err
	}
	return append(host, verified[0]...), nil
}

func checkSigned(cert, signer *x509.Certificate, now time.Time) error {
	fleet, host, _ := holderOf(cert) // isJoined has found its URI
	signersFleet, by, err := holderOf(signer)
	switch {
	case err != nil:
		return err
	case by.Role != roleSigner || isJoined(signer) || signersFleet != fleet:
		return fmt.Errorf("%s may not sign for a host of the fleet %q", by.Name, fleet)
	case host.Role != transport.RoleHost || host.Cell != by.Cell || !strings.HasSuffix(host.Name, keyMark(cert.RawSubjectPublicKeyInfo)):
		return fmt.Errorf("%s may sign only for new hosts of cell %s, and %s is not one", by.Name, by.Cell, host.Name)
	case now.Before(cert.NotBefore) || now.After(cert.NotAfter):
		return x509.CertificateInvalidError{Cert: cert, Reason: x509.Expired, Detail: "that of " + host.Name}
	}
	return cmp.Or(checkScope(cert, signer), signer.CheckSignature(cert.SignatureAlgorithm, cert.RawTBSCertificate, cert.Signature))
}
