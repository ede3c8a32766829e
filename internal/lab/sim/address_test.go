package sim

import (
	"strings"
	"testing"
	"time"

	"cellmend/api"
	"cellmend/internal/shard"
)

// renumber reboots a replica's machine with another address.
func (s story) renumber(id string) {
	m := s.replica(id).machine
	s.hitFor(PowerOff, id, 0, time.Second)
	m.self = m.self.CloneVT()
	m.self.Addr = "new-" + m.self.GetAddr()
}

// recordsNewAddress waits until the record has replicas at their hosts' new addresses, and the shard is whole.
func (s story) recordsNewAddress(ids ...string) {
	s.until(30*time.Second, "the record has the new addresses", func() bool {
		for _, id := range ids {
			if !strings.HasPrefix(shard.Member(s.judge.newest(), id).GetDbAddr(), "new-") {
				return false
			}
		}
		return s.unhealthy() == ""
	})
	s.expect(!s.traced(" reseed ("), "a replica took a whole copy")
	s.mustWrite()
}

// The other cells' agents go on with the old configuration.
func TestFollowerOnARenumberedMachineKeepsItsDataAndItsPrimary(t *testing.T) {
	tell(t, spread("abc"), func(s story) {
		s.renumber("b1")
		s.recordsNewAddress("b1")
		s.expect(s.primary().id() == "a1" && s.term() == 2, "%s leads term %d", s.primary().id(), s.term())
		s.hit(PowerOff, "a1", 0)
		s.until(5*time.Second, "a failover", s.servesAfter(2))
	})
}

func TestPrimaryOfTwoReturnsOnARenumberedMachine(t *testing.T) {
	tell(t, spread("ab"), func(s story) {
		s.renumber("a1")
		s.recordsNewAddress("a1")
	})
}

func TestEveryMachineIsRenumberedAtOnce(t *testing.T) {
	tell(t, spread("abc"), func(s story) {
		for _, id := range []string{"a1", "b1", "c1"} {
			s.hitFor(KillAgent, id, 0, time.Second)
			s.renumber(id)
		}
		s.recordsNewAddress("a1", "b1", "c1")
	})
}

func TestRenumberedFollowerFollowsWhileTheGlobalStoreIsDown(t *testing.T) {
	tell(t, spread("abc"), func(s story) {
		s.hit(GlobalOutage, "a1", down)
		s.renumber("b1")
		s.until(30*time.Second, "b1 follows", s.follows("b1"))
		s.expect(s.replica("b1").status().GetDisk() == api.Disk_DISK_OK && s.term() == 1, "the term is %d", s.term())
	})
}
