package drill

import "testing"

func TestAReservedShardIsLeftToTheStepThatWaitsForIt(t *testing.T) {
	c := newClaims()
	busy, calm := unit{name: "s1-a", shard: "s1"}, unit{name: "s2-a", shard: "s2"}
	c.occupy(busy.shard, false)
	c.occupy(busy.shard, false)
	leave := c.occupy(calm.shard, false)
	own := c.reserve([]unit{busy, calm})
	if own != calm.shard || c.reserve([]unit{calm}) != "" {
		t.Fatalf("%q was reserved, or could be reserved twice", own)
	}
	if c.take(calm, false, true, "") == "" || c.take(busy, false, true, "") != "" {
		t.Error("an overlapping fault did not go to the other shard")
	}
	if c.take(calm, true, false, own) == "" {
		t.Error("the shard was taken before it came to rest")
	}
	leave()
	if unfit := c.take(calm, true, false, own); unfit != "" {
		t.Error(unfit)
	}
	c.release([]unit{calm})
	c.unreserve(own)
	if unfit := c.take(calm, false, true, ""); unfit != "" {
		t.Error(unfit)
	}
}
