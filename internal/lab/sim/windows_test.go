package sim

import (
	"testing"
	"time"

	"cellmend/api"
	"cellmend/internal/transport"
)

// tellOfCrowd plays a script on a whole fleet with one agent in each cell, and every primary on one machine.
func tellOfCrowd(t *testing.T, shards int, script func(story)) {
	t.Helper()
	t.Parallel()
	shape := withSpares("abc")
	shape.OtherShards, shape.Agents, shape.Processors = shards-1, 1, 32
	passes(t, play(1, shape, false, func(sh *simShard) {
		s := story{sh, t}
		s.awaitFleet(time.Minute)
		s.world.Run(3 * time.Second)
		script(s)
	}))
}

// slowFences holds each fence up, and returns the most term changes that one agent has had between a fence and its answer.
func (s story) slowFences(by time.Duration) (most *int) {
	most, fencing := new(0), map[string]map[string]bool{}
	s.intercept(func(p transport.Packet) ([]time.Duration, bool) {
		if _, is := p.Request.(*api.FenceRequest); !is {
			return nil, false
		}
		if p.Back {
			delete(fencing[p.Caller.Name], shardOf(p.Request))
			return nil, false
		}
		if fencing[p.Caller.Name] == nil {
			fencing[p.Caller.Name] = map[string]bool{}
		}
		fencing[p.Caller.Name][shardOf(p.Request)] = true
		*most = max(*most, len(fencing[p.Caller.Name]))
		return []time.Duration{by}, true
	})
	return most
}

func TestFailoversThatWaitedForTheStoreComeInAFewAtATime(t *testing.T) {
	tellOfCrowd(t, 100, func(s story) {
		restore := s.global.disable(down)
		s.world.Run(2 * time.Second)
		for _, each := range s.shards {
			story{each, t}.hit(Kill, each.primary().id(), 0)
		}
		s.world.Run(4 * time.Second)
		most := s.slowFences(50 * time.Millisecond)
		restore()
		s.awaitFleet(5 * time.Second)
		s.expect(*most == 32, "an agent ran %d at once", *most)
	})
}

// A failover that queues must gather its evidence again.
func TestALostMachinesFailoversDoNotQueueWhileTheyOnlyWait(t *testing.T) {
	tellOfCrowd(t, 160, func(s story) {
		most := s.slowFences(400 * time.Millisecond)
		s.primary().machine.powerOff()
		s.world.Run(2500 * time.Millisecond)
		for _, each := range s.shards {
			s.expect(each.primary().status().GetServing(), "%s does not serve", each.name)
		}
		s.expect(*most >= len(s.shards)/2, "an agent ran only %d at once", *most)
	})
}

func TestALostMachinesReplacementsAreBoundedAndKeepNoMendWaiting(t *testing.T) {
	tellOfCrowd(t, 150, func(s story) {
		const atOnce = 128
		var placed, mended int
		s.intercept(func(p transport.Packet) ([]time.Duration, bool) {
			switch {
			case p.Back:
			case p.Method == "MendRequest":
				mended++
			case p.Method == "StartRequest":
				return []time.Duration{500 * time.Millisecond}, true // by then the others have filled their window
			case p.Method == "PlaceRequest":
				placed++
				return []time.Duration{900 * time.Millisecond}, placed > 1
			}
			return nil, false
		})
		s.replica("b1").machine.powerOff()
		s.expect(s.world.RunUntil(20*time.Second, func() bool { return placed > 0 }), "no replacement is placed")
		s.world.Run(800 * time.Millisecond)
		s.expect(placed == 1+atOnce && mended > 0, "%d placements have begun, and the first has had %d mends", placed, mended)
	})
}
