package host_test

import (
	"path/filepath"
	"strings"
	"testing"

	"cellmend/api"
	"cellmend/internal/disk"
	"cellmend/internal/engine"
	"cellmend/internal/guard"
	"cellmend/internal/guard/promise"
	"cellmend/internal/simdb"
	"cellmend/internal/transport"
)

// lead has r1's real guard accept a term as the one proven member of a record, and stops it.
func (m *machine) lead(term uint64) {
	m.Helper()
	p := m.world.NewProcess()
	defer p.Stop()
	m.world.Do(p, func() {
		fs, l, mux := m.disk.Mount(p), m.layout, new(transport.Mux)
		g, err := guard.Open(guard.Options{
			Sched: p, Identity: identity("r1"), Member: &api.Member{Id: "r1"}, Net: transport.NewMemory(m.world).Dial(p, m.from),
			Data: fs, Host: fs, Witness: fs, DataDir: l.DataDir("r1"), PromiseDir: l.PromiseDir("r1"), WitnessPath: l.WitnessPath("r1"),
			Engine: func(gate engine.Gate) (engine.Engine, error) {
				return simdb.Open(p, fs, l.DataDir("r1"), gate, simdb.Tiny())
			},
		})
		m.check(err)
		g.Register(mux)
		c := change(term, 0, nil)
		c.BootId = g.Status().GetBootId()
		send := func(request transport.Message) {
			body, _ := request.MarshalVT()
			if _, refusal := mux.Serve(m.from, transport.Method(request), body); refusal != nil {
				m.Error(refusal)
			}
		}
		send(&api.FenceRequest{Change: c})
		if g.Status().GetPosition().GetIndex() == 0 {
			send(&api.SyncRequest{Change: c, WaitMs: 1000})
		}
		c.Record = record(term, "r1")
		c.Record.Synced = []*api.Boot{{Replica: "r1", BootId: c.GetBootId()}}
		send(&api.MendRequest{Change: c})
	})
}

func (m *machine) describe() *api.Process {
	m.Helper()
	process := new(api.Process)
	m.check(m.call(&api.ProcessRequest{Target: identity("r1")}, process))
	return process
}

func (m *machine) onDisk(act func(disk.FS)) {
	m.world.Do(m.process, func() { act(m.disk.Mount(m.process)) })
}

// spoil removes each path under r1's directory, or with a "!" before it, fills it with garbage.
func (m *machine) spoil(paths string) {
	m.onDisk(func(fs disk.FS) {
		for _, name := range strings.Fields(paths) {
			name, garble := strings.CutPrefix(name, "!")
			path := filepath.Join(m.layout.Dir("r1"), name)
			if name == "witness" {
				path = m.layout.WitnessPath("r1")
			}
			if m.check(fs.Remove(path)); garble {
				file, err := fs.Create(path)
				m.check(err)
				_, err = file.WriteAt([]byte("garbage"), 0)
				m.check(err)
			}
		}
	})
}

func (m *machine) restartHost() {
	m.process.Stop()
	m.check(m.run("h"))
}

func TestATokenIsKeptOrItsReplicaNeverRunsAgain(t *testing.T) {
	for _, c := range []struct {
		spoilt string
		// healsUp and healsDown are for a host that was running meanwhile, and one that was not.
		healsUp, healsDown bool
	}{
		{"data witness", true, true},
		{"!promise/replica.promise", true, true},
		{"promise/replica.promise", true, true},
		{"!promise/host.promise", true, false},
		{"promise", true, false},
		{"!promise/replica.promise witness", false, false},
		{"promise/replica.promise data", false, false},
		{"promise/replica.promise data witness", false, false},
		{"promise data witness", false, false},
	} {
		for _, down := range []bool{false, true} {
			m := newMachine(t)
			m.send(&api.StartRequest{Change: change(0, 1, nil)})
			m.lead(7)
			m.running["r1"], m.events = false, nil
			if m.spoil(c.spoilt); down {
				m.restartHost()
			}
			process, start := m.describe(), &api.StartRequest{Change: change(7, 1, record(7, "r1"))}
			start.Change.BootId = process.GetPromise().GetBootId()
			if heals := c.healsDown || c.healsUp && !down; heals != (process.GetLost() == "") {
				t.Fatalf("without %q, host down %v: %v", c.spoilt, down, process)
			} else if !heals {
				m.refused(api.Code_CODE_FORBIDDEN_CHANGE, start)
				continue
			}
			stale := start.CloneVT()
			stale.Change.Token.Term = 6
			m.refused(api.Code_CODE_STALE_TOKEN, stale)
			m.send(start)
			m.onDisk(func(fs disk.FS) { m.check(promise.CheckFiles(fs, m.layout.PromiseDir("r1"))) })
		}
	}
}

func TestAnOldDataDirectoryDoesNotStandInForThePromise(t *testing.T) {
	m := newMachine(t)
	m.lead(7)
	state := m.layout.DataDir("r1") + "/guard.state"
	var old []byte
	m.onDisk(func(fs disk.FS) { old, _ = disk.ReadSlot(fs, state) })
	m.lead(8)
	m.onDisk(func(fs disk.FS) {
		slot, _, _ := disk.OpenSlot(fs, state)
		m.check(slot.Store(old))
	})
	if m.spoil("promise/replica.promise"); m.describe().GetLost() == "" {
		t.Errorf("got %v", m.describe())
	}
}

func TestALostReplicaIsReplacedOnItsHostAndRetired(t *testing.T) {
	m := newMachine(t)
	m.lead(7)
	if m.spoil("."); !strings.Contains(m.describe().GetLost(), "/data/replicas/r1") {
		t.Fatalf("got %v", m.describe())
	}
	m.place("r2")
	m.expect("register")
	m.refused(api.Code_CODE_FORBIDDEN_CHANGE, &api.RetireRequest{Change: change(7, 1, record(7, "p", "r1"))})
	m.refused(api.Code_CODE_FORBIDDEN_CHANGE, &api.RetireRequest{Change: change(8, 1, nil)})
	m.send(&api.RetireRequest{Change: change(8, 1, record(8, "p", "r2"))})
	m.expect("kill", "unregister")
	m.check(m.reboot("h"))
	m.refused(api.Code_CODE_FORBIDDEN_CHANGE, placing("r1"))
}

func TestAHostStartsWithoutAReplicaWhosePlacementIsGone(t *testing.T) {
	for _, spoilt := range []string{".", "!placement"} {
		m := newMachine(t)
		m.lead(7)
		m.spoil(spoilt)
		m.restartHost()
		m.refused(api.Code_CODE_NOT_FOUND, &api.StartRequest{Change: change(7, 1, nil)})
		m.place("r2")
	}
}

func TestAReplicaThatAnOlderHostPlacedAndNeverStartedIsNotLost(t *testing.T) {
	m := newMachine(t)
	m.spoil("promise ../../upgraded")
	m.restartHost()
	m.send(&api.StartRequest{Change: change(0, 1, nil)})
	m.expect("start")
}

func TestOnlyAReplacementIsPlacedWithAWitness(t *testing.T) {
	m := newMachine(t)
	for id, replaces := range map[string]string{"planned": "", "replacement": "lost"} {
		request := placing(id)
		request.Replica.Replaces = replaces
		m.check(m.call(request, new(api.Registration)))
		m.onDisk(func(fs disk.FS) {
			if has := disk.Exists(fs, m.layout.WitnessPath(id)); has != (replaces != "") {
				t.Errorf("that %s has one is %t", id, has)
			}
		})
	}
}
