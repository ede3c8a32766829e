package lab

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"time"

	"cellmend/internal/pki"
)

func (s *supervisor) gatewayCommand(p *part) []string {
	if s.layout.Topology.Engine == Postgres {
		return []string{s.program("cellmend-postgres"), "gateway", "--config", s.configPath(), "--name", p.Name, "--listen", listenAddr(p.Addr)}
	}
	command := []string{s.program("simdb"), "gateway", "--config", s.configPath(), "--cell", p.Cell, "--listen", listenAddr(p.Addr)}
	if own, err := netip.ParseAddrPort(p.Addr); err != nil || !own.Addr().IsLoopback() {
		// Clients on other machines need TLS, and trust a host's certificate.
		files := pki.Paths(s.config.Certs, p.Cell+"-host1")
		command = append(command, "--tls-cert", files.Cert, "--tls-key", files.Key)
	}
	return command
}

func (s *supervisor) startGateways(ctx context.Context) error {
	return each(s.roster.local(Gateway), func(p *part) error {
		if err := s.launch(p); err != nil {
			return err
		}
		var gone error
		err := Retry(ctx, patience, 10*time.Millisecond, func() error {
			if s.pid(p) == 0 {
				gone = ended(p)
				return nil
			}
			return s.reachGateway(ctx, p)
		})
		return errors.Join(gone, err)
	})
}

func (s *supervisor) reachGateway(ctx context.Context, p *part) error {
	if s.layout.Topology.Engine == Simdb {
		_, err := s.probe.Do(ctx, p.Process, "PING")
		return err
	}
	// PostgreSQL's gateway holds a session until it knows the route, so it is ready once it listens.
	conn, err := new(net.Dialer).DialContext(ctx, "tcp", p.Addr)
	if err != nil {
		return err
	}
	return conn.Close()
}
