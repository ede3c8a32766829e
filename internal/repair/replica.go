package repair

import (
	"fmt"
	"slices"
	"time"

	"cellmend/api"
	"cellmend/internal/config"
	"cellmend/internal/fault"
	"cellmend/internal/placement"
	"cellmend/internal/sched"
	"cellmend/internal/shard"
	"cellmend/internal/store"
)

// Target is a replica as it was seen before its lock was taken.
type Target struct {
	Registration *api.Registration
	Host         *api.Host
	// Record is the newest known.
	Record   *api.Record
	Promised *api.Token
	BootID   uint64
	// DataBytes is the size of its data, for which a replacement needs room.
	DataBytes uint64
	// Pin says that an operator has chosen the host of its replacement.
	Pin bool
	// SoundReplicas is MendRequest's, for a reseed.
	SoundReplicas uint32
	// Seize takes the lock from a holder that is not advancing.
	Seize bool
	// Stand uses the agent's standing lock if it can.
	Stand bool
	// Overtaken, if set, is asked once the lock is held whether another repair, or a hold, has come first.
	Overtaken func() bool
	// PromisedTerm returns the term in the replica's latest answer, and News is signalled when that may have changed. A mend needs both.
	PromisedTerm func() uint64
	News         *sched.Signal
}

// underCellLock runs one change under the replica's lock.
func (t *Tools) underCellLock(entry *api.Repair, target Target, step string, act func(store.Lock, *api.Change) error) error {
	watch, member := t.stopwatch(entry), target.Registration.GetMember()
	take := t.Cell.Lock
	switch {
	case target.Seize:
		take = t.Cell.Seize
	case target.Stand:
		take = t.Cell.Stand
	}
	lock, err := take(member.GetId(), target.Promised.GetSeq())
	if err != nil {
		return err
	}
	defer lock.Release()
	if target.Overtaken != nil && target.Overtaken() {
		return ErrOvertaken
	}
	watch.lap("lock")
	entry.Lock = "cell"
	entry.Token = &api.Token{Term: max(target.Record.GetTerm(), target.Promised.GetTerm()), Seq: lock.Seq(), Holder: lock.Holder()}
	defer watch.lap(step)
	return act(lock, &api.Change{
		Target: shard.Identity(t.Fleet, target.Registration.GetShard(), member),
		Token:  entry.Token,
		BootId: target.BootID,
		Record: target.Record,

		Declaration: t.Directory.Spec(target.Registration.GetShard()).DeclarationFor(member.GetId()),
	})
}

// Mend puts a replica's settings right and has it follow, after a reseed if
// reseedFrom is not nil. It returns the replica's answer. It stops waiting for that once the
// replica has promised a later term, so that a request which was lost holds up no later repair.
func (t *Tools) Mend(entry *api.Repair, target Target, reseedFrom *api.Member) (*api.Status, error) {
	status := new(api.Status)
	if entry.Remedy = "mend"; reseedFrom != nil {
		entry.Remedy = "rebuild from a copy"
	}
	return status, t.underCellLock(entry, target, "mend", func(lock store.Lock, change *api.Change) error {
		request := &api.MendRequest{Change: change, ReseedFrom: reseedFrom, SoundReplicas: target.SoundReplicas}
		err, ended := ErrOvertaken, false
		t.Sched.Go(func() {
			err, ended = t.callUnder(lock, Endpoint(target.Registration.GetMember()), request, status, t.Timing.Change()), true
			target.News.Broadcast()
		})
		sched.Until(t.Sched, target.News, sched.Forever, func() bool { return ended || target.PromisedTerm() > change.GetToken().GetTerm() })
		return err
	})
}

// Start starts a replica through its host, killing it first if asked. It waits in the host's queue for as long as
// the host answers and the start is still wanted. A kill does not queue, since the replica may recover meanwhile.
func (t *Tools) Start(entry *api.Repair, target Target, kill bool) error {
	if entry.Remedy = "start"; kill {
		entry.Remedy = "restart"
	}
	return t.underCellLock(entry, target, "start", func(lock store.Lock, change *api.Change) error {
		request := &api.StartRequest{Change: change, Kill: kill}
		if !kill {
			request.WaitMs = uint32(t.Timing.QueueWait().Milliseconds())
		}
		for {
			process := new(api.Process)
			if err := t.callUnder(lock, HostEndpoint(target.Host), request, process, t.Timing.Change()); err != nil || !process.GetQueued() {
				return err
			}
			if target.Overtaken != nil && target.Overtaken() {
				return ErrOvertaken
			}
		}
	})
}

// SetAside has a replica's host move its data to where retired replicas' is kept, and start it again with none.
func (t *Tools) SetAside(entry *api.Repair, target Target) error {
	entry.Remedy = "set its data aside, and start empty"
	return t.underCellLock(entry, target, "set-aside", func(lock store.Lock, change *api.Change) error {
		request := &api.StartRequest{Change: change, Kill: true, SetAside: true}
		return t.callUnder(lock, HostEndpoint(target.Host), request, new(api.Process), t.Timing.Change())
	})
}

// Retire stops a replica for good.
func (t *Tools) Retire(entry *api.Repair, target Target) error {
	entry.Remedy = "retire"
	return t.underCellLock(entry, target, "retire", func(lock store.Lock, change *api.Change) error {
		return t.callUnder(lock, HostEndpoint(target.Host), &api.RetireRequest{Change: change}, new(api.Empty), t.Timing.Change())
	})
}

// Place places a new replica on a host, to take the target's place.
func (t *Tools) Place(entry *api.Repair, target Target, on *api.Host, requested bool) error {
	old := target.Registration
	id := config.ReplacementName(old.GetShard(), on.GetCell(), t.Sched.Rand().Uint32N(1<<16))
	entry.Remedy, entry.Detail = "rebuild on another host", fmt.Sprintf("%s on %s takes its place", id, on.GetName())
	return t.underCellLock(entry, target, "place", func(lock store.Lock, _ *api.Change) error {
		request := &api.PlaceRequest{Fleet: t.Fleet, DataBytes: target.DataBytes, Replica: &api.Registration{
			Shard: old.GetShard(), Member: &api.Member{Id: id}, Engine: old.GetEngine(), Observer: shard.Observer(target.Record, old),
			Replaces: old.GetMember().GetId(), Requested: requested, Pinned: target.Pin, Generation: max(target.Record.GetGeneration(), old.GetGeneration()),
		}}
		if fault.Ordered(old, target.Record) {
			request.Replica.Replaces, request.Replica.Requested = old.GetReplaces(), true // the operator's order still stands
		}
		signer := placement.Signer{Notary: t.Notary, Fleet: t.Fleet}
		if err := signer.Sign(request.GetReplica(), on.GetName(), target.Record, t.Directory.Spec(old.GetShard())); err != nil {
			return err
		}
		if err := t.callUnder(lock, HostEndpoint(on), request, new(api.Registration), t.Timing.Change()); err != nil {
			return err
		}
		// The lock is kept until the store lists the replacement, so that the
		// next holder does not make a second one.
		listed := func(reg *api.Registration) bool { return reg.GetMember().GetId() == id }
		for start := t.Sched.Now(); !slices.ContainsFunc(t.Directory.Replicas(old.GetShard()), listed); t.Sched.Sleep(5 * time.Millisecond) {
			if t.Sched.Now().Sub(start) > t.Timing.Change() {
				return fmt.Errorf("%s placed %s, but has not registered it", on.GetName(), id)
			}
		}
		return nil
	})
}
