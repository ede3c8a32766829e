package main

import (
	"errors"
	"fmt"
	"time"

	"cellmend/api"
	"cellmend/internal/sched"
	"cellmend/internal/store"
)

const (
	leaseTTL  = 4 * time.Second
	leaseTick = 100 * time.Millisecond
)

// shardLocks is a store.Cell that takes the shard's global lock where cellmend
// takes the replica's lock in its cell.
type shardLocks struct {
	store.Cell
	s      sched.Scheduler
	global store.Global
	kv     store.KV
	holder string
	// shardOf has the shard of each of the cell's replicas.
	shardOf map[string]string
	// lease is zero while there is none, and renewed is when it was last known to be whole.
	lease   store.LeaseID
	renewed time.Time
	taken   uint64
}

func newShardLocks(s sched.Scheduler, session *store.Session, kv store.KV, name string) *shardLocks {
	l := &shardLocks{
		Cell: session.Cell(), s: s, global: session.Global(), kv: kv,
		holder: fmt.Sprintf("%s#%08x", name, s.Rand().Uint32()), shardOf: map[string]string{},
	}
	session.Directory().Subscribe(func(shard string) {
		for _, r := range session.Directory().Replicas(shard) {
			l.shardOf[r.GetMember().GetId()] = shard
		}
	})
	s.Go(l.keepLease)
	return l
}

// Seize implements store.Cell. The baseline waits for a lock's lease, as such controllers do.
func (l *shardLocks) Seize(replica string, aboveSeq uint64) (store.ReplicaLock, error) {
	return l.Lock(replica, aboveSeq)
}

func (l *shardLocks) keepLease() {
	for ; ; l.s.Sleep(leaseTick) {
		var err error
		switch sent, lease := l.s.Now(), l.lease; {
		case lease == 0:
			if lease, err = l.kv.Grant(leaseTTL); err == nil {
				l.lease, l.renewed = lease, sent
			}
		case sent.Sub(l.renewed) > leaseTTL/4:
			if err = l.kv.Renew(lease); err == nil {
				l.renewed = sent
			} else if errors.Is(err, store.ErrNoLease) {
				l.lease = 0
			}
		}
	}
}

// Log implements store.Cell.
func (l *shardLocks) Log(repair *api.Repair) {
	if repair.GetLock() != "" {
		repair.Lock = "global"
	}
	l.Cell.Log(repair)
}

// Lock implements store.Cell. The global store's revision orders the tokens.
func (l *shardLocks) Lock(replica string, aboveSeq uint64) (store.ReplicaLock, error) {
	if !l.global.Health().GetUp() || l.lease == 0 {
		return nil, store.ErrUnavailable
	}
	l.taken++
	k := &shardLock{
		locks: l, lease: l.lease, key: store.LockPrefix + l.shardOf[replica],
		value: fmt.Appendf(nil, "1 %016x %s/%d", 0, l.holder, l.taken),
	}
	result, err := l.kv.Txn(&store.Txn{If: []store.Cond{store.Is(k.key, nil)}, Then: []store.Op{store.Put(k.key, k.value).Under(k.lease)}})
	switch {
	case err != nil:
		l.lease = 0 // the lock, if it was taken, goes when this lease runs out
		return nil, fmt.Errorf("%w: %w", store.ErrUnavailable, err)
	case !result.Succeeded:
		return nil, store.ErrLocked
	}
	k.seq = max(aboveSeq+1, uint64(result.Revision))
	return k, nil
}

// shardLock implements store.ReplicaLock.
type shardLock struct {
	locks *shardLocks
	lease store.LeaseID
	key   string
	value []byte
	seq   uint64
}

func (k *shardLock) Seq() uint64 { return k.seq }

func (k *shardLock) Holder() string { return k.locks.holder }

func (k *shardLock) Held() bool {
	return k.lease == k.locks.lease && k.locks.s.Now().Sub(k.locks.renewed) < leaseTTL
}

// Release waits for the store, so that the next remedy for the same fault finds the lock free.
func (k *shardLock) Release() {
	l := k.locks
	_, err := l.kv.Txn(&store.Txn{If: []store.Cond{store.Is(k.key, k.value)}, Then: []store.Op{store.Delete(k.key)}})
	if err != nil && l.lease == k.lease {
		l.lease = 0
	}
}
