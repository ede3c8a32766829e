package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"cellmend/api"
	"cellmend/internal/fault"
	"cellmend/internal/placement"
	"cellmend/internal/repair"
	"cellmend/internal/shard"
	"cellmend/internal/transport"
)

// addHost gives a replica's cell another empty host.
func (s story) addHost(id, name string) {
	m := newMachine(s.fleet, s.replica(id).machine.cell, name)
	s.machines = append(s.machines, m)
	m.startHost()
}

// replacements lists the replicas that have ever been placed to take another's place.
func (s story) replacements(id string) []*replica {
	return slices.DeleteFunc(slices.Clone(s.replicas), func(r *replica) bool { return r.registration.GetReplaces() != id })
}

// An agent that stalls while it waits for its directory to list a replacement can
// see it there a turn before the shard's watch does. Only some moments give that order.
func TestLostReplicaIsReplacedOnceWheneverItsAgentStalls(t *testing.T) {
	for after := time.Duration(0); after < 3*time.Millisecond; after += 100 * time.Microsecond {
		t.Run(after.String(), func(t *testing.T) {
			tell(t, Shape{Cohort: "abc", K: 1, Agents: 1, Spares: true}, func(s story) {
				s.addHost("b1", "b-host3")
				s.hit(DestroyHost, "b1", 0)
				s.until(30*time.Second, "a replacement is placed", func() bool { return len(s.replacements("b1")) > 0 })
				s.run(after)
				s.hitFor(PauseAgent, s.replacements("b1")[0].id(), 0, 20*time.Millisecond)
				s.until(10*time.Second, "it joins the cohort", s.servesAfter(1))
				s.expect(len(s.replacements("b1")) == 1, "b1 was replaced %d times", len(s.replacements("b1")))
			})
		})
	}
}

// running counts the replicas that run.
func (s story) running() int {
	return len(slices.DeleteFunc(slices.Clone(s.replicas), func(r *replica) bool { return !r.running() }))
}

func TestObserverWhoseReplacementIsLostTooHasOneSuccessor(t *testing.T) {
	for _, away := range []time.Duration{20 * time.Second, forever} {
		t.Run(away.String(), func(t *testing.T) {
			tell(t, Shape{Cohort: "abc", Observers: "d", K: 1, Agents: 1, Spares: true}, func(s story) {
				for i := range 4 {
					s.addHost("d1", fmt.Sprint("d-host", 3+i))
				}
				s.hit(DestroyHost, "d1", 0)
				s.until(30*time.Second, "a replacement is placed", func() bool { return len(s.replacements("d1")) > 0 })
				first := s.replacements("d1")[0].id()
				s.until(10*time.Second, "it follows", s.follows(first))
				s.hitFor(PowerOff, first, 0, away)
				s.run(time.Minute)
				s.expect(s.running() == 4, "%d replicas run", s.running())
				s.expect(len(s.replicas) == 6, "%d replicas were placed in all", len(s.replicas))
			})
		})
	}
}

func TestLostReplicaWhoseReplacementsAllFailDoesNotFillItsCell(t *testing.T) {
	tell(t, Shape{Cohort: "abc", K: 1, Agents: 1, Spares: true}, func(s story) {
		for i := range 6 {
			s.addHost("b1", fmt.Sprint("b-host", 3+i))
		}
		s.hit(DestroyHost, "b1", 0)
		for end := s.world.Elapsed() + 3*time.Minute; s.world.Elapsed() < end; s.run(time.Millisecond) {
			for _, r := range s.replacements("b1") {
				if r.running() {
					r.stop()
				}
			}
		}
		s.expect(len(s.replacements("b1")) <= 3, "b1 was replaced %d times", len(s.replacements("b1")))
	})
}

func TestNewReplicaOnAnotherHostFollowsAtOnceUnderARetiredOnesName(t *testing.T) {
	tell(t, withSpares("abc"), func(s story) {
		fetch := func(m *machine) (err error) {
			s.world.Do(s.operator, func() {
				net := s.net.Dial(s.operator, transport.Peer{Name: m.name, Role: transport.RoleHost, Cell: m.cell.name})
				primary, placed := s.primary().member(), &api.Registration{Shard: firstShard, Member: &api.Member{Id: "b2"}, Observer: true}
				signer := placement.Signer{Notary: transport.PlainNotary{Role: transport.RoleOperator}, Fleet: fleetName}
				s.expect(signer.Sign(placed, m.name, nil, nil) == nil, "no signature")
				err = net.Call(repair.Endpoint(primary), &api.ShowPlacementRequest{Placement: placed.GetPlacement()}, new(api.Empty), time.Second)
				s.expect(err == nil, "its placement was refused: %v", err)
				err = net.Call(repair.Endpoint(primary), &api.FetchRequest{
					Target: shard.Identity(fleetName, firstShard, primary), From: &api.Member{Id: "b2", Host: m.name, Cell: m.cell.name},
					Term: 1, BootId: 1, Position: s.primary().status().GetPosition(),
				}, new(api.Batch), time.Second)
			})
			return err
		}
		old, other := s.machines[2], s.machines[3]
		s.expect(fetch(old) == nil, "the first was refused")
		s.expect(fetch(other) != nil, "a second replica of that name was taken while the first fetched")
		s.until(3*time.Second, "the primary misses the first", func() bool { return !fault.Hears(s.primary().status(), "b2") })
		err := fetch(other)
		s.expect(err == nil, "the second was refused: %v", err)
	})
}

// Only an agent's memory says that a replacement has worked.
func TestFormerReplacementIsReplacedByAnAgentThatNeverSawItWork(t *testing.T) {
	for _, id := range []string{"b1", "d1"} {
		t.Run(id, func(t *testing.T) {
			tell(t, Shape{Cohort: "abc", Observers: "d", K: 1, Agents: 1, Spares: true}, func(s story) {
				s.hitFor(PowerOff, id, 0, 12*time.Second)
				s.until(20*time.Second, id+" is retired", func() bool { return s.replica(id).retired })
				heir := s.replacements(id)[0]
				s.hitFor(KillAgents, heir.id(), 0, 3*time.Second)
				s.hit(FillDisk, heir.id(), 0)
				s.load.start(requestEvery)
				s.until(30*time.Second, "its replacement is replaced", func() bool { return len(s.replacements(heir.id())) > 0 })
			})
		})
	}
}

func TestAgentThatAloneMissesAMachineDoesNotKeepReplacingIt(t *testing.T) {
	for name, run := range map[string]struct {
		missed []string
		most   int
	}{
		"it reaches the followers": {[]string{"a1"}, 0},
		"it reaches no member":     {[]string{"a1", "b1", "c1"}, 3},
	} {
		t.Run(name, func(t *testing.T) {
			tell(t, Shape{Cohort: "abc", K: 1, Agents: 2, Spares: true}, func(s story) {
				cut := s.net.nodes[s.cells[0].agents[0].name]
				for _, id := range run.missed {
					s.undo = append(s.undo, s.net.partition(func(from, to *node) bool { return from == cut && to == s.net.nodes[id] }))
				}
				s.run(2 * time.Minute)
				s.expect(len(s.replicas)-3 <= run.most, "%d replacements were made", len(s.replicas)-3)
			})
		})
	}
}
