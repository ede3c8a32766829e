package drill

import (
	"sync"

	"cellmend/internal/lab"
)

// claims keeps steps from hitting what another is about to hit, or is timing.
type claims struct {
	mu sync.Mutex
	// taken has the claimed units, each with whether it holds its whole shard.
	taken map[string]bool
	// picked counts those of each shard.
	picked map[string]int
	// busy counts each shard's claims and running probes, and whole those that
	// keep other steps off all its replicas.
	busy, whole map[string]int
	probes      map[string]*repairProbe // the newest on each replica
	// landing counts the faults on each replica that may be in effect, and have no probes yet.
	landing map[string]int
}

func newClaims() *claims {
	return &claims{taken: map[string]bool{}, picked: map[string]int{}, busy: map[string]int{}, whole: map[string]int{}, probes: map[string]*repairProbe{}, landing: map[string]int{}}
}

// take claims a unit, or says why it can't.
func (c *claims) take(u unit, whole, overlap bool) (unfit string) {
	c.mu.Lock()
	defer c.mu.Unlock()
	_, taken := c.taken[u.name]
	switch p := c.probes[u.name]; {
	case taken:
		return "another step has picked it"
	case p != nil && p.running.Load():
		return "its repair is being timed"
	case !overlap && (whole && c.busy[u.shard] > 0 || c.whole[u.shard] > 0), whole && c.picked[u.shard] > 0:
		return "another step is at work on its shard"
	}
	c.taken[u.name] = whole
	c.picked[u.shard]++
	c.count(u.shard, whole, 1)
	return ""
}

func (c *claims) count(shard string, whole bool, change int) {
	if c.busy[shard] += change; whole {
		c.whole[shard] += change
	}
}

func (c *claims) release(units []unit) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, u := range units {
		if whole, taken := c.taken[u.name]; taken {
			delete(c.taken, u.name)
			c.picked[u.shard]--
			c.count(u.shard, whole, -1)
		}
	}
}

// occupy marks a shard as in trouble, until the function returned is first called.
func (c *claims) occupy(shard string, whole bool) (leave func()) {
	return c.mark(func(by int) { c.count(shard, whole, by) })
}

// mark adds one to some counts, under mu, and takes it off when the result is first called.
func (c *claims) mark(add func(by int)) (undo func()) {
	change := func(by int) {
		c.mu.Lock()
		defer c.mu.Unlock()
		add(by)
	}
	change(1)
	return sync.OnceFunc(func() { change(-1) })
}

// watch makes p its replica's newest probe, and tells the one before.
func (c *claims) watch(p *repairProbe) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if earlier := c.probes[p.replica.Name]; earlier != nil {
		earlier.hitAgain.Store(true)
	}
	c.probes[p.replica.Name] = p
}

// land marks replicas as being hit, until the function returned is first called.
func (c *claims) land(replicas []lab.Process) (landed func()) {
	return c.mark(func(by int) {
		for _, p := range replicas {
			c.landing[p.Name] += by
		}
	})
}

func (c *claims) beingHit(replica string) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.landing[replica] > 0
}
