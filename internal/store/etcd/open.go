package etcd

import (
	"cmp"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"net/url"
	"os"

	"cellmend/internal/config"
	"cellmend/internal/pki"
	"cellmend/internal/sched"
	"cellmend/internal/store"
	"cellmend/internal/timing"
	"cellmend/internal/transport"
	"cellmend/internal/transport/mtls"
)

// Open returns a Client for a cell's store, or for the global store if cell is
// "". If ownAddr is a 127.x address, connections come from it.
func Open(turns *sched.Real, cfg *config.Config, cell string, creds *pki.Credentials, ownAddr string) (*Client, error) {
	where := cfg.Global
	if cell != "" {
		c, err := cfg.Cell(cell)
		if err != nil {
			return nil, err
		}
		where = c.Store
	}
	o := Options{TLS: creds.ClientTLS(transport.RoleStore), Dialer: mtls.NewTCP(ownAddr), Timing: timing.Default()}
	if creds.Peer().Role == transport.RoleHost {
		// Hosts are many, and no repair waits for them to reconnect.
		o.Redial = o.Timing.Store().Probe()
	}
	for _, m := range where.Members {
		o.Addrs, o.Fleet = append(o.Addrs, m.Addr), creds
	}
	if where.External != nil {
		if err := o.reach(where.External, pki.Paths(cfg.Certs, creds.Peer().Name).CA); err != nil {
			return nil, err
		}
	}
	return Dial(turns, o), nil
}

// reach aims the options at a cluster that cellmend does not run. Its members
// have no role, so they are checked by address.
func (o *Options) reach(external *config.ExternalStore, fleetCA string) error {
	var scheme string
	for _, endpoint := range external.Endpoints {
		u, err := url.Parse(endpoint)
		if err != nil {
			return err
		}
		if scheme = cmp.Or(scheme, u.Scheme); u.Scheme != scheme || u.Port() == "" {
			return fmt.Errorf("the endpoint %s needs a port, and the same scheme as the store's others", u.Redacted())
		}
		o.Addrs = append(o.Addrs, u.Host)
	}
	if scheme == "http" {
		o.TLS = nil
		return nil
	}
	fleet, err := readPool(fleetCA)
	if err != nil {
		return err
	}
	o.TLS = &tls.Config{MinVersion: tls.VersionTLS12, GetClientCertificate: func(*tls.CertificateRequestInfo) (*tls.Certificate, error) {
		cert, err := tls.LoadX509KeyPair(external.CertFile, external.KeyFile)
		return &cert, err
	}}
	if o.TLS.RootCAs, err = readPool(cmp.Or(external.CAFile, fleetCA)); err != nil {
		return err
	}
	if external.CertFile != "" {
		cert, err := o.TLS.GetClientCertificate(nil)
		if err != nil || !issuedBy(fleet, cert) {
			return err
		}
	}
	return fmt.Errorf("the external store at %s needs a cert-file and key-file from an authority of its own: "+
		"an etcd that trusts the fleet's lets any of the fleet's certificates write, a viewer's too", o.Addrs[0])
}

func readPool(path string) (*x509.CertPool, error) {
	authorities, err := os.ReadFile(path)
	pool := x509.NewCertPool()
	if err == nil && !pool.AppendCertsFromPEM(authorities) {
		err = fmt.Errorf("%s holds no PEM certificate", path)
	}
	return pool, err
}

func issuedBy(roots *x509.CertPool, cert *tls.Certificate) bool {
	options := x509.VerifyOptions{Roots: roots, Intermediates: x509.NewCertPool(), KeyUsages: []x509.ExtKeyUsage{x509.ExtKeyUsageAny}}
	for _, raw := range cert.Certificate[1:] {
		if issuer, err := x509.ParseCertificate(raw); err == nil {
			options.Intermediates.AddCert(issuer)
		}
	}
	_, err := cert.Leaf.Verify(options)
	return err == nil
}

// Stores is a Client for each of a fleet's stores.
type Stores struct {
	Global store.KV
	Cells  map[string]store.KV
	// Clients has them all by cell, and the global store's under "".
	Clients map[string]*Client
}

// OpenAll calls Open for every store.
func OpenAll(turns *sched.Real, cfg *config.Config, creds *pki.Credentials, ownAddr string) (*Stores, error) {
	all := &Stores{Cells: map[string]store.KV{}, Clients: map[string]*Client{}}
	for _, cell := range append([]config.Cell{{}}, cfg.Cells...) {
		c, err := Open(turns, cfg, cell.Name, creds, ownAddr)
		if err != nil {
			all.Close()
			return nil, err
		}
		if all.Clients[cell.Name] = c; cell.Name == "" {
			all.Global = c
		} else {
			all.Cells[cell.Name] = c
		}
	}
	return all, nil
}

// Close closes every Client.
func (s *Stores) Close() {
	for _, c := range s.Clients {
		c.Close()
	}
}
