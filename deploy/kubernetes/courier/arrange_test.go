package courier

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	corev1 "k8s.io/api/core/v1"
	"k8s.io/client-go/kubernetes/fake"

	"cellmend/api"
	"cellmend/deploy/kubernetes/parcel"
	"cellmend/internal/config"
)

func TestOnlyADeletedNodesPartsMoveAndOnlyWithinItsZone(t *testing.T) {
	c := &Courier{API: fake.NewClientset(), Settings: Settings{Name: "shop", Engine: "postgres"}}
	s := &shift{Courier: c, cluster: newCluster(c.API, c.Settings), missing: map[string]time.Time{}}
	s.vault = &vault{memory: memory{Nodes: map[string]*enrolment{}, Members: map[string]*member{}}}
	nodes, zones := map[string]*node{}, map[string][]string{}
	add := func(cell string, n int) {
		name, address := fmt.Sprint(cell, n), fmt.Sprintf("10.0.%d.%d", cell[0], n)
		nodes[name], zones[cell] = &node{name: name, address: address, cell: cell, ready: true, pod: new(corev1.Pod)}, append(zones[cell], address)
	}
	for n := range 9 {
		add(string(rune('a'+n/3)), n%3+1)
	}
	cfg := firstConfig(c.Settings, zones, "10.96.0.1")
	expect := func(want string) {
		t.Helper()
		check(t, s.forget(t.Context(), nodes))
		s.enrol(cfg, nodes)
		s.reseat(cfg, nodes)
		check(t, cfg.Validate())
		var moved []string
		for _, at := range seatsOf(cfg) {
			if slices.Contains(s.vault.Revoke, at.name) {
				moved = append(moved, fmt.Sprintf("%s.%d %s", at.name, s.vault.Members[at.name].Moves, at.machine()))
			}
		}
		if s.vault.Revoke = nil; strings.Join(moved, ", ") != want {
			t.Fatalf("moved %q, not %q", moved, want)
		}
	}
	expect("")
	nodes["a1"].ready = false
	expect("")
	delete(nodes, "a1")
	s.ForgetAfter.Duration = time.Hour
	expect("")
	s.ForgetAfter.Duration = 0
	expect("global-1.1 10.0.97.2") // both other nodes have a member of the cell's store
	add("b", 4)
	add("d", 1)
	expect("")
	add("a", 4)
	expect("a-store1.1 10.0.97.4")
	if s.vault.Nodes["d1"] != nil || !slices.Equal(cfg.Cells[0].JoinsFrom, []string{"10.0.97.0/24"}) {
		t.Error(s.vault.Nodes["d1"], cfg.Cells[0].JoinsFrom)
	}
}

func TestAHostDepartsOnlyIfItsNodeIsForgottenOrAnotherRunsThere(t *testing.T) {
	host := func(name, machine string) config.Host { return config.Host{Name: name, Addr: machine + ":7400"} }
	at := func(machine, says string) *place {
		return &place{node: &node{address: machine}, hosting: &parcel.Report{Host: says}}
	}
	v := &view{
		config: &config.Config{Cells: []config.Cell{{Hosts: []config.Host{
			host("wiped", "m1"), host("rejoined", "m1"), host("down", "m2"), host("forgotten", "m3"), host("missing", "m4"), host("belied", "m5"),
		}}}},
		placement: &api.Placement{Hosts: []*api.PlacedHost{{Name: "rejoined", Alive: true}, {Name: "belied", Alive: true}}},
		places:    []*place{at("m1", "rejoined"), at("m2", "stranger"), at("m5", "stranger")},
	}
	v.match(map[string]*enrolment{"1": {Address: "m1"}, "2": {Address: "m2"}, "4": {Address: "m4"}, "5": {Address: "m5"}})
	if !slices.Equal(v.departed, []string{"forgotten", "wiped"}) {
		t.Error(v.departed)
	}
}

func TestTheVaultIsNeverOverwrittenByASecondFounder(t *testing.T) {
	secrets := fake.NewClientset().CoreV1().Secrets("ns")
	open := func() *vault {
		v, err := openVault(t.Context(), secrets, "shop-fleet", t.TempDir())
		check(t, err)
		return v
	}
	first, second := open(), open()
	for fleet, v := range map[string]*vault{"first": first, "second": second} {
		v.Fleet = fleet
		check(t, parcel.Files{"certs/ca.key": []byte(fleet)}.Write(v.dir))
	}
	check(t, first.save(t.Context()))
	if err := second.save(t.Context()); !errors.Is(err, errVaultChanged) {
		t.Error(err)
	}
	later := open()
	if files, err := parcel.ReadFiles(later.dir); err != nil || later.Fleet != "first" || string(files["certs/ca.key"]) != "first" {
		t.Error(later.Fleet, files, err)
	}
}
