package pki

import (
	"bytes"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	renameio "github.com/google/renameio/v2/maybe"

	"cellmend/internal/config"
	"cellmend/internal/transport"
)

// roleSigner may sign the certificates of its cell's new hosts, and may call nothing.
const roleSigner transport.Role = "signer"

// joinedLife is how long a joined host's certificate lasts, unless its signer's ends sooner.
const joinedLife = 365 * 24 * time.Hour

// SignerFile is a second certificate for an agent's key, with which it signs for the hosts that join its cell.
func SignerFile(dir, agent string) string { return filepath.Join(dir, agent+".signer") }

// provideSigners gives a signer to each agent of a cell that takes joins, unless it has one for its present key and the cell's present
// networks. It takes away those of other cells. Without the authority's key it does nothing.
func provideSigners(c *config.Config) error {
	if _, err := os.Stat(Paths(c.Certs, authorityName).Key); err != nil {
		return nil //nolint:nilerr // such a fleet's hosts come from its file
	}
	for _, cell := range c.Cells {
		for _, agent := range cell.Agents {
			if err := provideSigner(c, cell, agent.Name); err != nil {
				return err
			}
		}
	}
	return nil
}

func provideSigner(c *config.Config, cell config.Cell, agent string) error {
	path := SignerFile(c.Certs, agent)
	_, missing := os.Stat(path)
	if missing != nil && len(cell.JoinsFrom) == 0 {
		return nil
	}
	creds, err := Load(c.Certs, c.Fleet, agent)
	if err != nil {
		return err
	}
	template := signerTemplate(c, cell, agent)
	if signer, err := creds.signer(); err == nil && scopeOf(signer.Leaf) == scopeOf(template) {
		return nil
	}
	a, err := OpenAuthority(c.Certs, c.Fleet)
	if err == nil && missing == nil {
		err = a.keepEarlier(agent)
	}
	switch {
	case err != nil:
		return err
	case len(cell.JoinsFrom) == 0:
		return os.Remove(path)
	}
	return a.issueSigner(path, template, creds.current.cert.Leaf)
}

// signerTemplate has the name constraints that keep a signer to its cell's networks and domains.
func signerTemplate(c *config.Config, cell config.Cell, agent string) *x509.Certificate {
	template := leafTemplate(c.Fleet, Subject{Peer: transport.Peer{Name: agent, Role: roleSigner, Cell: cell.Name}})
	template.Subject.CommonName, template.DNSNames = agent+" for joining hosts", nil
	networks, domains := cell.JoinScope()
	template.PermittedURIDomains, template.PermittedIPRanges = []string{joinedDomain + c.Fleet}, networks
	// An empty list would permit everything. With no DNS name allowed at all, OpenSSL also checks the common name, which libpq falls back on.
	if template.PermittedDNSDomains = domains; len(domains) == 0 {
		template.PermittedDNSDomains, template.ExcludedDNSDomains = []string{"invalid"}, []string{"invalid"}
	}
	if len(networks) == 0 {
		for _, size := range []int{net.IPv4len, net.IPv6len} {
			template.ExcludedIPRanges = append(template.ExcludedIPRanges, &net.IPNet{IP: make(net.IP, size), Mask: make(net.IPMask, size)})
		}
	}
	for _, g := range c.Gateways {
		template.ExcludedDNSDomains = append(template.ExcludedDNSDomains, g.ShardDomains()...)
	}
	return template
}

func scopeOf(signer *x509.Certificate) string {
	return fmt.Sprint(signer.PermittedIPRanges, signer.PermittedDNSDomains, signer.ExcludedDNSDomains)
}

