package main

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"regexp"
	"runtime"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"
	"github.com/rogpeppe/go-internal/testscript"
	"golang.org/x/sync/errgroup"

	"cellmend/internal/lab"
	"cellmend/internal/lab/labtest"
	"cellmend/internal/plan"
	"cellmend/internal/shard"
)

// awaitLimit only ends a test that would otherwise hang.
const awaitLimit = 90 * time.Second

// TestRunbook follows the procedures of docs/runbook.md and docs/upkeep.md, one after another, on real processes.
func TestRunbook(t *testing.T) {
	programs := labtest.Programs(t)
	// A lab's stores take most of a core even when idle. Parallel subtests would not bound the labs, since each gives up its turn to its scripts.
	var labs errgroup.Group
	labs.SetLimit(max(1, runtime.GOMAXPROCS(0)/2))
	for _, kind := range []string{"upkeep", "stores", "replicas", "isolated", "disturbed", "operators", "hosts"} {
		labs.Go(func() error {
			t.Run(kind, func(t *testing.T) { runScripts(t, programs, kind) })
			return nil
		})
	}
	_ = labs.Wait() // each lab reports its own failures
}

func runScripts(t *testing.T, programs, kind string) {
	l := startRunbookLab(t, programs, kind)
	scripts, err := filepath.Glob("testdata/runbook/" + kind + "/*.txt")
	if err != nil || len(scripts) == 0 {
		t.Fatalf("no scripts (%v)", err)
	}
	for _, script := range scripts {
		// A script leaves the lab healthy for the next, unless it fails.
		if !t.Run(strings.TrimSuffix(filepath.Base(script), ".txt"), func(t *testing.T) { runScript(t, l, programs, script) }) {
			return
		}
	}
}

func startRunbookLab(t *testing.T, programs, kind string) *lab.Lab {
	l, err := lab.Up(t.Context(), lab.Options{Dir: labtest.KeepingLogs(t, t.TempDir()), Programs: programs, Isolated: kind == "isolated", Topology: runbookFleet(t, kind)})
	if errors.Is(err, lab.ErrNoNamespace) {
		t.Skip(err)
	}
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		if err := l.Down(); err != nil {
			t.Error(err)
		}
	})
	return l
}

func runbookFleet(t *testing.T, kind string) lab.Topology {
	switch kind {
	case "upkeep":
		return upkeepFleet()
	case "disturbed", "operators", "hosts":
		return lab.Topology{Cells: []lab.Cell{{Name: "a", Hosts: 2}, {Name: "b", Hosts: 1}, {Name: "c", Hosts: 2}}, Groups: []plan.Group{{Name: "main", Shards: 2}}}
	}
	topology, err := lab.Uniform(4, 4, 13)
	if err != nil {
		t.Fatal(err)
	}
	return topology
}

func runScript(t *testing.T, l *lab.Lab, programs, script string) {
	s := scriptLab{l, t.Context()}
	testscript.Run(t, testscript.Params{
		Files: []string{script},
		Setup: func(env *testscript.Env) error {
			repository, err := filepath.Abs("../..")
			env.Setenv("PATH", programs+string(os.PathListSeparator)+os.Getenv("PATH"))
			env.Setenv("CELLMEND_CONFIG", l.ConfigPath())
			env.Setenv("LAB", l.Dir())
			env.Setenv("REPOSITORY", repository)
			return err
		},
		Cmds: map[string]func(*testscript.TestScript, bool, []string){"await": await, "rebalance-as-told": rebalanceAsTold, "cohort": s.cohort, "addr": s.addr, "port": freePort, "redis": s.redis, "spread": s.spread, "without-cell": s.withoutCell, "metric": s.metric, "restarted": s.restarted, "restarts": s.restarts},
	})
}

func retry(ts *testscript.TestScript, attempt func() error) {
	for deadline := time.Now().Add(awaitLimit); ; time.Sleep(50 * time.Millisecond) {
		if err := attempt(); err == nil || time.Now().After(deadline) {
			ts.Check(err)
			return
		}
	}
}

// await PATTERN COMMAND... repeats a command until it succeeds and prints a match.
func await(ts *testscript.TestScript, _ bool, args []string) {
	pattern := regexp.MustCompile("(?m)" + args[0])
	retry(ts, func() error {
		if err := ts.Exec(args[1], args[2:]...); err != nil || pattern.MatchString(ts.ReadFile("stdout")) {
			return err
		}
		return fmt.Errorf("%s never printed %s", args[1:], pattern)
	})
}

// port VARIABLE finds a free port.
func freePort(ts *testscript.TestScript, _ bool, args []string) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	ts.Check(err)
	defer listener.Close()
	ts.Setenv(args[0], strconv.Itoa(listener.Addr().(*net.TCPAddr).Port))
}

type scriptLab struct {
	*lab.Lab
	ctx context.Context
}

// cohort SHARD sets PRIMARY, PRIMARY_HOST and FOLLOWER1, FOLLOWER2... from what the replicas say.
func (s scriptLab) cohort(ts *testscript.TestScript, _ bool, args []string) {
	probe, err := s.Probe()
	ts.Check(err)
	defer probe.Close()
	record, err := probe.Record(s.ctx, args[0])
	ts.Check(err)
	ts.Setenv("PRIMARY", record.GetPrimary())
	ts.Setenv("PRIMARY_HOST", shard.Primary(record).GetHost())
	for i, m := range shard.Eligible(record) {
		ts.Setenv("FOLLOWER"+strconv.Itoa(i+1), m.GetId())
	}
}

// addr VARIABLE PROCESS sets a variable to the address that `lab ps` prints.
func (s scriptLab) addr(ts *testscript.TestScript, _ bool, args []string) {
	processes, err := s.Processes(s.ctx, args[1])
	ts.Check(err)
	ts.Setenv(args[0], processes[0].Addr)
}

// redis ADDRESS ANSWER COMMAND... repeats a command until it gets that answer. With "!", one try must fail.
func (s scriptLab) redis(ts *testscript.TestScript, negated bool, args []string) {
	var command []any
	for _, word := range args[2:] {
		command = append(command, word)
	}
	retry(ts, func() error {
		client := redis.NewClient(&redis.Options{Addr: args[0], Password: s.Password(), Protocol: 2, MaxRetries: -1, DialerRetries: 1})
		defer client.Close()
		answer, err := client.Do(s.ctx, command...).Text()
		if negated && err != nil {
			return nil
		}
		if err == nil && (negated || answer != args[1]) {
			ts.Fatalf("%s answered %q, want %q", args[2:], answer, args[1])
		}
		return err
	})
}
