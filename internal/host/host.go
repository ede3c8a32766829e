// Package host places, starts, kills and retires one machine's replicas when a
// repair says so, under the same tokens as the replicas themselves (rule 1).
//
// It restarts nothing by itself, and needs no store to answer. It is
// deterministic code under a scheduler; a Runner stands for the processes.
package host

import (
	"fmt"
	"log/slog"
	"slices"
	"time"

	"cellmend/api"
	"cellmend/internal/config"
	"cellmend/internal/cpu"
	"cellmend/internal/disk"
	"cellmend/internal/guard/promise"
	"cellmend/internal/host/queue"
	"cellmend/internal/sched"
	"cellmend/internal/shard"
	"cellmend/internal/timing"
	"cellmend/internal/transport"
)

// Runner runs replicas. Each method may yield, and Start and Kill of one
// replica never overlap.
type Runner interface {
	// Start returns once the replica is running.
	Start(replica *api.Registration) error
	// Kill returns once it no longer is.
	Kill(id string) error
	// Running errs toward true, since an exit is grounds for a failover.
	Running(id string) (uptime time.Duration, running bool)
}

// Machine tells what only a real machine can. Each method may yield.
type Machine interface {
	// Progress rises while a running replica loads its data.
	Progress(id string) uint64
	// ProcessorUse is the kernel's account of a running replica.
	ProcessorUse(id string) cpu.Counts
	// Exit says how the latest run of a replica that is not running ended, if that is known.
	Exit(id string) string
	// Bindable reports whether no program listens at an address.
	Bindable(addr string) bool
	// BookSpace refuses a new replica unless the data disk has room for a copy of so many bytes, beside the copies under way.
	BookSpace(id string, bytes uint64) error
}

// plainMachine has nothing to tell.
type plainMachine struct{}

func (plainMachine) Progress(string) uint64         { return 0 }
func (plainMachine) ProcessorUse(string) cpu.Counts { return cpu.Counts{} }
func (plainMachine) Exit(string) string             { return "" }
func (plainMachine) Bindable(string) bool           { return true }
func (plainMachine) BookSpace(string, uint64) error { return nil }

// Registry lists replicas in the cell's store, in the background. It does not yield.
type Registry interface {
	Put(replica *api.Registration)
	Remove(shard, id string)
}

// Options are all that a Host needs.
type Options struct {
	Sched sched.Scheduler
	Fleet string
	Self  *api.Host
	Ports config.PortRange
	// LendPorts lets a shard with no free pair of its own borrow one, so that a narrow range holds
	// many shards. It is off because a host that loses its disk may then give a shard's old address to another.
	// Only a lab, whose addresses nobody keeps, turns it on. See journal/database-ports.md.
	LendPorts bool
	// SharedAddr, if set, is the address of every replica's API, as when they are packed.
	SharedAddr string
	// Processors is how many the machine has, which decides how much work it takes on at once.
	Processors float64
	// Engines names the engines that the Runner can start.
	Engines []string
	FS      disk.FS
	Layout  Layout
	Runner  Runner
	// Registry knows of the replicas that Placed returns, and is told of changes.
	Registry Registry
	// Former are the replicas that are known to have run here, retired ones too.
	Former []*api.Registration
	// ReplicaFS returns the disks of a replica's data and witness. If it is nil, both are FS.
	ReplicaFS func(id string) (data, witness disk.FS)
	// Machine, Trace and Log may be nil.
	Machine Machine
	Trace   func(*api.Trace)
	Log     *slog.Logger
}

// Host serves the host API.
type Host struct {
	opts  Options
	seats map[string]*seat
	ports *ports
	// abandoned are placements that failed, and may still be on the disk.
	abandoned []*api.Member
	tidying   *sched.Limiter
	orders    *keptOrders
	queue     *queue.Queue
}

// seat is a replica's name on this host. It outlasts a retirement, as its promise does.
type seat struct {
	busy *sched.Limiter
	// starting is when the start that is under way began, or zero.
	starting time.Time
	// replica is nil unless it is placed.
	replica *api.Registration
	// stored is set once this run has made the placement durable. The run
	// before may have been killed between writing it and syncing it.
	stored bool
	// accepted is what the host's own promise file should hold, if this run has ever known.
	accepted *api.Promise
	// started is the token of the latest start.
	started *api.Token
	// abandonedBy is the boot id of the last run whose data was set aside as abandoned, or 0.
	abandonedBy uint64
	// ended is the boot id of the run that was over before the latest start, or 0.
	ended uint64
}

// busyTimeout bounds the wait for another change to the same replica.
const busyTimeout = 10 * time.Second