// permits reports whether a signer may name a machine.
func permits(signer *x509.Certificate, machine string) bool {
	if ip := net.ParseIP(machine); ip != nil {
		return slices.ContainsFunc(signer.PermittedIPRanges, func(network *net.IPNet) bool { return network.Contains(ip) })
	}
	within := func(domain string) bool { return strings.HasSuffix(strings.ToLower("."+machine), "."+domain) }
	return slices.ContainsFunc(signer.PermittedDNSDomains, within) && !slices.ContainsFunc(signer.ExcludedDNSDomains, within)
}

// ErrOutOfScope means that an address is in none of the networks and domains from which a cell takes joins.
var ErrOutOfScope = errors.New("is outside the cell's joins-from")

// checkScope refuses a certificate that names a machine which its signer may not.
func checkScope(cert, signer *x509.Certificate) error {
	machines := slices.Clone(cert.DNSNames)
	for _, ip := range cert.IPAddresses {
		machines = append(machines, ip.String())
	}
	for _, machine := range machines {
		if !permits(signer, machine) {
			return fmt.Errorf("%.80s %w", machine, ErrOutOfScope)
		}
	}
	return nil
}

func (a *Authority) issueSigner(path string, template, own *x509.Certificate) error {
	template.NotBefore, template.NotAfter, template.BasicConstraintsValid = time.Now().Add(-backdate), own.NotAfter, true
	// Stock clients of a database follow only a chain of authorities. An operator's own authority may be trusted far beyond the fleet,
	// so it is never given one below it.
	if a.pair.Leaf.Subject.CommonName == ownAuthority {
		if err := a.allowSigners(); err != nil {
			return err
		}
		template.IsCA, template.MaxPathLenZero, template.KeyUsage = true, true, x509.KeyUsageCertSign
	}
	der, err := x509.CreateCertificate(rand.Reader, template, a.pair.Leaf, own.PublicKey, a.pair.PrivateKey)
	if err != nil {
		return err
	}
	return renameio.WriteFile(path, EncodeChain(der), 0o644)
}

// allowSigners signs the authority again, with the same key and name, so that it permits one level below it.
// The parts accept either copy. Only stock clients that check a joined host's certificate need the new one.
func (a *Authority) allowSigners() error {
	old, path := a.pair.Leaf, Paths(a.dir, authorityName).CA
	if !old.MaxPathLenZero {
		return nil
	}
	template := *old
	template.SerialNumber, template.MaxPathLen, template.MaxPathLenZero = nil, 1, false
	der, err := x509.CreateCertificate(rand.Reader, &template, &template, old.PublicKey, a.pair.PrivateKey)
	if err != nil {
		return err
	}
	return renameio.WriteFile(path, EncodeChain(slices.Concat([][]byte{der}, a.pair.Certificate[1:])...), 0o644)
}

// EncodeChain writes certificates in PEM.
func EncodeChain(chain ...[]byte) []byte {
	var all []byte
	for _, der := range chain {
		all = append(all, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: der})...)
	}
	return all
}

// SignerRevoked reports whether the holder is a joined host whose signer has been revoked.
func (c *Credentials) SignerRevoked() bool {
	own := c.fresh().cert
	return isJoined(own.Leaf) && c.CheckUnrevoked(own.Certificate[1]) != nil
}

// signer returns the holder's signer, if that is good now.
func (c *Credentials) signer() (tls.Certificate, error) {
	own, path := c.fresh(), SignerFile(filepath.Dir(c.files.Cert), c.peer.Name)
	chain, err := readCertificates(path)
	if errors.Is(err, fs.ErrNotExist) {
		err = fmt.Errorf("%s has no signer", c.peer.Name)
	}
	if err == nil {
		_, err = c.verify(own.roots, chain, x509.ExtKeyUsageClientAuth)
	}
	if err == nil && !bytes.Equal(chain[0].RawSubjectPublicKeyInfo, own.cert.Leaf.RawSubjectPublicKeyInfo) {
		err = fmt.Errorf("%s is for an earlier key", path)
	}
	if err != nil {
		return tls.Certificate{}, fmt.Errorf("%w: run `cellmend init --bundles`, and copy that agent's bundle", err)
	}
	signer := tls.Certificate{Leaf: chain[0], PrivateKey: own.cert.PrivateKey}
	for _, cert := range chain {
		signer.Certificate = append(signer.Certificate, cert.Raw)
	}
	return signer, nil
}

