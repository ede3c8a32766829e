package sim

import (
	"testing"
	"time"

	"cellmend/api"
	"cellmend/internal/fault"
	"cellmend/internal/placement"
	"cellmend/internal/shard"
	"cellmend/internal/transport"
)

// callAs makes a call to a replica with a host's certificate.
func (s story) callAs(m *machine, to *replica, request transport.Message) (err error) {
	s.world.Do(s.operator, func() {
		err = s.net.Dial(s.operator, m.peer()).Call(transport.Replica(to.member()), request, new(api.Empty), time.Second)
	})
	return err
}

// refusedEverywhere sends every request that a host may send, in the name of a replica, to each member.
func (s story) refusedEverywhere(m *machine, as *api.Member) {
	for _, member := range s.judge.newest().GetCohort() {
		target := shard.Identity(fleetName, s.name, member)
		for _, request := range []transport.Message{
			&api.FetchRequest{Target: target, From: as, Term: s.term()},
			&api.ConfirmRequest{Target: target, From: as.GetId(), Term: s.term()},
			&api.PullRequest{Target: target, Source: &api.Fenced{Term: s.term()}},
			&api.CopyRequest{Target: target},
			&api.StatusRequest{Target: target},
			&api.LocateRequest{Target: target},
		} {
			err := s.callAs(m, s.replica(member.GetId()), request)
			s.expect(api.Refused(err, api.Code_CODE_DENIED), "a %s from %s to %s gave %v", transport.Method(request), m.name, member.GetId(), err)
		}
	}
}

func TestHostWithNoReplicaOfAShardIsRefused(t *testing.T) {
	tell(t, withSpares("abc"), func(s story) {
		spare := s.machines[1]
		s.refusedEverywhere(spare, &api.Member{Id: "new", Host: spare.name})
		s.refusedEverywhere(spare, &api.Member{Id: "b1", Host: spare.name})
		s.refusedEverywhere(spare, s.replica("b1").member())
	})
}

func TestMembersHostCannotSpeakForAnotherMember(t *testing.T) {
	tell(t, spread("abc"), func(s story) {
		own, other, target := s.replica("c1").machine, s.replica("b1").member(), shard.Identity(fleetName, s.name, s.primary().member())
		for _, request := range []transport.Message{
			&api.FetchRequest{Target: target, From: other, Term: s.term(), Counts: true},
			&api.ConfirmRequest{Target: target, From: other.GetId(), Term: s.term()},
		} {
			err := s.callAs(own, s.primary(), request)
			s.expect(api.Refused(err, api.Code_CODE_DENIED), "its %s gave %v", transport.Method(request), err)
		}
	})
}

func TestPlacementServesOnlyItsOwnHostAndShardAndOnlyWhileItIsNeeded(t *testing.T) {
	shape := withSpares("abc")
	shape.Observers, shape.OtherShards = "d", 1
	tell(t, shape, func(s story) {
		spare, former := s.machines[1], s.replica("b1")
		own := &api.Registration{Shard: s.name, Member: &api.Member{Id: "new"}, Observer: true}
		signer := placement.Signer{Notary: transport.PlainNotary(spare.peer()), Fleet: fleetName}
		s.expect(signer.Sign(own, spare.name, nil, nil) == nil, "no signature")
		s.hit(Replace, "b1", 0)
		s.until(10*time.Second, "b1 is retired", func() bool { return former.retired })
		for name, c := range map[string]struct {
			by    *machine
			shows *api.Registration
		}{
			"its own word":      {spare, own},
			"another host's":    {spare, s.replica("d1").registration},
			"another shard's":   {s.replica("d1").machine, s.shards[1].replica("s2-d1").registration},
			"a former member's": {former.machine, former.registration},
		} {
			err := s.callAs(c.by, s.primary(), &api.ShowPlacementRequest{Placement: c.shows.GetPlacement()})
			s.expect(api.Refused(err, api.Code_CODE_DENIED), "%s gave %v", name, err)
		}
		s.refusedEverywhere(former.machine, former.member())
	})
}

// A host writes its own registrations, so it can call itself an observer, or the replacement that an operator asked for.
func TestAgentsIgnoreAReplicaThatAHostRegistersOnItsOwnWord(t *testing.T) {
	tell(t, withSpares("abc"), func(s story) {
		spare := s.machines[3]
		s.intercept(func(p transport.Packet) ([]time.Duration, bool) {
			s.expect(p.Server.Name != "spy", "it was sent a %s", p.Method)
			return nil, false
		})
		spare.registrar.Put(&api.Registration{
			Shard: s.name, Member: &api.Member{Id: "spy", Cell: "b", Host: spare.name, Addr: "spy:1"}, Engine: engineName, Replaces: "b1", Requested: true,
		})
		s.run(5 * time.Second)
		faults := s.faults()
		s.expect(len(faults) == 1 && faults[0].GetName() == fault.NotPlaced && faults[0].GetReplica() == "spy", "the faults are %v", faults)
		term := s.term()
		s.reopen()
		s.until(15*time.Second, "the term is renewed", s.servesAfter(term))
		spare.registrar.Remove(s.name, "spy")
	})
}

func TestReplacementCatchesUpWithTheGlobalStoreDownAndItsAgentCutOff(t *testing.T) {
	tell(t, withSpares("abc"), func(s story) {
		s.hit(GlobalOutage, "a1", down)
		s.intercept(func(p transport.Packet) ([]time.Duration, bool) {
			return nil, p.Caller.Role == transport.RoleAgent && p.Caller.Cell != p.Server.Name[:1] && p.Server.Name[0] != 's'
		})
		s.hit(DestroyHost, "b1", 0)
		s.until(30*time.Second, "b1 is replaced", func() bool { return len(s.replacements("b1")) == 1 })
		s.until(10*time.Second, "its replacement follows", s.follows(s.replacements("b1")[0].id()))
	})
}
