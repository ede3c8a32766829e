package host_test

import (
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"cellmend/api"
	"cellmend/internal/config"
	"cellmend/internal/disk"
	"cellmend/internal/host"
	"cellmend/internal/sched"
	"cellmend/internal/transport"
)

// machine is a host on a simulated disk. It is its own Runner and Registry.
type machine struct {
	*testing.T
	world   *sched.World
	disk    *disk.Memory
	process *sched.Process
	mux     *transport.Mux
	layout  host.Layout
	ports   config.PortRange
	lends   bool
	former  []*api.Registration
	from    transport.Peer
	running map[string]bool
	// events is what the Runner and Registry were told.
	events []string
	traces []*api.Trace
	// dying, if set, is a replica's last act before a kill lands.
	dying func()
}

const startTime = time.Second

func (m *machine) Start(r *api.Registration) error {
	m.process.Sleep(startTime)
	m.running[r.GetMember().GetId()] = true
	m.events = append(m.events, "start")
	return nil
}

func (m *machine) Kill(id string) error {
	if m.dying != nil {
		m.dying()
	}
	m.running[id] = false
	m.events = append(m.events, "kill")
	return nil
}

func (m *machine) Running(id string) (time.Duration, bool) { return 0, m.running[id] }
func (m *machine) Put(*api.Registration)                   { m.events = append(m.events, "register") }
func (m *machine) Remove(string, string)                   { m.events = append(m.events, "unregister") }

// newMachine has room for three replicas, and has placed r1.
func newMachine(t *testing.T) *machine {
	m := &machine{
		T: t, world: sched.NewWorld(1), disk: disk.NewMemory(), layout: host.Layout{Data: "/data", Witness: "/run"},
		from: transport.Peer{Name: "a-agent1", Role: transport.RoleAgent, Cell: "a"}, ports: config.PortRange{First: 10, Last: 16}, lends: true,
	}
	m.disk.SyncTime = time.Millisecond
	m.check(m.reboot("h"))
	t.Cleanup(func() { m.process.Stop() })
	m.place("r1")
	m.expect("register")
	return m
}

func (m *machine) reboot(name string) error {
	if m.process != nil {
		m.process.Stop()
	}
	m.disk.PowerLoss(nil)
	return m.run(name)
}

// run starts the host on whatever is on the disk, synced or not.
func (m *machine) run(name string) (err error) {
	m.process, m.mux, m.running = m.world.NewProcess(), new(transport.Mux), map[string]bool{}
	m.world.Do(m.process, func() {
		var h *host.Host
		h, err = host.New(host.Options{
			Sched: m.process, Fleet: "f", Self: &api.Host{Name: name, Cell: "a", Addr: "10.0.0.1:1"}, Ports: m.ports, LendPorts: m.lends, Former: m.former,
			Engines: []string{"simdb"}, FS: m.disk.Mount(m.process), Layout: m.layout, Runner: m, Registry: m,
			Trace: func(t *api.Trace) { m.traces = append(m.traces, t) },
		})
		if err == nil {
			h.Register(m.mux)
		}
	})
	return err
}

func (m *machine) check(err error) {
	m.Helper()
	if err != nil {
		m.Fatal(err)
	}
}

func (m *machine) serve(request, answer transport.Message) error {
	body, _ := request.MarshalVT()
	body, refusal := m.mux.Serve(m.from, transport.Method(request), body)
	if refusal != nil {
		return refusal
	}
	return answer.UnmarshalVT(body)
}

func (m *machine) call(request, answer transport.Message) (err error) {
	m.world.Do(m.process, func() { err = m.serve(request, answer) })
	return err
}

func (m *machine) send(request transport.Message) {
	m.Helper()
	m.check(m.call(request, new(api.Empty)))
}

func (m *machine) refused(code api.Code, request transport.Message) {
	m.Helper()
	if err := m.call(request, new(api.Empty)); !api.Refused(err, code) {
		m.Errorf("%v: got %v, want %v", request, err, code)
	}
	m.expect()
}

// expect checks the events since it was last called.
func (m *machine) expect(events ...string) {
	m.Helper()
	if !slices.Equal(m.events, events) {
		m.Errorf("events %q, want %q", m.events, events)
	}
	m.events = nil
}

