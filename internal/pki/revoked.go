package pki

import (
	"bytes"
	"crypto/tls"
	"crypto/x509"
	"encoding/asn1"
	"errors"
	"fmt"
	"log/slog"
	"net/url"
	"slices"
	"strings"
	"sync"
	"time"

	"cellmend/internal/transport"
)

// recheckEvery is how often a process with open connections looks at the list.
// Each look wakes an idle replica, of which a machine may have thousands.
const recheckEvery = 5 * time.Second

// ErrRevoked means that a certificate of a chain is in the revocation list.
var ErrRevoked = errors.New("revoked")

// ErrRetired means that a certificate is that of a host that has been retired.
var ErrRetired = errors.New("has been retired, and its name and key are never used again: to use the machine, join it afresh, in an empty directory")

// RefusedByPeer reports whether a call failed because the other end refuses the caller's certificate.
// It goes by the text, since the TLS library exports no value for a peer's alert.
func RefusedByPeer(err error) bool { return strings.Contains(err.Error(), "tls: bad certificate") }

// serial identifies a certificate.
type serial struct{ issuer, number string }

func serialOf(cert *x509.Certificate) serial {
	return serial{string(cert.RawIssuer), cert.SerialNumber.String()}
}

// holderExtension is that of a certificate's names, among which is its holder's URI. Revoke copies it to the
// certificate's entry, which then also covers those that the holder was given earlier, and that nobody has kept.
func holderExtension() asn1.ObjectIdentifier { return asn1.ObjectIdentifier{2, 5, 29, 17} }

// holder identifies all that one authority has given one holder.
type holder struct{ issuer, uri string }

// holderIn returns the URI of the holder that an entry names, or "".
func holderIn(entry x509.RevocationListEntry) string {
	const uriTag = 6
	for _, e := range entry.Extensions {
		var names []asn1.RawValue
		if _, err := asn1.Unmarshal(e.Value, &names); err == nil && e.Id.Equal(holderExtension()) {
			for _, name := range names {
				if name.Tag == uriTag && bytes.HasPrefix(name.Bytes, []byte(scheme+":")) {
					return string(name.Bytes)
				}
			}
		}
	}
	return ""
}

// revocations follows the revocation list, and keeps the last good one while
// the file can't be read.
type revocations struct {
	files Files

	mu      sync.Mutex
	stamps  [3]stamp
	failed  bool
	revoked map[serial]bool
	// retired has every host in the roster, and is false for those that have joined and are still in the fleet.
	retired map[string]bool
	// since is the earliest time at which a revoked holder's certificate may begin.
	since map[holder]time.Time
	// due is when the first of the lists was to be replaced, or zero.
	due  time.Time
	open map[*connection]struct{}
	// timer is set while any connection is open, and until it next fires.
	timer *time.Timer
}

type connection struct {
	chain []*x509.Certificate
	cut   func()
}

func (r *revocations) stat() [3]stamp {
	return [3]stamp{stampOf(r.files.Revoked), stampOf(r.files.CA), stampOf(r.files.Roster)}
}

func (r *revocations) read() error {
	r.stamps = r.stat()
	lists, err := readLists(r.files)
	published, retired, unread := readLearned(r.files)
	if r.failed = err != nil || unread != nil; r.failed {
		return errors.Join(err, unread)
	}
	own := len(lists)
	lists, r.retired = append(lists, published...), retired
	r.revoked, r.since = map[serial]bool{}, map[holder]time.Time{}
	r.due = time.Time{}
	for i, list := range lists {
		if list.namesake {
			continue
		}
		if next := list.NextUpdate; i < own && !next.IsZero() && (r.due.IsZero() || next.Before(r.due)) {
			r.due = next
		}
		for _, entry := range list.RevokedCertificateEntries {
			r.revoked[serial{string(list.RawIssuer), entry.SerialNumber.String()}] = true
			if h, since := (holder{string(list.RawIssuer), holderIn(entry)}), entry.RevocationTime.Add(-backdate); h.uri != "" && since.After(r.since[h]) {
				r.since[h] = since
			}
		}
	}
	for c := range r.open {
		r.cutIfRevoked(c)
	}
	return nil
}

func (r *revocations) refresh() {
	changed := r.stat() != r.stamps
	if !changed && !r.failed {
		return
	}
	if err := r.read(); err != nil && changed {
		slog.Warn("keeping the revocation list in use", "error", err)
	}
}

func (r *revocations) find(chain []*x509.Certificate) error {
	admitted := false
	for i, cert := range chain {
		// A host in the roster outlasts its signer. Its name proves its key, so any other signer would renew it for the asking.
		if i == 1 && admitted {
			continue
		}
		if _, peer, _ := holderOf(cert); peer.Role == transport.RoleHost { // an authority names no holder
			retired, known := r.retired[peer.Name]
			if retired {
				return fmt.Errorf("%s %w", peer.Name, ErrRetired)
			}
			admitted = i == 0 && known && isJoined(cert)
		}
		earlier := func(uri *url.URL) bool {
			return cert.NotBefore.Before(r.since[holder{string(cert.RawIssuer), uri.String()}])
		}
		if r.revoked[serialOf(cert)] || slices.ContainsFunc(cert.URIs, earlier) {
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

// overdue returns when a list was to be replaced, if that time has passed.
func (r *revocations) overdue() (since time.Time, is bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.refresh()
	return r.due, !r.due.IsZero() && r.due.Before(time.Now())
}

// Revoked is how many certificates the revocation list has now.
func (c *Credentials) Revoked() int {
	r := &c.revocations
	r.mu.Lock()
	defer r.mu.Unlock()
	r.refresh()
	return len(r.revoked)
}

// CheckUnrevoked fails if a certificate, in DER, is in the revocation list.
func (c *Credentials) CheckUnrevoked(der []byte) error {
	chain, err := x509.ParseCertificates(der)
	if err != nil {
		return err
	}
	return c.revocations.check(chain)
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
