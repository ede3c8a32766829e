package pki

import (
	"crypto"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"log/slog"
	"math/big"
	"net"
	"net/url"
	"os"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"cellmend/internal/config"
	"cellmend/internal/transport"
)

type lines chan string

func (l lines) Write(p []byte) (int, error) {
	l <- string(p)
	return len(p), nil
}

func TestAServersCertificateIsFoundNearItsEndAndPastIt(t *testing.T) {
	for _, life := range []time.Duration{time.Hour, -time.Hour} {
		t.Run(life.String(), func(t *testing.T) { testExpiry(t, life) })
	}
}

func testExpiry(t *testing.T, life time.Duration) {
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
	check(sign(Paths(cfg.Certs, "host1"), &x509.Certificate{URIs: []*url.URL{uriOf("shop", transport.Peer{Name: "host1", Role: transport.RoleHost, Cell: "a"})}}, life, &authority.pair))
	host, err := tls.LoadX509KeyPair(Paths(cfg.Certs, "host1").Cert, Paths(cfg.Certs, "host1").Key)
	check(err)
	agent, err := Load(cfg.Certs, cfg.Fleet, "agent1")
	check(err)
	go func() {
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			_, _ = tls.Server(conn, &tls.Config{Certificates: []tls.Certificate{host}}).Handshake(), conn.Close()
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
	for role, want := range map[string]time.Duration{"host": life, "agent": certificateLife, "authority": authorityLife} {
		if left := time.Until(expiries.ByRole()[role]); (want - left).Abs() > time.Minute {
			t.Errorf("%s has %v left, want %v", role, left, want)
		}
	}
}

func TestACallersCertificateCountsWhileItIsConnectedAndForAWhileAfter(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cfg := &config.Config{Fleet: "shop", Certs: t.TempDir(), Cells: []config.Cell{{Name: "a", Agents: []config.Agent{{Name: "agent1"}}}}}
		if _, err := Provision(cfg, false); err != nil {
			t.Fatal(err)
		}
		agent, err := Load(cfg.Certs, cfg.Fleet, "agent1")
		if err != nil {
			t.Fatal(err)
		}
		soon, late := time.Now().Add(48*time.Hour), time.Now().Add(certificateLife)
		call := func(end time.Time) func() {
			uri := uriOf("shop", transport.Peer{Name: Client, Role: transport.RoleClient})
			return agent.NoteCaller(tls.ConnectionState{PeerCertificates: []*x509.Certificate{{URIs: []*url.URL{uri}, NotAfter: end}}})
		}
		wantAfter := func(wait time.Duration, end time.Time) {
			t.Helper()
			time.Sleep(wait)
			if got := NewExpiries(cfg, agent, nil).ByRole()["client"]; !got.Equal(end) {
				t.Errorf("got %v, want %v", got, end)
			}
		}
		closed := call(soon)
		call(late)
		wantAfter(2*rememberCallers, soon)
		closed()
		wantAfter(rememberCallers/2, soon)
		wantAfter(rememberCallers, late)
	})
}

func TestARenewalThatIsNotYetValidIsUsedOnceItIs(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		check := func(err error) {
			t.Helper()
			if err != nil {
				t.Fatal(err)
			}
		}
		dir, subject := t.TempDir(), Subject{Peer: transport.Peer{Name: "host1", Role: transport.RoleHost, Cell: "a"}}
		authority, err := OpenAuthority(dir, "shop")
		check(err)
		check(authority.Issue(subject))
		host, err := Load(dir, "shop", "host1")
		check(err)
		old := host.current.cert
		renewal := &x509.Certificate{URIs: old.Leaf.URIs, NotBefore: time.Now().Add(time.Minute), NotAfter: old.Leaf.NotAfter.Add(time.Hour)}
		der, err := x509.CreateCertificate(rand.Reader, renewal, authority.pair.Leaf, old.Leaf.PublicKey, authority.pair.PrivateKey)
		check(err)
		check(os.WriteFile(host.files.Cert, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: der}), 0o644))
		if !host.Expires().Equal(old.Leaf.NotAfter) {
			t.Error("it is used before it is valid")
		}
		time.Sleep(2 * time.Minute)
		if !host.Expires().Equal(renewal.NotAfter) {
			t.Error("it is not used once it is valid")
		}
	})
}

func TestARevocationListCountsOnlyOnceItIsOverdue(t *testing.T) {
	cfg := &config.Config{Fleet: "shop", Certs: t.TempDir()}
	_, err := Provision(cfg, false)
	authority, unopened := OpenAuthority(cfg.Certs, cfg.Fleet)
	if err != nil || unopened != nil {
		t.Fatal(err, unopened)
	}
	for _, left := range []time.Duration{time.Hour, -time.Hour} {
		list := &x509.RevocationList{Number: big.NewInt(1), ThisUpdate: time.Now().Add(-backdate), NextUpdate: time.Now().Add(left)}
		key, _ := authority.pair.PrivateKey.(crypto.Signer)
		der, err := x509.CreateRevocationList(rand.Reader, list, authority.pair.Leaf, key)
		if err == nil {
			err = os.WriteFile(Paths(cfg.Certs, Viewer).Revoked, pem.EncodeToMemory(&pem.Block{Type: crlBlock, Bytes: der}), 0o644)
		}
		creds, unloaded := Load(cfg.Certs, cfg.Fleet, Viewer)
		if err != nil || unloaded != nil {
			t.Fatal(err, unloaded)
		}
		if _, counts := NewExpiries(cfg, creds, nil).ByRole()[roleList]; counts != (left < 0) {
			t.Errorf("with %v left, it counts: %v", left, counts)
		}
	}
}