func placing(id string) *api.PlaceRequest {
	return &api.PlaceRequest{Fleet: "f", Replica: &api.Registration{Shard: "s", Member: &api.Member{Id: id}, Engine: "simdb", Generation: 1}}
}

func (m *machine) place(id string) *api.Member {
	m.Helper()
	placed := new(api.Registration)
	m.check(m.call(placing(id), placed))
	return placed.GetMember()
}

// promise writes what r1's guard would, and needs the turn.
func (m *machine) promise(token *api.Token, bootID uint64) {
	value, _ := (&api.Promise{Identity: identity("r1"), Token: token, BootId: bootID}).MarshalVT()
	slot, _, err := disk.OpenSlot(m.disk.Mount(m.process), filepath.Join(m.layout.PromiseDir("r1"), "replica.promise"))
	m.check(err)
	m.check(slot.Write(value))
}

func identity(id string) *api.Identity {
	return &api.Identity{Fleet: "f", Shard: "s", Replica: id, Host: "h"}
}

// record's first member is its primary.
func record(term uint64, members ...string) *api.Record {
	r := &api.Record{Shard: "s", Term: term, Generation: 1, Primary: members[0]}
	for _, id := range members {
		r.Cohort = append(r.Cohort, &api.Member{Id: id})
	}
	return r
}

func change(term, seq uint64, r *api.Record) *api.Change {
	return &api.Change{Target: identity("r1"), Token: &api.Token{Term: term, Seq: seq, Holder: "me"}, Record: r}
}

func TestAPlacementThatAKillInterruptedIsDurableOnceRepeated(t *testing.T) {
	for life := time.Duration(0); life < 6*time.Millisecond; life += 250 * time.Microsecond {
		m := newMachine(t)
		m.process.Go(func() { _ = m.serve(placing("r2"), new(api.Registration)) })
		m.world.Run(life)
		m.process.Stop()
		m.check(m.run("h"))
		m.place("r2")
		m.disk.PowerLoss(nil)
		m.world.Do(m.process, func() {
			if placed, err := host.Placement(m.disk.Mount(m.process), m.layout, "r2"); placed == nil {
				t.Errorf("with the host killed after %v, r2 is not placed (%v)", life, err)
			}
		})
	}
}

func TestPlacementsAndTokensOutliveAPowerLoss(t *testing.T) {
	m := newMachine(t)
	r2 := m.place("r2")
	m.send(&api.StartRequest{Change: change(0, 5, nil)})
	m.expect("register", "start")
	m.check(m.reboot("h"))
	if again := m.place("r2"); !again.EqualVT(r2) || r2.GetAddr() != "10.0.0.1:12" {
		t.Errorf("r2 was %v, and is %v", r2, again)
	}
	m.refused(api.Code_CODE_STALE_TOKEN, &api.StartRequest{Change: change(0, 4, nil)})
	if r3 := m.place("r3"); r3.GetAddr() != "10.0.0.1:10" || r3.GetDbAddr() != "10.0.0.1:11" {
		t.Errorf("r3 is %v", r3)
	}
	m.expect("register")
	m.refused(api.Code_CODE_UNAVAILABLE, placing("r4"))
	if err := m.reboot("another"); err == nil {
		t.Error("another host took this disk")
	}
}

func TestARepeatedStartChangesNothing(t *testing.T) {
	m := newMachine(t)
	m.running["r1"] = true
	restart := &api.StartRequest{Change: change(3, 1, record(3, "p", "r1")), Kill: true}
	m.send(restart)
	m.expect("kill", "start")
	m.send(restart)
	m.world.Do(m.process, func() { m.promise(nil, 77) })
	m.send(restart)
	m.expect()
	m.refused(api.Code_CODE_WRONG_BOOT, &api.StartRequest{Change: change(3, 2, record(3, "p", "r1")), Kill: true})
	var acts []string
	for _, trace := range m.traces {
		acts = append(acts, fmt.Sprint(trace.GetAct(), trace.GetRefusal() == nil))
	}
	if want := []string{"ACT_KILL true", "ACT_START true", "ACT_KILL false"}; !slices.Equal(acts, want) {
		t.Errorf("traced %q", acts)
	}
}

