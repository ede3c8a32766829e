package sim

import (
	"slices"
	"time"

	"cellmend/api"
	"cellmend/internal/config"
	"cellmend/internal/disk"
	"cellmend/internal/guard"
	"cellmend/internal/host"
	"cellmend/internal/repair"
	"cellmend/internal/sched"
	"cellmend/internal/shard"
	"cellmend/internal/simdb"
	"cellmend/internal/store"
	"cellmend/internal/transport"
)

// machine is a host and its replicas. It is the host's Runner and Registry.
type machine struct {
	node
	fleet  *fleet
	self   *api.Host
	layout host.Layout
	// disk holds placements and promises. Each replica has a data disk of its own.
	disk, tmpfs *disk.Memory
	process     *sched.Process
	registrar   *store.Registrar
	destroyed   bool
	// portsBlocked keeps clients from its databases, and lets replication through.
	portsBlocked bool
}

// replica is one replica, across all its runs.
type replica struct {
	shard        *simShard
	machine      *machine
	registration *api.Registration
	data         *disk.Memory
	images       []image
	retired      bool
	// lost is set from when its disk loses something until it is proven again,
	// in another run than lostIn.
	lost, everLost bool
	lostIn         uint64
	// swappedEarly is set while the run that lost it is starting, and has no boot id yet.
	swappedEarly bool
	// tokenHarmed is set once a file that holds its token has been lost or made unreadable.
	// wiped is set once its host has lost all trace of it.
	tokenHarmed, wiped bool
	stalledDisk        bool
	// slowDisk is added to each sync, and loadTime to each start.
	slowDisk, loadTime time.Duration
	// loaded rises while a run loads its data.
	loaded uint64
	// ailment, if set, changes what its engine reports, in every run.
	ailment func(*guard.State)

	process *sched.Process
	started time.Time
	// guard is nil until the present run serves.
	guard  *guard.Guard
	engine *watchedEngine
}

// image is a replica's disk and its host's at one instant.
type image struct{ data, host *disk.Memory }

func newMachine(f *fleet, c *cell, name string) *machine {
	m := &machine{
		node: node{name: name, cell: c}, fleet: f,
		self:   &api.Host{Name: name, Cell: c.name, Addr: name + ":1"},
		layout: host.Layout{Data: "/host", Witness: "/run"},
		disk:   f.newDisk(), tmpfs: disk.NewMemory(),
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
	p.Go(func() {
		fs := m.disk.Mount(p)
		placed, err := host.Placed(fs, m.layout)
		if err != nil {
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
		m.registrar = store.NewRegistrar(store.RegistrarOptions{Sched: p, Fleet: fleetName, Host: m.self, KV: m.cell.store.client(p, m.name), Replicas: placed})
		h, err := host.New(host.Options{
			Sched: p, Fleet: fleetName, Self: m.self, Ports: config.PortRange{First: 10, Last: 999}, Engines: []string{engineName},
			FS: fs, Layout: m.layout, Runner: m, Registry: m,
			Trace: func(line *api.Trace) { f.shard(line.GetIdentity().GetShard()).judge.trace(line) },
		})
		if err != nil {
			f.verdict.fail(Recovery, "%s can't start: %v", m.name, err)
			return
		}
		mux := new(transport.Mux)
		h.Register(mux)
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
	m.fleet.replica(registration.GetMember().GetId()).start()
	return nil
}

// Kill implements host.Runner.
func (m *machine) Kill(id string) error {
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

func (r *replica) member() *api.Member { return r.registration.GetMember() }

func (r *replica) id() string { return r.member().GetId() }

// doomed reports whether it has lost its machine or its token, and may never run again.
func (r *replica) doomed() bool { return r.machine.destroyed || r.tokenHarmed }

// dead reports whether it is doomed and does not run, and nobody has retired it.
func (r *replica) dead() bool { return r.doomed() && !r.running() && (!r.retired || r.wiped) }

func (r *replica) running() bool { return r != nil && r.process != nil && !r.process.Stopped() }

// status is nil unless the replica runs and serves.
func (r *replica) status() *api.Status {
	if !r.running() || r.guard == nil {
		return nil
	}
	return r.guard.Status()
}

func (r *replica) stop() {
	if r.running() {
		r.stillLost()
		r.process.Stop()
	}
}

// stillLost reports whether the replica counts against the k disks that may be lost.
func (r *replica) stillLost() bool {
	if r.lost {
		s := r.status()
		r.lost = !s.GetProven() || s.GetBootId() == r.lostIn
	}
	return r.lost
}

// load takes as long as a large database would to read its files.
func (r *replica) load(p *sched.Process) {
	const step = 250 * time.Millisecond
	for spent := time.Duration(0); spent < r.loadTime; spent += step {
		p.Sleep(step)
		r.loaded++
	}
}

func (r *replica) start() {
	m := r.machine
	if r.running() || m.off || r.retired || r.wiped {
		return
	}
	sh, p, id := r.shard, r.shard.world.NewProcess(), r.id()
	r.process, r.started, r.guard, r.engine, r.swappedEarly = p, sh.world.Now(), nil, nil, false
	p.Go(func() {
		data, dir := r.data.Mount(p), m.layout.DataDir(id)
		sh.reach(Booting, "", id)
		g, err := guard.Open(guard.Options{
			Sched: p, Net: sh.net.Dial(p, m.peer()), Identity: shard.Identity(fleetName, sh.name, r.member()), Member: r.member(),
			Data: data, Host: m.disk.Mount(p), Witness: m.tmpfs.Mount(p),
			DataDir: dir, PromiseDir: m.layout.PromiseDir(id), WitnessPath: m.layout.WitnessPath(id),
			Trace: sh.judge.trace,
			Engine: func(gate guard.Gate) (guard.Engine, error) {
				options := simdb.Tiny()
				options.Timeout = requestTimeout
				if every := sh.shape.RequestEvery; every > 0 {
					// The log holds as many seconds as at the usual pace.
					options.RetainBytes *= int64(requestEvery / every)
				}
				r.load(p)
				db, err := simdb.Open(p, data, dir, gate, options)
				if err != nil {
					return nil, err
				}
				// What a killed run wrote and never synced is synced now.
				sh.judge.stored(id, db.State().Durable)
				r.engine = &watchedEngine{DB: db, replica: r, judge: sh.judge}
				return r.engine, nil
			},
		})
		if err != nil {
			sh.judge.notef("%s exits: %v", id, err)
			p.Stop()
			return
		}
		mux := new(transport.Mux)
		g.Register(mux)
		sh.net.Listen(repair.Endpoint(r.member()), p, mux)
		if r.guard = g; r.swappedEarly {
			r.lostIn = g.Status().GetBootId()
		}
	})
}
