package main

import (
	"fmt"
	"os"
	"strings"
	"testing"
	"time"

	"cellmend/internal/lab"
)

func (f *fleet) process(t *testing.T, name string) lab.Process {
	found, err := f.Processes(t.Context(), name)
	must(t, err)
	return found[0]
}

// awaitRun waits until a replica runs in a process that passes a test, and the fleet is healthy.
func (f *fleet) awaitRun(t *testing.T, name string, wanted func(pid int) bool) {
	t.Helper()
	eventually(t, func() error {
		pid := f.process(t, name).PID
		if status, _ := f.Command(t.Context(), "status").Output(); pid == 0 || !wanted(pid) || !strings.Contains(string(status), "2 healthy") {
			return fmt.Errorf("%s is in process %d:\n%s", name, pid, status)
		}
		return nil
	})
}

// filesOf counts a process's descriptors under a replica's directory.
func filesOf(pid int, replica string) (count int) {
	open, _ := os.ReadDir(fmt.Sprintf("/proc/%d/fd", pid))
	for _, fd := range open {
		if path, _ := os.Readlink(fmt.Sprintf("/proc/%d/fd/%s", pid, fd.Name())); strings.Contains(path, "/"+replica+"/") {
			count++
		}
	}
	return count
}

func TestGuardsShareANode(t *testing.T) {
	topology, err := lab.Uniform(3, 2, 6)
	must(t, err)
	topology.Engine, topology.GuardsPerNode = lab.Postgres, 8
	for i := range topology.Cells {
		topology.Cells[i].Hosts = 1
	}
	f := startFleetOf(t, topology)
	const victim, neighbour = "s0001-a1", "s0002-a1"
	shared := f.process(t, neighbour).PID
	stays := func(pid int) bool { return pid == shared }
	f.awaitRun(t, victim, stays)

	t.Run("a replica that is killed, even as it starts, leaves nothing and spares its neighbour", func(t *testing.T) {
		for _, pause := range []time.Duration{0, 20 * time.Millisecond, 100 * time.Millisecond} {
			f.inject(t, lab.Kill, victim)
			for f.process(t, victim).PID == 0 {
				time.Sleep(time.Millisecond)
			}
			time.Sleep(pause)
			letStart := f.inject(t, lab.KeepDown, victim)
			eventually(t, func() error {
				if left := filesOf(shared, victim); left > 0 {
					return fmt.Errorf("it has left %d descriptors", left)
				}
				return nil
			})
			letStart()
			f.awaitRun(t, victim, stays)
		}
		if now := f.process(t, neighbour).PID; now != shared {
			t.Errorf("its neighbour has gone from process %d to %d", shared, now)
		}
	})

	t.Run("a guard that hangs ends its node, and then runs alone", func(t *testing.T) {
		f.inject(t, lab.HangGuard, victim)
		f.awaitRun(t, victim, func(pid int) bool { return pid != shared })
		f.awaitRun(t, neighbour, func(pid int) bool { return pid != shared && pid != f.process(t, victim).PID })
	})
}
