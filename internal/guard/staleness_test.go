package guard_test

import (
	"testing"
	"time"

	"cellmend/internal/transport"
)

const stalenessBound = 5 * time.Second

// fresh says why the replica could not show a reader its rows up to an index.
func (r *replica) fresh(applied uint64) (err error) {
	r.c.world.Do(r.process, func() { err = r.guard.ConfirmFresh(applied, stalenessBound, time.Second) })
	return err
}

func TestAFollowerWhoseClocksStoodStillIsNotFresh(t *testing.T) {
	c, primary, paused, _ := serving(t)
	c.world.Run(2 * time.Second)
	applied := paused.position().Index
	c.must(paused.fresh(applied))
	c.isolate(paused)
	primary.mustWrite("missed")
	c.world.Run(8 * time.Second)
	paused.paused = 8 * time.Second
	if paused.fresh(applied) == nil {
		t.Error("it is fresh while it hears nobody")
	}
	c.lose = nil
	if paused.fresh(applied) == nil {
		t.Error("it is fresh though the others know of a write that is 8 s old")
	}
	c.within(time.Minute, "it is fresh once it has caught up", func() bool { return paused.has("missed") })
	c.world.Run(2 * time.Second)
	c.must(paused.fresh(paused.position().Index))
}

func TestAFollowerIsFreshForTheBoundWhileItLagsOrHasNoPrimary(t *testing.T) {
	c, primary, follower, _ := serving(t)
	c.world.Run(2 * time.Second)
	applied := follower.position().Index
	for range 30 {
		primary.mustWrite("unapplied")
		c.world.Run(50 * time.Millisecond)
	}
	c.must(follower.fresh(applied))
	c.isolate(primary)
	applied = follower.position().Index
	c.world.Run(2 * time.Second)
	c.must(follower.fresh(applied))
	if c.world.Run(stalenessBound); follower.fresh(applied) == nil {
		t.Error("it is fresh with no primary for longer than the bound")
	}
}

// The neighbour is in no write quorum, so a term change can leave it following a primary that was paused.
func TestAPrimaryAloneCannotCallItsNeighbourFresh(t *testing.T) {
	c, primary, neighbour := leasing(t)
	primary.takeLease()
	c.world.Run(time.Second)
	c.must(neighbour.fresh(neighbour.position().Index))
	c.lose = func(p transport.Packet) bool {
		return p.Caller.Name == neighbour.member.Host && p.Server.Name != primary.member.Id
	}
	if neighbour.fresh(neighbour.position().Index) == nil {
		t.Error("it is fresh on the word of its primary alone")
	}
}
