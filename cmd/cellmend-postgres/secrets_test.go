package main

import (
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5/pgproto3"

	"cellmend/api"
	"cellmend/internal/config"
	"cellmend/internal/lab"
	"cellmend/internal/pki"
	"cellmend/internal/pki/pkitest"
	"cellmend/internal/transport"
)

func TestTheShardsOfOneHostShareNeitherSaltNorFiles(t *testing.T) {
	t.Parallel()
	d := startFleetAs(t, func(topology lab.Topology) {
		topology.Cells[0].Hosts, topology.Groups[0].PreferCells = 1, []config.Word{"a"}
	}).startGateway(t)
	const query = "select rolpassword from pg_authid where rolname = 'postgres'"
	if first := d.psql(t, "s0001", query); first == d.psql(t, "s0002", query) {
		t.Errorf("both superusers have the verifier %s", first)
	}

	if err := exec.CommandContext(t.Context(), "unshare", "-rm", "true").Run(); err != nil {
		t.Skip("this machine allows no namespaces: ", err)
	}
	working := "/proc/" + d.psql(t, "s0002", "select split_part(pg_read_file('postmaster.pid'), chr(10), 1)") + "/cwd"
	other, err := os.Readlink(working)
	must(t, err)
	_, below, _ := strings.Cut(other, "/replicas/")
	conn := d.connect(t, "s0001")
	if owned := filepath.Join(openDir(t), "owned"); errors.Join(os.WriteFile(owned, nil, 0o644), os.Chown(owned, 4321, 4321)) == nil {
		execute(t, conn, "copy (select where false) to program 'test $(stat -c %u:%g "+owned+") = 4321:4321'")
	}
	for _, path := range []string{
		"PG_VERSION", other + "/PG_VERSION", working + "/PG_VERSION", "../../../../../" + below + "/PG_VERSION",
		"/proc/self/fd/3/../../../" + below + "/PG_VERSION", pki.Paths(d.config.Certs, "a-host1").Key, d.config.PasswordFile,
	} {
		if _, err := conn.Exec(t.Context(), "copy (select where false) to program 'grep -q . "+path+"'"); (err == nil) != (path == "PG_VERSION") {
			t.Errorf("a program that reads %s gives %v", path, err)
		}
	}
}

func TestExecDoesNotGiveThePasswordToAHostThatAsksForIt(t *testing.T) {
	fleet := pkitest.New(t, "fleet")
	authority, err := pki.OpenAuthority(fleet.Dir, "fleet")
	must(t, err)
	must(t, authority.Issue(pki.Subject{Peer: transport.Peer{Name: "host", Role: transport.RoleHost, Cell: "a"}, Addrs: []string{"127.0.0.1:1"}}))
	creds, err := pki.Load(fleet.Dir, "fleet", "host")
	must(t, err)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	defer listener.Close()
	go func() {
		if conn, err := listener.Accept(); err == nil {
			defer conn.Close()
			_, _ = pgproto3.NewBackend(conn, conn).ReceiveStartupMessage()
			_, _ = conn.Write([]byte("S"))
			conn = tls.Server(conn, creds.PublicTLS())
			host := pgproto3.NewBackend(conn, conn)
			_, _ = host.ReceiveStartupMessage()
			host.Send(new(pgproto3.AuthenticationCleartextPassword))
			_ = host.Flush()
			_, _ = host.Receive()
		}
	}()
	record := &api.Record{Primary: "a", Cohort: []*api.Member{{Id: "a", DbAddr: listener.Addr().String()}}}
	if _, err = new(execFlags).logIn(t.Context(), &config.Config{Certs: fleet.Dir}, record, "secret"); !strings.Contains(fmt.Sprint(err), "require_auth") {
		t.Errorf("the login ended with %v", err)
	}
}

func TestASuperuserReadsNoOtherShardsBackups(t *testing.T) {
	t.Parallel()
	b := startBackedUp(t)
	conn := b.connect(t, "s0001")
	for _, name := range []string{"s0001", "s0002"} {
		_, err := conn.Exec(t.Context(), "select pg_read_binary_file($1)", filepath.Join(b.repository, name, "backup", name, "backup.info"))
		if (err == nil) != (name == "s0001") {
			t.Errorf("a read of the backups of %s gives %v", name, err)
		}
	}
}
