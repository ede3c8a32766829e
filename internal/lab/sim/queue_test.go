package sim

import (
	"testing"
	"time"

	"cellmend/api"
	"cellmend/internal/transport"
)

// tellOfFleet plays a script on a fleet that has just been placed.
func tellOfFleet(t *testing.T, shards int, script func(story)) {
	t.Helper()
	shape := spread("abc")
	shape.OtherShards, shape.Agents, shape.Processors = shards-1, 2, 0.5
	passes(t, play(1, shape, true, func(sh *simShard) { script(story{sh, t}) }))
}

// awaitFleet runs until every shard serves and has no replica to repair, and returns how long that took.
func (s story) awaitFleet(limit time.Duration) time.Duration {
	began := s.world.Elapsed()
	for _, each := range s.shards {
		for each.judge.latest == 0 || !each.primary().status().GetServing() || each.unrepaired() != "" {
			if s.world.Run(10 * time.Millisecond); s.world.Elapsed()-began > limit {
				s.expect(false, "%s is not whole within %v", each.name, limit)
				return limit
			}
		}
	}
	return s.world.Elapsed() - began
}

// Each copy begins as late as one does whose source has to start its database on a busy machine.
func TestSlowBootstrapsTakeTurnsAndNoneBeginsAgain(t *testing.T) {
	tellOfFleet(t, 8, func(s story) {
		began, open := map[string]time.Duration{}, map[string]bool{}
		s.intercept(func(p transport.Packet) ([]time.Duration, bool) {
			switch name := shardOf(p.Request); p.Request.(type) {
			case *api.FenceRequest:
				began[name], open[name] = s.world.Elapsed(), true
				s.expect(len(open) <= 2, "%d bootstraps run on machines that have room for two", len(open))
			case *api.MendRequest:
				delete(open, name)
			case *api.PullRequest:
				return nil, s.world.Elapsed()-began[name] < 8*time.Second
			}
			return nil, false
		})
		s.awaitFleet(2 * time.Minute)
		for _, each := range s.shards {
			s.expect(each.judge.latest == 1, "%s began in term %d", each.name, each.judge.latest)
		}
	})
}

func TestBootstrapsAndCopiesNeedNoTicketFromAHostThatIsSilent(t *testing.T) {
	tellOfFleet(t, 4, func(s story) {
		s.intercept(func(p transport.Packet) ([]time.Duration, bool) { return nil, p.Method == "TicketRequest" })
		s.awaitFleet(10 * time.Second)
		s.hit(EmptyDisk, "b1", 0)
		s.awaitFleet(5 * time.Second)
	})
}

// The last of these starts waits for longer than a request may take, and than the second agent's turn.
func TestAStartThatWaitsLongAtItsHostIsMadeOnce(t *testing.T) {
	tellOfFleet(t, 100, func(s story) {
		s.awaitFleet(time.Minute)
		machine, tokens := s.replica("b1").machine, map[string]*api.Token{}
		s.intercept(func(p transport.Packet) ([]time.Duration, bool) {
			if start, is := p.Request.(*api.StartRequest); is {
				id, token := start.GetChange().GetTarget().GetReplica(), start.GetChange().GetToken()
				s.expect(tokens[id] == nil || tokens[id].EqualVT(token), "%s was started under %v and %v", id, tokens[id], token)
				tokens[id] = token
			}
			return nil, false
		})
		machine.powerOff()
		s.world.Run(3 * time.Second)
		machine.disk.SyncTime = 400 * time.Millisecond
		machine.startHost()
		took := s.awaitFleet(30 * time.Second)
		s.expect(took > 5*time.Second && len(tokens) == 100, "%d starts took %v, so they were not paced", len(tokens), took)
	})
}
