package pki

import (
	"bytes"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"sync"
	"time"
)

// recheckEvery is how often a process with open connections looks at the list.
// Each look wakes an idle replica, of which a machine may have thousands.
const recheckEvery = 5 * time.Second

const crlBlock = "X509 CRL"

// ErrRevoked means that a certificate of a chain is in the revocation list.
var ErrRevoked = errors.New("revoked")

// serial identifies a certificate.
type serial struct{ issuer, number string }

func serialOf(cert *x509.Certificate) serial {
	return serial{string(cert.RawIssuer), cert.SerialNumber.String()}
}

// readLists parses a file of PEM revocation lists. A missing file has none.
//
// Their signatures and dates are not checked. The file is as trusted as ca.crt
// beside it, and a list that is overdue must not stop a fleet.
func readLists(path string) (lists []*x509.RevocationList, err error) {
	rest, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	for err == nil && (lists == nil || len(bytes.TrimSpace(rest)) > 0) {
		var block *pem.Block
		if block, rest = pem.Decode(rest); block == nil {
			return nil, fmt.Errorf("%s is cut short, or is not a revocation list in PEM", path)
		}
		list, err := x509.ParseRevocationList(block.Bytes)
		if err != nil {
			return nil, fmt.Errorf("%s: %w", path, err)
		}
		lists = append(lists, list)
	}
	return lists, err
}

// revocations follows the revocation list, and keeps the last good one while
// the file can't be read.
type revocations struct {
	path string

	mu      sync.Mutex
	stamp   stamp
	failed  bool
	revoked map[serial]bool
	open    map[*connection]struct{}
	// timer is set while any connection is open, and until it next fires.
	timer *time.Timer
}

type connection struct {
	chain []*x509.Certificate
	cut   func()
}

func (r *revocations) read() error {
	r.stamp = stampOf(r.path)
	lists, err := readLists(r.path)
	if r.failed = err != nil; r.failed {
		return err
	}
	r.revoked = map[serial]bool{}
	for _, list := range lists {
		for _, entry := range list.RevokedCertificateEntries {
			r.revoked[serial{string(list.RawIssuer), entry.SerialNumber.String()}] = true
		}
	}
	for c := range r.open {
		r.cutIfRevoked(c)
	}
	return nil
}

func (r *revocations) refresh() {
	changed := stampOf(r.path) != r.stamp
	if !changed && !r.failed {
		return
	}
	if err := r.read(); err != nil && changed {
		slog.Warn("keeping the revocation list in use", "error", err)
	}
}

func (r *revocations) find(chain []*x509.Certificate) error {
	for _, cert := range chain {
		if r.revoked[serialOf(cert)] {
			return fmt.Errorf("the certificate of %s has been %w", cert.Subject.CommonName, ErrRevoked)
		}
	}
	return nil
}

func (r *revocations) check(chain []*x509.Certificate) error {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.refresh()
	return r.find(chain)
}

func (r *revocations) cutIfRevoked(c *connection) {
	if err := r.find(c.chain); err != nil {
		slog.Warn("closing a connection", "error", err)
		delete(r.open, c)
		go c.cut()
	}
}

func (r *revocations) recheck() {
	r.mu.Lock()
	defer r.mu.Unlock()
	if len(r.open) == 0 {
		r.timer = nil
		return
	}
	r.refresh()
	r.timer.Reset(recheckEvery)
}

// Revoked is how many certificates the revocation list has now.
func (c *Credentials) Revoked() int {
	r := &c.revocations
	r.mu.Lock()
	defer r.mu.Unlock()
	r.refresh()
	return len(r.revoked)
}

// OnRevoked calls cut, on a goroutine of its own, within seconds of the
// revocation of a connection's peer. Call stop when the connection closes.
func (c *Credentials) OnRevoked(state tls.ConnectionState, cut func()) (stop func()) {
	r, conn := &c.revocations, &connection{state.PeerCertificates, cut}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.open[conn] = struct{}{}
	r.cutIfRevoked(conn) // the list may have changed since the handshake
	if r.timer == nil {
		r.timer = time.AfterFunc(recheckEvery, r.recheck)
	}
	return func() {
		r.mu.Lock()
		defer r.mu.Unlock()
		delete(r.open, conn)
	}
}
