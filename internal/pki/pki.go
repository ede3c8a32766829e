// Package pki makes, loads and checks a fleet's certificates.
//
// A certificate says who holds it in one URI: cellmend://FLEET/ROLE/NAME, or
// cellmend://FLEET/ROLE/NAME/CELL. Any authority may sign it. A peer is trusted
// if its chain ends in ca.crt, ca.crl lists none of it, and its URI names this fleet.
package pki

import (
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"net/url"
	"os"
	"path"
	"path/filepath"
	"strings"

	"cellmend/internal/transport"
)

// The names of the certificates that belong to no server.
const (
	Operator = transport.SharedOperator
	Viewer   = "viewer"
	Client   = "client"
)

// RoleGateway may tell a PostgreSQL replica which client a session is for, and nothing else.
const RoleGateway transport.Role = "gateway"

const (
	scheme        = "cellmend"
	authorityName = "ca"
)

// Files are the paths of one holder's credentials.
type Files struct {
	CA, Revoked, Cert, Key string
	// Roster has what the holder has learned from agents.
	Roster string
}

// Paths returns where a holder's files are in a directory of certificates.
func Paths(dir, name string) Files {
	base := filepath.Join(dir, name)
	return Files{
		CA: filepath.Join(dir, authorityName+".crt"), Revoked: filepath.Join(dir, authorityName+".crl"), Cert: base + ".crt", Key: base + ".key",
		Roster: filepath.Join(LearnedDir(dir, name), "roster"),
	}
}

// RoleName is a DNS name in every certificate of a role, or of a role in one
// cell. etcd can admit clients by such a name, but not by a URI.
func RoleName(fleet string, role transport.Role, cell string) string {
	return strings.TrimPrefix(fmt.Sprintf("%s.%s.%s.cellmend.invalid", cell, role, fleet), ".")
}

func uriOf(fleet string, peer transport.Peer) *url.URL {
	return &url.URL{Scheme: scheme, Host: fleet, Path: path.Join("/", string(peer.Role), peer.Name, peer.Cell)}
}

// holderURI returns the URI that names a certificate's holder, or nil.
func holderURI(cert *x509.Certificate) *url.URL {
	for _, uri := range cert.URIs {
		if slashes := strings.Count(strings.TrimPrefix(uri.Path, "/"), "/"); uri.Scheme == scheme && (slashes == 1 || slashes == 2) {
			return uri
		}
	}
	return nil
}

// holderOf reads a certificate's claim, and does not verify it.
func holderOf(cert *x509.Certificate) (fleet string, peer transport.Peer, err error) {
	if uri := holderURI(cert); uri != nil {
		parts := append(strings.Split(strings.TrimPrefix(uri.Path, "/"), "/"), "")
		return strings.TrimPrefix(uri.Host, joinedDomain), transport.Peer{Role: transport.Role(parts[0]), Name: parts[1], Cell: parts[2]}, nil
	}
	return "", peer, fmt.Errorf("the certificate of %q has no URI of the form cellmend://FLEET/ROLE/NAME/CELL", cert.Subject.CommonName)
}

// PeerOf returns who is at the other end of a connection that was made with
// ClientTLS or ServerTLS.
func PeerOf(state tls.ConnectionState) (transport.Peer, error) {
	if len(state.PeerCertificates) == 0 {
		return transport.Peer{}, errors.New("the peer showed no certificate")
	}
	_, peer, err := holderOf(state.PeerCertificates[0])
	return peer, err
}

// CheckHolder refuses a connection whose other end has shown a certificate in another name.
func CheckHolder(state tls.ConnectionState, name string) error {
	peer, err := PeerOf(state)
	if err == nil && peer.Name != name {
		err = fmt.Errorf("the certificate there is that of %s, not of %s", peer.Name, name)
	}
	return err
}

// Holders names those that have a fleet's certificate in a directory.
func Holders(dir string) (names []string) {
	files, _ := os.ReadDir(dir) // one that can't be read shows none
	for _, file := range files {
		name, isCert := strings.CutSuffix(file.Name(), ".crt")
		if isCert && fleetOf(dir, name) != "" {
			names = append(names, name)
		}
	}
	return names
}

// fleetOf returns the fleet that a holder's certificate names, or nothing if it has none that can be read.
func fleetOf(dir, name string) string {
	data, _ := os.ReadFile(Paths(dir, name).Cert)
	if block, _ := pem.Decode(data); block != nil {
		if cert, err := x509.ParseCertificate(block.Bytes); err == nil {
			if fleet, _, err := holderOf(cert); err == nil {
				return fleet
			}
		}
	}
	return ""
}
