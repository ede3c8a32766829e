package courier

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	corev1 "k8s.io/api/core/v1"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/client-go/kubernetes/fake"

	"cellmend/api"
	"cellmend/deploy/kubernetes/parcel"
	"cellmend/internal/config"
)

// pool is three zones of three nodes, named a1 to c3.
type pool struct {
	t *testing.T
	*shift
	cfg   *config.Config
	nodes map[string]*node
	// down names the members that agents miss.
	down []string
}

func newPool(t *testing.T) *pool {
	c := &Courier{API: fake.NewClientset(), Settings: Settings{Name: "shop", Engine: "postgres"}}
	p := &pool{t: t, shift: &shift{Courier: c, cluster: newCluster(c.API, c.Settings), missing: map[string]time.Time{}}, nodes: map[string]*node{}}
	p.vault = &vault{memory: memory{Nodes: map[string]*enrolment{}, Members: map[string]*member{}}}
	zones := map[string][]string{}
	for n := range 9 {
		cell := string(rune('a' + n/3))
		zones[cell] = append(zones[cell], p.add(cell, n%3+1))
	}
	p.cfg = firstConfig(c.Settings, zones, "10.96.0.1")
	p.expect("")
	return p
}

func (p *pool) add(cell string, n int) (address string) {
	name, address := fmt.Sprint(cell, n), fmt.Sprintf("10.0.%d.%d", cell[0], n)
	p.nodes[name] = &node{name: name, address: address, cell: cell, ready: true, pod: new(corev1.Pod)}
	return address
}

// expect checks which members move in one pass.
func (p *pool) expect(want string) {
	p.t.Helper()
	v := &view{overview: new(api.Overview)}
	for _, store := range []string{"global", "a", "b", "c"} {
		v.overview.Stores = append(v.overview.Stores, &api.StoreLine{Name: store, Reach: api.Reach_REACH_UP, MembersDown: p.down})
	}
	for _, n := range p.nodes {
		v.places = append(v.places, &place{node: n})
	}
	p.latest.Store(v)
	check(p.t, p.forget(p.t.Context(), p.nodes))
	p.enrol(p.cfg, p.nodes)
	p.reseat(p.cfg, p.nodes)
	check(p.t, p.cfg.Validate())
	var moved []string
	for _, at := range seatsOf(p.cfg) {
		if slices.Contains(p.vault.Revoke, at.name) {
			moved = append(moved, fmt.Sprintf("%s.%d %s", at.name, p.vault.Members[at.name].Moves, at.machine()))
		}
	}
	if p.vault.Revoke = nil; strings.Join(moved, ", ") != want {
		p.t.Fatalf("moved %q, not %q", moved, want)
	}
}

func TestOnlyADeletedNodesPartsMoveAndOnlyWithinItsZone(t *testing.T) {
	p := newPool(t)
	p.nodes["a1"].ready = false
	p.expect("")
	delete(p.nodes, "a1")
	p.ForgetAfter.Duration = time.Hour
	p.expect("")
	p.ForgetAfter.Duration = 0
	p.expect("global-1.1 10.0.97.2") // both other nodes have a member of the cell's store
	p.add("b", 4)
	p.add("d", 1)
	p.expect("")
	p.add("a", 4)
	p.expect("a-store1.1 10.0.97.4")
	if p.vault.Nodes["d1"] != nil || !slices.Equal(p.cfg.Cells[0].JoinsFrom, []string{"10.0.97.0/24"}) {
		t.Error(p.vault.Nodes["d1"], p.cfg.Cells[0].JoinsFrom)
	}
}

func TestAMemberMovesOnlyToJoinAMajority(t *testing.T) {
	p := newPool(t)
	delete(p.nodes, "a1")
	p.down = []string{"global-2"}
	p.expect("")
	p.down = nil
	p.expect("global-1.1 10.0.97.2")
	if p.vault.Members["global-3"].Moves != 0 || p.vault.Moves != 1 {
		t.Error(p.vault.Members["global-3"], p.vault.Moves)
	}
}

func TestAStoreThatHasLostItsMajorityStartsAfreshOnceAllItsMembersHaveNodes(t *testing.T) {
	p := newPool(t)
	delete(p.nodes, "a1")
	delete(p.nodes, "b1")
	p.nodes["b2"].ready, p.nodes["b3"].ready = false, false
	p.expect("")
	p.nodes["b2"].ready = true
	p.expect("global-1.1 10.0.97.2, global-2.1 10.0.98.2")
	p.expect("")
	if kept := p.vault.Members["global-3"]; kept.Moves != 1 || kept.Store != p.vault.Members["global-1"].Store {
		t.Error("the last member keeps its data, so the others can neither join it nor found a store:", kept)
	}
}

func TestAHostDepartsOnlyIfItsNodeIsForgottenOrAnotherRunsThere(t *testing.T) {
	host := func(name, machine string) config.Host { return config.Host{Name: name, Addr: machine + ":7400"} }
	at := func(machine, says string) *place {
		return &place{node: &node{address: machine}, reports: reports{hosting: &parcel.Report{Host: says}}}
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
	if second.save(t.Context()) == nil {
		t.Error("both have saved")
	}
	if err := second.refresh(t.Context()); !errors.Is(err, errVaultChanged) {
		t.Error(err)
	}
	later := open()
	if files, err := parcel.ReadFiles(later.dir); err != nil || later.Fleet != "first" || string(files["certs/ca.key"]) != "first" {
		t.Error(later.Fleet, files, err)
	}
}

func TestADeletedOrOutdatedSecretIsPutBack(t *testing.T) {
	ctx, secrets := t.Context(), fake.NewClientset().CoreV1().Secrets("ns")
	v, err := openVault(ctx, secrets, "shop-fleet", t.TempDir())
	check(t, err)
	v.Fleet = "fleet"
	check(t, errors.Join(parcel.Files{"certs/ca.key": nil}.Write(v.dir), v.save(ctx)))
	backup := v.secret.DeepCopy()
	v.Moves++
	check(t, v.save(ctx))
	for name, mishap := range map[string]func() error{
		"deleted":  func() error { return secrets.Delete(ctx, backup.Name, metav1.DeleteOptions{}) },
		"outdated": func() error { _, err := secrets.Update(ctx, backup, metav1.UpdateOptions{}); return err },
	} {
		check(t, errors.Join(mishap(), v.refresh(ctx), v.save(ctx)))
		if next, err := openVault(ctx, secrets, backup.Name, t.TempDir()); err != nil || next.Moves != 1 {
			t.Errorf("the Secret stays %s: %v", name, err)
		}
	}
}

func TestACourierThatKnowsLessThanTheNodesStops(t *testing.T) {
	heard := map[string]*reports{"silent": {}, "new": {control: new(parcel.Report)}, "old": {control: &parcel.Report{Fleet: "fleet", Moves: 2}}}
	for _, c := range []struct {
		fleet string
		moves int
		stops bool
	}{{"", 0, true}, {"fleet", 1, true}, {"fleet", 2, false}, {"fleet", 3, false}, {"other", 0, false}} {
		v := &vault{memory: memory{Fleet: c.fleet, Moves: c.moves}, secret: new(corev1.Secret)}
		if err := v.check(heard); (err != nil) != c.stops {
			t.Error(c, err)
		}
	}
}
