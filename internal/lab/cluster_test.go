package lab_test

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"cellmend/api"
	"cellmend/internal/lab"
	"cellmend/internal/lab/demo"
	"cellmend/internal/lab/labtest"
)

// TestCluster runs real fleets. Each subtest is a story, and leaves its fleet healthy.
func TestCluster(t *testing.T) {
	programs := labtest.Programs(t)
	for name, stories := range map[string]func(*testing.T, string){
		"processes":     processStories,
		"packed":        packedStories,
		"isolated":      isolatedStories,
		"many machines": machineStories,
		"endings":       endingStories,
		"the demo":      demoStory,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			stories(t, programs)
		})
	}
}

func demoStory(t *testing.T, programs string) {
	var told strings.Builder
	err := demo.Run(t.Context(), &told, demo.Options{Dir: t.TempDir(), Programs: programs})
	if err != nil || !strings.Contains(told.String(), " 0 lost") {
		t.Fatalf("%v\n%s", err, told.String())
	}
}

// fleet is a running lab, with helpers that end the test on an error.
type fleet struct {
	*testing.T
	lab   *lab.Lab
	probe *lab.Probe
}

// tiny has three shards of three replicas, and one member in each store.
func tiny() lab.Topology {
	t, _ := lab.Uniform(3, 3, 9)
	t.Global = []string{"a"}
	for i := range t.Cells {
		t.Cells[i].StoreMembers, t.Cells[i].Agents, t.Cells[i].Hosts = 1, 1, 1
	}
	t.Cells[0].SpareHosts = 1
	return t
}

func up(t *testing.T, options lab.Options) *fleet {
	t.Helper()
	options.Dir = labtest.KeepingLogs(t, t.TempDir())
	l, err := lab.Up(t.Context(), options)
	if errors.Is(err, lab.ErrNoNamespace) {
		t.Skip(err)
	}
	return adopt(t, l, err)
}

func adopt(t *testing.T, l *lab.Lab, err error) *fleet {
	t.Helper()
	f := &fleet{T: t, lab: l}
	f.must(err)
	t.Cleanup(func() { f.must(l.Down()) })
	f.probe, err = l.Probe()
	f.must(err)
	t.Cleanup(f.probe.Close)
	return f
}

func (f *fleet) story(name string, tell func(*fleet)) {
	f.Run(name, func(t *testing.T) { tell(&fleet{t, f.lab, f.probe}) })
}

func (f *fleet) must(err error) {
	f.Helper()
	if err != nil {
		f.Fatal(err)
	}
}

func (f *fleet) all(selectors ...string) []lab.Process {
	f.Helper()
	processes, err := f.lab.Processes(f.Context(), selectors...)
	f.must(err)
	return processes
}

func (f *fleet) one(selector string) lab.Process {
	f.Helper()
	processes := f.all(selector)
	if len(processes) == 0 {
		f.Fatalf("%s selects nothing", selector)
	}
	return processes[0]
}

func (f *fleet) inject(fault lab.Fault, targets ...string) (undo func() lab.Undone) {
	f.Helper()
	fault.Targets = targets
	injection, err := f.lab.Inject(f.Context(), fault)
	f.must(err)
	return func() lab.Undone {
		f.Helper()
		undone, err := f.lab.Undo(f.Context(), injection.ID)
		f.must(err)
		return undone
	}
}

// eventually bounds a wait only so that a failure ends. It is no test of speed.
func (f *fleet) eventually(what string, holds func() error) {
	f.Helper()
	for deadline := time.Now().Add(time.Minute); ; time.Sleep(10 * time.Millisecond) {
		err := holds()
		if err == nil {
			return
		}
		if time.Now().After(deadline) {
			f.Fatalf("gave up waiting until %s: %v", what, err)
		}
	}
}

func (f *fleet) awaitStatus(p lab.Process, what string, holds func(*api.Status) bool) {
	f.Helper()
	f.eventually(p.Name+" "+what, func() error {
		status, err := f.probe.Status(f.Context(), p)
		if err == nil && !holds(status) {
			err = fmt.Errorf("its status is %v", status)
		}
		return err
	})
}

// write returns a new key that the shard has acknowledged through a gateway.
func (f *fleet) write(shard string) string {
	f.Helper()
	key := fmt.Sprintf("{@%s}%d", shard, time.Now().UnixNano())
	f.eventually(shard+" takes a write", func() error {
		_, err := f.probe.Do(f.Context(), f.one("gateway"), "SET", key, "written")
		return err
	})
	return key
}

// awaitWhole waits until each of a shard's replicas is healthy, and has these keys and a new one.
func (f *fleet) awaitWhole(shard string, keys ...string) {
	f.Helper()
	keys = append(keys, f.write(shard))
	for _, p := range f.all(shard) {
		f.awaitStatus(p, "is healthy", lab.Healthy)
		for _, key := range keys {
			f.eventually(p.Name+" has "+key, func() error {
				value, err := f.probe.Do(f.Context(), p, "LOCALGET", key)
				if err == nil && value != "written" {
					err = fmt.Errorf("it holds %q", value)
				}
				return err
			})
		}
	}
}

func (f *fleet) awaitNewPrimary(old lab.Process) {
	f.Helper()
	f.eventually(old.Name+" is deposed", func() error {
		primary, err := f.lab.Processes(f.Context(), old.Shard+"/primary")
		if err == nil && primary[0].Name == old.Name {
			err = errors.New("it is still the primary")
		}
		return err
	})
}
