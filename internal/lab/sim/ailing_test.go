package sim

import (
	"slices"
	"testing"
	"time"

	"cellmend/api"
	"cellmend/internal/engine"
	"cellmend/internal/transport"
)

// Each test is a replica whose trouble has no one lasting name.

func (s story) replaced(id string) func() bool {
	return func() bool { return len(s.replacements(id)) > 0 }
}

func (s story) shows(name string) bool {
	return slices.ContainsFunc(s.faults(), func(f *api.Fault) bool { return f.GetName() == name })
}

func TestFollowerThatHangsAsItStartsOnAStalledDiskIsReplacedInTime(t *testing.T) {
	tell(t, withSpares("abc"), func(s story) {
		s.hit(StallDisk, "b1", 0)
		s.hit(Kill, "b1", 0)
		s.until(18*time.Second, "b1 is replaced", s.replaced("b1"))
	})
}

func TestPrimaryOnAStalledDiskIsReplacedInTime(t *testing.T) {
	tell(t, withSpares("abc"), func(s story) {
		s.load.start(requestEvery)
		s.hit(StallDisk, "a1", 0)
		s.until(18*time.Second, "a1 is replaced", s.replaced("a1"))
	})
}

func TestReplicaWhoseDiskStallsInAReseedIsReplaced(t *testing.T) {
	tell(t, withSpares("abc"), func(s story) {
		s.intercept(func(p transport.Packet) ([]time.Duration, bool) {
			return []time.Duration{time.Second}, p.Method == "CopyRequest"
		})
		s.needReseed()
		s.expect(s.replica("b1").status().GetReseeding(), "no copy is under way")
		s.hit(StallDisk, "b1", 0)
		s.until(22*time.Second, "b1 is replaced", s.replaced("b1"))
	})
}

// The disk seems to have room two seconds in three, and the next entry never fits.
func TestFollowerWhoseFullDiskComesAndGoesIsReplacedUnlessItAdvances(t *testing.T) {
	for _, advances := range []bool{false, true} {
		tell(t, withSpares("abc"), func(s story) {
			r := s.replica("b1")
			for r.data.Full = !advances; r.data.Full && r.status().GetDisk() != api.Disk_DISK_FULL && s.judge.result.Violation == nil; s.run(10 * time.Millisecond) {
				s.mustWrite()
			}
			began := s.world.Elapsed()
			s.ail(r, func(state *engine.State) {
				if state.Disk = api.Disk_DISK_OK; (s.world.Elapsed()-began)/time.Second%3 == 0 {
					state.Disk = api.Disk_DISK_FULL
				}
			}, 25*time.Second, func() {
				if advances {
					s.mustWrite()
				}
			})
			r.data.Full, r.ailment = false, nil
			s.expect(s.replaced("b1")() != advances, "advancing: %v, replaced: %v", advances, s.replaced("b1")())
		})
	}
}

func TestAlertDoesNotHideThatAFollowerLags(t *testing.T) {
	tell(t, spread("abc"), func(s story) {
		s.load.start(requestEvery)
		r, both := s.replica("b1"), false
		applied := r.status().GetAppliedIndex()
		s.ail(r, func(state *engine.State) {
			state.Alerts, state.Applied, state.ApplyWaits = []string{"a slot"}, applied, true
		}, 20*time.Second, func() { both = both || s.shows("database-alert") && s.shows("lagging") })
		r.ailment = nil
		s.expect(both, "the two were never shown together")
	})
}

func TestReseedStartsInTimeBehindCopiesThatLast(t *testing.T) {
	shape := spread("abc")
	shape.OtherShards = 4
	tell(t, shape, func(s story) {
		s.loseCopies()
		var damaged []*replica
		for _, sh := range s.shards {
			i := slices.IndexFunc(sh.replicas, func(r *replica) bool { return r.machine == s.replica("b1").machine })
			r := sh.replicas[i]
			damaged = append(damaged, r)
			story{sh, t}.corruptState(r)
		}
		s.until(15*time.Second, "each has begun its copy", func() bool {
			return !slices.ContainsFunc(damaged, func(r *replica) bool { return !r.status().GetReseeding() })
		})
	})
}

func TestHostThatIsLostWhileProcessorsAreShortIsReplacedInTime(t *testing.T) {
	shape := withSpares("abc")
	shape.OtherShards = 80
	tell(t, shape, func(s story) {
		s.addHost("b1", "b-host3")
		for range 30 {
			s.starve("b1", 295*time.Millisecond)
			s.run(300 * time.Millisecond)
		}
		s.hit(PowerOff, "b1", 0)
		took := s.until(19*time.Second, "b1 is replaced", s.replaced("b1"))
		s.expect(took > 12*time.Second, "after %v, the shortage cannot have been noticed", took)
	})
}

// Such a machine is called starved, but had answered in a few milliseconds until it fell silent.
func TestBusyHostThatIsLostHasAllItsReplicasReplacedWithoutDelay(t *testing.T) {
	shape := withSpares("abc")
	shape.OtherShards = 5
	tell(t, shape, func(s story) {
		s.addHost("b1", "b-host3")
		m := s.replica("b1").machine
		undo := s.press(RobMachine, 2*time.Millisecond, m)
		s.run(3 * time.Second)
		s.expect(s.verdictOn(m).GetStarved(), "the verdict is %v", s.verdictOn(m))
		undo()
		s.hit(PowerOff, "b1", 0)
		took := s.until(25*time.Second, "all are replaced", func() bool { return s.membersOn(m) == 0 })
		s.expect(took < 12*time.Second, "they were replaced only after %v", took)
	})
}

// Its kernel answers, so a want of processors can't be what keeps it silent.
func TestStarvedHostWhosePortsCloseIsReplacedWithoutDelay(t *testing.T) {
	tell(t, withSpares("abc"), func(s story) {
		for range 30 {
			s.starve("b1", 295*time.Millisecond)
			s.run(300 * time.Millisecond)
		}
		s.hit(KillHost, "b1", 0)
		s.hit(Kill, "b1", 0)
		s.until(10*time.Second, "b1 is replaced", s.replaced("b1"))
	})
}
