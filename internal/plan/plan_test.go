package plan_test

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"cellmend/api"
	"cellmend/internal/config"
	"cellmend/internal/plan"
)

// arrange gives cells a, b and so on their numbers of machines.
func arrange(machines ...int) *config.Config {
	var cells []plan.CellMachines
	for i, n := range machines {
		cell := plan.CellMachines{Name: string(rune('a' + i))}
		for m := range n {
			cell.Machines = append(cell.Machines, fmt.Sprintf("10.0.%d.%d", i, m+1))
		}
		cells = append(cells, cell)
	}
	cfg := plan.Arrange("f", cells)
	cfg.SetDefaults()
	return cfg
}

func parse(cfg *config.Config, text string) (file plan.File, err error) {
	source, err := config.DecodeBytes("f", []byte(text), &file)
	if err != nil {
		return file, err
	}
	return file, plan.CheckAt(source, "", file, cfg)
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func fresh(cfg *config.Config, text string) *plan.Plan {
	return must(plan.Make(cfg, must(parse(cfg, text)), plan.State{}))
}

func TestReplicasAndPrimariesAreSpreadEvenly(t *testing.T) {
	p := fresh(arrange(5, 4, 4, 5), "spare-hosts: [a-host5]\ngroups: [{name: x, shards: 300}, {name: y, shards: 150, cohort: 4}]")
	replicas, primaries := map[string]int{}, map[string]int{}
	for i, s := range p.Shards {
		cells := map[string]bool{}
		for _, m := range s.Spec.GetCohort() {
			cells[m.GetCell()] = true
			if replicas[m.GetHost()]++; m.GetId() == s.Spec.GetFirstPrimary() {
				primaries[m.GetHost()]++
			}
		}
		if len(cells) != 3+i/300 || s.Spec.GetSlot() != uint32(i) || s.Spec.GetSlots() != 450 {
			t.Fatalf("shard %d is %v", i, s.Spec)
		}
	}
	for host, n := range replicas {
		if host == "a-host5" || n < 86 || n > 90 || primaries[host] < 25 || primaries[host] > 28 {
			t.Errorf("%s has %d of 1500 replicas and %d of 450 primaries", host, n, primaries[host])
		}
	}
	if len(replicas) != 17 || len(p.Warnings) > 0 {
		t.Errorf("%d hosts are used; warnings %q", len(replicas), p.Warnings)
	}
}

func TestPreferencesChooseTheFirstPrimary(t *testing.T) {
	for text, want := range map[string]string{
		"prefer-cells: [d]":                       "-d1",
		"cells: [a, b, c], never-promote: [a, c]": "-b1",
		"placement: {a: 2, b: 1}":                 "-b1", // only it has a follower to spare
	} {
		for _, s := range fresh(arrange(2, 2, 2, 2), "groups: [{name: x, shards: 8, "+text+"}]").Shards {
			if !strings.HasSuffix(s.Spec.GetFirstPrimary(), want) {
				t.Errorf("%s: got %s", text, s.Spec.GetFirstPrimary())
			}
		}
	}
}

func TestWarningsNameTheFailureThatStopsAShard(t *testing.T) {
	for text, want := range map[string][]string{
		"cohort: 3":                      nil,
		"placement: {a: 3}, policy: any": {"cell a"},
		"placement: {c: 3}, policy: any": {"cell c", "one host in cell c"},
		"placement: {a: 2, b: 1}":        {"cell a", "cell b", "one host in cell b"},
		"placement: {a: 1, b: 1}":        {"cell a", "cell b", "one host in cell a", "one host in cell b"},
	} {
		var got []string
		for _, warning := range fresh(arrange(3, 3, 1), "groups: [{name: x, shards: 4, "+text+"}]").Warnings {
			what, _, _ := strings.Cut(strings.TrimPrefix(warning, "group x: losing "), " can stop 4 of its 4 shards")
			got = append(got, what)
		}
		if !slices.Equal(got, want) {
			t.Errorf("%s: got %q, want %q", text, got, want)
		}
	}
}

func TestAWrongFleetFileNamesItsLineAndCause(t *testing.T) {
	for line, want := range map[string]string{
		"cohort: 1":                          "2 to 7 replicas",
		"cohort: 0":                          "2 to 7 replicas",
		"cohort: 8":                          "2 to 7 replicas",
		"k: 0":                               "at least 1",
		"k: 3\n    cohort: 3":                "only 2 followers",
		"cells: [a, z]":                      `no cell named "z"`,
		"cells: [a, A]":                      "listed twice",
		"observers: {a: -1}":                 "from 0 to",
		"placement: {z: 3}":                  `no cell named "z"`,
		"reads: stale":                       "confirmed or lease",
		"policy: async":                      "cross-cell or any",
		"mode: off":                          "observe-only",
		"engine: mysql":                      `no engine "mysql"`,
		"replace-after: 20":                  "not a duration",
		"failover-after: 199ms":              "from 200ms to 60s",
		"failover-after: 0s":                 "from 200ms to 60s",
		"failover-after: 2m":                 "from 200ms to 60s",
		"replicas: 3":                        `unknown field "replicas"`,
		"placement: {a: 3}\n    cells: [a]":  "leave out",
		"policy: cross-cell\n    cells: [a]": "use more cells",
	} {
		_, err := parse(arrange(1, 1, 1), "groups:\n  - name: x\n    shards: 2\n    "+line)
		if err == nil || !strings.HasPrefix(err.Error(), "f:4: ") || !strings.Contains(err.Error(), want) {
			t.Errorf("%s: got %v, want %s", line, err, want)
		}
	}
	cfg := arrange(1, 1, 1)
	for text, want := range map[string]string{"shards: 12635": "has room", "shards: 1, never-promote: [a, b, c]": "no replica that could be", "shards: 1, never-promote: [aa]": `names "aa"`} {
		_, err := plan.Make(cfg, must(parse(cfg, "groups: [{name: x, "+text+"}]")), plan.State{})
		if err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%s: got %v, want %s", text, err, want)
		}
	}
}

