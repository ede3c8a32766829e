package drill

import (
	"fmt"
	"os"
	"strings"
	"sync"
	"testing"

	"cellmend/internal/lab"
	"cellmend/internal/lab/check"
	"cellmend/internal/lab/labtest"
)

const tinyFleet = `
fleet:
  cells: [{name: a}, {name: b}, {name: c}]
  global-store: [a]
  store-members: 1
  agents: 1
  shards: 3
load: {rate: 100, reads: 20%}
`

const tinyDrill = tinyFleet + `
length: 3s
timeline:
  - {at: 200ms, do: set, target: {role: follower, shard: s0001}}
  - {at: 500ms, do: kill, target: {role: primary, shard: s0002}}
  - {at: 500ms, for: 1s, do: time-writes, target: {shard: s0003}, label: calm}
`

func options(t *testing.T, programs string) Options {
	return Options{Out: t.TempDir(), Work: t.TempDir(), Programs: programs, Progress: func(text string) { t.Log(text) }}
}

func judge(t *testing.T, dirs ...string) *check.Summary {
	t.Helper()
	summary, err := check.Dirs(dirs...)
	if err != nil {
		t.Fatal(err)
	}
	return summary
}

func requireTinyDrillPassed(t *testing.T, s *check.Summary) {
	t.Helper()
	for name, promise := range s.Promises {
		if !promise.Held || promise.Checked == 0 {
			t.Errorf("%s: %+v", name, promise)
		}
	}
	if !s.Passed || s.Promises["P1"].Checked != 3 || s.Outages["primary-killed"] == nil || s.Writes.Linearized == 0 || s.Stores["global"].Requests == 0 {
		t.Errorf("%+v", s)
	}
	if timed, _ := s.Figure("labels.calm.writes.count"); timed == 0 {
		t.Error("no write was timed")
	}
	for _, kind := range []lab.Kind{lab.GlobalStore, lab.CellStore, lab.Agent, lab.Host, lab.Gateway, lab.Replica, ownKind} {
		if f := s.Footprint[string(kind)]; f == nil || f.MemoryMB.Peak == 0 || f.Goroutines.Peak == 0 || f.DiskMB.Peak == 0 && kind != ownKind {
			t.Errorf("the footprint of the kind %s is %+v", kind, f)
		}
	}
}

func TestOnRealProcesses(t *testing.T) {
	programs := labtest.Programs(t)

	t.Run("on one machine", func(t *testing.T) {
		o := options(t, programs)
		if err := parsed(t, tinyDrill, Overrides{}).Run(t.Context(), o); err != nil {
			t.Fatal(err)
		}
		requireTinyDrillPassed(t, judge(t, o.Out))
	})

	t.Run("on three machines", func(t *testing.T) {
		d, prepared := parsed(t, tinyDrill, Overrides{}), t.TempDir()
		var machines, dirs []string
		for n := range 3 {
			machines = append(machines, fmt.Sprintf("127.6.%d.%d", os.Getpid()%250, n+1))
		}
		if _, err := d.Prepare(prepared, machines, nil); err != nil {
			t.Fatal(err)
		}
		var running sync.WaitGroup
		for n := range machines {
			o := options(t, programs)
			o.Prepared, o.Machine, dirs = prepared, n, append(dirs, o.Out)
			running.Go(func() {
				if err := d.Run(t.Context(), o); err != nil {
					t.Error(err)
				}
			})
		}
		running.Wait()
		requireTinyDrillPassed(t, judge(t, dirs...))
	})

	t.Run("a lost write and a fault that can't be injected fail it", func(t *testing.T) {
		const text = tinyFleet + `
length: 3s
timeline: [{do: kill, target: {name: c-gateway}, every: 500ms, times: 2}]`
		o, tampered := options(t, programs), false
		o.Progress = func(text string) {
			if strings.HasPrefix(text, "reading every") {
				tampered = tamper(t, o.Work)
			}
		}
		if err := parsed(t, text, Overrides{}).Run(t.Context(), o); err != nil || !tampered {
			t.Fatal(err)
		}
		s := judge(t, o.Out)
		if s.Passed || s.Promises["P5"].Violations == 0 || s.Writes.Lost != 1 {
			t.Errorf("with an entry deleted, %d writes are lost: %+v", s.Writes.Lost, s.Promises["P5"])
		}
		if len(s.Problems) == 0 || !strings.Contains(s.Problems[0].Text, "d.yaml:11: kill") {
			t.Errorf("with one process killed twice, the problems are %+v", s.Problems)
		}
	})
}

// tamper deletes a write that the load has seen acknowledged.
func tamper(t *testing.T, dir string) bool {
	l, err := lab.Attach(dir)
	if err != nil {
		t.Fatal(err)
	}
	defer l.Close()
	probe, err := l.Probe()
	if err != nil {
		t.Fatal(err)
	}
	defer probe.Close()
	gateway, err := l.Processes(t.Context(), "a-gateway")
	if err != nil {
		t.Fatal(err)
	}
	deleted, err := probe.Do(t.Context(), gateway[0], "DEL", "{@s0001}0.e0")
	if err != nil {
		t.Fatal(err)
	}
	return deleted == "1"
}
