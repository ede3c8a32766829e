package guard_test

import (
	"testing"
	"time"
)

func TestEveryReplicaKeepsTheLogThatAnAbsentMemberLacksThroughAFailover(t *testing.T) {
	c, primary, next, absent := serving(t)
	primary.mustWrite("first")
	c.world.Run(5 * time.Second)
	left := absent.position().Index
	expect := func(when string, index uint64, replicas ...*replica) {
		t.Helper()
		c.world.Run(5 * time.Second)
		for _, r := range replicas {
			if have := r.members.Have(); have != index {
				t.Errorf("%s, %s keeps the log after %d, not %d", when, r.member.Id, have, index)
			}
		}
	}
	c.isolate(absent)
	primary.mustWrite("second", "third")
	expect("while a member is away", left, primary, next)

	c.changeTerm(2, next, primary)
	next.mustWrite("fourth")
	expect("under a primary that has never heard from it", left, primary, next)

	c.lose = nil
	absent.mend()
	expect("once it is back", next.position().Index, primary, next, absent)
}
