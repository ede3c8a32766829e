package main

import (
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"

	"cellmend/internal/config"
	"cellmend/internal/lab"
	"cellmend/internal/plan"
	"cellmend/internal/shard"
)

func TestASiteTakesOverAndTheLostWritesCanBeRead(t *testing.T) {
	f := startFleetOf(t, lab.Topology{
		Engine: lab.Postgres, Global: []string{"b"},
		Cells: []lab.Cell{
			{Name: "a", Region: "east", Hosts: 2, Agents: 1, StoreMembers: 1}, {Name: "b", Region: "west", Hosts: 2, Agents: 1, StoreMembers: 1},
		},
		Groups: []plan.Group{{
			Name: "pay", Shards: 1, Cohort: 2, Policy: "any", PrimaryRegions: []config.Word{"east"}, Sites: map[string]int{"west": 2},
		}},
	})
	cellmend := func(args ...string) string { return output(t, f.Command(t.Context(), args...)) }
	keepDown := func(target string) (undo func()) {
		injected, err := f.Inject(t.Context(), lab.Fault{Action: lab.KeepDown, Targets: []string{target}})
		must(t, err)
		return func() { _, err := f.Undo(t.Context(), injected.ID); must(t, err) }
	}
	await := func(addr, query, want string) {
		host, port, _ := net.SplitHostPort(addr)
		eventually(t, func() error {
			got, err := f.program(t, "psql", "-XAtqc", query, door{fleet: f, port: port}.conninfo("postgres", "host="+host)).CombinedOutput()
			if err != nil || strings.TrimSpace(string(got)) != want {
				return fmt.Errorf("%s gave %q, not %q", query, got, want)
			}
			return nil
		})
	}
	primary := func() string { return shard.Primary(f.record(t, "s0001")).GetDbAddr() }
	const rows = "select string_agg(what, ' ' order by what) from paid"
	pay := func(what string) {
		await(primary(), "set client_min_messages = error; create table if not exists paid (what text primary key); "+
			"insert into paid values ('"+what+"') on conflict do nothing", "")
	}

	pay("1-before")
	site, err := f.Processes(t.Context(), "b/replica")
	must(t, err)
	for _, replica := range site {
		await(replica.Addr, rows, "1-before")
	}
	startSite := keepDown("b/replica")
	pay("2-lost")
	startHome := keepDown("a/replica")
	startSite()

	promote := []string{"region", "promote", "west", "--lost", "east"}
	eventually(t, func() error {
		said, err := f.Command(t.Context(), promote...).CombinedOutput()
		if err == nil || !strings.Contains(string(said), "MAY LOSE") || !strings.Contains(string(said), "not confirmed") {
			return fmt.Errorf("with no attestation, the command said: %s", said)
		}
		return nil
	})
	for range 2 {
		eventually(t, func() error { return f.Command(t.Context(), append(promote, "--yes")...).Run() })
	}
	pay("3-at-the-site")
	if status := cellmend("status"); !strings.Contains(status, "PROMOTED: group pay has 1 shard") {
		t.Errorf("the status is:\n%s", status)
	}

	startHome()
	cellmend("region", "move-back", "--wait", "3m")
	await(primary(), rows, "1-before 3-at-the-site")
	if cell := shard.Primary(f.record(t, "s0001")).GetCell(); cell != "a" {
		t.Errorf("after the move back, the primary is in cell %s", cell)
	}
	logs, _ := filepath.Glob(filepath.Join(f.Dir(), "data", "*", "replicas", "s0001-a1", "log"))
	log, err := os.ReadFile(logs[0])
	must(t, err)
	if copied := regexp.MustCompile(`took a whole copy.*`).Find(log); !regexp.MustCompile(`reused\D+\d{8}`).Match(copied) {
		t.Errorf("the new copy took under 10 MB from the abandoned data: %s", copied)
	}
	if got := f.readAbandoned(t, "s0001-a1", rows); !strings.Contains(got, `"1-before 2-lost"`) {
		t.Errorf("the abandoned data has %s", got)
	}
}

// readAbandoned releases the data that a replica's host has set aside, and runs a query on it in single-user mode.
func (f *fleet) readAbandoned(t *testing.T, replica, query string) string {
	kept, err := filepath.Glob(filepath.Join(f.Dir(), "data", "*", "retired", replica+"-abandoned-*"))
	if err != nil || len(kept) != 1 {
		t.Fatalf("the hosts have kept %v (%v)", kept, err)
	}
	hostDir := filepath.Dir(filepath.Dir(kept[0]))
	data := filepath.Join(openDir(t), "data")
	output(t, exec.Command(filepath.Join(f.Programs(), "cellmend-postgres"),
		"release", data, "--data-dir", hostDir, "--replica", replica, "--abandoned", kept[0]))
	must(t, os.RemoveAll(filepath.Join(data, "standby.signal")))
	server := f.program(t, "postgres", "--single", "-D", data, "postgres")
	if server.Dir, server.Stdin = data, strings.NewReader(query+"\n"); os.Geteuid() == 0 {
		var owner syscall.Stat_t
		must(t, syscall.Stat(data, &owner))
		server.SysProcAttr = &syscall.SysProcAttr{Credential: &syscall.Credential{Uid: owner.Uid, Gid: owner.Gid}}
	}
	return output(t, server)
}