// New reads the list of replicas from disk. It needs the turn.
func New(opts Options) (*Host, error) {
	if opts.Trace == nil {
		opts.Trace = func(*api.Trace) {}
	}
	if opts.Log == nil {
		opts.Log = slog.New(slog.DiscardHandler)
	}
	if opts.Machine == nil {
		opts.Machine = plainMachine{}
	}
	if opts.ReplicaFS == nil {
		opts.ReplicaFS = func(string) (data, witness disk.FS) { return opts.FS, opts.FS }
	}
	placed, err := Placed(opts.FS, opts.Layout)
	if err != nil {
		return nil, err
	}
	h := &Host{opts: opts, seats: map[string]*seat{}, tidying: sched.NewLimiter(opts.Sched, 1), ports: newPorts(opts.Self.GetAddr(), opts.Ports, opts.Machine.Bindable)}
	for _, replica := range slices.Concat(opts.Former, placed) {
		h.ports.remember(replica)
	}
	for _, replica := range placed {
		member := replica.GetMember()
		if member.GetHost() != opts.Self.GetName() {
			return nil, fmt.Errorf("%s is the data directory of host %s, not of %s", opts.Layout.Data, member.GetHost(), opts.Self.GetName())
		}
		h.seat(member.GetId()).replica = replica
		h.ports.mark(member, true)
	}
	// A full disk must not keep the host from the replicas that have their files.
	if len(placed) > 0 {
		if err := h.upgrade(placed); err != nil {
			opts.Log.Warn("a replica that has never run may lack its promise files, and is then replaced", "error", err)
		}
	}
	for _, replica := range placed {
		id := replica.GetMember().GetId()
		h.seats[id].accepted, _ = promise.ReadHosts(opts.FS, opts.Layout.PromiseDir(id)) // each request reads it again, and reports
		if found := h.seats[id].accepted.GetIdentity(); found != nil && found.GetFleet() != opts.Fleet {
			return nil, fmt.Errorf("%s holds replicas of fleet %s, not of %s", opts.Layout.Data, found.GetFleet(), opts.Fleet)
		}
	}
	h.orders, h.queue = newKeptOrders(opts), queue.New(opts.Sched, timing.Default(), opts.Processors)
	// Orders concern replicas, so a copy that has outlived them all may be another fleet's.
	if len(placed) > 0 {
		h.orders.load()
	}
	return h, nil
}

// Register adds the host API to a Mux.
func (h *Host) Register(mux *transport.Mux) {
	transport.Handle(mux, h.place, transport.RoleAgent, transport.RoleOperator)
	transport.Handle(mux, h.process, transport.RoleAgent, transport.RoleOperator, transport.RoleViewer)
	transport.Handle(mux, h.serveStart, transport.RoleAgent)
	transport.Handle(mux, h.serveTicket, transport.RoleAgent)
	transport.Handle(mux, h.retire, transport.RoleAgent)
	transport.Handle(mux, h.serveOrders, transport.RoleAgent, transport.RoleOperator)
	transport.Handle(mux, h.endorse, transport.RoleOperator)
	transport.Handle(mux, h.withdraw, transport.RoleOperator)
}

func (h *Host) seat(id string) *seat {
	if h.seats[id] == nil {
		h.seats[id] = &seat{busy: sched.NewLimiter(h.opts.Sched, 1)}
	}
	return h.seats[id]
}

func (s *seat) acquire(id string) error {
	if !s.busy.Acquire(busyTimeout) {
		return api.Refuse(api.Code_CODE_BUSY, "another change to %s is still under way", id)
	}
	return nil
}

// find returns the seat of a placed replica.
func (h *Host) find(target *api.Identity) (*seat, error) {
	s := h.seats[target.GetReplica()]
	if s == nil || s.replica == nil {
		return nil, api.Refuse(api.Code_CODE_NOT_FOUND, "%s has no replica %q", h.opts.Self.GetName(), target.GetReplica())
	}
	return s, shard.CheckIdentity(shard.Identity(h.opts.Fleet, s.replica.GetShard(), s.replica.GetMember()), target)
}

func (h *Host) checkFleet(fleet string) error {
	if fleet != h.opts.Fleet {
		return api.Refuse(api.Code_CODE_WRONG_IDENTITY, "%s is of fleet %s, not %q", h.opts.Self.GetName(), h.opts.Fleet, fleet)
	}
	return nil
}

// checkCell refuses an agent of another cell.
func (h *Host) checkCell(from transport.Peer) error {
	if self := h.opts.Self; from.Role == transport.RoleAgent && from.Cell != self.GetCell() {
		return api.Refuse(api.Code_CODE_DENIED, "%s is in cell %s, and takes no change from %s of cell %s", self.GetName(), self.GetCell(), from.Name, from.Cell)
	}
	return nil
}
