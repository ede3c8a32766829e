package sim

import (
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"cellmend/api"
	"cellmend/internal/agent"
	"cellmend/internal/shard"
	"cellmend/internal/transport"
)

func TestCrashesAndBlackoutsAmidOtherFaultsLoseNothing(t *testing.T) {
	summary := Sweep{From: FirstCrashSeed, Seeds: 100, Workers: min(runtime.GOMAXPROCS(0), 4)}.Run(t.Context())
	for _, f := range summary.Failures {
		t.Errorf("seed %d violates %s: %s", f.Seed, f.Check, f.Detail)
	}
	for _, state := range []State{ServerRestarted, RecoveryCut} {
		if summary.Reached[state] == 0 {
			t.Errorf("no seed reached: %s", state)
		}
	}
}

const quickRecovery, longRecovery = 0, 2

func TestCrashedServerGoesOnInItsTermWhileTheGlobalStoreIsDown(t *testing.T) {
	tell(t, spread("abc"), func(s story) {
		s.load.start(requestEvery)
		s.hit(GlobalOutage, "a1", 0)
		for range 5 {
			s.hit(CrashServer, "a1", quickRecovery)
			s.writesWithin(3 * time.Second)
		}
		s.expect(s.term() == 1, "the term changed")
	})
}

func TestFailoverOvertakesALongRecoveryOnceItCan(t *testing.T) {
	tell(t, spread("abc"), func(s story) {
		s.load.start(requestEvery)
		s.hitFor(GlobalOutage, "a1", 0, 1500*time.Millisecond)
		s.hit(CrashServer, "a1", longRecovery)
		s.until(4*time.Second, "another primary serves", s.servesAfter(1))
		s.expect(s.judge.result.Reached[RecoveryCut], "no recovery had begun")
	})
}

// The followers have a write that the primary has yet to hear them acknowledge, so its log must keep that too.
func TestRestartedServerKeepsTheEntriesThatHadNoQuorumYet(t *testing.T) {
	tell(t, spread("abc"), func(s story) {
		s.hit(GlobalOutage, "a1", 0)
		end, muted := s.position("a1"), true
		s.intercept(func(p transport.Packet) ([]time.Duration, bool) {
			fetch, _ := p.Request.(*api.FetchRequest)
			return nil, muted && !p.Back && end.Before(shard.PositionOf(fetch.GetPosition()))
		})
		s.expect(!s.write(s.primary(), 20*time.Millisecond) && end.Before(s.position("b1")), "b1 lacks the write, or it was acknowledged")
		s.hit(CrashServer, "a1", quickRecovery)
		s.until(2*time.Second, "the server restarts", func() bool { return s.judge.result.Reached[ServerRestarted] })
		muted = false
		s.load.start(requestEvery)
		s.writesWithin(5 * time.Second)
	})
}

// The followers have an entry that the primary's full disk refused, and that its log drops as the server stops.
func TestServerIsNotRestartedOnALogThatHasLostEntries(t *testing.T) {
	tell(t, spread("abc"), func(s story) {
		s.hit(GlobalOutage, "a1", 0)
		s.load.start(requestEvery)
		s.hitFor(FillDisk, "a1", 0, 5*time.Second)
		s.until(5*time.Second, "b1 is ahead of a1's disk", func() bool {
			return s.replica("a1").status().GetDisk() == api.Disk_DISK_FULL && s.position("a1").Before(s.position("b1"))
		})
		s.hit(CrashServer, "a1", quickRecovery)
		s.run(10 * time.Second)
		s.expect(!s.replica("a1").engine.logWhole() && !s.judge.result.Reached[ServerRestarted], "its log lost nothing, or it was restarted")
	})
}

func (s story) vouch(near string) (runs shard.Vouched, outcome error) {
	ended := false
	s.replica(near).machine.cell.agents[0].command(func(a *agent.Agent) (entry *api.Repair, _ error) {
		var seen *api.Inspection
		if seen, outcome = a.Inspect(firstShard); outcome == nil {
			runs = shard.ToVouchIn(seen)
			entry, outcome = a.Vouch(firstShard, operatorName, seen.GetRecord().GetTerm(), runs)
		}
		ended = true
		return entry, outcome
	})
	s.until(time.Minute, "the command ends", func() bool { return ended })
	return runs, outcome
}

func trusting(cells string) Shape {
	shape := spread(cells)
	shape.TrustReboots = true
	return shape
}

func TestMajorityThatReturnsWaitsUntilAnOperatorVouches(t *testing.T) {
	for _, off := range []string{"a1", "b1"} {
		tell(t, spread("abc"), func(s story) {
			s.hit(Blackout, off, 0)
			s.run(20 * time.Second)
			s.expect(s.term() == 1, "it went on with nobody's word")
			runs, err := s.vouch("c1")
			s.expect(err == nil && len(runs) == 2, "vouching for %v: %v", runs, err)
			s.mustWrite()
		})
	}
}

func TestMajorityThatReturnsGoesOnIfItsGroupTrustsReboots(t *testing.T) {
	for _, off := range []string{"a1", "b1"} {
		tell(t, trusting("abc"), func(s story) {
			s.hit(Blackout, off, 0)
			s.until(10*time.Second, "the shard serves", s.servesAfter(1))
		})
	}
}

