package main

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/go-sql-driver/mysql"

	"cellmend/internal/lab"
	"cellmend/internal/lab/labtest"
	"cellmend/internal/mysql/mysqltest"
	"cellmend/internal/mysql/server"
	"cellmend/internal/pki"
)

var must, await = mysqltest.Must, mysqltest.Await

// fleet is a lab of one shard.
type fleet struct {
	*lab.Lab
	t        *testing.T
	programs string
}

func startFleet(t *testing.T) fleet {
	mysqltest.Program(t)
	f := fleet{t: t, programs: labtest.Programs(t)}
	f.output(exec.CommandContext(t.Context(), "go", "build", "-ldflags=-w", "-o", f.programs, "."))
	topology, err := lab.Uniform(3, 1, 3)
	must(t, err)
	topology.Engine = lab.MySQL
	topology.Declare(map[string]string{"max_connections": "77", "lower_case_table_names": "1"})
	f.Lab, err = lab.Up(t.Context(), lab.Options{Dir: labtest.KeepingLogs(t, t.TempDir()), Programs: f.programs, Topology: topology})
	must(t, err)
	t.Cleanup(func() { must(t, f.Down()) })

	authority, err := os.ReadFile(f.authority())
	must(t, err)
	trusted := x509.NewCertPool()
	trusted.AppendCertsFromPEM(authority)
	must(t, mysql.RegisterTLSConfig("fleet", &tls.Config{RootCAs: trusted}))
	return f
}

func (f fleet) authority() string { return pki.Paths(f.Config().Certs, pki.Client).CA }

func (f fleet) output(cmd *exec.Cmd) string {
	f.t.Helper()
	said, err := cmd.CombinedOutput()
	if err != nil {
		f.t.Fatalf("%s: %v\n%s", cmd.Args, err, said)
	}
	return strings.TrimSpace(string(said))
}

// primary returns the address that `cellmend routes` gives first.
func (f fleet) primary() string {
	return strings.Fields(f.output(f.Command(f.t.Context(), "routes")))[2]
}

// ask repeats statements until the primary has answered them.
func (f fleet) ask(statements string) (answer string) {
	f.t.Helper()
	await(f.t, "a primary answers "+statements, func() bool {
		client := mysqltest.Connect(f.t, server.AdminUser, f.Password(), f.primary(), "tls=fleet&readTimeout=10s")
		defer client.Close()
		var err error
		answer, err = client.Ask(f.t.Context(), statements)
		return err == nil
	})
	return answer
}

func (f fleet) primaryProcess() (primary lab.Process) {
	replicas, err := f.Processes(f.t.Context(), "s0001")
	must(f.t, err)
	addr := f.primary()
	for _, replica := range replicas {
		if replica.Addr == addr {
			primary = replica
		}
	}
	return primary
}

// fixedAddresses starts the gateway, and HAProxy with the shipped file if it is installed. It returns where they serve the primary.
func (f fleet) fixedAddresses() []string {
	start := func(program string, environment []string, args ...string) {
		cmd := exec.CommandContext(f.t.Context(), program, args...)
		cmd.Env = append(os.Environ(), environment...)
		must(f.t, cmd.Start())
		f.t.Cleanup(func() { _ = cmd.Wait() })
	}
	// The lab's addresses are its own, so no other test has these ports.
	host, _, _ := net.SplitHostPort(f.primary())
	start(filepath.Join(f.programs, "cellmend-mysql"), nil, "gateway", "--config", f.Dir()+"/cellmend.yaml", "s0001="+host+":3316")
	haproxy, err := exec.LookPath("haproxy")
	if err != nil {
		return []string{host + ":3316"}
	}
	free, err := net.Listen("tcp", "127.0.0.1:0")
	must(f.t, err)
	settings := []string{"SHARD=s0001", "LISTEN=" + host + ":3317", fmt.Sprint("CHECK_PORT=", free.Addr().(*net.TCPAddr).Port)}
	agents, err := f.Processes(f.t.Context(), "agent")
	must(f.t, err)
	replicas, err := f.Processes(f.t.Context(), "s0001")
	must(f.t, errors.Join(err, free.Close()))
	for i, replica := range replicas {
		text := fmt.Sprintf("AGENT%d=%s REPLICA%[1]d=%[3]s ADDR%[1]d=%[4]s", i+1, agents[i].Addr, replica.Name, replica.Addr)
		settings = append(settings, strings.Fields(text)...)
	}
	start(haproxy, settings, "-f", "../../monitoring/haproxy.cfg")
	return []string{host + ":3316", host + ":3317"}
}

func TestAFleetServesClientsThroughItsFaults(t *testing.T) {
	f := startFleet(t)
	fixed := f.fixedAddresses()
	await(t, "status lists the gateway", func() bool {
		status, _ := f.Command(t.Context(), "status").Output()
		return regexp.MustCompile(` mysql .* ` + regexp.QuoteMeta(fixed[0]) + ` +up`).Match(status)
	})
	f.ask("create database if not exists Shop; create table if not exists shop.faults (name varchar(20) primary key)")
	for _, fault := range []string{"disk-empty", "freeze-server", "kill"} {
		f.ask("replace into shop.faults values ('" + fault + "')")
		await(t, "the shard is whole", func() bool {
			status, _ := f.Command(t.Context(), "status").Output()
			return strings.Contains(string(status), "1 healthy") && strings.Count(string(status), "1/1") == 3
		})
		old := f.primaryProcess()
		f.output(f.Command(t.Context(), "lab", "fault", "--dir", f.Dir(), fault, old.Name))
		await(t, "the primary moves after "+fault, func() bool { return f.primary() != old.Addr })
		for _, addr := range fixed {
			client := mysqltest.Connect(t, server.AdminUser, f.Password(), addr, "tls=skip-verify&readTimeout=10s")
			await(t, addr+" takes a write", func() bool { return client.Do(t.Context(), "delete from shop.faults where name = ''") == nil })
		}
	}
	const query, want = "select concat(group_concat(name order by name), ',', @@max_connections) from shop.faults", "disk-empty,freeze-server,kill,77"
	f.ask("delete from shop.faults where name = ''")
	if got := f.ask(query); got != want {
		t.Fatalf("the primary has %s", got)
	}

	primary, backup := f.primaryProcess(), filepath.Join(t.TempDir(), "backup")
	place := []string{backup, "--replica", primary.Name, "--data-dir", filepath.Join(primary.DataDir, "../../.."), "--set", "lower_case_table_names=1"}
	move := func(command string) *exec.Cmd {
		return exec.CommandContext(t.Context(), filepath.Join(f.programs, "cellmend-mysql"), append([]string{command}, place...)...)
	}
	f.output(move("backup"))
	for command, refusal := range map[string]string{"adopt": "has been started", "release": "hold the shard"} {
		if said, err := move(command).CombinedOutput(); err == nil || !strings.Contains(string(said), refusal) {
			t.Errorf("%s of a running replica ended with %v: %s", command, err, said)
		}
	}

	if program, err := exec.LookPath("mysql"); err == nil {
		await(t, "the mysql program gets the answer", func() bool {
			host, port, _ := net.SplitHostPort(f.primary())
			said, _ := exec.CommandContext(t.Context(), program, "--no-defaults", "-h", host, "-P", port, "-u", server.AdminUser,
				"-p"+f.Password(), "--ssl-mode=VERIFY_IDENTITY", "--ssl-ca", f.authority(), "-Ne", query).Output()
			return strings.TrimSpace(string(said)) == want
		})
	}
}
