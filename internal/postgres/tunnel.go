package postgres

import (
	"cmp"
	"crypto/tls"

	"cellmend/internal/pki"
	"cellmend/internal/postgres/pgwire"
	"cellmend/internal/postgres/port"
	"cellmend/internal/transport"
)

// portTLS shows any client the host's certificate, and asks a peer for its own. It asks others too if the rules may want one.
func portTLS(creds *pki.Credentials, asksClients func() bool) *tls.Config {
	config, asking := creds.PublicTLS(), pgwire.AskingForCertificates(creds.PublicTLS())
	config.GetConfigForClient = func(hello *tls.ClientHelloInfo) (mutual *tls.Config, _ error) {
		if hello.ServerName == pki.PeerName {
			mutual = creds.ServerTLS()
		} else if asksClients() {
			mutual = asking
		}
		return mutual, nil
	}
	return config
}

// isPeer reports whether a client has shown the certificate of one of the fleet's hosts.
func isPeer(client port.Client) bool {
	if client.TLS == nil {
		return false
	}
	peer, err := pki.PeerOf(*client.TLS)
	return err == nil && peer.Role == transport.RoleHost
}

// admitHost refuses the other end of a rebuild's connection, unless the shard is placed on that host.
func (e *Engine) admitHost(state tls.ConnectionState) error {
	peer, err := pki.PeerOf(state)
	if err != nil {
		return err
	}
	stopped := e.opts.Sched.Enter(func() { err = e.gate.AdmitHost(peer.Name) })
	return cmp.Or(stopped, err)
}