func TestACellAgentNeverKillsAPrimary(t *testing.T) {
	m := newMachine(t)
	m.send(&api.StartRequest{Change: change(3, 1, record(3, "r1", "f"))})
	m.expect("start")
	m.refused(api.Code_CODE_FORBIDDEN_CHANGE, &api.StartRequest{Change: change(3, 2, record(3, "r1", "f")), Kill: true})
	m.refused(api.Code_CODE_FORBIDDEN_CHANGE, &api.StartRequest{Change: change(3, 2, record(2, "f", "r1")), Kill: true})
	m.world.Do(m.process, func() { m.promise(&api.Token{Term: 4, Holder: "failover"}, 0) })
	m.refused(api.Code_CODE_FORBIDDEN_CHANGE, &api.StartRequest{Change: change(4, 2, record(3, "r1", "f")), Kill: true})
	m.send(&api.StartRequest{Change: change(4, 2, record(4, "f", "r1")), Kill: true})
	m.expect("kill", "start")
}

func TestAFenceDuringTheHostsWriteStopsAKill(t *testing.T) {
	m := newMachine(t)
	m.running["r1"] = true
	m.world.Do(m.process, func() { m.promise(nil, 0) })
	m.disk.SyncTime = time.Second
	m.world.Do(m.process, func() {
		m.process.Go(func() {
			m.process.Sleep(100 * time.Millisecond)
			m.disk.SyncTime = 0 // or the fence's own sync may outlast the host's
			m.promise(&api.Token{Term: 4, Holder: "failover"}, 0)
		})
	})
	m.refused(api.Code_CODE_STALE_TOKEN, &api.StartRequest{Change: change(3, 1, record(3, "p", "r1")), Kill: true})
}

func TestAFenceJustBeforeTheKillStopsARetirement(t *testing.T) {
	m := newMachine(t)
	m.running["r1"] = true
	m.dying = func() { m.promise(&api.Token{Term: 5, Holder: "a change of cohort"}, 0) }
	if err := m.call(&api.RetireRequest{Change: change(4, 2, record(4, "p", "f"))}, new(api.Empty)); !api.Refused(err, api.Code_CODE_STALE_TOKEN) {
		t.Errorf("got %v, want a stale token", err)
	}
	m.send(&api.StartRequest{Change: change(5, 1, nil)})
	m.expect("kill", "start")
}

func TestRetirementSetsDataAsideAndKeepsThePromise(t *testing.T) {
	m := newMachine(t)
	m.world.Do(m.process, func() {
		slot, _, _ := disk.OpenSlot(m.disk.Mount(m.process), m.layout.DataDir("r1")+"/rows")
		m.check(slot.Store([]byte("precious")))
	})
	m.refused(api.Code_CODE_FORBIDDEN_CHANGE, &api.RetireRequest{Change: change(3, 1, record(3, "p", "r1"))})
	retire := &api.RetireRequest{Change: change(4, 2, record(4, "p", "f"))}
	m.send(retire)
	m.send(retire)
	m.expect("kill", "unregister")
	m.check(m.reboot("h"))
	m.refused(api.Code_CODE_NOT_FOUND, &api.StartRequest{Change: change(4, 3, nil)})
	rows := slices.DeleteFunc(m.disk.Paths(), func(path string) bool { return !strings.HasSuffix(path, "/rows") })
	if len(rows) != 1 || !strings.HasPrefix(rows[0], "/data/retired/r1-") {
		t.Errorf("the data is at %q", rows)
	}
	m.place("r1")
	m.expect("register")
	m.refused(api.Code_CODE_STALE_TOKEN, &api.StartRequest{Change: change(4, 1, nil)})
}

func TestWhoMayAsk(t *testing.T) {
	m := newMachine(t)
	start, retire := &api.StartRequest{Change: change(0, 1, nil)}, &api.RetireRequest{Change: change(0, 1, nil)}
	for _, m.from = range []transport.Peer{
		{Role: transport.RoleAgent, Cell: "b"}, {Role: transport.RoleHost, Cell: "a"}, {Role: transport.RoleStore, Cell: "a"},
		{Role: transport.RoleViewer}, {Role: transport.RoleClient}, {Role: transport.RoleOperator},
	} {
		m.refused(api.Code_CODE_DENIED, start)
		m.refused(api.Code_CODE_DENIED, retire)
		if m.from.Role != transport.RoleOperator {
			m.refused(api.Code_CODE_DENIED, placing("r2"))
		}
	}
	m.place("r2")
}

