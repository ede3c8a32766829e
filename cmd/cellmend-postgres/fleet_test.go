package main

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"

	"cellmend/api"
	"cellmend/internal/config"
	"cellmend/internal/lab"
	"cellmend/internal/lab/labtest"
	"cellmend/internal/need"
	"cellmend/internal/pki"
	"cellmend/internal/postgres/server"
	"cellmend/internal/postgres/servertest"
)

// patience only ends a test that would otherwise hang.
const patience = 60 * time.Second

// fleet is a lab of two PostgreSQL shards, and a configuration that adds a gateway to it.
type fleet struct {
	// added counts the shards beyond the first two.
	added int
	*lab.Lab
	config     *config.Config
	configPath string
	postgres   string
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func eventually(t *testing.T, attempt func() error) {
	t.Helper()
	for deadline := time.Now().Add(patience); ; time.Sleep(20 * time.Millisecond) {
		if err := attempt(); err == nil || time.Now().After(deadline) {
			must(t, err)
			return
		}
	}
}

// openDir is a directory that the server's own user can pass through.
func openDir(t *testing.T) string {
	dir := t.TempDir()
	must(t, os.Chmod(filepath.Dir(dir), 0o755))
	must(t, os.Chmod(dir, 0o755))
	return dir
}

func startFleet(t *testing.T) *fleet { return startFleetWith(t, nil) }

// startFleetWith has every group declare some settings.
func startFleetWith(t *testing.T, settings map[string]string) *fleet {
	return startFleetAs(t, func(topology lab.Topology) {
		if settings != nil {
			topology.Declare(settings)
		}
	})
}

func startFleetAs(t *testing.T, declare func(lab.Topology)) *fleet {
	topology, err := lab.Uniform(3, 2, 6)
	must(t, err)
	topology.Engine = lab.Postgres
	declare(topology)
	return startFleetOf(t, topology)
}

func startFleetOf(t *testing.T, topology lab.Topology) *fleet {
	postgres, err := server.FindPrograms()
	need.Postgres.Require(t, err)
	programs := labtest.Programs(t)
	if output, err := exec.CommandContext(t.Context(), "go", "build", "-ldflags=-w", "-o", programs, ".").CombinedOutput(); err != nil {
		t.Fatalf("go build: %v\n%s", err, output)
	}
	l, err := lab.Up(t.Context(), lab.Options{Dir: labtest.KeepingLogs(t, openDir(t)), Programs: programs, Topology: topology})
	must(t, err)
	t.Cleanup(func() { must(t, l.Down()) })

	f := &fleet{Lab: l, postgres: postgres, configPath: filepath.Join(t.TempDir(), "cellmend.yaml")}
	f.config, err = config.Load(l.ConfigPath())
	must(t, err)
	f.config.Gateways = []config.Gateway{{Name: "gateway1", Cell: "b", Addr: "127.0.0.1:5432", Aliases: []string{"db.example", "*.db.example"}}}
	must(t, f.config.Save(f.configPath))
	output(t, l.Command(t.Context(), "init", "--dir", filepath.Dir(f.configPath)))
	return f
}

func output(t *testing.T, cmd *exec.Cmd) string {
	t.Helper()
	out, err := cmd.CombinedOutput()
	if err != nil {
		t.Fatalf("%s: %v\n%s", cmd.Args, err, out)
	}
	return strings.TrimSpace(string(out))
}

// background runs a program until the test ends, and returns what reads its output so far.
func background(t *testing.T, cmd *exec.Cmd) func() string {
	log, err := os.Create(filepath.Join(t.TempDir(), "log"))
	must(t, err)
	cmd.Stdout, cmd.Stderr = log, log
	must(t, cmd.Start())
	read := func() string {
		text, _ := os.ReadFile(log.Name())
		return string(text)
	}
	t.Cleanup(func() {
		_, _, _ = cmd.Process.Kill(), cmd.Wait(), log.Close()
		if _, report, raced := strings.Cut(read(), "WARNING: DATA RACE"); raced { // with GOFLAGS=-race
			t.Errorf("%s had a data race:%.4000s", cmd.Path, report)
		}
		if text := read(); t.Failed() {
			t.Logf("%s:\n%s", cmd.Path, text[max(0, len(text)-4000):])
		}
	})
	return read
}

func awaitText(t *testing.T, read func() string, want string) {
	t.Helper()
	eventually(t, func() error {
		if !strings.Contains(read(), want) {
			return fmt.Errorf("%q was never printed", want)
		}
		return nil
	})
}

func freePort(t *testing.T) string { return strconv.Itoa(servertest.ReservePort(t)) }

// door is a running gateway, or a pooler in front of one.
type door struct {
	*fleet
	port string
	log  func() string
	cmd  *exec.Cmd
}

func (f *fleet) startGateway(t *testing.T, flags ...string) door {
	d := door{fleet: f, port: freePort(t)}
	args := append([]string{"gateway", "--config", f.configPath, "--name", "gateway1", "--listen", "127.0.0.1:" + d.port}, flags...)
	d.cmd = exec.Command(filepath.Join(f.Programs(), "cellmend-postgres"), args...)
	d.log = background(t, d.cmd)
	awaitText(t, d.log, "serving")
	return d
}

func (d door) conninfo(database string, more ...string) string {
	return fmt.Sprintf("host=127.0.0.1 port=%s user=postgres dbname=%s sslrootcert=%s %s", d.port, database, pki.Paths(d.config.Certs, "").CA, strings.Join(more, " "))
}

// program is one of PostgreSQL's, with the password.
func (f *fleet) program(t *testing.T, name string, args ...string) *exec.Cmd {
	cmd := exec.CommandContext(t.Context(), filepath.Join(f.postgres, name), args...)
	cmd.Env = append(os.Environ(), "PGPASSWORD="+f.Password(), "LC_ALL=C")
	return cmd
}

func (d door) psql(t *testing.T, database, query string, more ...string) string {
	t.Helper()
	return output(t, d.program(t, "psql", "-XAtq", "-c", query, d.conninfo(database, more...)))
}

// dial connects with pgx, from a source address.
func (d door) dial(ctx context.Context, source, database string, more ...string) (*pgx.Conn, error) {
	settings, err := pgx.ParseConfig(d.conninfo(database, append([]string{"password=" + d.Password()}, more...)...))
	if err != nil {
		return nil, err
	}
	settings.DialFunc = (&net.Dialer{LocalAddr: &net.TCPAddr{IP: net.ParseIP(source)}}).DialContext
	return pgx.ConnectConfig(ctx, settings)
}

func (d door) connect(t *testing.T, database string, more ...string) *pgx.Conn {
	t.Helper()
	conn, err := d.dial(t.Context(), "127.0.0.1", database, more...)
	must(t, err)
	t.Cleanup(func() { _ = conn.PgConn().Conn().Close() })
	return conn
}

func (f *fleet) record(t *testing.T, shard string) *api.Record {
	probe, err := f.Probe()
	must(t, err)
	defer probe.Close()
	record, err := probe.Record(t.Context(), shard)
	must(t, err)
	return record
}

// inject returns what undoes the fault. The end of the test does that too, and waits for the fleet's health.
func (f *fleet) inject(t *testing.T, action lab.Action, targets ...string) (undo func()) {
	injected, err := f.Inject(t.Context(), lab.Fault{Action: action, Targets: targets})
	must(t, err)
	undo = func() {
		_, err := f.Undo(context.Background(), injected.ID)
		injected.ID = 0
		must(t, err)
	}
	t.Cleanup(func() {
		undo()
		f.awaitHealth(t)
	})
	return undo
}

// awaitServers waits until each member of a shard takes a session in its role. A report of
// health may be from before a switchover, and an old primary's server restarts in the background.
func (d door) awaitServers(t *testing.T, name string) {
	t.Helper()
	eventually(t, func() error {
		record := d.record(t, name)
		for _, m := range record.GetCohort() {
			host, port, _ := net.SplitHostPort(m.GetDbAddr())
			leads, err := d.program(t, "psql", "-XAtc", "select not pg_is_in_recovery()", d.conninfo("postgres", "host="+host, "port="+port)).CombinedOutput()
			if err != nil || (string(leads) == "t\n") != (m.GetId() == record.GetPrimary()) {
				return errors.Join(fmt.Errorf("asked whether it leads, %s said %s", m.GetId(), leads), err)
			}
		}
		return nil
	})
}

func (f *fleet) awaitHealth(t *testing.T) {
	t.Helper()
	ask := func(args ...string) []byte {
		said, _ := f.Command(context.Background(), args...).Output()
		return said
	}
	healthy := false
	defer func() {
		if !healthy {
			t.Logf("%s\n%s", ask("faults"), ask("status"))
		}
	}()
	eventually(t, func() error {
		if !bytes.Contains(ask("status", "--json"), fmt.Appendf(nil, `"healthy": %d,`, 2+f.added)) {
			return errors.New("the fleet is not healthy")
		}
		return nil
	})
	healthy = true
}
