package guard_test

import (
	"testing"
	"time"
)

func TestAPrimarysEngineLearnsHowMuchRoomAWriteQuorumHas(t *testing.T) {
	c, primary, neighbour := leasing(t)
	small, large := c.replicas[1], c.replicas[2]
	small.room, large.room, neighbour.room = 1<<30, 2<<30, 9<<30
	primary.mustWrite("second")
	c.within(2*time.Second, "it is the roomier eligible follower's", func() bool { return primary.quorumRoom == 2<<30 })
	large.process.Stop()
	primary.mustWrite("third")
	c.within(5*time.Second, "one that is away does not count", func() bool { return primary.quorumRoom == 1<<30 })
}

func TestAPrimarysEngineLearnsHowMuchRoomItsSlowestFollowerHas(t *testing.T) {
	c, primary, neighbour := leasing(t)
	slow, quick := c.replicas[1], c.replicas[2]
	slow.room, quick.room, neighbour.room = 1000, 0, 10
	primary.mustWrite("second")
	c.within(2*time.Second, "it is the least of those that are eligible", func() bool { return primary.leastRoom == 1000 })
	slow.process.Stop()
	primary.mustWrite("third")
	c.within(5*time.Second, "one that is away does not count", func() bool { return primary.leastRoom == 0 })
}
