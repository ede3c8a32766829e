package main

import (
	"fmt"
	"io"
	"maps"
	"net/http"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/rogpeppe/go-internal/testscript"

	"cellmend/api"
	"cellmend/internal/config"
	"cellmend/internal/console/operator"
	"cellmend/internal/lab"
	"cellmend/internal/plan"
)

// upkeepFleet has an empty host in cell a, and a cell d with no member of the global store.
func upkeepFleet() lab.Topology {
	return lab.Topology{
		Cells:  []lab.Cell{{Name: "a", Hosts: 1, SpareHosts: 1}, {Name: "b", Hosts: 2}, {Name: "c", Hosts: 2}, {Name: "d", Hosts: 1}},
		Groups: []plan.Group{{Name: "main", Shards: 6, Placement: map[string]int{"a": 1, "b": 1, "c": 1}}},
	}
}

// spread PATTERN waits for a match in the line "HOST=PRIMARIES/REPLICAS ...".
func (s scriptLab) spread(ts *testscript.TestScript, _ bool, args []string) {
	client, err := operator.Dial(s.Config())
	ts.Check(err)
	defer client.Close()
	retry(ts, func() error {
		fleet, err := client.Placement(s.ctx)
		primaries, replicas := map[string]int{}, map[string]int{}
		for _, shard := range fleet.GetShards() {
			for _, r := range shard.GetReplicas() {
				if replicas[r.GetHost()]++; r.GetId() == shard.GetPrimary() {
					primaries[r.GetHost()]++
				}
			}
		}
		var words []string
		for _, host := range slices.Sorted(maps.Keys(replicas)) {
			words = append(words, fmt.Sprintf("%s=%d/%d", host, primaries[host], replicas[host]))
		}
		if line := strings.Join(words, " "); !regexp.MustCompile(args[0]).MatchString(line) {
			return fmt.Errorf("the spread is %s (%w)", line, err)
		}
		return nil
	})
}

// restartHistory names the replica of each restart under a cell's lock.
func (s scriptLab) restartHistory(ts *testscript.TestScript) (replicas []string) {
	client, err := operator.Dial(s.Config())
	ts.Check(err)
	defer client.Close()
	history, err := client.History(s.ctx, &api.HistoryRequest{Fault: "restart"})
	ts.Check(err)
	for _, entry := range history.GetRepairs() {
		if entry.GetError() == "" && entry.GetLock() == "cell" {
			replicas = append(replicas, entry.GetReplica())
		}
	}
	return replicas
}

// restarted COUNT requires that so many different replicas have been restarted.
func (s scriptLab) restarted(ts *testscript.TestScript, _ bool, args []string) {
	if replicas := slices.Compact(slices.Sorted(slices.Values(s.restartHistory(ts)))); strconv.Itoa(len(replicas)) != args[0] {
		ts.Fatalf("these were restarted: %v", replicas)
	}
}

// restarts COUNT COMMAND... runs a command, which must make exactly so many restarts.
func (s scriptLab) restarts(ts *testscript.TestScript, _ bool, args []string) {
	before := s.restartHistory(ts)
	ts.Check(ts.Exec(args[1], args[2:]...))
	if after := s.restartHistory(ts); strconv.Itoa(len(after)-len(before)) != args[0] {
		ts.Fatalf("the restarts were %v, and are now %v", before, after)
	}
}

// without-cell CELL takes a cell out of the lab's configuration.
func (s scriptLab) withoutCell(ts *testscript.TestScript, _ bool, args []string) {
	cfg, err := config.Load(s.ConfigPath())
	ts.Check(err)
	cfg.Cells = slices.DeleteFunc(cfg.Cells, func(c config.Cell) bool { return c.Name == args[0] })
	ts.Check(cfg.Save(s.ConfigPath()))
}

// metric AGENT PATTERN waits for a match among an agent's metrics.
func (s scriptLab) metric(ts *testscript.TestScript, _ bool, args []string) {
	agent, _, err := s.Config().Agent(args[0])
	ts.Check(err)
	token, err := s.Config().ViewerToken()
	ts.Check(err)
	retry(ts, func() error {
		request, err := http.NewRequestWithContext(s.ctx, http.MethodGet, "http://"+agent.HTTP+"/metrics", nil)
		ts.Check(err)
		request.Header.Set("Authorization", "Bearer "+token)
		response, err := http.DefaultClient.Do(request)
		if err != nil {
			return err
		}
		defer response.Body.Close()
		if text, err := io.ReadAll(response.Body); !regexp.MustCompile("(?m)" + args[1]).Match(text) {
			return fmt.Errorf("no metric matches (%w):\n%s", err, regexp.MustCompile(`(?m)^cellmend_(cert|hosts|open|longest).*\n`).FindAll(text, -1))
		}
		return nil
	})
}

// rebalance-as-told runs `rebalance` only for as long as the last command says that it left something out, as it must if a busy machine slows a disk.
func rebalanceAsTold(ts *testscript.TestScript, _ bool, _ []string) {
	told := regexp.MustCompile(`(?m)^Left |may be uneven|"(skipped|slow_hosts)": \[\s*"`)
	retry(ts, func() error {
		said := ts.ReadFile("stdout")
		if !told.MatchString(said) {
			return nil
		}
		ts.Check(ts.Exec("cellmend", "rebalance"))
		return fmt.Errorf("it still says: %s", said)
	})
}
