package store_test

import (
	"errors"
	"flag"
	"fmt"
	"testing"
	"time"

	"cellmend/api"
	"cellmend/internal/sched"
	"cellmend/internal/shard"
	"cellmend/internal/store"
)

var seeds = flag.Uint64("seeds", 150, "how many seeds TestChaos runs")

// chaos has agents take locks and commit while the stores and the agents fail.
// It judges what they are told against what the stores apply.
type chaos struct {
	*rig
	agents []*agent
	calm   bool

	epoch uint64
	// locks has each shard's lock in the global store, as of the last revision.
	locks map[string]store.Write
	// reserved has every "shard term" handed out, committed those that were
	// stored, and lost those reported as never to be.
	reserved, committed, lost map[string]bool
	// seqs has the seqs handed out under the cell store's present mark.
	seqs   map[string]bool
	newest map[string]uint64
}

func termOf(name string, term uint64) string { return name + " " + shard.FormatTerm(term) }

func (c *chaos) observe(_ int64, events []store.Event) {
	for _, e := range events {
		if w := store.Describe(e); w.Kind == store.WroteRecord && shard.Epoch(w.Term) >= c.epoch {
			if lock := c.locks[w.Shard]; lock.Term != w.Term || lock.Holder != w.Record.GetCause() {
				c.t.Errorf("%s was committed under the lock %+v", termOf(w.Shard, w.Term), lock)
			}
			if id := termOf(w.Shard, w.Term); c.committed[id] || c.lost[id] || w.Term <= c.newest[w.Shard] {
				c.t.Errorf("%s was committed twice, out of order, or after it was reported lost", id)
			}
			c.committed[termOf(w.Shard, w.Term)], c.newest[w.Shard] = true, w.Term
		}
	}
	for _, e := range events {
		switch w := store.Describe(e); w.Kind {
		case store.WroteLock:
			c.locks[w.Shard] = w
		case store.DroppedLock:
			delete(c.locks, w.Shard)
		case store.WroteMark:
			c.epoch = w.Epoch
		}
	}
}

func (c *chaos) changeTerms(a *agent) {
	s := a.process
	for ; !c.calm; s.Sleep(sched.Jitter(s, 300*time.Millisecond)) {
		name := shardName(s.Rand().IntN(3))
		r, err := a.Global().Reserve(store.Claim{
			Shard: name, Record: a.Directory().Record(name), Elective: s.Rand().IntN(2) == 0, Seize: s.Rand().IntN(4) == 0,
		})
		if err != nil {
			continue
		}
		id := termOf(name, r.Term())
		if c.reserved[id] {
			c.t.Errorf("%s was reserved twice", id)
		}
		c.reserved[id] = true
		s.Sleep(sched.Jitter(s, 100*time.Millisecond))
		err = r.Commit(&api.Record{Shard: name, Term: r.Term(), Cause: r.Holder()})
		if c.lost[id] = errors.Is(err, store.ErrLost); c.committed[id] && c.lost[id] || err == nil && !c.committed[id] {
			c.t.Errorf("the commit of %s gave %v, and stored is %v", id, err, c.committed[id])
		}
		r.Release()
	}
}

func (c *chaos) lockReplicas(a *agent) {
	s := a.process
	for ; !c.calm; s.Sleep(sched.Jitter(s, 300*time.Millisecond)) {
		name, above := fmt.Sprint("r", s.Rand().IntN(2)), s.Rand().Uint64N(300)
		take := a.Cell().Lock
		if s.Rand().IntN(4) == 0 {
			take = a.Cell().Seize
		}
		if lock, err := take(name, above); err == nil {
			id := fmt.Sprint(name, " ", lock.Seq())
			if c.seqs[id] || lock.Seq() <= above {
				c.t.Errorf("%s was handed out twice, or not above %d", id, above)
			}
			c.seqs[id] = true
			s.Sleep(sched.Jitter(s, 100*time.Millisecond))
			lock.Release()
		}
	}
}

func (c *chaos) run(i int) {
	a := c.start([]string{"a1", "a2", "b1"}[i])
	c.agents[i] = a
	a.process.Go(func() { c.changeTerms(a) })
	a.process.Go(func() { c.changeTerms(a) })
	if i < 2 {
		a.process.Go(func() { c.lockReplicas(a) })
	}
}

func (c *chaos) fault(backup *store.Snapshot) *store.Snapshot {
	rand := c.world.Rand()
	m, i := []*store.Memory{c.global, c.cells["a"]}[rand.IntN(2)], rand.IntN(len(c.agents))
	undo := func(f func()) { c.world.After(time.Duration(rand.IntN(6000))*time.Millisecond, f) }
	switch rand.IntN(10) {
	case 0:
		m.SetCondition(store.Condition(1 + rand.IntN(3)))
		undo(func() { m.SetCondition(store.Up) })
	case 1:
		name := []string{"a1", "a2", "b1"}[i]
		m.Partition(name, true)
		undo(func() { m.Partition(name, false) })
	case 2, 3:
		m.SetLoss(0.3)
		m.SetOvertaking(time.Duration(rand.IntN(2)) * 100 * time.Millisecond)
		undo(func() { m.SetLoss(0) })
	case 4:
		c.agents[i].process.Pause()
		undo(c.agents[i].process.Resume)
	case 5:
		c.agents[i].process.Stop()
		c.run(i)
	case 6:
		m.Compact()
	case 7:
		return c.global.Snapshot()
	case 8:
		clear(c.locks)
		c.global.Restore(backup)
	case 9:
		m.SetLatency(400 * time.Millisecond)
		undo(func() { m.SetLatency(time.Millisecond) })
	}
	return backup
}

func TestChaos(t *testing.T) {
	for seed := range *seeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			c := &chaos{
				rig: newBareRig(t, seed), agents: make([]*agent, 3), locks: map[string]store.Write{}, newest: map[string]uint64{},
				reserved: map[string]bool{}, committed: map[string]bool{}, lost: map[string]bool{}, seqs: map[string]bool{},
			}
			c.global.OnWrite(c.observe)
			c.operate(c.admin.Initialise)
			for i := range c.agents {
				c.run(i)
			}
			backup := c.global.Snapshot()
			for range 20 {
				c.world.Run(time.Duration(c.world.Rand().IntN(3000)) * time.Millisecond)
				backup = c.fault(backup)
			}
			c.world.Run(15 * time.Second)
			c.calm = true
			c.world.Run(10 * time.Second)

			if len(c.locks) > 0 || len(c.committed) == 0 {
				t.Errorf("%d commits, and locks left behind: %v", len(c.committed), c.locks)
			}
			c.agents[0].mustLock("r0", 0)
			c.agents[1].mustLock("r1", 0)
			c.global.SetCondition(store.Down)
			fresh := c.start("a3")
			c.world.Run(time.Second)
			for _, a := range append(c.agents, fresh) {
				for name, term := range c.newest {
					if got := a.Directory().Record(name).GetTerm(); got != term {
						t.Errorf("an agent has %s, not %s", termOf(name, got), termOf(name, term))
					}
				}
			}
		})
	}
}
