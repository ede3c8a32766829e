package store

import (
	"slices"

	"cellmend/api"
	"cellmend/internal/sched"
)

// A block of seqs begins just above a multiple of blockSpan, and fills half of the span. The
// other half is left to replicas' own locks, which are taken above every block so far.
const blockSpan = 1_000_000

// standing is an agent's standing lock on its share of a cell (rule 1 of docs/protocol.md). It is a
// block of seqs under the agent's lease, from which tokens are made with no request to the store.
// It is only ever taken in the background: a repair that finds it unfit takes the replica's own lock.
type standing struct {
	cell      *cell
	directory *directory

	// The block has the seqs from next to last, and was taken under lease while the cell's agents were peers.
	next, last uint64
	lease      *lease
	peers      []*api.Agent
	// above is the highest seq that a replica is known to have.
	above uint64
	// allowed is set while every agent of the fleet would have a hold wait for this one.
	allowed bool
	// inUse has the replicas that are being repaired under it.
	inUse map[string]bool
}

func newStanding(c *cell, d *directory) *standing {
	s := &standing{cell: c, directory: d, inUse: map[string]bool{}}
	d.Subscribe(func(shard string) {
		if shard == "" {
			s.noteAgents()
		}
	})
	return s
}

// noteAgents gives the block up when the shares change. A later one outranks whatever an
// agent that has left may still have on its way to the replicas that this one inherits.
func (s *standing) noteAgents() {
	d := s.directory
	if peers := d.Peers(); !slices.EqualFunc(peers, s.peers, (*api.Agent).EqualVT) {
		s.peers, s.lease = peers, nil
	}
	// An agent of an earlier build counts a cell as reached as soon as its store has a hold.
	s.allowed = len(d.self.GetAwaits()) > 0 && !slices.ContainsFunc(d.self.GetAwaits(), func(name string) bool {
		f := d.agents.byName[agentPrefix+name]
		return f == nil || !slices.Contains(valueOf[api.Agent](f).GetAwaits(), d.self.GetName())
	})
	s.cell.link.changed.Broadcast()
}

// covers reports whether the block has a seq left that is above the one given.
func (s *standing) covers(seq uint64) bool {
	return s.lease != nil && !s.lease.ended && seq < s.next && s.next <= s.last
}

// keep takes a new block whenever the present one will not do.
func (s *standing) keep() {
	l := s.cell.link
	for {
		sched.Until(l.s, &l.changed, sched.Forever, func() bool { return s.allowed && l.up() && !s.covers(s.above) })
		for range maxTries {
			if again := s.take(); !again {
				break
			}
		}
		l.s.Sleep(l.pace.Turn) // so that many rivals' tokens cost few requests
	}
}

// take takes the next block, and reports whether it only guessed too low.
func (s *standing) take() (again bool) {
	c, peers, lease := s.cell, s.peers, s.cell.link.lease
	base := (c.guess(s.above)/blockSpan + 1) * blockSpan
	last := base + blockSpan/2
	txn := &Txn{If: []Cond{atLeast(blocksKey, base)}, Then: []Op{Get(blocksKey)}, Else: []Op{Put(blocksKey, encode(last, nil))}}
	// A request of unknown outcome needs no undoing, since it can only use up a block.
	result, err := c.batcher.do(elective, &job{name: blocksKey, mark: c.link.mark, txn: txn})
	switch {
	case err != nil:
		return false
	case result.Succeeded:
		return c.noteBlocks(result) == nil
	}
	c.blocks = max(c.blocks, last)
	if slices.Equal(peers, s.peers) {
		s.next, s.last, s.lease = base+1, last, lease
	}
	return false
}

// noteBlocks takes the result of a transaction that has read blocksKey.
func (c *cell) noteBlocks(result Result) error {
	last, err := decodeRank(blocksKey, result.Results[0].Value())
	c.blocks = max(c.blocks, last)
	return err
}

// Stands implements Cell.
func (c *cell) Stands(replica string, aboveSeq uint64) bool {
	s := c.standing
	if !s.covers(aboveSeq) {
		s.above = max(s.above, aboveSeq)
		c.link.changed.Broadcast()
		return false
	}
	own := c.batcher.taken[replica]
	return s.allowed && c.live(s.lease) && !s.inUse[replica] && (own == nil || own.released)
}

// Stand implements Cell.
func (c *cell) Stand(replica string, aboveSeq uint64) (ReplicaLock, error) {
	if !c.Stands(replica, aboveSeq) {
		return c.Lock(replica, aboveSeq)
	}
	s := c.standing
	k := &standingLock{cell: c, lease: s.lease, replica: replica, seq: s.next}
	s.next++
	s.inUse[replica] = true
	return k, nil
}

// standingLock is one repair's use of the standing lock.
type standingLock struct {
	cell     *cell
	lease    *lease
	replica  string
	seq      uint64
	released bool
}

// Holder implements Lock.
func (k *standingLock) Holder() string { return k.cell.holder }

// Seq implements ReplicaLock.
func (k *standingLock) Seq() uint64 { return k.seq }

// Held implements Lock.
func (k *standingLock) Held() bool { return !k.released && k.cell.live(k.lease) }

// Release implements Lock.
func (k *standingLock) Release() {
	if !k.released {
		k.released = true
		delete(k.cell.standing.inUse, k.replica)
	}
}