// joinedTemplate names a host and its machine, and nothing else.
func joinedTemplate(fleet string, host transport.Peer, addr string) *x509.Certificate {
	template := leafTemplate(fleet, Subject{Peer: host})
	template.URIs[0].Host, template.BasicConstraintsValid, template.DNSNames = joinedDomain+fleet, true, nil
	machine, _, _ := net.SplitHostPort(addr) // no signer permits the empty name of a malformed one
	if ip := net.ParseIP(machine); ip != nil {
		template.IPAddresses = []net.IP{ip}
	} else {
		template.DNSNames = []string{machine}
	}
	return template
}

// SignHost returns, in PEM, the chain of a host that joins this agent's cell or renews its certificate.
func (c *Credentials) SignHost(name, addr string, request *x509.CertificateRequest) ([]byte, error) {
	signer, err := c.signer()
	if err != nil {
		return nil, err
	}
	template := joinedTemplate(c.fleet, transport.Peer{Name: name, Role: transport.RoleHost, Cell: c.peer.Cell}, addr)
	if err := checkScope(template, signer.Leaf); err != nil {
		return nil, err
	}
	template.NotBefore = time.Now().Add(-backdate)
	template.NotAfter = slices.MinFunc([]time.Time{time.Now().Add(joinedLife), signer.Leaf.NotAfter}, time.Time.Compare)
	der, err := x509.CreateCertificate(rand.Reader, template, signer.Leaf, request.PublicKey, signer.PrivateKey)
	return EncodeChain(slices.Concat([][]byte{der}, signer.Certificate)...), err
}

// AgentTLS returns the configuration for dialing an agent of a fleet with no certificate of one's own. If dir is given, its lists are obeyed.
func AgentTLS(fleet string, authorities []byte, dir, name string) (*tls.Config, error) {
	c, roots := &Credentials{fleet: fleet}, x509.NewCertPool()
	if !roots.AppendCertsFromPEM(authorities) {
		return nil, errors.New("there is no authority to trust")
	}
	if dir != "" {
		c.revocations.files = Paths(dir, name)
	}
	return &tls.Config{
		MinVersion: tls.VersionTLS13,
		// VerifyConnection does the checking, by role, since an agent may be reached through any address.
		InsecureSkipVerify: true,
		VerifyConnection: func(state tls.ConnectionState) error {
			peer, err := c.verify(roots, state.PeerCertificates, x509.ExtKeyUsageServerAuth)
			if err == nil && peer.Role != transport.RoleAgent {
				err = fmt.Errorf("%s has the role %q", peer.Name, peer.Role)
			}
			if err != nil {
				return fmt.Errorf("%w: %w", ErrNotAnAgent, err)
			}
			return nil
		},
	}, nil
}

// ErrNotAnAgent means that a server could not show that it is one of the fleet's agents.
var ErrNotAnAgent = errors.New("the server is not an agent of this fleet")

// AuthorityCertificates returns the authorities in a directory, in DER.
func AuthorityCertificates(dir string) (all [][]byte, err error) {
	certs, err := readCertificates(Paths(dir, authorityName).CA)
	for _, cert := range certs {
		all = append(all, cert.Raw)
	}
	return all, err
}

// CheckSigner refuses a signed message whose signer's certificate has since run out or been revoked, which Open does not.
func (c *Credentials) CheckSigner(chain [][]byte) error {
	certs, err := x509.ParseCertificates(slices.Concat(chain...))
	if err == nil {
		_, err = c.verify(c.fresh().roots, certs, x509.ExtKeyUsageClientAuth)
	}
	return err
}
