package pki

import (
	"bytes"
	"encoding/pem"
	"os"
	"path/filepath"
	"time"

	renameio "github.com/google/renameio/v2/maybe"

	"cellmend/internal/config"
	"cellmend/internal/transport"
)

// IssuedFile has copies of the client's, viewer's and operators' certificates, so that agents know the end of one that nobody uses.
// The copies are not under their own names, where they could replace a certificate that a machine has the key of.
func IssuedFile(dir string) string { return filepath.Join(dir, "issued.pem") }

func writeIssued(c *config.Config) error {
	var all []byte
	for _, name := range append(Operators(c), Viewer, Client) {
		creds, err := Load(c.Certs, c.Fleet, name)
		if err != nil {
			return err
		}
		all = append(all, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: creds.current.cert.Leaf.Raw})...)
	}
	if old, _ := os.ReadFile(IssuedFile(c.Certs)); bytes.Equal(old, all) { // one that can't be read is replaced
		return nil
	}
	return renameio.WriteFile(IssuedFile(c.Certs), all, 0o644)
}

// callerEnds returns the first end among the certificates that each caller has been issued or has shown lately.
func (c *Credentials) callerEnds() map[transport.Peer]time.Time {
	first := c.callers.ends()
	issued, _ := readCertificates(IssuedFile(filepath.Dir(c.files.CA))) // the bundles of 0.2 have no such file
	for _, cert := range issued {
		_, peer, err := holderOf(cert)
		if known, ok := first[peer]; err == nil && (!ok || cert.NotAfter.Before(known)) {
			first[peer] = cert.NotAfter
		}
	}
	return first
}
