package repair

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"cellmend/api"
	"cellmend/internal/shard"
	"cellmend/internal/store"
	"cellmend/internal/transport"
)

// replicaDeadline bounds a change to a replica, and so how long its lock is
// held. It outlasts a confirmation in which members are silent.
const replicaDeadline = 4 * time.Second

// Target is a replica as it was seen before its lock was taken.
type Target struct {
	Registration *api.Registration
	Host         *api.Host
	// Record is the newest known.
	Record   *api.Record
	Promised *api.Token
	BootID   uint64
}

// underCellLock runs one change under the replica's lock.
func (t *Tools) underCellLock(entry *api.Repair, target Target, step string, act func(store.Lock, *api.Change) error) error {
	watch, member := t.stopwatch(entry), target.Registration.GetMember()
	lock, err := t.Cell.Lock(member.GetId(), target.Promised.GetSeq())
	if err != nil {
		return err
	}
	defer lock.Release()
	watch.lap("lock")
	entry.Lock = "cell"
	entry.Token = &api.Token{Term: max(target.Record.GetTerm(), target.Promised.GetTerm()), Seq: lock.Seq(), Holder: lock.Holder()}
	defer watch.lap(step)
	return act(lock, &api.Change{
		Target: shard.Identity(t.Fleet, target.Registration.GetShard(), member),
		Token:  entry.Token,
		BootId: target.BootID,
		Record: target.Record,
	})
}

// Mend puts a replica's settings right and has it follow, after a reseed if
// reseedFrom is not nil. It returns the replica's answer.
func (t *Tools) Mend(entry *api.Repair, target Target, reseedFrom *api.Member) (*api.Status, error) {
	status := new(api.Status)
	return status, t.underCellLock(entry, target, "mend", func(lock store.Lock, change *api.Change) error {
		request := &api.MendRequest{Change: change, ReseedFrom: reseedFrom}
		return t.callUnder(lock, Endpoint(target.Registration.GetMember()), request, status, replicaDeadline)
	})
}

// Start starts a replica through its host, killing it first if asked.
func (t *Tools) Start(entry *api.Repair, target Target, kill bool) error {
	return t.throughHost(entry, target, "start", new(api.Process), func(change *api.Change) transport.Message {
		return &api.StartRequest{Change: change, Kill: kill}
	})
}

// Retire stops a replica for good.
func (t *Tools) Retire(entry *api.Repair, target Target) error {
	return t.throughHost(entry, target, "retire", new(api.Empty), func(change *api.Change) transport.Message {
		return &api.RetireRequest{Change: change}
	})
}

func (t *Tools) throughHost(entry *api.Repair, target Target, step string, answer transport.Message, request func(*api.Change) transport.Message) error {
	return t.underCellLock(entry, target, step, func(lock store.Lock, change *api.Change) error {
		return t.callUnder(lock, HostEndpoint(target.Host), request(change), answer, replicaDeadline)
	})
}

// Place places a new replica on a host, to take the target's place.
func (t *Tools) Place(entry *api.Repair, target Target, on *api.Host, requested bool) error {
	old := target.Registration
	id := fmt.Sprintf("%s-%s-%04x", old.GetShard(), on.GetCell(), t.Sched.Rand().Uint32N(1<<16))
	entry.Detail = fmt.Sprintf("%s on %s takes its place", id, on.GetName())
	return t.underCellLock(entry, target, "place", func(lock store.Lock, _ *api.Change) error {
		request := &api.PlaceRequest{Fleet: t.Fleet, Replica: &api.Registration{
			Shard: old.GetShard(), Member: &api.Member{Id: id}, Engine: old.GetEngine(), Observer: old.GetObserver(),
			Replaces: old.GetMember().GetId(), Requested: requested, Generation: target.Record.GetGeneration(),
		}}
		if err := t.callUnder(lock, HostEndpoint(on), request, new(api.Registration), replicaDeadline); err != nil {
			return err
		}
		// The lock is kept until the store lists the replacement, so that the
		// next holder does not make a second one.
		listed := func(reg *api.Registration) bool { return reg.GetMember().GetId() == id }
		for start := t.Sched.Now(); !slices.ContainsFunc(t.Directory.Replicas(old.GetShard()), listed); t.Sched.Sleep(5 * time.Millisecond) {
			if t.Sched.Now().Sub(start) > replicaDeadline {
				return fmt.Errorf("%s placed %s, but has not registered it", on.GetName(), id)
			}
		}
		return nil
	})
}

// ReseedSource returns the best peer to copy from: a proven one that keeps up
// with the primary, in the same cell if there is one. It is nil if none is proven.
// Each copy that has failed moves on to the next best, since the fault may be the source's.
func (t *Tools) ReseedSource(target Target, own shard.Position, failed int) *api.Member {
	name, self := target.Registration.GetShard(), target.Registration.GetMember()
	peers := Union(target.Record.GetCohort(), Members(t.Directory.Replicas(name)))
	round := t.Ask(name, peers, time.Second)
	usable := func(m *api.Member) bool {
		a := round.Answers[m.GetId()]
		return m.GetId() != self.GetId() && a.GetProven() && !a.GetNeedsReseed() && ready(a) && a.GetDisk() != api.Disk_DISK_STALLED &&
			!shard.PositionOf(a.GetPosition()).Before(own) && a.GetToken().GetTerm() >= target.Record.GetTerm()
	}
	if !round.Await(time.Second, func() bool { return slices.ContainsFunc(peers, usable) }) {
		return nil
	}
	round.Linger(20 * time.Millisecond)
	peers = slices.DeleteFunc(slices.Clone(peers), func(m *api.Member) bool { return !usable(m) })
	slices.SortStableFunc(peers, func(x, y *api.Member) int {
		a, b := round.Answers[x.GetId()], round.Answers[y.GetId()]
		return cmp.Or(
			shard.Prefer(a.GetStreaming() || a.GetLeading(), b.GetStreaming() || b.GetLeading()),
			shard.Prefer(x.GetCell() == self.GetCell(), y.GetCell() == self.GetCell()),
			shard.Prefer(!a.GetLeading(), !b.GetLeading()),
		)
	})
	return peers[failed%len(peers)]
}
