package store

import (
	"errors"
	"fmt"

	"cellmend/api"
)

// maxTries bounds the requests for one lock. Each after the first follows an
// answer that showed a guess at the store's state to be wrong.
const maxTries = 4

// cell implements Cell.
type cell struct {
	link    *link
	batcher *txnBatcher
	holder  string
	history *historyWriter
	// leaving holds the locks that have been released, until their keys are deleted.
	leaving  map[string]*replicaLock
	standing *standing
	// blocks is the last seq of any standing lock, as far as this agent has heard.
	blocks uint64
	// lone is set if the store has one member.
	lone bool
}

type replicaLock struct {
	*lock
	cell *cell
	seq  uint64
	drop *job
}

// Seq implements ReplicaLock.
func (k *replicaLock) Seq() uint64 { return k.seq }

// Held implements Lock.
func (k *replicaLock) Held() bool { return !k.released && k.cell.live(k.lease) }

// live reports whether tokens may still be sent under a lease.
func (c *cell) live(held *lease) bool { return c.link.holds(held) && c.link.reader.fresh() }

// Release implements Lock. The next to want a replica's lock is nearly always the
// same agent, which can take it over, so the release is in no hurry.
func (k *replicaLock) Release() {
	if !k.end() {
		return
	}
	k.drop, k.cell.leaving[k.name] = k.release(), k
	k.drop.then = func() {
		k.gone()
		if k.cell.leaving[k.name] == k {
			delete(k.cell.leaving, k.name)
		}
	}
	k.batcher.ride(k.drop)
}

// Health implements Cell.
func (c *cell) Health() *api.StoreHealth { return c.link.health() }

// Log implements Cell.
func (c *cell) Log(repair *api.Repair) { c.history.add(repair) }

// Lock implements Cell.
func (c *cell) Lock(replica string, aboveSeq uint64) (ReplicaLock, error) {
	if c.standing.inUse[replica] {
		return nil, fmt.Errorf("%s: %w", replica, ErrLocked)
	}
	if old := c.leaving[replica]; old != nil && !old.drop.sent {
		old.drop.finish(Result{}, nil)
		k, _, err := c.try(replica, c.guess(max(aboveSeq, old.seq)), Is(old.key(), old.value))
		if k != nil {
			return k, nil
		}
		if c.batcher.add(finishing, old.release()); err != nil && !errors.Is(err, ErrLocked) {
			return nil, err
		}
	}
	return c.take(replica, c.guess(aboveSeq), Is(LockPrefix+replica, nil))
}

// Seize implements Cell.
func (c *cell) Seize(replica string, aboveSeq uint64) (ReplicaLock, error) {
	return c.take(replica, c.guess(aboveSeq))
}

// guess returns a seq that is nearly always above the store's counter. A replica
// reports seq 0 after each term change, which says nothing of the counter, but
// the store's revision rises with every lock.
func (c *cell) guess(aboveSeq uint64) uint64 {
	return max(aboveSeq, c.blocks, uint64(c.link.seen.revision)) + 1
}

// take takes the lock if the conditions hold, with that seq or a higher one.
func (c *cell) take(replica string, seq uint64, free ...Cond) (ReplicaLock, error) {
	for range maxTries {
		k, counter, err := c.try(replica, seq, free...)
		switch {
		case err != nil:
			return nil, err
		case k != nil:
			return k, nil
		}
		seq = counter + 1
	}
	return nil, fmt.Errorf("%s: %w", replica, ErrLocked)
}

// try takes the lock if the conditions hold. If seq is too low, it returns one that it must be above.
func (c *cell) try(replica string, seq uint64, free ...Cond) (*replicaLock, uint64, error) {
	if !c.link.up() {
		return nil, 0, c.link.refusal()
	}
	k, counter := c.batcher.newLock(replica, c.holder, seq, false), counterPrefix+replica
	raise := Put(counter, encode(seq, nil))
	above := func(key string, ops ...Op) Op {
		return Nest(&Txn{If: []Cond{atLeast(key, seq)}, Then: []Op{Get(key)}, Else: ops})
	}
	won, result, err := k.take(urgent, &Txn{If: free, Then: []Op{above(blocksKey, above(counter, raise, k.put()))}},
		unlessAtLeast(counter, seq, raise), func(r Result) bool {
			return r.Succeeded && !r.Results[0].Succeeded && !r.Results[0].Results[0].Succeeded
		})
	switch {
	case err != nil:
		return nil, 0, err
	case won:
		return &replicaLock{lock: k, cell: c, seq: seq}, 0, nil
	case !result.Succeeded:
		return nil, 0, fmt.Errorf("%s: %w", replica, ErrLocked)
	case result.Results[0].Succeeded:
		err = c.noteBlocks(result.Results[0])
		return nil, c.blocks, err
	}
	stored, err := decodeRank(counter, result.Results[0].Results[0].Results[0].Value())
	return nil, stored, err
}
