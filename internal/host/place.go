package host

import (
	"cmp"
	"errors"
	"slices"

	"cellmend/api"
	"cellmend/internal/config"
	"cellmend/internal/disk"
	"cellmend/internal/guard/promise"
	"cellmend/internal/placement"
	"cellmend/internal/sched"
	"cellmend/internal/transport"
)

func (h *Host) place(from transport.Peer, request *api.PlaceRequest) (*api.Registration, error) {
	if err := cmp.Or(h.checkCell(from), h.checkPlace(request)); err != nil {
		return nil, err
	}
	replica := request.GetReplica().CloneVT()
	id := replica.GetMember().GetId()
	s := h.seat(id)
	err := s.acquire(id)
	if err != nil {
		return nil, err
	}
	defer s.busy.Release()

	if request.GetNewShard() {
		// The promise outlasts a retirement, so this also finds a shard that was removed.
		if own, _, _ := h.copies(id).Read(); (own.GetRecord() != nil || s.accepted.GetRecord() != nil) && !disk.Exists(h.opts.FS, h.opts.Layout.retiredLost(id)) {
			return nil, api.Refuse(api.Code_CODE_WRONG_IDENTITY, "%s is not new: %s has a record of it", replica.GetShard(), h.opts.Self.GetName())
		}
	}
	old := s.replica
	if old == nil {
		err = h.placeNew(s, replica, request.GetDataBytes())
	} else {
		err = h.placeAgain(s, replica)
	}
	if err != nil {
		return nil, err
	}
	if !s.replica.EqualVT(old) {
		h.opts.Registry.Put(s.replica)
		h.opts.Log.Info("placed", "replica", id, "by", from.Name)
	}
	return s.replica, nil
}

// placeNew takes no ports if it fails.
func (h *Host) placeNew(s *seat, replica *api.Registration, dataBytes uint64) error {
	self, id := h.opts.Self, replica.GetMember().GetId()
	if err := cmp.Or(h.opts.Machine.BookSpace(id, dataBytes), h.tidy()); err != nil {
		return h.cannotStore(err)
	}
	addr, dbAddr, ok := h.ports.take(replica.GetShard())
	if !ok && h.opts.LendPorts {
		addr, dbAddr, ok = h.ports.borrow(replica.GetShard())
	}
	if !ok {
		return api.Refuse(api.Code_CODE_UNAVAILABLE, "%s has used up the ports that %s may have among %d to %d: raise the last to %d or more",
			self.GetName(), replica.GetShard(), h.opts.Ports.First, h.opts.Ports.Last, h.opts.Ports.LastForAnother(replica.GetShard()))
	}
	replica.Member = &api.Member{Id: id, Cell: self.GetCell(), Host: self.GetName(), Addr: cmp.Or(h.opts.SharedAddr, addr), DbAddr: dbAddr}
	if err := h.makePromise(s, replica); err != nil {
		h.ports.mark(replica.GetMember(), false)
		return err
	}
	if err := h.store(s, replica); err != nil {
		h.abandoned = append(h.abandoned, replica.GetMember())
		_ = h.tidy() // the next placement tries again
		return err
	}
	h.ports.remember(replica)
	if replica.GetReplaces() == "" {
		return nil // only a replacement's name is new: a plan's may have run here before this host was emptied
	}
	if err := h.copies(id).BeginWitness(); err != nil {
		h.opts.Log.Warn("a new replica starts with no witness", "replica", id, "error", err) // as it would after a reboot
	}
	return nil
}

// makePromise gives a new replica its promise files. One that takes the name of a
// retired replica takes its token too, so the name of one that lost it is refused.
func (h *Host) makePromise(s *seat, replica *api.Registration) error {
	l, id := h.opts.Layout, replica.GetMember().GetId()
	err := promise.ErrTokenLost
	if !disk.Exists(h.opts.FS, l.retiredLost(id)) {
		err = h.copies(id).Create(h.identity(replica))
	}
	if err == nil {
		_, _, err = h.copies(id).Read()
	}
	if err == nil {
		s.accepted, err = promise.ReadHosts(h.opts.FS, l.PromiseDir(id))
	}
	if errors.Is(err, promise.ErrTokenLost) {
		return api.Refuse(api.Code_CODE_FORBIDDEN_CHANGE, "%s has had a replica %s whose token is lost, so a new one needs another name", h.opts.Self.GetName(), id)
	}
	return h.cannotStore(err)
}

