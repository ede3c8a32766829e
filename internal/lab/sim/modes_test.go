package sim

import (
	"testing"
	"time"

	"cellmend/api"
	"cellmend/internal/shard"
	"cellmend/internal/transport"
)

func eachMode(t *testing.T, shape Shape, script func(story)) {
	for _, mode := range []api.Mode{api.Mode_MODE_OBSERVE_ONLY, api.Mode_MODE_REPLICAS_ONLY} {
		t.Run(mode.String(), func(t *testing.T) {
			tell(t, shape, func(s story) {
				s.setMode(mode)
				s.run(time.Second)
				script(s)
			})
		})
	}
}

func TestModeStopsNoStepOfAReplacementThatWasAskedFor(t *testing.T) {
	shape := withSpares("abc")
	shape.Observers = "d"
	for _, id := range []string{"b1", "d1"} {
		eachMode(t, shape, func(s story) {
			s.hit(Replace, id, 0)
			s.until(10*time.Second, id+" is retired", func() bool { return s.replica(id).retired })
			s.until(time.Second, "its replacement follows", s.follows(s.replacements(id)[0].id()))
		})
	}
}

func TestModeStopsNoStepOfAnAppliedChange(t *testing.T) {
	eachMode(t, withSpares("abc"), func(s story) {
		spare := s.machines[len(s.machines)-1]
		spec := s.spec.CloneVT()
		spec.Revision, spec.Generation = spec.Revision+1, spec.Generation+1
		s.world.Do(s.operator, func() {
			placed, err := s.place(spare, "c2", false, spec.GetGeneration())
			s.expect(err == nil, "%v", err)
			spec.Cohort[2] = placed.GetMember()
		})
		s.applySpec(spec)
		s.until(10*time.Second, "c2 joins", func() bool { return shard.Member(s.judge.newest(), "c2") != nil })
		s.until(10*time.Second, "c1 is retired", func() bool { return s.replica("c1").retired })
	})
}

func TestObserverStaysUntilItsReplacementHasCaughtUp(t *testing.T) {
	shape := withSpares("abc")
	shape.Observers = "d"
	tell(t, shape, func(s story) {
		cut := true
		s.intercept(func(p transport.Packet) ([]time.Duration, bool) {
			return nil, cut && p.Caller.Name == "d-host2" && p.Method == "FetchRequest"
		})
		s.hit(Replace, "d1", 0)
		s.run(8 * time.Second)
		s.expect(!s.replica("d1").retired, "d1 was retired, and its replacement has nothing")
		cut = false
		s.until(20*time.Second, "d1 is retired", func() bool { return s.replica("d1").retired })
	})
}
