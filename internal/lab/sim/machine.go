package sim

import (
	"cmp"
	"slices"
	"time"

	"cellmend/api"
	"cellmend/internal/config"
	"cellmend/internal/disk"
	"cellmend/internal/host"
	"cellmend/internal/host/gauge"
	"cellmend/internal/repair"
	"cellmend/internal/sched"
	"cellmend/internal/store"
	"cellmend/internal/transport"
	"cellmend/internal/version"
)

// machine is a host and its replicas. It is the host's Runner, Registry and Machine.
type machine struct {
	node
	fleet  *fleet
	self   *api.Host
	layout host.Layout
	// disk holds placements and promises. Each replica has a data disk of its own.
	disk, tmpfs *disk.Memory
	process     *sched.Process
	// processor is its replicas', unless the fleet has only one. It is free until something occupies it.
	processor *sched.Processor
	// stolen is the part of its processor's time that a hypervisor has taken. Its latest spell ran from robbedSince to lastRobbed.
	stolen, robbedSince, lastRobbed time.Duration
	// pressedBy is the action that keeps its processor occupied now, if any does. The present wait ends at pressedUntil.
	pressedBy    Action
	pressedUntil time.Duration
	registrar    *store.Registrar
	destroyed    bool
	// holds are those in its host's copy of the orders.
	holds []*api.Hold
	// beforeKill is how long its host is held up between deciding on a kill and carrying it out.
	beforeKill time.Duration
	// portsBlocked keeps clients from its databases, and lets replication through.
	portsBlocked bool
}

func newMachine(f *fleet, c *cell, name string) *machine {
	m := &machine{
		node: node{name: name, cell: c}, fleet: f,
		self:   &api.Host{Name: name, Cell: c.name, Addr: name + ":1", Level: version.Level},
		layout: host.Layout{Data: "/host", Witness: "/run"},
		disk:   f.newDisk(), tmpfs: disk.NewMemory(), processor: f.world.NewProcessor(0),
	}
	m.tmpfs.SyncTime = 0
	f.net.nodes[name] = &m.node
	return m
}

func (m *machine) peer() transport.Peer {
	return transport.Peer{Name: m.name, Role: transport.RoleHost, Cell: m.cell.name}
}

func (m *machine) placed() []*replica {
	var all []*replica
	for _, sh := range m.fleet.shards {
		all = append(all, sh.replicas...)
	}
	return slices.DeleteFunc(all, func(r *replica) bool { return r.machine != m || r.retired })
}

func (m *machine) startHost() {
	if m.destroyed || m.process != nil && !m.process.Stopped() {
		return
	}
	f, p := m.fleet, m.fleet.world.NewProcess()
	m.process, m.off = p, false
	f.runOn(nil, p, controlWeight)
	p.Go(func() {
		fs := m.disk.Mount(p)
		placed, err := host.Placed(fs, m.layout)
		forgot, unlisted := m.layout.Forgot(fs)
		if err = cmp.Or(err, unlisted); err != nil {
			f.verdict.fail(Recovery, "%s can't start: %v", m.name, err)
			return
		}
		// The disk decides, since a crash may have cut a placing or a retirement short.
		for _, r := range m.placed() {
			r.retired = true
		}
		for _, registration := range placed {
			m.track(registration)
		}
		if len(placed) == 0 {
			m.loseKeptOrders()
		}
		m.registrar = store.NewRegistrar(store.RegistrarOptions{Sched: p, Fleet: fleetName, Host: m.self, KV: m.cell.store.client(p, m.name), Replicas: placed, Forgot: forgot})
		h, err := host.New(host.Options{
			Sched: p, Fleet: fleetName, Self: m.self, Ports: config.PortRange{First: 10, Last: 999}, LendPorts: true, Engines: []string{engineName},
			FS: fs, Layout: m.layout, Runner: m, Registry: m, Machine: m, Processors: cmp.Or(f.shape.Processors, 8),
			ReplicaFS: func(id string) (data, witness disk.FS) {
				if r := f.replica(id); r != nil {
					return r.data.Mount(p), m.tmpfs.Mount(p)
				}
				return disk.NewMemory().Mount(p), m.tmpfs.Mount(p)
			},
			Trace: func(line *api.Trace) { f.shard(line.GetIdentity().GetShard()).judge.trace(line) },
		})
		if err != nil {
			f.verdict.fail(Recovery, "%s can't start: %v", m.name, err)
			return
		}
		mux := new(transport.Mux)
		h.Register(mux)
		gauge.Register(mux, p, m)
		f.net.Listen(repair.HostEndpoint(m.self), p, mux)
	})
}

func (m *machine) track(registration *api.Registration) {
	sh, id := m.fleet.shard(registration.GetShard()), registration.GetMember().GetId()
	r := sh.replica(id)
	if r == nil {
		r = &replica{shard: sh, machine: m, data: sh.newDisk()}
		sh.replicas, sh.net.nodes[id] = append(sh.replicas, r), &m.node
	}
	r.registration, r.retired = registration, false
}

// powerOff drops what was not synced, and the witness.
func (m *machine) powerOff() {
	m.off = true
	m.process.Stop()
	rand := m.fleet.world.Rand()
	for _, r := range m.placed() {
		r.stop()
		r.data.PowerLoss(rand)
	}
	m.disk.PowerLoss(rand)
	m.tmpfs.Replace(disk.NewMemory())
}

// Put implements host.Registry.
func (m *machine) Put(registration *api.Registration) {
	m.track(registration)
	m.registrar.Put(registration)
}

// Remove implements host.Registry.
func (m *machine) Remove(shardName, id string) {
	m.fleet.replica(id).retired = true
	m.registrar.Remove(shardName, id)
}

// Start implements host.Runner.
func (m *machine) Start(registration *api.Registration) error {
	m.fleet.replica(registration.GetMember().GetId()).run(false)
	return nil
}

// Kill implements host.Runner.
func (m *machine) Kill(id string) error {
	if m.beforeKill > 0 {
		m.process.Sleep(m.beforeKill)
	}
	m.fleet.replica(id).stop()
	return nil
}

// Running implements host.Runner.
func (m *machine) Running(id string) (time.Duration, bool) {
	r := m.fleet.replica(id)
	if !r.running() {
		return 0, false
	}
	return m.fleet.world.Now().Sub(r.started), true
}

// Progress implements host.Machine.
func (m *machine) Progress(id string) uint64 { return m.fleet.replica(id).loaded }

// Exit implements host.Machine.
func (m *machine) Exit(id string) string { return m.fleet.replica(id).lastWords }

// Bindable implements host.Machine.
func (m *machine) Bindable(string) bool { return true }

// BookSpace implements host.Machine. A full disk is left to fail the placement itself.
func (m *machine) BookSpace(string, uint64) error { return nil }
