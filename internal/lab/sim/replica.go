package sim

import (
	"cmp"
	"slices"
	"time"

	"cellmend/api"
	"cellmend/internal/cpu"
	"cellmend/internal/disk"
	"cellmend/internal/engine"
	"cellmend/internal/guard"
	"cellmend/internal/guard/promise"
	"cellmend/internal/placement"
	"cellmend/internal/repair"
	"cellmend/internal/sched"
	"cellmend/internal/shard"
	"cellmend/internal/simdb"
	"cellmend/internal/simdb/memlimit"
	"cellmend/internal/transport"
)

// replica is one replica, across all its runs.
type replica struct {
	shard        *simShard
	machine      *machine
	registration *api.Registration
	data         *disk.Memory
	images       []image
	retired      bool
	// millicores is what its host is told that it takes. Only tests set it.
	millicores int
	// lost is set from when its disk loses something until it is proven again,
	// in another run than lostIn.
	lost, everLost bool
	lostIn         uint64
	// swappedEarly is set while the run that lost it is starting, and has no boot id yet.
	swappedEarly bool
	// tokenHarmed is set once a file that holds its token has been lost or made unreadable.
	// wiped is set once its host has lost all trace of it.
	tokenHarmed, wiped bool
	// bootedSinceHarm shows that its token was mended.
	bootedSinceHarm bool
	stalledDisk     bool
	// slowDisk is added to each sync, and loadTime to each start.
	slowDisk, loadTime time.Duration
	// loaded rises while a run loads its data.
	loaded uint64
	// lastWords is why its latest run could not start.
	lastWords string
	// ailment, if set, changes what its engine reports, in every run.
	ailment func(*engine.State)
	// hasFiles makes it stand in for an engine with files of its own.
	hasFiles bool
	// scheduler, if set, stands between a run's guard and its process.
	scheduler func(*sched.Process) sched.Scheduler

	process *sched.Process
	started time.Time
	// guard is nil until the present run serves.
	guard  *guard.Guard
	engine *watchedEngine
	// memoryLimit, if set, bounds its data.
	memoryLimit memlimit.Limit
}

// image is a replica's disk and its host's at one instant.
type image struct{ data, host *disk.Memory }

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

// savedBootID is the boot id that its host would report, or 0. Reading a simulated disk takes no time, and changes nothing.
func (r *replica) savedBootID() uint64 {
	m, id := r.machine, r.id()
	saved, _, _ := promise.Copies{
		Data: r.data.Mount(nil), Host: m.disk.Mount(nil), Witness: m.tmpfs.Mount(nil),
		DataDir: m.layout.DataDir(id), PromiseDir: m.layout.PromiseDir(id), WitnessPath: m.layout.WitnessPath(id),
	}.Read()
	return saved.GetBootId()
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
		// A disk that was swapped during a start may be the one that was opened. If it is not, the guard soon finds that out.
		opened := r.swappedEarly && r.shard.world.Now().Sub(r.started) > r.loadTime+repairWithin/2
		r.lost = !s.GetProven() || s.GetBootId() == r.lostIn && !opened
	}
	return r.lost
}

// tryPort connects to a peer's database port. The kernel accepts for a process that hangs.
func (r *replica) tryPort(p *sched.Process, addr string, timeout time.Duration) error {
	sh := r.shard
	at := func(peer *replica) bool { return peer.member().GetDbAddr() == addr }
	i := slices.IndexFunc(sh.replicas, at)
	if i < 0 {
		return transport.ErrDown // a replica that was placed again has left the address
	}
	peer := sh.replicas[i]
	takes, connects := sh.net.handshake(&r.machine.node, &peer.machine.node)
	if !connects || takes > timeout || peer.machine.portsBlocked {
		p.Sleep(timeout)
		return transport.ErrSilent
	}
	if p.Sleep(takes); !slices.ContainsFunc(sh.replicas, func(peer *replica) bool { return at(peer) && peer.running() && peer.guard != nil }) {
		return transport.ErrDown
	}
	return nil
}

// busyProcess counts each finished call to a replica's disk as progress, while it starts.
type busyProcess struct {
	*sched.Process
	replica *replica
}

func (p busyProcess) Sleep(d time.Duration) {
	if p.Process.Sleep(d); p.replica.guard == nil {
		p.replica.loaded++
	}
}

// load takes as long as a large database would to read its files.
func (r *replica) load(p *sched.Process) {
	const step = 250 * time.Millisecond
	for spent := time.Duration(0); spent < r.loadTime; spent += step {
		p.Sleep(step)
		r.loaded++
	}
}

// start is an administrator's.
func (r *replica) start() { r.run(true) }

func (r *replica) run(byHand bool) {
	m := r.machine
	if r.running() || m.off || r.retired || r.wiped {
		return
	}
	sh, p, id := r.shard, r.shard.world.NewProcess(), r.id()
	r.process, r.started, r.guard, r.engine, r.swappedEarly = p, sh.world.Now(), nil, nil, false
	r.lastWords = ""
	sh.runOn(m.processor, p, 1)
	p.Go(func() {
		data, dir := r.data.Mount(busyProcess{p, r}), m.layout.DataDir(id)
		sh.reach(Booting, "", id)
		var scheduler sched.Scheduler = p
		if r.scheduler != nil {
			scheduler = r.scheduler(p)
		}
		g, err := guard.Open(guard.Options{
			Sched: scheduler, Net: sh.net.Dial(p, m.peer()), Identity: shard.Identity(fleetName, sh.name, r.member()), Member: r.member(),
			Data: data, Host: m.disk.Mount(p), Witness: m.tmpfs.Mount(p),
			DataDir: dir, PromiseDir: m.layout.PromiseDir(id), WitnessPath: m.layout.WitnessPath(id),
			Placement:   placement.Own{Notary: transport.PlainNotary(m.peer()), FS: m.disk.Mount(p), Path: m.layout.PlacementFile(id)},
			PromiseMade: true, ByHand: byHand, Trace: sh.judge.trace, Queue: func() cpu.Queue { return queueOf(p) },
			TryPort: func(addr string, timeout time.Duration) error { return r.tryPort(p, addr, timeout) },
			Engine: func(gate engine.Gate) (engine.Engine, error) {
				options := simdb.Tiny()
				options.Timeout = requestTimeout
				options.MemoryLimit = func(int64) memlimit.Limit { return cmp.Or(r.memoryLimit, memlimit.Limit{Bytes: 1 << 40}) }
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
			r.lastWords = err.Error()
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
