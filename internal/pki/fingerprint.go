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
	authorities, err := readCertificates(Paths(dir, Operator).CA)
	for _, cert := range authorities {
		sum := sha256.Sum256(cert.RawSubjectPublicKeyInfo)
		fingerprints = append(fingerprints, hex.EncodeToString(sum[:16]))
	}
	return fingerprints, err
}

// readCertificates passes over whatever else a PEM file holds.
func readCertificates(file string) (certs []*x509.Certificate, err error) {
	data, err := os.ReadFile(file)
	for block, rest := pem.Decode(data); block != nil; block, rest = pem.Decode(rest) {
		if cert, err := x509.ParseCertificate(block.Bytes); err == nil {
			certs = append(certs, cert)
		}
	}
	return certs, err
}
