// Package standing gives an agent a standing lock on its share of a cell, with a
// block of seqs, so that a replica's repair needs no round trip to the cell's store.
//
// It lost to quicker elections: see journal/store-elections.md. To run the agents
// and the simulation on it, `git apply experiments/standing/wire.patch`.
package standing

import (
	"cellmend/api"
	"cellmend/internal/store"
)

// A block is the seqs that share their high bits. Its number is a seq of one name that every agent seizes.
const (
	blockBits = 16
	blocks    = "standing-blocks"
)

// Cell implements store.Cell. It keeps rule 1's conditions: a token is above the
// replica's, is made after the caller saw the boot id, and is not held past the lease.
type Cell struct {
	store.Cell
	// share is the standing lock, and block the number that came with it.
	share store.Lock
	block uint64
	// last has the highest seq that was given to each replica from this block.
	last map[string]uint64
	busy map[string]bool
}

// New wraps an agent's use of its cell's store.
func New(cell store.Cell) *Cell { return &Cell{Cell: cell, busy: map[string]bool{}} }

func (c *Cell) standing() bool { return c.share != nil && c.share.Held() }

// Health counts the store as up while repairs do not need it.
func (c *Cell) Health() *api.StoreHealth {
	health := c.Cell.Health()
	if c.standing() {
		health.Up, health.Problem = true, ""
	}
	return health
}

// Lock takes the next seq of the block. It needs a new block if the replica has a token from a later one.
func (c *Cell) Lock(replica string, aboveSeq uint64) (store.ReplicaLock, error) {
	if c.busy[replica] {
		return nil, store.ErrLocked
	}
	c.busy[replica] = true
	next := func() uint64 { return max(aboveSeq, c.last[replica], c.block<<blockBits) + 1 }
	if !c.standing() || next()>>blockBits > c.block {
		share, err := c.Cell.Seize(blocks, next()>>blockBits)
		if err != nil {
			delete(c.busy, replica)
			return nil, err
		}
		if c.share = share; share.Seq() > c.block {
			c.block, c.last = share.Seq(), map[string]uint64{}
		}
	}
	c.last[replica] = next()
	return &lock{Lock: c.share, cell: c, replica: replica, seq: c.last[replica]}, nil
}

// Seize is Lock, since no other agent's lock is in the way.
func (c *Cell) Seize(replica string, aboveSeq uint64) (store.ReplicaLock, error) {
	return c.Lock(replica, aboveSeq)
}

type lock struct {
	store.Lock
	cell     *Cell
	replica  string
	seq      uint64
	released bool
}

func (k *lock) Seq() uint64 { return k.seq }

func (k *lock) Held() bool { return !k.released && k.Lock.Held() }

func (k *lock) Release() {
	if !k.released {
		k.released = true
		delete(k.cell.busy, k.replica)
	}
}