// Only c1 knows that b1 had got further, and its word first reaches b1 in the recheck of a term change.
func TestNobodyCanVouchForADiskThatAnotherMemberKnowsToBeOld(t *testing.T) {
	tell(t, spread("abc"), func(s story) {
		s.load.start(requestEvery)
		s.run(3 * time.Second)
		s.hit(Misconfigure, "c1", fetchOff)
		s.hit(KillAgents, "c1", 0)
		s.hit(KillAgents, "b1", 0)
		s.mustWrite()
		s.intercept(func(p transport.Packet) ([]time.Duration, bool) {
			_, asks := p.Request.(*api.ConfirmRequest)
			return nil, asks
		})
		s.hit(PowerOff, "a1", 0)
		s.replica("b1").images = s.replica("b1").images[:1]
		s.hit(OldMachine, "b1", 0)
		s.run(5 * time.Second)
		runs, err := s.vouch("a1")
		s.expect(len(runs) == 1 && err != nil && s.term() == 1 && s.replica("b1").status().GetWentBack(), "vouching for %v: %v", runs, err)
		s.net.Route = s.net.route
	})
}

// Every machine has rebooted, so no mark is left. But b1's promise directory has a run or a token that its data lacks.
func TestNobodyCanVouchForDataThatIsOlderThanItsPromiseDirectory(t *testing.T) {
	for _, since := range []Event{{Action: Restart}, {Action: Misconfigure, Variant: fetchOff}} {
		tell(t, trusting("abc"), func(s story) {
			b1 := s.replica("b1")
			old := b1.data.Clone()
			s.hitFor(since.Action, "b1", since.Variant, time.Millisecond)
			s.run(5 * time.Second)
			s.hit(Misconfigure, "c1", fetchOff)
			s.hit(KillAgents, "c1", 0)
			s.hit(KillAgents, "b1", 0)
			s.mustWrite()
			s.hit(PowerOff, "a1", 0)
			s.hit(Reboot, "c1", 0)
			b1.images = []image{{data: old, host: b1.machine.disk.Clone()}}
			s.hit(OldMachine, "b1", 0)
			s.run(20 * time.Second)
			s.expect(s.term() == 1 && b1.status().GetWentBack(), "it went on from b1: %v", b1.status())
		})
	}
}

// Only a1 and b1 have the last write. a1 is then lost, and b1 comes back without it.
func TestNobodyCanVouchForADiskThatIsEmptyOrKnownToBeOld(t *testing.T) {
	for _, evidence := range []string{"empty", "an agent's mark", "a record"} {
		t.Run(strings.ReplaceAll(evidence, " ", "_"), func(t *testing.T) {
			tell(t, trusting("abc"), func(s story) {
				if evidence == "a record" {
					s.hit(Failover, "c1", 0)
					s.until(5*time.Second, "a new term", s.servesAfter(1))
					s.run(time.Second)
				}
				primary, term := s.primary().id(), s.term()
				others := slices.DeleteFunc([]string{"a1", "b1", "c1"}, func(id string) bool { return id == primary })
				old, behind := others[0], others[1]
				if !shard.Synced(s.judge.newest(), old, s.replica(old).status().GetBootId()) {
					old, behind = behind, old
				}
				s.hit(Misconfigure, behind, fetchOff)
				s.hit(KillAgents, behind, 0)
				s.mustWrite()
				s.run(3 * time.Second)
				s.mustWrite()
				s.hit(PowerOff, primary, 0)
				if evidence == "a record" {
					s.hitFor(KillAgents, old, 0, time.Second)
					s.hit(Reboot, behind, 0)
				}
				if evidence == "empty" {
					s.hit(EmptyDisk, old, 0)
					s.hit(Reboot, old, 0)
				} else {
					s.replica(old).images = s.replica(old).images[:1]
					s.hit(OldMachine, old, 0)
				}
				s.run(20 * time.Second)
				status := s.replica(old).status()
				s.expect(s.term() == term && (status.GetWentBack() || status.GetLostData()), "it went on from %s: %v", old, status)
			})
		})
	}
}

// The change reaches the global store alone, and no agent's watch brings it.
func TestTermChangeFindsThatRebootsAreNoLongerTrustedAsItTakesItsLock(t *testing.T) {
	tell(t, trusting("abc"), func(s story) {
		s.run(2 * time.Second)
		s.global.watchesLag = true
		for _, c := range s.cells {
			c.store.Partition(operatorName, true)
			defer c.store.Partition(operatorName, false)
		}
		spec := s.spec.CloneVT()
		spec.Revision, spec.TrustReboots = spec.Revision+1, false
		s.applySpec(spec)
		s.run(6 * time.Second)
		for _, id := range []string{"a1", "b1", "c1"} {
			s.hitFor(PowerOff, id, 0, map[bool]time.Duration{true: time.Minute, false: time.Second}[id == "a1"])
		}
		s.run(15 * time.Second)
		s.expect(s.term() == 1, "it went on by a word that had been withdrawn")
		s.global.watchesLag = false
	})
}