func TestThePlanSaysWhatItLeavesUndone(t *testing.T) {
	cfg := arrange(1, 1, 1)
	var state plan.State
	for _, s := range fresh(cfg, "groups: [{name: x, shards: 6}]").Shards {
		state.Specs, state.Replicas = append(state.Specs, s.Spec), append(state.Replicas, s.Replicas...)
		state.Records = append(state.Records, &api.Record{
			Shard: s.Spec.GetShard(), Primary: s.Spec.GetFirstPrimary(), Cohort: s.Spec.GetCohort(), Policy: s.Spec.GetPolicy(), Generation: 1,
		})
	}
	cfg.Cells[1].Hosts[0].Ports = config.PortRange{First: 7500, Last: 7519}
	got := must(plan.Make(cfg, must(parse(cfg, "groups: [{name: x, shards: 6, prefer-cells: [a, b]}]")), state)).Warnings
	if len(got) != 2 || !strings.Contains(got[0], "2 primaries are outside") || !strings.Contains(got[1], "b-host1 has enough for 5") {
		t.Errorf("got %q", got)
	}
}

func TestABundleHoldsOnlyItsMachinesKeys(t *testing.T) {
	dir := t.TempDir()
	path := filepath.Join(dir, "cellmend.yaml")
	must(0, plan.Init(arrange(3, 3, 3), path))
	if n, _, err := plan.WriteBundles(must(config.Load(path)), path, dir+"/out"); n != 9 || err != nil {
		t.Errorf("%d bundles, %v", n, err)
	}
	var keys []string
	for _, key := range must(filepath.Glob(dir + "/out/10.0.1.1/certs/*.key")) {
		keys = append(keys, filepath.Base(key))
	}
	if !slices.Equal(keys, []string{"b-host1.key", "b-store1.key", "global-2.key"}) {
		t.Errorf("keys %q", keys)
	}
	bundled, secret := must(config.Load(dir+"/out/10.0.1.1/cellmend.yaml")), must(must(config.Load(path)).Password())
	must(0, os.WriteFile(bundled.PasswordFile, []byte("left from an older bundle"), 0o600))
	if !must(config.LoadChecker(bundled.PasswordFile, "b-host1")).Admits([]byte(secret)) {
		t.Error("the host can't check the password")
	}
	for _, file := range must(filepath.Glob(dir + "/out/*/*")) {
		if content, _ := os.ReadFile(file); strings.Contains(string(content), secret) {
			t.Errorf("%s has the password", file)
		}
	}
	if _, err := os.Stat(dir + "/out/10.0.1.1/viewer-token"); err == nil {
		t.Error("a machine with no agent has the viewer's token")
	}
}

func BenchmarkPlan36000Shards(b *testing.B) {
	cfg := arrange(250, 250, 250, 250)
	for b.Loop() {
		fresh(cfg, "groups: [{name: x, shards: 24000}, {name: y, shards: 12000, cohort: 4}]")
	}
}
