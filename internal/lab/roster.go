package lab

import (
	"cmp"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"cellmend/api"
	"cellmend/internal/config"
	"cellmend/internal/host"
	"cellmend/internal/host/daemon"
	"cellmend/internal/lab/inject"
)

// part is a process, or a replica in a node, as the supervisor keeps it.
type part struct {
	// Process has neither PID nor Frozen, which change.
	Process
	address string
	// ports are those that it listens on.
	ports []config.PortRange
	// host is a replica's host, and files a host's and its replicas' files.
	host  *part
	files host.Layout
	// sharedAddr is the address of the API of all of a packed host's replicas.
	sharedAddr string
	// members is the whole store that a store's member belongs to.
	members []*part

	// child is the PID of a part that the supervisor started, while it runs.
	child atomic.Int64
	// exit is how its last such process ended.
	exit atomic.Pointer[os.ProcessState]
	// frozen is the run in which it was frozen, so that a new one is not. nodeStopped says that its whole process was.
	frozen      atomic.Int64
	nodeStopped atomic.Bool
	// keptDown counts the faults that keep a host from being restarted.
	keptDown atomic.Int64
	// cutting counts the power cuts that have stopped a host's processes, and not yet killed them.
	cutting atomic.Int64
	// upgraded is set once it no longer starts from the older programs.
	upgraded atomic.Bool

	launching sync.Mutex
	ruling    sync.Mutex
	rules     []inject.Rule

	// listing guards a host's replicas, and when its directory of them last changed.
	listing  sync.Mutex
	replicas []*part
	listed   time.Time
}

// roster is the fleet's parts. It learns of this machine's replicas from their
// hosts' disks, so it is right whatever else is down.
type roster struct {
	// fixed is all but the replicas, in the order that they are listed.
	fixed  []*part
	byName map[string]*part

	mu sync.Mutex
	// replicas holds those found so far, by name and by shard.
	replicas map[string]*part
	shards   map[string][]*part
}

func newRoster(r run, l *layout) *roster {
	o := &roster{byName: map[string]*part{}, replicas: map[string]*part{}, shards: map[string][]*part{}}
	for _, kind := range append(processKinds(), Client) {
		for _, at := range l.Parts {
			if at.Kind == kind {
				p := newPart(r, at)
				if kind == Host && l.Topology.Packed {
					p.sharedAddr = at.addr(1)
				}
				o.fixed, o.byName[p.Name] = append(o.fixed, p), p
			}
		}
	}
	for _, p := range ofKind(o.fixed, GlobalStore, CellStore) {
		p.members = filter(o.fixed, func(other *part) bool { return other.Kind == p.Kind && other.storeCell() == p.storeCell() })
	}
	return o
}

func newPart(r run, at placement) *part {
	p := &part{address: at.Address, ports: []config.PortRange{at.Ports}}
	p.Process = Process{Name: at.Name, Kind: at.Kind, Cell: at.Cell, Addr: at.addr(0), Machine: at.Machine, Local: at.Machine == r.Machine, New: at.New}
	switch p.Kind {
	case Agent:
		p.APIAddr = at.addr(1)
	case Host:
		p.APIAddr = p.Addr
	}
	if !p.Local {
		return p
	}
	p.Log = logPath(r.Dir, p.Name)
	if p.Kind == Host || p.Kind.isStore() {
		p.DataDir = filepath.Join(r.DataDir, p.Name)
	}
	if p.Kind == Host {
		p.files = host.Layout{Data: p.DataDir, Witness: filepath.Join(r.Runtime, "witness", p.Name)}
		p.Audit = p.DataDir
	}
	return p
}

// local lists this machine's parts of some kinds, which may not be Replica.
func (o *roster) local(kinds ...Kind) []*part {
	return filter(o.fixed, func(p *part) bool { return p.Local && slices.Contains(kinds, p.Kind) })
}

func filter(parts []*part, keep func(*part) bool) []*part {
	var kept []*part
	for _, p := range parts {
		if keep(p) {
			kept = append(kept, p)
		}
	}
	return kept
}

func byName(a, b *part) int { return cmp.Compare(a.Name, b.Name) }

