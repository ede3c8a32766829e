package pki

import (
	"crypto/sha256"
	"crypto/x509"
	"encoding/hex"
	"encoding/pem"
	"os"
)

// Authorities names the keys of the authorities that a fleet trusts. Two fleets of one name differ in these.
func Authorities(dir string) (fingerprints []string, err error) {
	data, err := os.ReadFile(Paths(dir, Operator).CA)
	if err != nil {
		return nil, err
	}
	for block, rest := pem.Decode(data); block != nil; block, rest = pem.Decode(rest) {
		if cert, err := x509.ParseCertificate(block.Bytes); err == nil {
			sum := sha256.Sum256(cert.RawSubjectPublicKeyInfo)
			fingerprints = append(fingerprints, hex.EncodeToString(sum[:16]))
		}
	}
	return fingerprints, nil
}
