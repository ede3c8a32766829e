package drill

import (
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"cellmend/internal/lab"
	"cellmend/internal/lab/history"
)

// standing is a fault that has been injected and not yet lifted.
type standing struct {
	action *action
	fault  lab.Fault
	// targets and peers are processes by name. Nil peers are all but the targets.
	targets, peers map[string]bool
	flaps          bool
	// outside says that the operator makes it, and may end it a few seconds late.
	outside bool
	// ending is set while it is being undone, when it may or may not be in effect.
	ending atomic.Bool
	// resting is set during each gap of one that flaps.
	resting atomic.Bool
}

func (s *standing) separates(a, b string) bool {
	isPeer := func(name string) bool { return s.peers[name] || s.peers == nil && !s.targets[name] }
	return s.targets[a] && isPeer(b) || s.targets[b] && isPeer(a)
}

// cuts reports whether a network fault lets no data through while it is in force. A slow or lossy link is no cut.
func (s *standing) cuts() bool {
	return s.action.inject == lab.Partition || s.action.inject == lab.Loss && s.fault.Percent == 100
}

func (s *standing) severs() bool { return !s.resting.Load() && s.cuts() }

// disables reports whether it keeps an agent from every repair of a replica.
func (s *standing) disables() bool {
	shardWide := s.fault.Method == "FenceRequest" || s.fault.Method == "SyncRequest"
	return s.action.is(silences) || s.action.is(catches) && !shardWide && s.fault.Count == 0
}

// conditions is what the timeline has done to the fleet so far. It is safe for
// concurrent use.
type conditions struct {
	roster *roster

	mu     sync.RWMutex
	on     map[string][]*standing // by target
	splits []*standing
	// healed has when each network fault that ended lately was surely over.
	healed map[*standing]time.Time
}

func (c *conditions) add(s *standing) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if s.action.is(splits) {
		c.splits = append(c.splits, s)
		return
	}
	for name := range s.targets {
		c.on[name] = append(c.on[name], s)
	}
}

func (c *conditions) remove(s *standing) {
	c.mu.Lock()
	defer c.mu.Unlock()
	same := func(other *standing) bool { return other == s }
	if slices.Contains(c.splits, s) {
		c.noteHealed(s)
	}
	c.splits = slices.DeleteFunc(c.splits, same)
	for name := range s.targets {
		c.on[name] = slices.DeleteFunc(c.on[name], same)
	}
}

// rest begins a gap of a fault that flaps.
func (c *conditions) rest(s *standing) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.noteHealed(s)
	s.resting.Store(true)
}

func (c *conditions) noteHealed(s *standing) {
	if c.healed == nil {
		c.healed = map[*standing]time.Time{}
	}
	maps.DeleteFunc(c.healed, func(_ *standing, at time.Time) bool { return time.Since(at) > 2*longestDoubt })
	if c.healed[s] = time.Now(); s.outside {
		c.healed[s] = time.Now().Add(aftermath)
	}
}

// lastCut returns the latest time at which a cut may have been between two processes, or zero if none was lately.
func (c *conditions) lastCut(a, b string) (last time.Time) {
	c.mu.RLock()
	defer c.mu.RUnlock()
	between := func(s *standing) bool { return s.cuts() && s.separates(a, b) }
	if slices.ContainsFunc(c.splits, func(s *standing) bool { return between(s) && !s.resting.Load() }) {
		last = time.Now()
	}
	for s, at := range c.healed {
		if between(s) && at.After(last) {
			last = at
		}
	}
	return last
}

func (c *conditions) under(name string, match func(*standing) bool) bool {
	c.mu.RLock()
	defer c.mu.RUnlock()
	return slices.ContainsFunc(c.on[name], func(s *standing) bool { return !s.resting.Load() && match(s) })
}

func (c *conditions) has(name string, t trait) bool {
	return c.under(name, func(s *standing) bool { return s.action.is(t) })
}

func (c *conditions) cut(a, b string) bool {
	c.mu.RLock()
	defer c.mu.RUnlock()
	return slices.ContainsFunc(c.splits, func(s *standing) bool { return s.severs() && s.separates(a, b) })
}

// hostOff reports whether a host does nothing. One that is only killed is restarted at once.
func (c *conditions) hostOff(host string) bool {
	return c.under(host, func(s *standing) bool { return s.action.is(silences) && s.action.inject != lab.Kill })
}

// globalDown reports whether the global store surely takes no writes.
func (c *conditions) globalDown() bool {
	c.mu.RLock()
	defer c.mu.RUnlock()
	members := c.roster.byKind[lab.GlobalStore]
	working := filter(members, func(p lab.Process) bool {
		return !slices.ContainsFunc(c.on[p.Name], func(s *standing) bool {
			return s.action.is(silences) && !s.flaps && !s.ending.Load()
		})
	})
	return 2*len(working) <= len(members)
}

// unrepairable says why no repair of a replica can be expected now, if the
// timeline alone shows that.
func (c *conditions) unrepairable(replica lab.Process) history.Reason {
	if c.under(replica.Name, func(s *standing) bool { return s.action.name == doHold }) {
		return history.Held
	}
	if c.roster.groups[replica.Shard].Mode == "observe-only" {
		return history.ObserveOnly
	}
	if c.has(replica.Name, afflicts) {
		return history.StillFaulty
	}
	return c.unreached(replica, c.roster.inCell(lab.Agent, replica.Cell), c.roster.inCell(lab.CellStore, replica.Cell))
}

// lockable reports whether an agent that reaches a replica can take its shard's lock in the global store.
func (c *conditions) lockable(replica lab.Process) bool {
	return c.unreached(replica, c.roster.byKind[lab.Agent], c.roster.byKind[lab.GlobalStore]) == ""
}

// unreached says what is missing, unless one of the agents reaches both a replica and a quorum of a store's members.
func (c *conditions) unreached(replica lab.Process, agents, members []lab.Process) history.Reason {
	reason := history.NoAgent
	for _, agent := range agents {
		if c.under(agent.Name, (*standing).disables) || c.cut(agent.Name, replica.Name) {
			continue
		}
		reached := filter(members, func(p lab.Process) bool { return !c.has(p.Name, silences) && !c.cut(agent.Name, p.Name) })
		if 2*len(reached) > len(members) {
			return ""
		}
		reason = history.NoCellStore
	}
	return reason
}

// hasRoom reports whether a working host of a replica's cell could take its replacement.
func (c *conditions) hasRoom(replica lab.Process) bool {
	return slices.ContainsFunc(c.roster.inCell(lab.Host, replica.Cell), func(host lab.Process) bool {
		return !c.hostOff(host.Name) && !slices.ContainsFunc(c.roster.byShard[replica.Shard], func(p lab.Process) bool { return p.Host == host.Name })
	})
}