// settled is how old a directory's time must be before it can't hide a later
// change, or a placement that was still being written or removed.
const settled = 3 * time.Second

// on lists a host's replicas.
func (o *roster) on(h *part) []*part {
	h.listing.Lock()
	defer h.listing.Unlock()
	if !h.Local {
		return h.replicas
	}
	changed := func(dir string) bool {
		info, err := os.Stat(dir)
		return err == nil && h.listed.Sub(info.ModTime()) < settled
	}
	// A retired replica keeps its directory, and only its data moves.
	if !changed(filepath.Dir(h.files.Dir("any"))) && !changed(h.files.Retired()) {
		return h.replicas
	}
	now := time.Now()
	// A failure is a replica being placed or retired: the next call looks again.
	if placed, err := daemon.Placed(h.files); err == nil {
		h.listed = now
		o.setReplicas(h, placed)
	}
	return h.replicas
}

// learn takes the replicas of other machines' hosts.
func (o *roster) learn(registrations []*api.Registration) {
	byHost := map[string][]*api.Registration{}
	for _, r := range registrations {
		byHost[r.GetMember().GetHost()] = append(byHost[r.GetMember().GetHost()], r)
	}
	for name, placed := range byHost {
		if h := o.byName[name]; h != nil && !h.Local {
			h.listing.Lock()
			o.setReplicas(h, placed)
			h.listing.Unlock()
		}
	}
}

func (o *roster) setReplicas(h *part, placed []*api.Registration) {
	o.mu.Lock()
	defer o.mu.Unlock()
	gone := map[string]*part{}
	for _, p := range h.replicas {
		gone[p.Name] = p
	}
	h.replicas = nil
	for _, r := range placed {
		p := gone[r.GetMember().GetId()]
		if p == nil {
			p = newReplica(h, r)
			o.replicas[p.Name] = p
			o.shards[p.Shard] = append(slices.Clone(o.shards[p.Shard]), p)
			slices.SortFunc(o.shards[p.Shard], byName)
		}
		delete(gone, p.Name)
		h.replicas = append(h.replicas, p)
	}
	for name, p := range gone {
		delete(o.replicas, name)
		o.shards[p.Shard] = filter(o.shards[p.Shard], func(other *part) bool { return other != p })
	}
}

func newReplica(h *part, r *api.Registration) *part {
	m := r.GetMember()
	p := &part{address: h.address, host: h, files: h.files}
	p.Process = Process{
		Name: m.GetId(), Kind: Replica, Cell: h.Cell, Addr: m.GetDbAddr(), APIAddr: m.GetAddr(), Shard: r.GetShard(),
		Host: h.Name, Observer: r.GetObserver(), Machine: h.Machine, Local: h.Local,
	}
	for _, addr := range []string{p.Addr, p.APIAddr} {
		if addr != h.sharedAddr {
			port := portOf(addr)
			p.ports = append(p.ports, config.PortRange{First: port, Last: port})
		}
	}
	if p.Local {
		p.DataDir, p.Audit, p.Log = h.files.DataDir(p.Name), h.files.PromiseDir(p.Name), h.files.LogFile(p.Name)
	}
	return p
}

func (o *roster) refresh() {
	for _, h := range o.local(Host) {
		o.on(h)
	}
}

// allReplicas lists the replicas by name.
func (o *roster) allReplicas() []*part {
	o.refresh()
	o.mu.Lock()
	defer o.mu.Unlock()
	return slices.SortedFunc(maps.Values(o.replicas), byName)
}

func (o *roster) all() []*part { return slices.Concat(o.fixed, o.allReplicas()) }

// find returns the part with a name, or nil.
func (o *roster) find(name string) *part {
	if p := o.byName[name]; p != nil {
		return p
	}
	known := func() *part {
		o.mu.Lock()
		defer o.mu.Unlock()
		return o.replicas[name]
	}
	if p := known(); p != nil {
		o.on(p.host)
	} else {
		o.refresh()
	}
	return known()
}

// shard lists a shard's replicas as of the last refresh.
func (o *roster) shard(name string) []*part {
	o.mu.Lock()
	defer o.mu.Unlock()
	return o.shards[name]
}
