package main

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgproto3"

	"cellmend/api"
	"cellmend/internal/clientcert/certtest"
	"cellmend/internal/lab"
	"cellmend/internal/pki"
	"cellmend/internal/postgres/handshake"
	"cellmend/internal/postgres/pgwire"
	"cellmend/internal/shard"
)

// certified is a fleet whose rules ask the roles bycert, anyone and named for certificates, each in its own way.
type certified struct {
	door
	root certtest.Pair
}

const certifiedRules = `access: ["hostssl all bycert all cert", "hostssl all anyone all scram-sha-256 clientcert=verify-ca",
  "hostssl all named all scram-sha-256 clientcert=verify-full", "hostssl all all all scram-sha-256"]`

func (c certified) section(t *testing.T, revoked ...certtest.Pair) string {
	return fmt.Sprintf("%s, client-certificates: {authority: %q, revoked: %q}", certifiedRules,
		certtest.File(t, "CERTIFICATE", c.root.Raw), certtest.File(t, "X509 CRL", c.root.Revoking(revoked...)))
}

func showing(t *testing.T, pair certtest.Pair) string {
	cert, key := pair.Files(t)
	return " sslcert=" + cert + " sslkey=" + key
}

// expectEverywhere tries a login with libpq and with pgx, at the gateway and at a replica's port, on the primary and on a standby.
func (c certified) expectEverywhere(t *testing.T, login, refusal string) {
	t.Helper()
	record := c.record(t, "s0001")
	ways := []string{"", "dbname=s0001_standby"}
	for _, m := range []*api.Member{shard.Primary(record), shard.Eligible(record)[0]} {
		host, port, _ := net.SplitHostPort(m.GetDbAddr())
		ways = append(ways, "dbname=postgres host="+host+" port="+port)
	}
	for _, way := range ways {
		more := []string{"sslmode=verify-full", login, way}
		said, failed := c.program(t, "psql", "-Xwc", "select", c.conninfo("s0001", more...)).CombinedOutput()
		conn, err := c.dial(t.Context(), "127.0.0.1", "s0001", more...)
		if err == nil {
			err = errors.Join(conn.Ping(t.Context()), conn.Close(t.Context()))
		}
		right := failed == nil && err == nil
		if refusal != "" {
			right = strings.Contains(string(said), refusal) && strings.Contains(fmt.Sprint(err), refusal)
		}
		if !right {
			t.Errorf("%s, by %q: libpq says %q and pgx %v, want the refusal %q", login, way, said, err, refusal)
		}
	}
}

// TestClientCertificates follows the manual on real processes.
func TestClientCertificates(t *testing.T) {
	t.Parallel()
	c := certified{door{fleet: startFleet(t)}, certtest.Root("clients")}
	said, _ := c.apply(t, 2, c.section(t), "--config", c.configPath)
	expectWords(t, said, "gateway1 asks no client for a certificate")
	said, _ = c.apply(t, 2, certifiedRules)
	expectWords(t, said, "an authority under client-certificates")

	c.config.Gateways[0].ClientCertificates = true
	must(t, c.config.Save(c.configPath))
	c.door = c.startGateway(t)
	c.psql(t, "s0001", "create role bycert login; create role anyone login password 'right'; create role named login password 'right'")
	_ = t.Run("logins", c.testLogins) && t.Run("a gateway's word", c.testGatewaysWord) && t.Run("moves", c.testMoves)
}

func (c certified) testLogins(t *testing.T) {
	revoked := c.root.Issue("bycert")
	c.mustApply(t, 2, c.section(t, revoked))
	own, named := showing(t, c.root.Issue("bycert")), showing(t, c.root.Issue("named"))
	// A standby applies its primary's earlier rules too, until the log has brought the new ones.
	for _, m := range c.record(t, "s0001").GetCohort() {
		host, port, _ := net.SplitHostPort(m.GetDbAddr())
		login := c.conninfo("postgres", "host="+host, "port="+port, "user=bycert"+own)
		eventually(t, func() error { return c.program(t, "psql", "-Xwc", "select", login).Run() })
	}
	expired := c.root.Issue("bycert", func(c *x509.Certificate) { c.NotAfter = time.Now().Add(-time.Minute) })
	host := pki.Paths(c.config.Certs, shard.Primary(c.record(t, "s0001")).GetHost())
	for _, try := range [][2]string{
		{"user=bycert" + own, ""},
		{"user=bycert", "showed none"},
		{"user=bycert" + named, `it is that of "named"`},
		{"user=bycert" + showing(t, expired), "has expired"},
		{"user=bycert" + showing(t, revoked), "has been revoked"},
		{"user=bycert" + showing(t, certtest.Root("clients").Issue("bycert")), "unknown authority"},
		{"user=anyone password=right" + own, ""},
		{"user=anyone password=right", "showed none"},
		{"user=anyone password=right sslcert=" + host.Cert + " sslkey=" + host.Key, "a fleet's own certificate"},
		{"user=named password=right" + named, ""},
		{"user=named password=right" + own, `it is that of "bycert"`},
		{"user=named password=wrong" + named, "password authentication failed"},
		{"user=postgres", ""},
		{"user=postgres password=wrong" + showing(t, c.root.Issue("postgres")), "password authentication failed"},
	} {
		c.expectEverywhere(t, try[0], try[1])
	}
	// The gateway must read its own handshake under each cipher, which only OpenSSL's client can be made to choose.
	for _, suite := range []string{"TLS_AES_128_GCM_SHA256", "TLS_AES_256_GCM_SHA384", "TLS_CHACHA20_POLY1305_SHA256"} {
		settings := filepath.Join(t.TempDir(), "openssl.cnf")
		must(t, os.WriteFile(settings, []byte("openssl_conf=a\n[a]\nssl_conf=b\n[b]\nsystem_default=c\n[c]\nCiphersuites="+suite), 0o600))
		psql := c.program(t, "psql", "-Xwc", "select", c.conninfo("s0001", "sslmode=require user=bycert"+own))
		psql.Env = append(psql.Env, "OPENSSL_CONF="+settings)
		output(t, psql)
	}
}