// tidy readies the disk for a new placement. It frees the ports of each that has
// failed, once that is surely off the disk.
func (h *Host) tidy() error {
	h.tidying.Acquire(sched.Forever)
	defer h.tidying.Release()
	for ; len(h.abandoned) > 0; h.abandoned = h.abandoned[1:] {
		if err := removePlacement(h.opts.FS, h.opts.Layout, h.abandoned[0].GetId()); err != nil {
			return err
		}
		h.ports.mark(h.abandoned[0], false)
	}
	return h.upgrade(nil)
}

// placeAgain answers a repeat, or changes a replica's part in its shard.
func (h *Host) placeAgain(s *seat, replica *api.Registration) error {
	old, id := s.replica, replica.GetMember().GetId()
	if old.GetShard() != replica.GetShard() || old.GetEngine() != replica.GetEngine() {
		return api.Refuse(api.Code_CODE_INVALID, "%s is already a %s replica of shard %s", id, old.GetEngine(), old.GetShard())
	}
	if replica.Member = old.GetMember(); replica.GetGeneration() < old.GetGeneration() {
		replica = old
	}
	if s.stored && replica.EqualVT(old) {
		return nil
	}
	// Writing the placement again would hide that its directory was lost.
	if _, err := h.promise(s, h.identity(old)); err != nil {
		return api.Refuse(api.Code_CODE_FORBIDDEN_CHANGE, "%s can't be given a new part: %v", id, err)
	}
	return h.store(s, replica)
}

// endorse stores a new signature for a replica, and changes nothing else about it.
func (h *Host) endorse(_ transport.Peer, request *api.EndorseRequest) (*api.Empty, error) {
	a, err := h.begin(&api.Change{Target: request.GetTarget()})
	if err != nil {
		return nil, err
	}
	defer a.busy.Release()
	placed := new(api.ReplicaPlacement)
	if placed.UnmarshalVT(request.GetPlacement().GetBody()) != nil || !placement.Describes(placed, a.replica) {
		return nil, api.Refuse(api.Code_CODE_FORBIDDEN_CHANGE, "%s has been given another part meanwhile", a.id)
	}
	replica := a.replica.CloneVT()
	replica.Placement = request.GetPlacement()
	if err := h.placeAgain(a.seat, replica); err != nil {
		return nil, err
	}
	h.opts.Registry.Put(a.replica)
	return new(api.Empty), nil
}

func (h *Host) store(s *seat, replica *api.Registration) error {
	if err := storePlacement(h.opts.FS, h.opts.Layout, replica); err != nil {
		return h.cannotStore(err)
	}
	s.replica, s.stored = replica, true
	return nil
}

func (h *Host) cannotStore(err error) error {
	if err == nil {
		return nil
	}
	return api.Refuse(api.Code_CODE_UNAVAILABLE, "%s can't store a replica: %v", h.opts.Self.GetName(), err)
}

func (h *Host) checkPlace(request *api.PlaceRequest) error {
	replica, name := request.GetReplica(), h.opts.Self.GetName()
	if err := h.checkFleet(request.GetFleet()); err != nil {
		return err
	}
	if err := cmp.Or(config.CheckName(replica.GetShard()), config.CheckName(replica.GetMember().GetId())); err != nil {
		return api.Refuse(api.Code_CODE_INVALID, "%v", err)
	}
	if replica.GetMember().GetId() == name {
		return api.Refuse(api.Code_CODE_INVALID, "a replica can't have the name of its host")
	}
	if !slices.Contains(h.opts.Engines, replica.GetEngine()) {
		return api.Refuse(api.Code_CODE_DENIED, "the configuration of %s has no engine %.80q, only %q", name, replica.GetEngine(), h.opts.Engines)
	}
	return nil
}
