package lab

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"pgregory.net/rapid"

	"cellmend/internal/plan"
)

func TestUniformHasTheTotalsAskedFor(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		cells, shards := rapid.IntRange(2, 8).Draw(t, "cells"), rapid.IntRange(1, 500).Draw(t, "shards")
		replicas := rapid.IntRange(2*shards, min(cells, 7)*shards).Draw(t, "replicas")
		topology, err := Uniform(cells, shards, replicas)
		if err == nil {
			err = topology.Validate()
		}
		if err != nil || topology.Replicas() != replicas || len(topology.Shards()) != shards {
			t.Fatalf("%+v has %d replicas: %v", topology, topology.Replicas(), err)
		}
	})
}

func TestNoTwoPartsShareAPortOrCellsAMachine(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		topology, _ := Uniform(4, 12, 40)
		topology.Engine = Postgres
		for i := range topology.Cells {
			topology.Cells[i].Hosts = rapid.IntRange(0, 20).Draw(t, "hosts")
			topology.Cells[i].SpareHosts = rapid.IntRange(0, 2).Draw(t, "spare")
			topology.Cells[i].Gateways = rapid.IntRange(0, 3).Draw(t, "gateways")
		}
		var machines []string
		for n := range rapid.IntRange(0, 60).Draw(t, "machines") {
			machines = append(machines, fmt.Sprint("machine", n))
		}
		l, err := newLayout(topology, machines, 10)
		if err != nil {
			t.Fatal(err)
		}
		for i, p := range l.Parts {
			if p.Ports.First < firstPort || p.Ports.Last > lastPort {
				t.Fatalf("%+v is outside the lab's ports", p)
			}
			if len(machines) > 0 && p.Address != machines[p.Machine] {
				t.Fatalf("%+v has the address of another machine", p)
			}
			for _, q := range l.Parts[:i] {
				overlap := p.Ports.First <= q.Ports.Last && q.Ports.First <= p.Ports.Last
				if p.Address == q.Address && (overlap || len(machines) == 0 || len(machines) >= 4 && p.Cell != q.Cell) {
					t.Fatalf("%+v collides with %+v", p, q)
				}
			}
		}
	})
}

func TestAWrongTopologySaysWhy(t *testing.T) {
	for want, spoil := range map[string]func(*Topology){
		"postgres or mysql": func(t *Topology) { t.Engine = "oracle" },
		"can be packed":     func(t *Topology) { t.Engine, t.Packed = Postgres, true },
		"negative":          func(t *Topology) { t.Cells[0].Agents = -1 },
		"does not have":     func(t *Topology) { t.Global = []string{"z"} },
		"selects something": func(t *Topology) { t.Cells[0].Name = "agent" },
		"a cohort has":      func(t *Topology) { t.Groups = []plan.Group{{Name: "g", Shards: 1, Cohort: 9}} },
	} {
		topology, _ := Uniform(4, 12, 40)
		spoil(&topology)
		if err := topology.Validate(); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want an error with %q", err, want)
		}
	}
}

func TestAWrongFaultSaysWhy(t *testing.T) {
	for want, fault := range map[string]Fault{
		"no action":   {Action: "explode"},
		"a setting":   {Action: Set},
		"above zero":  {Action: DiskSlow, Delay: -time.Second},
		"1 to 100":    {Action: Loss, Percent: 101},
		"the method":  {Action: Late, Method: "StatusRequest"},
		"../../other": {Action: DiskImage, Image: "../../other"},
	} {
		if err := fault.Validate(); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want an error with %q", err, want)
		}
	}
}

func TestALabOverwritesNoOneElsesFiles(t *testing.T) {
	dir := t.TempDir()
	theirs := filepath.Join(dir, configFile)
	if err := os.WriteFile(theirs, []byte("fleet: production\n"), 0o600); err != nil {
		t.Fatal(err)
	}
	topology, _ := Uniform(4, 12, 40)
	err := Prepare(dir, topology, []string{"127.0.0.2"})
	entries, _ := os.ReadDir(dir)
	if kept, _ := os.ReadFile(theirs); err == nil || len(entries) != 1 || string(kept) != "fleet: production\n" {
		t.Fatalf("Prepare returned %v, and left %v with %q", err, entries, kept)
	}
}