// recordedBy returns a client's handshake with some server.
func recordedBy(t *testing.T, server *tls.Config, client certtest.Pair) []byte {
	near, far := net.Pipe()
	defer near.Close()
	defer far.Close()
	go func() {
		_ = tls.Client(near, &tls.Config{Certificates: client.TLS(), InsecureSkipVerify: true}).Handshake()
	}()
	var recorder handshake.Recorder
	conn := recorder.Server(far, pgwire.AskingForCertificates(server))
	must(t, conn.Handshake())
	return recorder.Finish(conn.ConnectionState())
}

// testGatewaysWord introduces a client to the primary with each kind of evidence.
func (c certified) testGatewaysWord(t *testing.T) {
	creds, err := pki.Load(c.config.Certs, c.config.Fleet, "gateway1")
	must(t, err)
	genuine, err := creds.PublicTLS().GetCertificate(nil)
	must(t, err)
	lookalike := certtest.Pair{}.Issue("gateway1", func(c *x509.Certificate) { c.URIs = genuine.Leaf.URIs })
	asGateway := &tls.Config{Certificates: []tls.Certificate{*genuine}, ServerName: pki.PeerName, InsecureSkipVerify: true}
	asLookalike := &tls.Config{Certificates: lookalike.TLS(), InsecureSkipVerify: true}
	client, primary := c.root.Issue("bycert"), shard.Primary(c.record(t, "s0001"))
	for i, try := range []struct {
		as        *tls.Config
		handshake []byte
		want      string
	}{
		{asGateway, recordedBy(t, creds.PublicTLS(), client), "AuthenticationOk"},
		{asGateway, nil, "the method cert needs"},
		{asGateway, recordedBy(t, creds.PublicTLS(), c.root.Issue("bycert")), "the method cert needs"},
		{asGateway, recordedBy(t, asLookalike, client), "the method cert needs"},
		{asLookalike, recordedBy(t, creds.PublicTLS(), client), "only a gateway of this fleet"},
	} {
		socket, err := net.Dial("tcp", primary.GetDbAddr())
		must(t, err)
		packets, _ := new(pgproto3.SSLRequest).Encode(nil)
		_, unsent := socket.Write(packets)
		_, err = socket.Read(packets[:1])
		must(t, errors.Join(unsent, err))
		packets, _ = pgwire.Introduce(&api.Introduction{
			Target: shard.Identity(c.config.Fleet, "s0001", primary), Client: "127.0.0.1:1", Tls: true,
			Certificates: [][]byte{client.Raw}, Handshake: try.handshake,
		})
		login := map[string]string{"user": "bycert", "database": "postgres"}
		packets, _ = (&pgproto3.StartupMessage{ProtocolVersion: pgproto3.ProtocolVersion30, Parameters: login}).Encode(packets)
		conn := tls.Client(socket, try.as)
		_, unsent = conn.Write(packets)
		answer, err := pgproto3.NewFrontend(conn, conn).Receive()
		must(t, errors.Join(unsent, err, socket.Close()))
		expectWords(t, fmt.Sprintf("case %d: %T %[2]v", i, answer), try.want)
	}
}

func (c certified) testMoves(t *testing.T) {
	doomed := c.root.Issue("bycert")
	stays := execute(t, c.connect(t, "s0001", "user=bycert"+showing(t, c.root.Issue("bycert"))), "set work_mem = '9MB'")
	withPassword := c.connect(t, "s0001", "user=named password=right"+showing(t, c.root.Issue("named")))
	ends := c.connect(t, "s0001", "user=bycert"+showing(t, doomed))
	if said := c.mustApply(t, 2, c.section(t, doomed)); strings.Contains(said, "trying") || !strings.Contains(said, "client authority") {
		t.Errorf("for a new revocation list, apply said %s", said)
	}
	c.switchOver(t)
	expectValue(t, stays, "select user || current_setting('work_mem')", "bycert9MB")
	expectValue(t, withPassword, "select user::text", "named")
	expectFarewell(t, ends, "has been revoked")

	t.Run("failover", func(t *testing.T) { c.inject(t, lab.Kill, "s0001/primary") })
	c.awaitServers(t, "s0001")
	c.expectEverywhere(t, "user=bycert"+showing(t, doomed), "has been revoked")
	own := "user=bycert" + showing(t, c.root.Issue("bycert"))
	c.expectEverywhere(t, own, "")

	c.mustApply(t, 2, `access: ["hostssl all all all scram-sha-256"]`)
	c.awaitServers(t, "s0001")
	c.expectEverywhere(t, own, "password authentication failed")
}
