package pki

import (
	"crypto/tls"
	"crypto/x509"
	"log/slog"
	"net"
	"net/url"
	"strings"
	"testing"
	"time"

	"cellmend/internal/config"
	"cellmend/internal/transport"
)

type lines chan string

func (l lines) Write(p []byte) (int, error) {
	l <- string(p)
	return len(p), nil
}

func TestAServersCertificateNearItsEndIsFound(t *testing.T) {
	check := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	check(err)
	defer listener.Close()
	addr := listener.Addr().String()
	cfg := &config.Config{Fleet: "shop", Certs: t.TempDir(), Cells: []config.Cell{{Name: "a", Agents: []config.Agent{{Name: "agent1", Addr: addr}}, Hosts: []config.Host{{Name: "host1", Addr: addr}}}}}
	_, err = Provision(cfg, false)
	check(err)
	authority, err := OpenAuthority(cfg.Certs, cfg.Fleet)
	check(err)
	check(sign(Paths(cfg.Certs, "host1"), &x509.Certificate{URIs: []*url.URL{uriOf("shop", transport.Peer{Name: "host1", Role: transport.RoleHost, Cell: "a"})}}, time.Hour, &authority.pair))
	host, err := Load(cfg.Certs, cfg.Fleet, "host1")
	check(err)
	agent, err := Load(cfg.Certs, cfg.Fleet, "agent1")
	check(err)
	go func() {
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			_, _ = tls.Server(conn, host.ServerTLS()).Handshake(), conn.Close()
		}
	}()

	expiries, log := NewExpiries(cfg, agent, new(net.Dialer)), make(lines, 1)
	go expiries.Run(t.Context(), slog.New(slog.NewTextHandler(log, nil)))
	select {
	case line := <-log:
		if !strings.Contains(line, "holder=host1") {
			t.Errorf("the log has %s", line)
		}
	case <-time.After(time.Minute):
		t.Fatal("nothing was logged")
	}
	for role, want := range map[string]time.Duration{"host": time.Hour, "agent": certificateLife, "authority": authorityLife} {
		if left := time.Until(expiries.ByRole()[role]); (want - left).Abs() > time.Minute {
			t.Errorf("%s has %v left, want %v", role, left, want)
		}
	}
}