func TestTheHolderOfTheGlobalLockMayRestartFromAnyCell(t *testing.T) {
	m := newMachine(t)
	m.from.Cell, m.running["r1"] = "b", true
	m.refused(api.Code_CODE_DENIED, &api.RetireRequest{Change: change(4, 0, record(4, "p"))})
	m.send(&api.StartRequest{Change: change(4, 0, record(3, "r1", "f")), Kill: true})
	m.expect("kill", "start")
}

func TestWrongRequestsChangeNothing(t *testing.T) {
	m := newMachine(t)
	before := m.disk.Paths()
	for _, c := range []struct {
		code  api.Code
		spoil func(*api.PlaceRequest)
	}{
		{api.Code_CODE_WRONG_IDENTITY, func(r *api.PlaceRequest) { r.Fleet = "other" }},
		{api.Code_CODE_DENIED, func(r *api.PlaceRequest) { r.Replica.Engine = "/bin/sh" }},
		{api.Code_CODE_INVALID, func(r *api.PlaceRequest) { r.Replica.Member.Id = "../r1" }},
		{api.Code_CODE_INVALID, func(r *api.PlaceRequest) { r.Replica.Member.Id = "h" }},
		{api.Code_CODE_INVALID, func(r *api.PlaceRequest) { r.Replica.Shard = "another" }},
		{api.Code_CODE_INVALID, func(r *api.PlaceRequest) { r.Replica = nil }},
	} {
		request := placing("r1")
		c.spoil(request)
		m.refused(c.code, request)
	}
	elsewhere := change(0, 1, nil)
	elsewhere.Target.Host = "another"
	m.refused(api.Code_CODE_WRONG_IDENTITY, &api.StartRequest{Change: elsewhere})
	m.refused(api.Code_CODE_INVALID, &api.StartRequest{Change: change(0, 0, nil)})
	m.refused(api.Code_CODE_NOT_FOUND, &api.StartRequest{})
	if after := m.disk.Paths(); !slices.Equal(before, after) {
		t.Errorf("files were %q, and are %q", before, after)
	}
}

func TestReplicasStartInParallelAndEachOnce(t *testing.T) {
	m := newMachine(t)
	m.place("r2")
	m.place("r3")
	m.events = nil
	m.world.Do(m.process, func() {
		began := m.process.Now()
		sched.Each(m.process, []string{"r1", "r2", "r3", "r1"}, func(id string) {
			c := change(0, 1, nil)
			c.Target = identity(id)
			process := new(api.Process)
			if err := m.serve(&api.StartRequest{Change: c}, process); err != nil || !process.GetRunning() {
				t.Errorf("%s: %v, %v", id, process, err)
			}
		})
		if took := m.process.Now().Sub(began); took >= 2*startTime {
			t.Errorf("took %v of virtual time", took)
		}
	})
	m.expect("start", "start", "start")
}

func TestOneRunsAbandonedDataIsSetAsideOnce(t *testing.T) {
	m := newMachine(t)
	forked := record(4, "p", "f")
	forked.Forks = []*api.Fork{{Term: 4}}
	// The second order comes before the new run has stored its boot id, so it is still aimed at the old run.
	for seq, name := range []string{"abandoned", "new"} {
		m.world.Do(m.process, func() {
			slot, _, _ := disk.OpenSlot(m.disk.Mount(m.process), m.layout.DataDir("r1")+"/"+name)
			m.check(slot.Store([]byte(name)))
			m.promise(nil, 7)
		})
		order := change(4, uint64(seq+1), forked)
		order.BootId = 7
		m.check(m.call(&api.StartRequest{Change: order, Kill: true, SetAside: true}, new(api.Process)))
	}
	kept := slices.DeleteFunc(m.disk.Paths(), func(path string) bool { return !strings.HasPrefix(path, "/data/retired/") })
	if len(kept) != 1 || !strings.HasSuffix(kept[0], "/abandoned") {
		t.Errorf("the host has kept %q", kept)
	}
}
