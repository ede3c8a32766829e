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
	backups []backup
	// The next transaction of the client named late arrives after lateBy, and that
	// client is cut off until then.
	late   string
	lateBy time.Duration
	// courier carries it.
	courier sched.Scheduler
	// garbled has half of the transactions apply, and then fail with errUnheardOf.
	garbled bool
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
		s.cellRestores++
		for _, o := range s.orders {
			o.lostIn(s.r.machine.cell)
		}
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
		st.SetLoss(0.5)
		return func() { st.SetLoss(0) }
	}
}
