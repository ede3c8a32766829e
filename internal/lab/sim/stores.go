package sim

import (
	"errors"
	"time"

	"cellmend/internal/sched"
	"cellmend/internal/store"
)

// simStore is a simulated etcd cluster, and its backups.
type simStore struct {
	*store.Memory
	// addr is where agents have a global store, in a scenario that has two.
	addr    string
	backups []backup
	// The next transaction of the client named late arrives after lateBy, and that
	// client is cut off until then.
	late   string
	lateBy time.Duration
	// courier carries it.
	courier sched.Scheduler
	// garbled has half of the transactions apply, and then fail with errUnheardOf.
	garbled bool
	// condition and cut repeat what the Memory has been told, apart from a blink.
	condition store.Condition
	cut       map[string]bool
	// halfLost is set while half of the calls time out.
	halfLost bool
	// watchesLag holds back what every watch brings.
	watchesLag bool
}

func newStore(world *sched.World) *simStore {
	return &simStore{Memory: store.NewMemory(world), cut: map[string]bool{}}
}

// SetCondition also keeps the condition, for the oracle.
func (st *simStore) SetCondition(c store.Condition) {
	st.condition = c
	st.Memory.SetCondition(c)
}

// Partition also keeps the cut, for the oracle.
func (st *simStore) Partition(client string, cut bool) {
	st.cut[client] = cut
	st.Memory.Partition(client, cut)
}

// serves reports whether a client's writes mostly get through. A store that is slow, or drops out now and then, serves.
func (st *simStore) serves(client string) bool {
	return st.condition == store.Up && !st.cut[client] && !st.garbled && !st.halfLost
}

// blink puts the store out for a time in every period. Each return renews every lease, as an election does.
func (st *simStore) blink(world *sched.World, out store.Condition, length, period time.Duration) (undo func()) {
	ended := false
	var drop func()
	drop = func() {
		if ended {
			return
		}
		st.Memory.SetCondition(out)
		world.After(length, func() { st.Memory.SetCondition(st.condition) })
		world.After(period, drop)
	}
	drop()
	return func() { ended = true }
}

// degrade makes the store slow, or has one call in ten time out.
func (st *simStore) degrade(variant int) (undo func()) {
	if variant%2 == 0 {
		return st.disable(slow)
	}
	st.SetLoss(0.1)
	return func() { st.SetLoss(0) }
}

// backup is a snapshot, and the term that held each shard's lock in it.
type backup struct {
	*store.Snapshot
	locks map[*simShard]uint64
}

var errUnheardOf = errors.New("an error that no code has seen before")

func (st *simStore) client(s sched.Scheduler, name string) store.KV {
	return faultyClient{st.Client(s, name), st, s, name}
}

type faultyClient struct {
	store.KV
	store *simStore
	s     sched.Scheduler
	name  string
}

func (c faultyClient) Txn(txn *store.Txn) (store.Result, error) {
	if st, by := c.store, c.store.lateBy; st.late == c.name {
		st.late = ""
		st.Partition(c.name, true)
		st.courier.Go(func() {
			st.courier.Sleep(by)
			_, _ = st.Client(st.courier, "courier").Txn(txn) // its sender has stopped listening
			st.Partition(c.name, false)
		})
		c.s.Sleep(store.RequestTimeout)
		return store.Result{}, errUnheardOf
	}
	result, err := c.KV.Txn(txn)
	if c.store.garbled && c.s.Rand().IntN(2) == 0 {
		return store.Result{}, errUnheardOf
	}
	return result, err
}

func (c faultyClient) Watch(prefix string, after int64) store.Watcher {
	return laggingWatcher{c.KV.Watch(prefix, after), c}
}

type laggingWatcher struct {
	store.Watcher
	client faultyClient
}

func (w laggingWatcher) Next(timeout time.Duration) ([]store.Event, int64, error) {
	events, revision, err := w.Watcher.Next(timeout)
	for w.client.store.watchesLag {
		w.client.s.Sleep(10 * time.Millisecond)
	}
	return events, revision, err
}

func (s strike) onStore() (undo func()) {
	local := s.r.machine.cell.store
	switch s.Action {
	case GlobalOutage:
		return s.global.disable(s.Variant)
	case CellOutage:
		return local.disable(s.Variant)
	case GlobalRestore:
		old := backward(s.global.backups, s.Variant)
		s.goingBack(old.locks)
		s.global.Restore(old.Snapshot)
	case GlobalEmpty:
		s.goingBack(nil)
		s.global.Empty()
	case LateWrite:
		s.global.late, s.global.lateBy, s.global.courier = s.a.name, s.For, s.operator
		return func() { s.global.late = "" }
	case CellRestore:
		s.loseOrdersIn(s.r.machine.cell)
		if s.Pick%2 == 0 {
			local.Empty()
		} else {
			local.Restore(backward(local.backups, s.Variant).Snapshot)
		}
	default:
	}
	return nil
}

func (f *fleet) goingBack(locks map[*simShard]uint64) {
	for _, sh := range f.shards {
		sh.judge.goingBack(locks[sh])
	}
}

// Variants of a store's outage.
const (
	down = iota
	silent
	readOnly
	slow
	garbled
	lossy
)

func (st *simStore) disable(variant int) (undo func()) {
	switch variant % (lossy + 1) {
	case down, silent, readOnly:
		st.SetCondition(nth([]store.Condition{store.Down, store.Silent, store.ReadOnly}, variant))
		return func() { st.SetCondition(store.Up) }
	case slow:
		st.SetLatency(700 * time.Millisecond)
		return func() { st.SetLatency(time.Millisecond) }
	case garbled:
		st.garbled = true
		return func() { st.garbled = false }
	default:
		st.halfLost = true
		st.SetLoss(0.5)
		return func() {
			st.halfLost = false
			st.SetLoss(0)
		}
	}
}
